//! Workloads that each lean on the executor in a different way.

mod clearing;
mod mixed;

use std::{collections::BTreeMap, fmt, num::NonZeroUsize};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{
    AccountId, AssetId, Content, Decision, Digest, Entry, Genesis, Instruction, MandateLimits,
    Opening, PartyId, PublicKey, Signature, Timestamp, Transaction, codec,
    development::{MARKET_ACCOUNTS, MEMBERS, VENUE, member_of, security_of},
};

use super::replica::BLOCK_INTERVAL_MS;
use crate::{
    market::{MARKET_ACCOUNT, Market},
    matched::{Matched, Message},
    reference,
    trace::{self, Row},
};

/// What a member gathers in 25 ms, on average, when the network does 40,000 a second.
pub(crate) const ENVELOPE_LEN: NonZeroUsize = NonZeroUsize::new(10).unwrap();

pub(crate) const MIN_ACCOUNTS: u64 = MARKET_ACCOUNTS + 3 * MEMBERS;
/// An ordinary account, so it starts with one security only.
const DRY_ACCOUNT: AccountId = AccountId(MARKET_ACCOUNTS);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Kind {
    /// Trades and transfers between accounts drawn evenly.
    Uniform,
    /// Skewed accounts, and 30% of the trades on one market account.
    Market,
    /// Every transaction is a trade with one solvent account.
    AllHot,
    /// Every transaction is a trade with an account that hovers at zero, so order decides.
    Dry,
    /// Each transfer spends what the one before paid.
    Chain,
    /// Each sweep moves on what the one before brought: every read is a true dependency.
    Sweeps,
    /// The trades of `market`, sent by the venue alone under limited mandates. The market account's runs out.
    Mandated,
    /// `market` with each trade as two instructions, up to 2 s apart. The market account holds its legs.
    Matched,
    /// `matched`, with the two sides of nearly every trade in one block.
    BackToBack,
    /// `matched`, but nobody answers an instruction, and all that are given in 40 s expire at once.
    Expiring,
    /// Every kind of transaction of protocol 1, linked or not, among few accounts. Many fail.
    Mixed,
    /// A venue's trades, booked against a clearing house into a million nets.
    Booked,
    /// `mixed`, with half of it about obligations.
    Clearing,
}

impl Kind {
    /// The genesis on which it is meant to run.
    pub(crate) fn adapt(self, mut genesis: Genesis) -> Genesis {
        if let Self::Mandated = self {
            let (cash_per_day, units_per_day) = (Some(50_000_000), Some(1_000_000_000));
            let limits = MandateLimits { until: None, cash_per_day, units_per_day };
            genesis.mandates.iter_mut().for_each(|mandate| mandate.limits = limits);
        }
        genesis
    }

    pub(crate) fn has_obligations(self) -> bool {
        matches!(self, Self::Booked | Self::Clearing)
    }

    fn matched(self) -> Option<Matched> {
        match self {
            Self::Matched => Some(Matched::default()),
            Self::BackToBack => Some(Matched { most_apart: 0.0, ..Matched::default() }),
            Self::Expiring => Some(Matched {
                abandoned: 1.0,
                most_apart: 0.0,
                all_expire_at: Some(40.0),
                ..Matched::default()
            }),
            _ => None,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

/// An envelope before it is dated.
pub(crate) struct Draft {
    signers: Vec<Signer>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
enum Signer {
    Party(PartyId),
    Key(PublicKey),
}

impl Draft {
    fn from_member(member: PartyId, transactions: impl Iterator<Item = Transaction>) -> Self {
        let entries: Vec<_> = transactions.map(Entry::new).collect();
        let trades =
            entries.iter().any(|entry| matches!(entry.transaction, Transaction::Trade { .. }));
        Self {
            signers: [member]
                .into_iter()
                .chain(trades.then_some(VENUE))
                .map(Signer::Party)
                .collect(),
            entries,
        }
    }
}

/// Only neighbouring rows share an envelope, so that the order stays the trace's.
pub(crate) fn of_trace(rows: &[Row]) -> Vec<Draft> {
    let sender = |row: &Row| trace::sender(&row.transaction);
    let runs =
        rows.chunk_by(|a, b| sender(a) == sender(b)).flat_map(|run| run.chunks(ENVELOPE_LEN.get()));
    runs.map(|rows| {
        Draft::from_member(sender(&rows[0]), rows.iter().map(|row| row.transaction.clone()))
    })
    .collect()
}

/// Turns drafts into the bytes of one block after another.
pub(crate) struct Packer {
    network: Digest,
    keys: Vec<PublicKey>,
    /// The latest that the next block allows, so that ids are remembered for longest.
    expiry: Timestamp,
    /// Serves as nonce and as reference.
    transactions: u64,
}

impl Packer {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let keys = genesis.parties.iter().map(|party| party.key).collect();
        Self {
            network: genesis.network(),
            keys,
            expiry: genesis.time + genesis.parameters.horizon_ms,
            transactions: 0,
        }
    }

    pub(crate) fn pack(&mut self, drafts: Vec<Draft>) -> Vec<Bytes> {
        self.expiry = self.expiry + BLOCK_INTERVAL_MS;
        drafts.into_iter().map(|draft| self.encode(draft)).collect()
    }

    fn encode(&mut self, Draft { signers, mut entries }: Draft) -> Bytes {
        let nonce = self.transactions;
        self.transactions += entries.len() as u64;
        (nonce..)
            .zip(&mut entries)
            .for_each(|(number, entry)| entry.reference = reference::of(number));
        let key = |signer| match signer {
            Signer::Party(party) => self.keys[party.0 as usize],
            Signer::Key(key) => key,
        };
        let signatures = vec![Signature([0; 64]); signers.len()];
        let signers = signers.into_iter().map(key).collect();
        let content =
            Content { network: self.network, expiry: self.expiry, nonce, signers, entries };
        codec::encode(&(content, signatures)).into()
    }
}

pub(crate) struct Workload {
    kind: Kind,
    accounts: u64,
    envelope_len: usize,
    rng: ChaCha8Rng,
    market: Market,
    members: Vec<Market>,
    /// Who has what the chain passes on.
    holder: AccountId,
    governors: Vec<PublicKey>,
    /// In `mixed`, one transaction in this many is upkeep.
    upkeep_every: u32,
    /// In `mixed`, all decisions that were proposed.
    proposals: Vec<Decision>,
    /// In `mixed`, all instructions that were not answers.
    instructions: Vec<Instruction>,
    sent: clearing::Sent,
    /// Of the block that is being drawn.
    time: Timestamp,
    /// What the members of matched trades have yet to send, by its time and then its number.
    messages: BTreeMap<(u64, u64), Message>,
    drawn: u64,
}

impl Workload {
    pub(crate) fn new(kind: Kind, genesis: &Genesis, seed: u64) -> Result<Self> {
        let Opening::Development { accounts } = genesis.opening else {
            anyhow::bail!("not a development genesis")
        };
        ensure!(accounts >= MIN_ACCOUNTS, "a workload needs at least {MIN_ACCOUNTS} accounts");
        let market = Market::new(accounts, seed)?;
        Ok(Self {
            kind,
            accounts,
            envelope_len: ENVELOPE_LEN.get(),
            rng: ChaCha8Rng::seed_from_u64(!seed),
            members: (0..MEMBERS).map(|member| market.of_member(PartyId(member))).collect(),
            market,
            holder: DRY_ACCOUNT,
            governors: genesis.governors.keys.clone(),
            proposals: Vec::new(),
            instructions: Vec::new(),
            sent: clearing::Sent::default(),
            time: genesis.time,
            messages: BTreeMap::new(),
            drawn: 0,
            upkeep_every: [2_000, 200, 20][seed as usize % 3],
        })
    }

    pub(crate) fn with_envelopes_of(self, transactions: NonZeroUsize) -> Self {
        Self { envelope_len: transactions.get(), ..self }
    }

    /// The next block.
    pub(crate) fn draw(&mut self, transactions: usize) -> Vec<Draft> {
        self.time = self.time + BLOCK_INTERVAL_MS;
        self.sent.begin_block();
        if let Some(matched) = self.kind.matched() {
            return self.draw_matched(&matched, transactions);
        }
        let len = self.envelope_len;
        (0..transactions)
            .step_by(len)
            .map(|start| self.envelope(len.min(transactions - start)))
            .collect()
    }

    /// The block's transactions are spread over its interval, and each member gathers its own.
    fn draw_matched(&mut self, matched: &Matched, transactions: usize) -> Vec<Draft> {
        let (mut drafts, mut gathered) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for nth in 0..transactions as u64 {
            let now_us =
                1_000 * self.time.0 + 1_000 * BLOCK_INTERVAL_MS * nth / transactions as u64;
            while self.messages.first_key_value().is_none_or(|((at_us, _), _)| *at_us > now_us) {
                let story = matched.story(self.market.draw(), self.drawn, &mut self.rng);
                for (message, number) in story.starting_at(now_us).zip(2 * self.drawn..) {
                    self.messages.insert((message.at_us, number), message);
                }
                self.drawn += 1;
            }
            let (_, message) = self.messages.pop_first().expect("one is due");
            let own = gathered.entry(message.member).or_default();
            own.push(message.transaction(Timestamp(0)));
            if own.len() == self.envelope_len {
                drafts.push(Draft::from_member(message.member, own.drain(..)));
            }
        }
        let rest = gathered.into_iter().filter(|(_, own)| !own.is_empty());
        drafts.extend(rest.map(|(member, own)| Draft::from_member(member, own.into_iter())));
        drafts
    }

    fn envelope(&mut self, len: usize) -> Draft {
        let member = match self.kind {
            Kind::Mandated => {
                let trades =
                    self.market.by_ref().filter(|it| matches!(it, Transaction::Trade { .. }));
                let entries = trades.take(len).map(Entry::new).collect();
                return Draft { signers: vec![Signer::Party(VENUE)], entries };
            }
            Kind::Chain | Kind::Sweeps => member_of(self.holder),
            Kind::Mixed | Kind::Clearing => return self.mixed_envelope(len),
            Kind::Booked => return self.booked_envelope(len),
            Kind::Uniform | Kind::AllHot | Kind::Dry => self.any_member(),
            _ => trace::sender(&self.market.draw()),
        };
        Draft::from_member(member, (1..=len).map(|nth| self.transaction(member, nth == len)))
    }

    fn transaction(&mut self, member: PartyId, is_last: bool) -> Transaction {
        let quantity = self.rng.random_range(1..=4);
        let trade = |from, to, asset| Transaction::Trade {
            from,
            to,
            asset,
            quantity,
            cash: 100 * quantity,
        };
        match self.kind {
            Kind::Uniform => {
                let (from, counterpart) =
                    (self.account_of(member, MARKET_ACCOUNT), self.any_member());
                let to = self.account_of(counterpart, from);
                match self.rng.random_ratio(7, 10) {
                    true => trade(from, to, security_of(from)),
                    false => Transaction::Transfer { from, to, asset: AssetId::CASH, quantity },
                }
            }
            Kind::AllHot => {
                let own = self.account_of(member, MARKET_ACCOUNT);
                let (from, to) =
                    if self.rng.random() { (own, MARKET_ACCOUNT) } else { (MARKET_ACCOUNT, own) };
                trade(from, to, security_of(own))
            }
            // It is asked for a little more than it buys.
            Kind::Dry => match self.rng.random_ratio(4, 10) {
                true => trade(
                    AccountId(self.rng.random_range(0..MARKET_ACCOUNTS)),
                    DRY_ACCOUNT,
                    AssetId(1),
                ),
                false => trade(DRY_ACCOUNT, self.account_of(member, DRY_ACCOUNT), AssetId(1)),
            },
            Kind::Chain | Kind::Sweeps => {
                let (from, asset) = (self.holder, security_of(DRY_ACCOUNT));
                let next_member = if is_last { self.any_member() } else { member };
                let to = self.account_of(next_member, from);
                self.holder = to;
                match self.kind {
                    Kind::Chain => Transaction::Transfer { from, to, asset, quantity: 1_000 },
                    _ => Transaction::Sweep { from, to, asset },
                }
            }
            _ => self.members[member.0 as usize].draw(),
        }
    }

    fn any_member(&mut self) -> PartyId {
        PartyId(self.rng.random_range(0..MEMBERS))
    }

    /// Any of the member's ordinary accounts but one.
    fn account_of(&mut self, member: PartyId, except: AccountId) -> AccountId {
        loop {
            let account = AccountId(
                member.0 + MEMBERS * self.rng.random_range(0..self.accounts.div_ceil(MEMBERS)),
            );
            if (MARKET_ACCOUNTS..self.accounts).contains(&account.0) && account != except {
                return account;
            }
        }
    }
}
