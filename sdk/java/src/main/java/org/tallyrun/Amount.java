package org.tallyrun;

import java.math.BigInteger;

/**
 * A count of an asset's smallest units, such as cents. {@link Asset} converts to and from decimals.
 *
 * @param units from 0 to 2^64 - 1, which is more than a {@code long} holds
 */
public record Amount(BigInteger units) implements Comparable<Amount> {
  /** Nothing, as the cash of a delivery that is free of payment. */
  public static final Amount ZERO = of(0);

  /** Throws {@link IllegalArgumentException} for a number that the ledger cannot hold. */
  public Amount {
    if (units.signum() < 0 || units.bitLength() > Long.SIZE) {
      throw new IllegalArgumentException("an amount is from 0 to 2^64 - 1, not " + units);
    }
  }

  /** So many of the smallest units. */
  public static Amount of(long units) {
    return new Amount(BigInteger.valueOf(units));
  }

  /** Reads the decimal digits that {@link #toString} writes. */
  public static Amount parse(String digits) {
    return new Amount(new BigInteger(digits));
  }

  @Override
  public int compareTo(Amount other) {
    return units.compareTo(other.units);
  }

  @Override
  public String toString() {
    return units.toString();
  }
}
