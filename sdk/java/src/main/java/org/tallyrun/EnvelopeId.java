package org.tallyrun;

import java.util.HexFormat;

/**
 * The hash of an envelope's content, which is also what its signers sign.
 *
 * @param hex its 32 bytes in hexadecimal
 */
public record EnvelopeId(String hex) {
  /** Throws {@link IllegalArgumentException} unless there are 64 hexadecimal digits. */
  public EnvelopeId {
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
