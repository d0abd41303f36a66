package org.tallyrun;

/**
 * A call could not be completed. A caller's own mistake, such as a transfer of nothing, is an
 * {@link IllegalArgumentException} instead, and the use of something closed an {@link
 * IllegalStateException}.
 *
 * <p>What became of an envelope is never an exception. It is a {@link Verdict}.
 */
public class TallyrunException extends RuntimeException {
  private static final long serialVersionUID = 1;

  TallyrunException(String message, Throwable cause) {
    super(message, cause);
  }
}
