package org.tallyrun;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;

/**
 * A transaction in an envelope. Make one with {@link Transaction#withReference}.
 *
 * @param reference the sender's own, of up to 35 printable ASCII characters
 * @param toReference the receiving side's own in a trade or a transfer, or null
 * @param linked whether a failure of this entry or the next undoes both
 */
public record Entry(Transaction transaction, String reference, String toReference, boolean linked) {
  private static final String INSTRUCT = "instruct";

  /** Only {@code toReference} may be null. */
  public Entry {
    Objects.requireNonNull(transaction, "transaction");
    Objects.requireNonNull(reference, "reference");
  }

  /**
   * This entry, tied to the one after it. An instruction that stays pending has not failed, so do
   * not tie one to anything else that moves assets.
   */
  public Entry linkedToNext() {
    return new Entry(transaction, reference, toReference, true);
  }

  /** This entry with a reference for the receiving side. */
  public Entry withToReference(String toReference) {
    return new Entry(transaction, reference, toReference, linked);
  }

  @JsonValue
  JsonNode write() {
    JsonNode written;
    if (transaction instanceof Transaction.Other other) {
      written = other.tree();
    } else if (transaction instanceof Instruction) {
      written = Json.object(INSTRUCT, transaction);
    } else {
      written = Json.writeVariant(transaction);
    }
    return Json.object(
        "transaction",
        written,
        "reference",
        reference,
        "to_reference",
        toReference,
        "linked",
        linked);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Entry read(JsonNode json) {
    JsonNode written = json.get("transaction");
    Transaction transaction =
        written.has(INSTRUCT)
            ? Json.read(written.get(INSTRUCT), Instruction.class)
            : Json.readVariant(written, Transaction.class)
                .orElseGet(() -> new Transaction.Other(written.toString()));
    return new Entry(
        transaction,
        json.get("reference").asText(),
        json.path("to_reference").textValue(),
        json.get("linked").asBoolean());
  }
}
