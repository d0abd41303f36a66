package org.tallyrun;

/**
 * More than a third of the validators' addresses dispute the end of an epoch that the client
 * remembers. Every call fails until {@link Client#trust} has settled which end is true.
 */
public final class DeceivedException extends TallyrunException {
  private static final long serialVersionUID = 1;

  DeceivedException(String message) {
    super(message, null);
  }
}
