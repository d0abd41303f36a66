package org.tallyrun;

import java.math.BigInteger;
import java.time.Instant;

/**
 * What two accounts owe each other: one trade, or the net of all netted trades with the same
 * accounts, asset, currency and date.
 *
 * @param low the side whose account has the lower id
 * @param quantity what {@code low} still owes of the asset. If it is negative, the other owes it.
 * @param cash what {@code high} still owes of the currency, likewise
 * @param whole whether it refuses to settle in parts
 * @param trade null in a net
 * @param dueSince null until it has fallen due
 */
public record Obligation(
    ObligationId id,
    Obligor low,
    Obligor high,
    AssetId asset,
    AssetId currency,
    Instant settleAt,
    BigInteger quantity,
    BigInteger cash,
    long trades,
    boolean whole,
    String trade,
    Instant dueSince) {

  /**
   * One of the two sides.
   *
   * @param withheld whether the member keeps the obligation from settling
   */
  public record Obligor(AccountId account, PartyId member, Mark mark, boolean withheld) {}

  /** An obligation ends when both of its sides have one. */
  public enum Mark {
    NONE,
    /** The member gives it up. It can still be settled. */
    WAIVED,
    /** The member gives it up, and refuses to settle it or to add to it. */
    STOPPED
  }
}
