package org.tallyrun;

import java.time.Instant;

/**
 * The terms that only a {@link Transaction.InstructDated} has. Begin with {@link #on}.
 *
 * @param settleAt the block time from which the trade is due, to the millisecond
 * @param currency what the cash is paid in
 * @param net whether the trade is added to the net of its two accounts
 * @param whole whether it refuses to settle in parts. A net never does.
 * @param revision up to 255. A higher one replaces the member's pending side of the same trade.
 * @param withheld whether the obligation begins with this side withheld. A netted trade's cannot.
 */
public record Dated(
    Instant settleAt,
    AssetId currency,
    boolean net,
    boolean whole,
    int revision,
    boolean withheld) {
  /** Drops what is finer than a millisecond, so that it equals its copy on the ledger. */
  public Dated {
    settleAt = settleAt.minusNanos(settleAt.getNano() % 1_000_000);
  }

  /** Terms that are not withheld. */
  public Dated(Instant settleAt, AssetId currency, boolean net, boolean whole, int revision) {
    this(settleAt, currency, net, whole, revision, false);
  }

  /** A trade by itself against {@link AssetId#CASH}, which may settle in parts. */
  public static Dated on(Instant settleAt) {
    return new Dated(settleAt, AssetId.CASH, false, false, 0);
  }

  /** These terms with another currency. */
  public Dated in(AssetId currency) {
    return new Dated(settleAt, currency, net, whole, revision, withheld);
  }

  /** These terms for a trade that is netted. */
  public Dated netted() {
    return new Dated(settleAt, currency, true, whole, revision, withheld);
  }

  /** These terms for a trade that does not settle in parts. */
  public Dated allOrNothing() {
    return new Dated(settleAt, currency, net, true, revision, withheld);
  }

  /** These terms for a trade that may match, but not settle until the member releases it. */
  public Dated withholding() {
    return new Dated(settleAt, currency, net, whole, revision, true);
  }

  /** These terms for the amendment of a pending side that has them. */
  public Dated nextRevision() {
    return new Dated(settleAt, currency, net, whole, revision + 1, withheld);
  }
}
