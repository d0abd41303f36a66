package org.tallyrun;

/**
 * An account's number.
 *
 * @param value unsigned. Nothing exists from 2^63 on, but a failed transaction may name it.
 */
public record AccountId(long value) {
  /** Reads the decimal digits that {@link #toString} writes. */
  public static AccountId parse(String digits) {
    return new AccountId(Long.parseUnsignedLong(digits));
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(value);
  }
}
