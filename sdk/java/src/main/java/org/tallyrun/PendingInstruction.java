package org.tallyrun;

/**
 * An instruction that waits for its other side, on the word of one validator.
 *
 * @param reference that of the entry in which the instruction came
 * @param height of the block that holds it
 * @param index its place in that block
 */
public record PendingInstruction(
    Instruction instruction, String reference, long height, long index) {}
