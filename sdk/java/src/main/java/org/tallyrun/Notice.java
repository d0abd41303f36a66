package org.tallyrun;

import java.util.List;

/**
 * Endings of one member's instructions, in one block.
 *
 * @param number counts the member's notices from 0 without a gap, so none can be withheld unseen
 */
public record Notice(PartyId member, long number, List<Ending> endings) {}
