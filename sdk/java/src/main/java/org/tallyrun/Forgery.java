package org.tallyrun;

/**
 * An answer that failed verification. The client has dropped it and asked another validator.
 *
 * @param validator who gave it, by its place among {@link Network#validators}
 */
public record Forgery(int validator, String reason) {}
