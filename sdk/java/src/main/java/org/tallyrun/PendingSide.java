package org.tallyrun;

/**
 * A {@link PendingInstruction} that may be dated.
 *
 * @param dated null if the trade settles as soon as it matches
 */
public record PendingSide(
    Instruction instruction, Dated dated, String reference, long height, long index) {}
