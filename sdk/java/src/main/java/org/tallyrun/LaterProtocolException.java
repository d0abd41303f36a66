package org.tallyrun;

/**
 * The network has gone on to a later protocol version, and the answer holds something that this
 * library does not know. Asking again is of no use until it is upgraded. Other calls may still work.
 */
public final class LaterProtocolException extends TallyrunException {
  private static final long serialVersionUID = 1;

  LaterProtocolException(String message) {
    super(message, null);
  }
}
