package org.tallyrun;

import java.math.BigDecimal;

/**
 * Cash or a security.
 *
 * @param decimals how many digits of an amount are after the decimal point
 */
public record Asset(AssetId id, String symbol, int decimals, PartyId issuer) {
  /**
   * So many whole units, such as 523.00 dollars.
   *
   * @throws IllegalArgumentException if that would take rounding, or is out of range
   */
  public Amount amount(BigDecimal whole) {
    BigDecimal units = whole.movePointRight(decimals);
    if (units.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException(whole + " has more decimals than " + symbol + " has");
    }
    return new Amount(units.toBigIntegerExact());
  }

  /** The same from text, such as {@code "523.00"}. */
  public Amount amount(String whole) {
    return amount(new BigDecimal(whole));
  }

  /** The amount in whole units, with exactly this asset's decimals. */
  public BigDecimal inWholeUnits(Amount amount) {
    return new BigDecimal(amount.units(), decimals);
  }
}
