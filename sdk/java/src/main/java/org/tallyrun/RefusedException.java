package org.tallyrun;

/** Every validator refused a read, as they do when it needs a {@link Client.Builder#reader}. */
public final class RefusedException extends TallyrunException {
  private static final long serialVersionUID = 1;

  RefusedException(String message) {
    super(message, null);
  }
}
