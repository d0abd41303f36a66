package org.tallyrun;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;

/** What a {@link Transaction.Waive} makes of a member's {@link Obligation.Mark}. */
public sealed interface NewMark {
  /** Takes the member's mark back. */
  record None() implements NewMark {
    @JsonValue
    String write() {
      return "none";
    }
  }

  /**
   * Gives the obligation up, but only if exactly these amounts remain.
   *
   * @param last only if the other side has a mark already, so that this is sure to end it
   */
  record Waived(BigInteger quantity, BigInteger cash, boolean last) implements NewMark {
    @JsonValue
    JsonNode write() {
      return Json.object("waived", Json.object("quantity", quantity, "cash", cash, "last", last));
    }
  }

  /** A waiver after which nothing settles, and nothing is added. */
  record Stopped() implements NewMark {
    @JsonValue
    String write() {
      return "stopped";
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static NewMark read(JsonNode json) {
    if (json.isTextual()) {
      return json.asText().equals("none") ? new None() : new Stopped();
    }
    JsonNode terms = json.get("waived");
    return new Waived(
        new BigInteger(terms.get("quantity").asText()),
        new BigInteger(terms.get("cash").asText()),
        terms.get("last").asBoolean());
  }
}
