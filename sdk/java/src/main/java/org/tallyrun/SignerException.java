package org.tallyrun;

/** A {@link Signer} failed, or made a signature that does not verify. Nothing has been sent. */
public final class SignerException extends TallyrunException {
  private static final long serialVersionUID = 1;

  SignerException(String message, Throwable cause) {
    super(message, cause);
  }
}
