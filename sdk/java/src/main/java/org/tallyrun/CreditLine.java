package org.tallyrun;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/**
 * A creditor's terms for a debtor, and how they stand. It covers all obligations between the two
 * members. Its values are in the unit of the creditor's prices.
 *
 * @param credit null once the line has been removed. The record then stays for its pledges.
 * @param pledged the pledges at the bid
 * @param worth what the obligations are worth to the debtor, due or not
 * @param cover the sum of those three
 * @param survivor null unless the two members are in a close-out
 */
public record CreditLine(
    PartyId creditor,
    PartyId debtor,
    BigInteger credit,
    BigInteger pledged,
    BigInteger worth,
    BigInteger cover,
    PartyId survivor,
    List<Pledged> pledges) {

  /** What the debtor must add to bring the cover back to 0. */
  public BigInteger marginCall() {
    return cover.negate().max(BigInteger.ZERO);
  }

  /** What one account has on hold for the line. */
  public record Pledged(AssetId asset, AccountId account, Amount quantity) {}

  /**
   * A line as a quorum has certified it.
   *
   * @param line null if there is no such line, which is proven too
   * @param height of the block after which this was true
   * @param proof JSON that a third party can check with {@code tallyrun verify}
   */
  public record Certified(CreditLine line, long height, Instant time, String proof) {
    @Override
    public String toString() {
      return "Certified[line=%s, height=%d]".formatted(line, height);
    }
  }
}
