package org.tallyrun;

/**
 * The number of a member, a venue or an issuer.
 *
 * @param value unsigned. Nothing exists from 2^63 on, but a failed transaction may name it.
 */
public record PartyId(long value) {
  /** Reads the decimal digits that {@link #toString} writes. */
  public static PartyId parse(String digits) {
    return new PartyId(Long.parseUnsignedLong(digits));
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(value);
  }
}
