package org.tallyrun;

import java.util.List;

/**
 * Some of one member's endings in one block, or else some of its events.
 *
 * @param number counts the member's notices from 0 without a gap, so none can be withheld unseen
 */
public record Notice(PartyId member, long number, List<Ending> endings, List<Event> events) {}
