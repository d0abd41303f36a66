package org.tallyrun;

/** What became of one transaction. {@code docs/reference/ledger.md} says when each applies. */
public enum Outcome {
  SETTLED,
  UNKNOWN_ACCOUNT,
  UNKNOWN_ASSET,
  UNAUTHORIZED,
  FROZEN,
  INSUFFICIENT_SECURITIES,
  INSUFFICIENT_CASH,
  /** Another transaction of the same linked group failed. */
  LINKED_FAILURE,
  /** There is no such party in the role that the transaction needs. */
  UNKNOWN_PARTY,
  KEY_IN_USE,
  SYMBOL_IN_USE,
  SUPPLY_EXCEEDED,
  /** All ids of that kind are taken. */
  LEDGER_FULL,
  /**
   * It is recorded, and waits for others: an instruction for the other side, or a motion for more
   * governors.
   */
  PENDING,
  /** A party whose consent it needs is suspended. */
  SUSPENDED,
  /** No open motion has that number and that decision. */
  UNKNOWN_MOTION,
  ACCOUNTS_QUOTA,
  HOLDINGS_QUOTA,
  ASSETS_QUOTA,
  /** The envelope's first signer has used up its work for the day. */
  WORK_QUOTA,
  MOTIONS_QUOTA,
  /** The two members have already used that trade id. */
  DUPLICATE_INSTRUCTION,
  /** The member has no pending instruction with that counterparty and trade id. */
  UNKNOWN_INSTRUCTION,
  /** The block's time is past the instruction's validity. */
  VALIDITY_ENDED,
  /** The counterparty's pending instruction is for the same side. */
  MISMATCH_SIDE,
  /** The counterparty's pending instruction names another asset. */
  MISMATCH_ASSET,
  /** The counterparty's pending instruction names another quantity. */
  MISMATCH_QUANTITY,
  /** The counterparty's pending instruction names other cash. */
  MISMATCH_CASH,
  INSTRUCTIONS_QUOTA,
  /** The venue has too little left today of what a member's mandate allows. */
  MANDATE_EXCEEDED,
  UNKNOWN_VALIDATOR,
  NAME_IN_USE,
  TOO_MANY_CHANGES,
  UNSOUND_PARAMETERS,
  UNSUPPORTED_PROTOCOL,
  TOO_SOON,
  UNSOUND_GOVERNORS,
  /** The date in the trade's id has passed, and no side is pending. It may have settled before. */
  SENT_TOO_LATE,
  /** The date in the trade's id, or if it has none the validity, is more than 31 days ahead. */
  TOO_FAR_AHEAD,
  /** The trade is part of an obligation now. Nothing has moved yet. */
  MATCHED,
  /** The counterparty's pending instruction names another currency. */
  MISMATCH_CURRENCY,
  /** The counterparty's pending instruction has another date, or differs on netting. */
  MISMATCH_DATE,
  /** The net's date has come, so nothing more can be booked into it. */
  NET_CLOSED,
  /** There is no such obligation, or it has ended. */
  UNKNOWN_OBLIGATION,
  NOT_DUE,
  /** The obligation does not allow that part, or other amounts remain than a waiver names. */
  BAD_PART,
  /** An earlier transaction of the same block has changed the obligation. */
  OBLIGATION_TAKEN,
  ALREADY_MARKED,
  /** The venue has no mandate of the member's. */
  NO_MANDATE,
  /** A waiver was to be the last, but the other side has no mark. */
  NOT_MARKED,
  /** The series has another head than the turn names, so nothing of the envelope ran. */
  OUT_OF_TURN,
  /** These very entries have used the id before. {@link Client#usedId} has their outcome. */
  REPEATED,
  /** The party has used the id for other entries, or with another date. */
  ID_IN_USE,
  /** A member withholds the obligation. */
  WITHHELD,
  ALREADY_WITHHELD,
  NOT_WITHHELD,
  /** The receiving account takes only the deliveries that its member signs. */
  NO_CONSENT,
  /** Fewer validators could fail in the next epoch than the decision accepts. */
  LOWERS_F,
  /** A new party's name has only digits. */
  NUMERIC_NAME,
  /** The line has too little cover left in this block. */
  UNCOVERED,
  /** There is no such line, or a member takes dated trades only on its lines. */
  NO_LINE,
  /** The creditor's prices are no longer current. */
  PRICES_EXPIRED,
  /** The update's number is not the next of the member's prices. */
  PRICES_OUT_OF_ORDER,
  /** The creditor accepts no more of that asset on one line, or none at all. */
  PLEDGE_LIMIT,
  /** The account has not pledged so much of that asset to that creditor. */
  NOT_PLEDGED,
  /** The two members are in a close-out, in which only the survivor acts. */
  CLOSED_OUT,
  /** The member has given as many lines as one can. */
  LINES_QUOTA,
  /** The member would have more prices than one can. */
  PRICES_QUOTA,
  /** The line has as many pledges as one can. */
  PLEDGES_QUOTA;

  /** A transaction that failed has changed nothing. */
  public boolean isFailure() {
    return this != SETTLED && this != PENDING && this != MATCHED;
  }
}
