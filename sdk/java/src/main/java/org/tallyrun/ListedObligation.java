package org.tallyrun;

import java.time.Instant;

/**
 * An obligation that has not ended, on the word of one validator.
 *
 * @param lowReference that of the low side's instruction. Both are empty for a net.
 */
public record ListedObligation(
    Place place, Obligation obligation, String lowReference, String highReference) {

  /** Its place in the order of falling due, which never changes. */
  public record Place(Instant time, long height, long index) {}
}
