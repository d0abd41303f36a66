package org.tallyrun;

import java.util.HexFormat;

/**
 * An Ed25519 public key, by which the ledger knows a party.
 *
 * @param hex its 32 bytes in hexadecimal
 */
public record PublicKey(String hex) {
  /** Throws {@link IllegalArgumentException} unless there are 64 hexadecimal digits. */
  public PublicKey {
    byte[] bytes = HexFormat.of().parseHex(hex);
    if (bytes.length != 32) {
      throw new IllegalArgumentException("expected 32 bytes, not " + bytes.length);
    }
    hex = HexFormat.of().formatHex(bytes);
  }

  @Override
  public String toString() {
    return hex;
  }
}
