package org.tallyrun;

import java.time.Instant;
import java.util.List;

/**
 * One member's prices, as a quorum has certified them.
 *
 * @param quotes by rising asset. One that is missing has the bid 0 and the ask 2^64 - 1.
 * @param height of the block after which this was true
 * @param proof JSON that a third party can check with {@code tallyrun verify}
 */
public record PriceList(
    PartyId member, Terms terms, List<Quote> quotes, long height, Instant time, String proof) {

  /**
   * What the member has laid down for all the lines that it gives.
   *
   * @param requiresLines whether it takes dated trades only from the members that have its line
   * @param poster the venue that may post its prices, or null
   * @param number that of its last update, or 0
   * @param goodUntil the last block time at which its prices are current
   */
  public record Terms(boolean requiresLines, PartyId poster, long number, Instant goodUntil) {}

  @Override
  public String toString() {
    return "PriceList[member=%s, terms=%s, quotes=%s, height=%d]"
        .formatted(member, terms, quotes, height);
  }
}
