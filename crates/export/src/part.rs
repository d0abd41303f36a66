//! Picks one member's part out of the chain.
//!
//! A block proves all its transactions together, and nothing proves that a given selection of them
//! is complete. So the exporter fetches and verifies whole blocks, and selects for itself.

#![deny(clippy::wildcard_enum_match_arm)]

use std::str::FromStr;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    AccountId, CertifiedBlock, DatedEnd, End, Event, Legs, Outcome, PartyId, PublicKey, TradeId,
    Transaction,
};

use crate::{
    Error,
    batch::{Kept, Row},
    database::{self, bigint},
};

const UNANSWERED: &str = "
    SELECT counterparty, trade FROM (
        SELECT member, counterparty, trade, height, index FROM open_instructions
        WHERE height <= (SELECT height FROM progress)
    UNION ALL
        SELECT member, counterparty, trade, height, index FROM written_dated_instructions
        WHERE status = 'pending') AS own
    WHERE member = $1 AND NOT EXISTS (
        SELECT FROM authentic_sides AS answer
        WHERE (answer.trade, answer.member, answer.counterparty) = (own.trade, own.counterparty, $1)
          AND (answer.height, answer.index) > (own.height, own.index))";

/// What is known to be the member's, after the blocks that were selected from so far.
pub(crate) struct Part {
    member: PartyId,
    accounts: HashSet<AccountId>,
    /// Every key that it has had.
    keys: HashSet<PublicKey>,
    /// The key with which each party signs now.
    signing_keys: HashMap<PartyId, PublicKey>,
    /// The counterparty and the trade of each of its pending instructions that the counterparty has
    /// not yet tried to match.
    unanswered: HashSet<(PartyId, TradeId)>,
}

impl Part {
    /// Reads what the database holds at `progress.height`, which the caller has locked.
    pub(crate) async fn read(
        sql: &database::Transaction<'_>,
        member: PartyId,
    ) -> Result<Self, Error> {
        let accounts = sql.query("SELECT id FROM accounts", &[]).await?;
        let accounts = accounts.iter().map(|row| AccountId(row.get::<_, i64>(0).cast_unsigned()));
        let keys = sql.query("SELECT key FROM keys WHERE party = $1", &[&bigint(member.0)]).await?;
        let keys = keys.iter().filter_map(|row| row.get::<_, &str>(0).parse().ok());
        let signing_keys = sql.query("SELECT id, key FROM parties", &[]).await?;
        let unanswered = sql.query(UNANSWERED, &[&bigint(member.0)]).await?;
        Ok(Self {
            member,
            accounts: accounts.collect(),
            keys: keys.collect(),
            signing_keys: signing_keys.iter().filter_map(party_with).collect(),
            unanswered: unanswered.iter().filter_map(party_with).collect(),
        })
    }

    /// Takes each block in turn.
    pub(crate) fn select(&mut self, block: CertifiedBlock) -> Kept {
        let (whole, mut flags) = (Kept { block, part: None }, Vec::new());
        // Instructions expire before a block's transactions run.
        self.forget_ended(&whole.block, true);
        let own = whole.events().filter(|&(member, _)| member == self.member);
        let with_events = HashSet::from_iter(own.filter_map(|(_, event)| event.index));
        for (envelope, result) in whole.block.executed() {
            let signers = &envelope.content().signers;
            flags.extend(
                whole.rows_of(envelope, result).map(|row| self.keeps(&row, signers, &with_events)),
            );
        }
        self.forget_ended(&whole.block, false);
        Kept { part: Some((self.member, flags)), ..whole }
    }

    /// Of what took effect, the part has what names the member or its accounts, and what concerns
    /// everybody. What the member signed and settled for others alone is theirs. `with_events` has the
    /// indexes of the transactions that gave it an event.
    fn keeps(&mut self, row: &Row, signers: &[PublicKey], with_events: &HashSet<u32>) -> bool {
        use Transaction::*;
        if row.outcome.is_failure() {
            return self.has_invited(row, signers)
                || signers.iter().any(|key| self.keys.contains(key));
        }
        self.learn(row);
        match &row.entry.transaction {
            Transfer { .. }
            | Trade { .. }
            | Sweep { .. }
            | Issue { .. }
            | Redeem { .. }
            | Book(_) => self.names_an_own_account(row),
            Instruct(it) => [it.member, it.counterparty].contains(&self.member),
            InstructDated(side) => {
                [side.instruction.member, side.instruction.counterparty].contains(&self.member)
            }
            Settle(_) => with_events.contains(&row.index),
            Waive(waiver) => waiver.member == self.member || with_events.contains(&row.index),
            Withhold(withholding) => {
                withholding.member == self.member || with_events.contains(&row.index)
            }
            Turn(turn) => turn.party == self.member,
            Once(once) => once.party == self.member,
            Line(terms) => [terms.member, terms.other].contains(&self.member),
            Pledge(pledge) => {
                pledge.creditor == self.member || self.accounts.contains(&pledge.account)
            }
            Release(release) => {
                release.creditor == self.member || self.accounts.contains(&release.account)
            }
            // A line that the member is given later is valued with the prices that were posted before it.
            Prices(_) | RequireLines(_) | AppointPoster(_) => true,
            RequireConsent(rule) => self.accounts.contains(&rule.account),
            Appoint(appointment) => appointment.member == self.member,
            Cancel(it) => [it.member, it.counterparty].contains(&self.member),
            Freeze { account } | Unfreeze { account } => self.accounts.contains(account),
            OpenAccount { member } | GrantMandate { member, .. } | RevokeMandate { member, .. } => {
                *member == self.member
            }
            // Assets, keys and governance.
            CreateAsset { .. }
            | Propose { .. }
            | RotateKey { .. }
            | Approve { .. }
            | Withdraw { .. }
            | SetRecoveryKey { .. }
            | ReplaceCredentials { .. }
            | DeclareProtocol { .. } => true,
        }
    }

    /// Anybody can name the member in any number of transactions that fail. So of the failures that
    /// it has not signed, it gets only the trades of a venue that it has mandated, and the first
    /// attempt to match each of its instructions, which shows why that trade waits.
    fn has_invited(&mut self, failed: &Row, signers: &[PublicKey]) -> bool {
        use {Outcome::*, Transaction::*};
        // The ledger looks for these only after it has found the consent of all who must sign.
        let had_consent = matches!(
            failed.outcome,
            TooFarAhead
                | NetClosed
                | Frozen
                | MandateExceeded
                | InsufficientSecurities
                | InsufficientCash
                | HoldingsQuota
                | InstructionsQuota
                | Uncovered
                | NoLine
                | PricesExpired
                | ClosedOut
        );
        match &failed.entry.transaction {
            Trade { .. } | Book(_) => had_consent && self.names_an_own_account(failed),
            answer @ (Instruct(_) | InstructDated(_)) => {
                let (answer, _) = answer.instruction().expect("both kinds give one");
                answer.counterparty == self.member
                    && self
                        .signing_keys
                        .get(&answer.member)
                        .is_some_and(|key| signers.contains(key))
                    && self.unanswered.remove(&(answer.member, answer.trade))
            }
            Transfer { .. }
            | Sweep { .. }
            | Cancel(_)
            | OpenAccount { .. }
            | Freeze { .. }
            | Unfreeze { .. }
            | CreateAsset { .. }
            | Issue { .. }
            | Redeem { .. }
            | Propose { .. }
            | RotateKey { .. }
            | GrantMandate { .. }
            | RevokeMandate { .. }
            | Approve { .. }
            | Withdraw { .. }
            | SetRecoveryKey { .. }
            | ReplaceCredentials { .. }
            | DeclareProtocol { .. }
            | Settle(_)
            | Waive(_)
            | Appoint(_)
            | Turn(_)
            | Once(_)
            | Withhold(_)
            | RequireConsent(_)
            | Line(_)
            | RequireLines(_)
            | AppointPoster(_)
            | Prices(_)
            | Pledge(_)
            | Release(_) => false,
        }
    }

    fn names_an_own_account(&self, row: &Row) -> bool {
        if let Transaction::Book(trade) = &row.entry.transaction {
            return self.accounts.contains(&trade.from) || self.accounts.contains(&trade.to);
        }
        let mut named = row.entry.transaction.legs().into_iter().flat_map(Legs::accounts);
        named.any(|account| self.accounts.contains(&account))
    }

    /// Either those that have expired, or those that a transaction has ended for good.
    fn forget_ended(&mut self, block: &CertifiedBlock, expired: bool) {
        for notice in block.notices.iter().filter(|notice| notice.member == self.member) {
            let undated = notice
                .endings
                .iter()
                .map(|ending| (ending.end == End::Expired, &ending.instruction));
            let dated = (notice.events.iter().filter_map(Event::instruction))
                .filter(|&(end, _)| end != DatedEnd::Replaced)
                .map(|(end, side)| (end == DatedEnd::Expired, &side.instruction));
            for (_, own) in undated.chain(dated).filter(|&(has_expired, _)| has_expired == expired)
            {
                self.unanswered.remove(&(own.counterparty, own.trade));
            }
        }
    }

    fn learn(&mut self, row: &Row) {
        if let Some((own, _)) = row.entry.transaction.instruction()
            && own.member == self.member
        {
            self.unanswered.insert((own.counterparty, own.trade));
        }
        if matches!(row.entry.transaction, Transaction::OpenAccount { member } if member == self.member)
        {
            self.accounts.extend(row.created.map(AccountId));
        }
        if let Some((key, party, purpose)) = row.new_key().filter(|_| row.is_settled()) {
            if party == self.member {
                self.keys.insert(key);
            }
            if purpose == "signing" {
                self.signing_keys.insert(party, key);
            }
        }
    }
}

/// A row of a party's id and a text.
fn party_with<T: FromStr>(row: &tokio_postgres::Row) -> Option<(PartyId, T)> {
    Some((PartyId(row.get::<_, i64>(0).cast_unsigned()), row.get::<_, &str>(1).parse().ok()?))
}
