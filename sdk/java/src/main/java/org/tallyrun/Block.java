package org.tallyrun;

import java.time.Instant;
import java.util.List;

/** All that one block did, as a quorum has certified it. */
public record Block(long height, Instant time, List<Executed> transactions, List<Ending> endings) {
  /**
   * A transaction with what became of it.
   *
   * @param index its place in the block
   */
  public record Executed(long index, EnvelopeId envelope, Entry entry, Outcome outcome) {}
}
