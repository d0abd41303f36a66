package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * All that one block did, as a quorum has certified it.
 *
 * <p>A block can have half a million transactions, which as objects would fill a small heap. So its
 * lists make their elements as they are reached. Go through them in order, and copy only what
 * you need.
 */
public record Block(
    long height,
    Instant time,
    List<Executed> transactions,
    List<Ending> endings,
    List<Event> events) {
  /**
   * A transaction with what became of it.
   *
   * @param index its place in the block
   */
  public record Executed(long index, EnvelopeId envelope, Entry entry, Outcome outcome) {}

  /** The block that this follower has just announced. */
  static Block read(JsonNode json, long follower) {
    return new Block(
        json.get("height").asLong(),
        Json.read(json.get("time"), Instant.class),
        new PackedList<>(json.get("transactions"), follower, Executed.class),
        new PackedList<>(json.get("endings"), follower, Ending.class),
        new PackedList<>(json.get("events"), follower, Event.class));
  }
}
