package org.tallyrun;

import java.nio.file.Path;
import java.util.HexFormat;

/**
 * An Ed25519 key that stays in a hardware security module, or in any other PKCS#11 token that has
 * the mechanism {@code CKM_EDDSA}.
 *
 * <p>It signs on one session, one message at a time. After a failure it logs in again at the next
 * signature, and keeps the PIN in memory for that. It never repeats a PIN that was refused. A call
 * fails if the token has not answered within 20 seconds, or within the {@code timeout} of the URI.
 */
public final class Pkcs11Signer implements Signer, AutoCloseable {
  private final long id;
  private final PublicKey publicKey;

  private Pkcs11Signer(long id, PublicKey publicKey) {
    this.id = id;
    this.publicKey = publicKey;
  }

  /**
   * Logs in to a token and finds a key pair in it.
   *
   * @param module the vendor's PKCS#11 library
   * @param token the token's label
   * @param key the label of both the private and the public key
   * @param pin the user's PIN
   * @throws SignerException if any of them is wrong
   */
  public static Pkcs11Signer open(Path module, String token, String key, char[] pin) {
    return openAt(Json.object("module", module.toString(), "token", token, "key", key, "pin", pin));
  }

  /**
   * The same by a URI, as the command line's {@code --key} takes it.
   *
   * @param uri such as {@code pkcs11:token=broker;object=settlement?timeout=5s}
   * @throws SignerException if it names no key, or several
   */
  public static Pkcs11Signer open(String uri) {
    return openAt(uri);
  }

  private static Pkcs11Signer openAt(Object location) {
    long id = Bridge.newId();
    String publicKey = Bridge.request("open_token", "id", id, "location", location).asText();
    return new Pkcs11Signer(id, new PublicKey(publicKey));
  }

  @Override
  public PublicKey publicKey() {
    return publicKey;
  }

  @Override
  public byte[] sign(byte[] message) {
    String hex = HexFormat.of().formatHex(message);
    return HexFormat.of()
        .parseHex(Bridge.request("sign_in_token", "token", id, "message", hex).asText());
  }

  /** Closes the session. */
  @Override
  public void close() {
    Bridge.release(id);
  }
}
