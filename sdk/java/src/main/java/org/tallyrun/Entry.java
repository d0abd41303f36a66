package org.tallyrun;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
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

  /** A follower reads every entry of the chain, so this makes no tree of a known transaction. */
  static final class Reader extends JsonDeserializer<Entry> {
    @Override
    public Entry deserialize(JsonParser in, DeserializationContext context) throws IOException {
      Transaction transaction = null;
      String reference = null;
      String toReference = null;
      boolean linked = false;
      for (String field; (field = in.nextFieldName()) != null; ) {
        in.nextToken();
        switch (field) {
          case "transaction" -> transaction = transaction(in, context);
          case "reference" -> reference = in.getText();
          case "to_reference" -> toReference = in.getValueAsString();
          case "linked" -> linked = in.getBooleanValue();
          default -> in.skipChildren();
        }
      }
      return new Entry(transaction, reference, toReference, linked);
    }

    private static Transaction transaction(JsonParser in, DeserializationContext context)
        throws IOException {
      String name = in.nextFieldName();
      in.nextToken();
      Class<? extends Transaction> kind =
          name.equals(INSTRUCT)
              ? Instruction.class
              : Json.memberOf(Transaction.class, name).orElse(null);
      Transaction transaction =
          kind == null
              ? new Transaction.Other(Json.object(name, context.readTree(in)).toString())
              : context.readValue(in, kind);
      in.nextToken();
      return transaction;
    }
  }
}
