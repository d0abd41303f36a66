package org.tallyrun;

import java.time.Instant;

/**
 * One member's side of a trade. It is pending until the other member sends the opposite side with
 * the same trade id and terms, and then both legs settle at once.
 *
 * @param member who sends and signs it
 * @param account the member's own
 * @param counterparty the other member
 * @param cash what the receiver of the security pays, or zero for a delivery free of payment
 * @param trade an id that both members know, of up to 52 characters. If it ends in an at sign
 *     and a date, as 13 digits of milliseconds since 1970, the first side must arrive by then, and
 *     the id never settles twice. Otherwise a repeat is safe only with the same validity.
 * @param validUntil the last block time at which it can match, to the millisecond
 * @param hold whether to set this side's own leg aside while it is pending
 */
public record Instruction(
    PartyId member,
    Side side,
    AccountId account,
    PartyId counterparty,
    AssetId asset,
    Amount quantity,
    Amount cash,
    String trade,
    Instant validUntil,
    boolean hold)
    implements Transaction {

  /** Drops what is finer than a millisecond, so that it equals its copy on the ledger. */
  public Instruction {
    validUntil = validUntil.minusNanos(validUntil.getNano() % 1_000_000);
  }

  /** Which way the security moves for the member that instructs. */
  public enum Side {
    DELIVER,
    RECEIVE
  }

  /** Begins the side of a member that delivers the security out of its account. */
  public static Builder deliver(PartyId member, AccountId from) {
    return new Builder(member, Side.DELIVER, from);
  }

  /** Begins the side of a member that receives the security into its account. */
  public static Builder receive(PartyId member, AccountId into) {
    return new Builder(member, Side.RECEIVE, into);
  }

  /** The transaction that cancels this instruction, if it is still pending then. */
  public Transaction.Cancel cancellation() {
    return new Transaction.Cancel(member, counterparty, trade);
  }

  /** The same side of a trade that settles later. Without cash, the currency is not used. */
  public Transaction.InstructDated dated(Dated terms) {
    return new Transaction.InstructDated(this, cash.equals(Amount.ZERO) ? terms.in(asset) : terms);
  }

  /** Collects an instruction's terms by name. Only {@link #hold} is optional. */
  public static final class Builder {
    private final PartyId member;
    private final Side side;
    private final AccountId account;
    private PartyId counterparty;
    private String trade;
    private AssetId asset;
    private Amount quantity;
    private Amount cash;
    private Instant validUntil;
    private boolean hold;

    private Builder(PartyId member, Side side, AccountId account) {
      this.member = member;
      this.side = side;
      this.account = account;
    }

    /** The other member, and the id by which both know the trade. */
    public Builder trade(PartyId counterparty, String id) {
      this.counterparty = counterparty;
      this.trade = id;
      return this;
    }

    /** What is delivered. */
    public Builder security(AssetId asset, Amount quantity) {
      this.asset = asset;
      this.quantity = quantity;
      return this;
    }

    /** What is paid for it: {@link Amount#ZERO} for a delivery free of payment. */
    public Builder cash(Amount cash) {
      this.cash = cash;
      return this;
    }

    /** The last block time at which it can match. */
    public Builder validUntil(Instant time) {
      this.validUntil = time;
      return this;
    }

    /** Sets this side's own leg aside while it is pending, so that nothing else can spend it. */
    public Builder hold() {
      this.hold = true;
      return this;
    }

    /** Throws {@link IllegalStateException} if a term is missing. */
    public Instruction build() {
      if (trade == null || asset == null || cash == null || validUntil == null) {
        throw new IllegalStateException("give the trade, the security, the cash and the validity");
      }
      return new Instruction(
          member, side, account, counterparty, asset, quantity, cash, trade, validUntil, hold);
    }
  }
}
