package org.tallyrun;

/**
 * An asset's number. Asset 0 is cash.
 *
 * @param value unsigned. Nothing exists from 2^63 on, but a failed transaction may name it.
 */
public record AssetId(long value) {
  /** The asset in which trades are paid for. */
  public static final AssetId CASH = new AssetId(0);

  /** Reads the decimal digits that {@link #toString} writes. */
  public static AssetId parse(String digits) {
    return new AssetId(Long.parseUnsignedLong(digits));
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(value);
  }
}
