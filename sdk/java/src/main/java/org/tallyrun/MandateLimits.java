package org.tallyrun;

import java.time.Instant;

/**
 * How far a venue may go for a member. A limit that is null does not apply.
 *
 * @param until the last block time at which the mandate holds
 * @param cashPerDay the most cash that the venue may pay out of the member's accounts in a day
 * @param unitsPerDay the most units of securities that it may deliver out of them in a day
 */
public record MandateLimits(Instant until, Amount cashPerDay, Amount unitsPerDay) {
  /** Drops what is finer than a millisecond, so that it equals its copy on the ledger. */
  public MandateLimits {
    until = until == null ? null : until.minusNanos(until.getNano() % 1_000_000);
  }
}
