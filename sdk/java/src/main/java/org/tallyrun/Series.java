package org.tallyrun;

import java.time.Instant;

/**
 * How far a series has got, as a quorum has certified it. One that has had no turn has zeros.
 *
 * @param head in hexadecimal. The next {@link Transaction.Turn} names it as {@code after}.
 * @param lastHeight of its last turn
 * @param height of the block after which this was true
 */
public record Series(String head, long turns, long lastHeight, long height, Instant time) {}
