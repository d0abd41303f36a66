/**
 * The Java SDK for Tallyrun: it signs, retries, fails over, and believes nothing that it has not
 * verified.
 *
 * <p>Read a {@link org.tallyrun.Network}, open a {@link org.tallyrun.Client} on it, and send {@link
 * org.tallyrun.Transaction}s that a {@link org.tallyrun.Signer} has signed. A program that must not
 * pay twice after a crash sends them through an {@link org.tallyrun.Outbox}.
 */
package org.tallyrun;
