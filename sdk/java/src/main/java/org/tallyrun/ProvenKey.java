package org.tallyrun;

/**
 * A key with proof that somebody holds its secret, which {@link Client#prove} makes.
 *
 * @param proof a signature, in hexadecimal
 */
public record ProvenKey(PublicKey key, String proof) {
  /** As the command line takes it. It holds no secret. */
  @Override
  public String toString() {
    return key + ":" + proof;
  }
}
