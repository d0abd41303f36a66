package org.tallyrun;

/**
 * Whatever can sign for a party: a {@link SecretKey}, a {@link Pkcs11Signer}, or a class of your
 * own that asks a signing service.
 *
 * <p>It is called on the SDK's threads, perhaps on several at once, and may block. Each signature
 * is checked before it is used, so a device that is set to another key is found out at once.
 */
public interface Signer {
  /** The key by which the ledger knows the party. */
  PublicKey publicKey();

  /**
   * Makes a plain Ed25519 signature (RFC 8032, not prehashed).
   *
   * @param message 41 bytes: the byte 8, {@code tallyrun}, and a digest
   * @return 64 bytes
   * @throws Exception anything, which the caller gets as the cause of a {@link SignerException}
   */
  byte[] sign(byte[] message) throws Exception;
}
