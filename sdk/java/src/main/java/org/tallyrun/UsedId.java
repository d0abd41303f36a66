package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Optional;

/**
 * What became of the linked group that used the id of a {@link Transaction.Once}, as a quorum has
 * certified it.
 *
 * @param outcome that of the transaction which failed, or else the first that is not {@link
 *     Outcome#SETTLED}, if there is one
 * @param height of the block in which the group ran
 * @param index of its first entry in that block
 * @param created the first id that the group created, or null
 */
public record UsedId(Instant until, Outcome outcome, long height, long index, Long created) {
  static Optional<UsedId> read(JsonNode json) {
    return Optional.ofNullable(Json.read(json.get("used_id"), UsedId.class));
  }
}
