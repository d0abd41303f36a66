package org.tallyrun;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/** What became of an obligation or of a dated instruction, as a quorum has certified. */
public sealed interface Event {
  /** Who is told. Each of an obligation's two members gets an event of its own. */
  PartyId member();

  /** That of the member's own instruction. It is empty for a net. */
  String reference();

  /** Of the block in which it happened. */
  long height();

  /** Of the transaction that brought it about, or null if the block did so by itself. */
  Long index();

  /** That block's. */
  Instant time();

  /**
   * An obligation has changed.
   *
   * @param obligation as it stands afterwards
   * @param postings those of the member's own accounts
   */
  record ObligationChanged(
      Change change,
      Obligation obligation,
      List<Posting> postings,
      PartyId member,
      String reference,
      long height,
      Long index,
      Instant time)
      implements Event {}

  /**
   * A dated instruction has ended. Each that the ledger kept does so exactly once.
   *
   * @param obligation what it is part of if it matched, and otherwise null
   */
  record InstructionEnded(
      End kind,
      Transaction.InstructDated instruction,
      ObligationId obligation,
      PartyId member,
      String reference,
      long height,
      Long index,
      Instant time)
      implements Event {}

  /** What one account gained of one asset. A loss is negative. */
  record Posting(AccountId account, AccountId otherAccount, AssetId asset, BigInteger amount) {}

  /** The ways in which an obligation changes. */
  enum Change {
    DUE,
    /** All or part of it has moved. It has ended if nothing remains. */
    SETTLED,
    /** A side's mark has changed, and it stays. */
    MARKED,
    /** It has ended with both sides' marks. */
    WAIVED,
    /** It has ended 90 days after it fell due. */
    LAPSED
  }

  /** The ways in which a dated instruction ends. None of them has moved anything. */
  enum End {
    MATCHED,
    REPLACED,
    CANCELLED,
    EXPIRED
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static Event read(JsonNode json) {
    return Json.readVariant(json, Event.class).orElseThrow();
  }
}
