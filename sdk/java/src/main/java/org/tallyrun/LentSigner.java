package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HexFormat;

/** A signer that Rust can ask for signatures, until it is released. */
final class LentSigner {
  private static final int SIGNATURE_BYTES = 64;

  private final long listener = Bridge.newId();
  private volatile Signer signer;
  private final PublicKey key;
  private volatile Throwable lastFailure;

  LentSigner(Signer signer) {
    this.signer = signer;
    this.key = signer.publicKey();
  }

  /** From now on it asks this one, which has the same key. */
  LentSigner through(Signer latest) {
    signer = latest;
    return this;
  }

  /** Begins to listen, and returns how Rust is to reach this signer. */
  JsonNode lend() {
    Bridge.listen(listener, this::answer);
    return Json.object("listener", listener, "key", key);
  }

  void release() {
    Bridge.release(listener);
  }

  /** Only its text goes through Rust. Null if there was none. */
  Throwable lastFailure() {
    return lastFailure;
  }

  private void answer(JsonNode wish) {
    JsonNode result;
    try {
      byte[] signature = signer.sign(HexFormat.of().parseHex(wish.get("message").asText()));
      if (signature.length != SIGNATURE_BYTES) {
        throw new IllegalStateException("a signature has 64 bytes, not " + signature.length);
      }
      result = Json.object("Ok", HexFormat.of().formatHex(signature));
    } catch (Throwable failure) {
      // Even an Error must be answered, or the caller would wait for ever.
      lastFailure = failure;
      result = Json.object("Err", failure.toString());
    }
    Bridge.request("signed", "slot", wish.get("slot"), "signature", result);
  }
}
