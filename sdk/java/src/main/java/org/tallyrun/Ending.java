package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * How an instruction ended, as a quorum has certified. Each that the ledger kept ends exactly once.
 *
 * @param reference that of the entry in which the instruction came
 * @param height of the block in which it ended
 * @param otherAccount the counterparty's account if it settled, and otherwise null
 */
public record Ending(
    Instruction instruction,
    String reference,
    Kind kind,
    AccountId otherAccount,
    long height,
    Instant time) {

  /** The ways in which an instruction ends. Only the first has moved anything. */
  public enum Kind {
    SETTLED,
    CANCELLED,
    EXPIRED
  }

  static Ending read(JsonNode json) {
    return Json.read(json, Ending.class);
  }
}
