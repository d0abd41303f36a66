//! Workloads that each lean on the executor in a different way.

use std::{fmt, num::NonZeroUsize, sync::LazyLock};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{
    AccountId, AssetId, Content, Decision, Digest, Entry, Genesis, MotionId, Opening, PartyId,
    ProvenKey, PublicKey, Quotas, Role, SecretKey, Signature, Timestamp, Transaction, codec,
    development::{self, ISSUER, MARKET_ACCOUNTS, MEMBERS, VENUE, member_of, security_of},
};

use super::replica::BLOCK_INTERVAL_MS;
use crate::{
    market::{MARKET_ACCOUNT, Market},
    trace::{self, Row},
};

/// What a member gathers in 25 ms, on average, when the network does 40,000 a second.
pub const ENVELOPE_LEN: NonZeroUsize = NonZeroUsize::new(10).unwrap();

pub const MIN_ACCOUNTS: u64 = MARKET_ACCOUNTS + 3 * MEMBERS;
/// An ordinary account, so it starts with one security only.
const DRY_ACCOUNT: AccountId = AccountId(MARKET_ACCOUNTS);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Kind {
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
    /// Every kind of transaction, linked or not, among few accounts. Many fail.
    Mixed,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

/// An envelope before it is dated.
pub struct Draft {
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
        let entries: Vec<_> = transactions
            .map(|transaction| Entry { reference: 0, linked: false, transaction })
            .collect();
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
pub fn of_trace(rows: &[Row]) -> Vec<Draft> {
    let sender = |row: &Row| trace::sender(&row.transaction);
    let runs =
        rows.chunk_by(|a, b| sender(a) == sender(b)).flat_map(|run| run.chunks(ENVELOPE_LEN.get()));
    runs.map(|rows| {
        Draft::from_member(sender(&rows[0]), rows.iter().map(|row| row.transaction.clone()))
    })
    .collect()
}

/// Turns drafts into the bytes of one block after another.
pub struct Packer {
    network: Digest,
    keys: Vec<PublicKey>,
    /// The latest that the next block allows, so that ids are remembered for longest.
    expiry: Timestamp,
    /// Serves as nonce and as reference.
    transactions: u64,
}

impl Packer {
    pub fn new(genesis: &Genesis) -> Self {
        let keys = genesis.parties.iter().map(|party| party.key).collect();
        Self {
            network: genesis.network(),
            keys,
            expiry: genesis.time + genesis.parameters.horizon_ms,
            transactions: 0,
        }
    }

    pub fn pack(&mut self, drafts: Vec<Draft>) -> Vec<Bytes> {
        self.expiry = self.expiry + BLOCK_INTERVAL_MS;
        drafts.into_iter().map(|draft| self.encode(draft)).collect()
    }

    fn encode(&mut self, Draft { signers, mut entries }: Draft) -> Bytes {
        let nonce = self.transactions;
        self.transactions += entries.len() as u64;
        (nonce..).zip(&mut entries).for_each(|(reference, entry)| entry.reference = reference);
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

pub struct Workload {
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
}

impl Workload {
    pub fn new(kind: Kind, genesis: &Genesis, seed: u64) -> Result<Self> {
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
            upkeep_every: [2_000, 200, 20][seed as usize % 3],
        })
    }

    pub fn with_envelopes_of(self, transactions: NonZeroUsize) -> Self {
        Self { envelope_len: transactions.get(), ..self }
    }

    pub fn draw(&mut self, transactions: usize) -> Vec<Draft> {
        let len = self.envelope_len;
        (0..transactions)
            .step_by(len)
            .map(|start| self.envelope(len.min(transactions - start)))
            .collect()
    }

    fn envelope(&mut self, len: usize) -> Draft {
        let member = match self.kind {
            Kind::Market => trace::sender(&self.market.draw()),
            Kind::Chain | Kind::Sweeps => member_of(self.holder),
            Kind::Mixed => return self.mixed_envelope(len),
            Kind::Uniform | Kind::AllHot | Kind::Dry => self.any_member(),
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
            Kind::Market => self.members[member.0 as usize].draw(),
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
            Kind::Mixed if self.rng.random_ratio(1, self.upkeep_every) => self.upkeep(member),
            Kind::Mixed => self.mixed_payment(member),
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

    /// Each member has a spare key to rotate to and back from, and a recovery key, and usually signs
    /// with all three. Another member pays, whose key is never replaced.
    fn mixed_envelope(&mut self, len: usize) -> Draft {
        let member = PartyId(self.rng.random_range(14..24));
        let mut signers = vec![Signer::Party(payer_for(member)), Signer::Party(member)];
        let others = [
            Signer::Key(spare_key(member)),
            Signer::Key(recovery_key(member)),
            Signer::Party(VENUE),
            Signer::Party(ISSUER),
            Signer::Key(*self.governors.choose(&mut self.rng).expect("there is a governor")),
        ];
        signers.extend(others.into_iter().filter(|_| self.rng.random_ratio(9, 10)));
        let entry = |nth| Entry {
            reference: 0,
            linked: nth < len && self.rng.random_ratio(1, 8),
            transaction: self.transaction(member, false),
        };
        Draft { signers, entries: (1..=len).map(entry).collect() }
    }

    /// One of the first few accounts, or of the first few to be opened, which may not exist yet.
    fn mixed_account(&mut self, member: PartyId) -> AccountId {
        match self.rng.random_range(0..20) {
            0 => AccountId(self.accounts + self.rng.random_range(0..40)),
            1..6 => self.account_of(member, MARKET_ACCOUNT),
            _ => AccountId(member.0 + MEMBERS * self.rng.random_range(0..3)),
        }
    }

    fn mixed_asset(&mut self) -> AssetId {
        AssetId(match self.rng.random_range(0..20) {
            0 => self.rng.random_range(999..1_004),
            1..6 => self.rng.random_range(1..200),
            _ => self.rng.random_range(15..25),
        })
    }

    fn mixed_payment(&mut self, member: PartyId) -> Transaction {
        let (from, counterpart) =
            (self.mixed_account(member), PartyId(self.rng.random_range(14..24)));
        let to = Some(self.mixed_account(counterpart))
            .filter(|&to| to != from)
            .unwrap_or(MARKET_ACCOUNT);
        let (asset, quantity, cash) = (
            self.mixed_asset(),
            1 << self.rng.random_range(0..10),
            1 << self.rng.random_range(0..27),
        );
        match self.rng.random_range(0..20) {
            0 => Transaction::Sweep { from, to, asset: AssetId::CASH },
            1..3 => Transaction::Sweep { from, to, asset },
            3..8 => Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: cash },
            8..11 => Transaction::Transfer { from, to, asset, quantity },
            11..15 => Transaction::Trade { from: AccountId(1), to: from, asset, quantity, cash },
            _ => Transaction::Trade { from, to, asset, quantity, cash },
        }
    }

    fn upkeep(&mut self, member: PartyId) -> Transaction {
        let (account, asset, quantity) =
            (self.mixed_account(member), self.mixed_asset(), 1 << self.rng.random_range(0..64));
        let small = self.rng.random_range(0..30_u8);
        match self.rng.random_range(0..34) {
            0..4 => Transaction::OpenAccount { member },
            4 => Transaction::Freeze { account },
            5..11 => Transaction::Unfreeze { account },
            11 => Transaction::CreateAsset {
                issuer: ISSUER,
                symbol: format!("X{small}").parse().expect("a valid symbol"),
                decimals: 0,
            },
            12..14 => Transaction::Issue { to: account, asset, quantity },
            14..16 => Transaction::Redeem { from: account, asset, quantity },
            16 => Transaction::SetRecoveryKey {
                party: member,
                key: unproven(recovery_key(member)).into(),
            },
            17 => Transaction::RotateKey { party: member, key: unproven(spare_key(member)).into() },
            18 => Transaction::RotateKey {
                party: member,
                key: unproven(development::party_key(member).public()).into(),
            },
            24..29 => {
                let decision = self.decision(member, small);
                self.proposals.push(decision.clone());
                Transaction::Propose { decision: decision.into() }
            }
            29..33 => {
                // A proposal that fails takes no number, so this is right mostly early in a run.
                let motion = self.rng.random_range(0..=self.proposals.len().min(40));
                let proposal = self.proposals.get(motion + self.rng.random_range(0..3)).cloned();
                let decision = proposal.unwrap_or_else(|| self.decision(member, small)).into();
                Transaction::Approve { motion: MotionId(motion as u64), decision }
            }
            33 => Transaction::Withdraw { motion: MotionId(small.into()) },
            19 => Transaction::RevokeMandate { member, venue: VENUE },
            _ => Transaction::GrantMandate { member, venue: VENUE },
        }
    }

    /// Quotas are each either out of reach or about where the party stands.
    fn decision(&mut self, member: PartyId, small: u8) -> Decision {
        let party = match self.rng.random_range(0..10) {
            0 => ISSUER,
            1 => VENUE,
            2..4 => payer_for(member),
            _ => member,
        };
        match self.rng.random_range(0..10) {
            0 => {
                Decision::AdmitParty { role: Role::Member, key: unproven(KEYS[usize::from(small)]) }
            }
            1 => Decision::Suspend { party },
            2..7 => Decision::Reinstate { party },
            _ => {
                let opening = self.accounts / MEMBERS;
                let mut near = |used: u64, spread| match self.rng.random() {
                    true => used + self.rng.random_range(0..spread),
                    false => u64::MAX,
                };
                let (accounts, holdings) = (near(opening, 10), near(opening, 200));
                let (assets, bytes_per_day) = (near(1_001, 10), near(0, 1 << 20));
                Decision::SetQuotas {
                    party,
                    quotas: Quotas { accounts, holdings, assets, bytes_per_day },
                }
            }
        }
    }
}

/// Keys that no party has at first.
static KEYS: LazyLock<[PublicKey; 100]> =
    LazyLock::new(|| std::array::from_fn(|nth| SecretKey::from_seed([nth as u8; 32]).public()));

fn payer_for(member: PartyId) -> PartyId {
    PartyId(member.0 + 10)
}

fn spare_key(member: PartyId) -> PublicKey {
    KEYS[30 + member.0 as usize]
}

fn recovery_key(member: PartyId) -> PublicKey {
    KEYS[60 + member.0 as usize]
}

/// Proofs are checked with the signatures, before execution.
fn unproven(key: PublicKey) -> ProvenKey {
    ProvenKey { key, proof: Signature([0; 64]) }
}
