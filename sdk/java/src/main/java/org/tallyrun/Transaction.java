package org.tallyrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/**
 * What a party can ask of the ledger. {@code docs/reference/ledger.md} has the rules, and who must sign each.
 *
 * <p>One that makes no sense in any state, such as a transfer of nothing, is refused when it is
 * signed.
 */
public sealed interface Transaction
    permits Instruction,
        Transaction.Cancel,
        Transaction.Transfer,
        Transaction.Trade,
        Transaction.Sweep,
        Transaction.OpenAccount,
        Transaction.Freeze,
        Transaction.Unfreeze,
        Transaction.CreateAsset,
        Transaction.Issue,
        Transaction.Redeem,
        Transaction.GrantMandate,
        Transaction.RevokeMandate,
        Transaction.RotateKey,
        Transaction.SetRecoveryKey,
        Transaction.InstructDated,
        Transaction.Book,
        Transaction.Settle,
        Transaction.Waive,
        Transaction.Appoint,
        Transaction.Turn,
        Transaction.Once,
        Transaction.Withhold,
        Transaction.RequireConsent,
        Transaction.Line,
        Transaction.RequireLines,
        Transaction.AppointPoster,
        Transaction.Prices,
        Transaction.Pledge,
        Transaction.Release,
        Transaction.Other {

  /** An entry of this transaction with the sender's reference, of up to 35 characters. */
  default Entry withReference(String reference) {
    return new Entry(this, reference, null, false);
  }

  /** Ends the member's own pending {@link Instruction}, and releases what that holds. */
  record Cancel(PartyId member, PartyId counterparty, String trade) implements Transaction {}

  /** Moves an amount of one asset. */
  record Transfer(AccountId from, AccountId to, AssetId asset, Amount quantity)
      implements Transaction {}

  /**
   * {@code from} delivers a security to {@code to}, who pays cash. Both members must sign this one
   * envelope, or a venue for them. With an {@link Instruction} each signs its own side alone.
   */
  record Trade(AccountId from, AccountId to, AssetId asset, Amount quantity, Amount cash)
      implements Transaction {}

  /** Moves all of an asset that is not held, even if that is nothing. */
  record Sweep(AccountId from, AccountId to, AssetId asset) implements Transaction {}

  /** Opens an account, whose id is among {@link Verdict.Certified#created}. */
  record OpenAccount(PartyId member) implements Transaction {}

  /** Stops all movements in and out of an account. */
  record Freeze(AccountId account) implements Transaction {}

  /** Undoes a {@link Freeze}. */
  record Unfreeze(AccountId account) implements Transaction {}

  /** Creates a security, whose id is among {@link Verdict.Certified#created}. */
  record CreateAsset(PartyId issuer, String symbol, int decimals) implements Transaction {}

  /** Adds to an asset's supply. */
  record Issue(AccountId to, AssetId asset, Amount quantity) implements Transaction {}

  /** Takes from an asset's supply. */
  record Redeem(AccountId from, AssetId asset, Amount quantity) implements Transaction {}

  /** Lets a venue sign the member's trades, within limits. */
  record GrantMandate(PartyId member, PartyId venue, MandateLimits limits) implements Transaction {}

  /** Ends a mandate. */
  record RevokeMandate(PartyId member, PartyId venue) implements Transaction {}

  /** Replaces the party's key with one that was proven for {@link KeyUse.Signing}. */
  record RotateKey(PartyId party, ProvenKey key) implements Transaction {}

  /** Names the key, proven for {@link KeyUse.Recovery}, that can replace the party's. */
  record SetRecoveryKey(PartyId party, ProvenKey key) implements Transaction {}

  /**
   * One member's side of a trade that settles later. Make one with {@link Instruction#dated}. The
   * match moves nothing: the trade is an {@link Obligation} then.
   *
   * @param instruction has no hold, and a date in its trade id. Its asset may be cash.
   */
  record InstructDated(Instruction instruction, Dated dated) implements Transaction {}

  /** Adds a trade to a net: at {@code settleAt}, {@code from} is to deliver, and the other to pay. */
  record Book(
      AccountId from,
      AccountId to,
      AssetId asset,
      Amount quantity,
      AssetId currency,
      Amount cash,
      Instant settleAt)
      implements Transaction {}

  /** Up to 1,000 due obligations that settle together, judged by their sum alone. */
  record Settle(List<Leg> legs) implements Transaction {
    /**
     * One obligation of the set.
     *
     * @param part so much of its quantity, or of its cash if it has none. Zero is all that remains.
     */
    public record Leg(ObligationId obligation, Amount part) {}
  }

  /** Sets the mark of the member's side of an obligation. */
  record Waive(PartyId member, ObligationId obligation, NewMark mark) implements Transaction {}

  /**
   * What a mandated venue may do about the member's obligations. It ends with the mandate.
   *
   * @param currency under a mandate with a daily limit the venue books only against this
   */
  record Appoint(PartyId member, PartyId venue, boolean books, boolean settles, AssetId currency)
      implements Transaction {}

  /**
   * Makes its envelope the next of a series. It is the first entry, and is not linked. If it fails,
   * nothing of the envelope runs.
   *
   * @param after the {@link Series#head} that the series must have
   * @param note bytes in hexadecimal, which the ledger only carries and everybody can read
   */
  record Turn(PartyId party, String name, String after, String note) implements Transaction {}

  /**
   * Lets the linked group that it heads run only if the party has not used the id. A repeat gets
   * {@link Outcome#REPEATED}, and {@link Client#usedId} then has the first outcome.
   *
   * @param until the last block time at which the group can run. Store it with the id.
   */
  record Once(PartyId party, String id, Instant until) implements Transaction {
    /** The entry that guards the one after it. */
    public Entry entry() {
      return new Entry(this, "", null, true);
    }
  }

  /** Keeps an obligation from settling, or releases the member's side of it. */
  record Withhold(PartyId member, ObligationId obligation, boolean on) implements Transaction {}

  /** Makes an account refuse the deliveries that its member has not signed, but of asset 0. */
  record RequireConsent(AccountId account, boolean on) implements Transaction {}

  /**
   * Gives {@code other} a {@link CreditLine}, changes its credit or removes it. Only {@code member}
   * signs.
   *
   * @param credit in the unit of the member's prices. It may be negative, and null removes the line.
   * @param existing only if there is such a line already. An envelope can open 7 lines, and change a
   *     thousand.
   */
  record Line(PartyId member, PartyId other, BigInteger credit, boolean existing)
      implements Transaction {}

  /** Sets whether the member takes dated trades only from those to whom it has given a line. */
  record RequireLines(PartyId member, boolean on) implements Transaction {}

  /** Names the one venue that may post the member's prices, or with null none. */
  record AppointPoster(PartyId member, PartyId poster) implements Transaction {}

  /**
   * Changes a member's prices. Those that it does not name stay, and are current for as long.
   *
   * @param number one more than that of the member's last update. The first is 1.
   * @param goodUntil the last block time at which the whole list is current
   * @param remove the assets that are to have no price
   */
  record Prices(
      PartyId member, long number, Instant goodUntil, List<Quote> quotes, List<AssetId> remove)
      implements Transaction {
    /** Drops what is finer than a millisecond, so that it equals its copy on the ledger. */
    public Prices {
      goodUntil = goodUntil.minusNanos(goodUntil.getNano() % 1_000_000);
    }
  }

  /** Puts an amount on hold in a debtor's account, for the line that the creditor has given. */
  record Pledge(AccountId account, PartyId creditor, AssetId asset, Amount quantity)
      implements Transaction {
    /** The one that gives it back to its account. */
    public Release release() {
      return new Release(account, creditor, asset, quantity, account);
    }
  }

  /**
   * Takes an amount out of what the account has pledged to the creditor.
   *
   * @param to the account itself or, after a close-out, any account of the survivor. Its member
   *     signs.
   */
  record Release(AccountId account, PartyId creditor, AssetId asset, Amount quantity, AccountId to)
      implements Transaction {}

  /**
   * A transaction of the governors or of a validator, for which there is no class.
   *
   * @param json as the API writes it, such as {@code {"withdraw": {"motion": 3}}}
   */
  record Other(String json) implements Transaction {
    /** Equal if the JSON says the same, however it is laid out. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Other that && tree().equals(that.tree());
    }

    @Override
    public int hashCode() {
      return tree().hashCode();
    }

    JsonNode tree() {
      return Json.parse(json.getBytes(UTF_8), 0);
    }
  }
}
