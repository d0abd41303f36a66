package org.tallyrun;

/**
 * The network has had no room within an outbox's {@link Outbox.Patience}. This call has signed
 * nothing. Retry under the same name, since another copy of the outbox may have sent that.
 */
public final class TurnedBackException extends TallyrunException {
  private static final long serialVersionUID = 1;

  TurnedBackException(String message) {
    super(message, null);
  }
}
