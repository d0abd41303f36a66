package org.tallyrun;

/** No validator gave a verified answer in time. The same read can be tried again. */
public final class DeadlineException extends TallyrunException {
  private static final long serialVersionUID = 1;

  DeadlineException(String message) {
    super(message, null);
  }
}
