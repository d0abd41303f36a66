package org.tallyrun;

/**
 * What an {@link Obligation} is named by. Its events and the lists of obligations give it.
 *
 * @param hex its 32 bytes in hexadecimal
 */
public record ObligationId(String hex) {
  /** Throws {@link IllegalArgumentException} unless there are 64 hexadecimal digits. */
  public ObligationId {
    hex = new EnvelopeId(hex).hex();
  }

  @Override
  public String toString() {
    return hex;
  }
}
