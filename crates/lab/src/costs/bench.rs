//! A ledger in which every transaction is as costly as it can be, and the means to put a case through it.

use std::{hint::black_box, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{
    AccountId, Asset, AssetId, Batch, BatchBody, Block, BlockBody, BlockResults, Booking,
    Committee, Content, Decision, Digest, Entry, Envelope, Genesis, Governors, Mandate,
    MandateLimits, Motion, NEWEST_PROTOCOL, Obligation, Party, PartyId, Quotas, Role, SecretKey,
    Signature, Timestamp, Transaction, codec,
    development::{self, ISSUER},
    ed25519,
    validity::genesis_block,
};
use tallyrun_state::State;

use super::{Case, lines, thread_time};

pub(super) const START: Timestamp = Timestamp(1_800_000_000_000);
/// The instructions of a case expire in the block after its own, whose time then counts too.
pub(super) const VALID_UNTIL: Timestamp = Timestamp(START.0 + 1_000);
/// These venues follow the issuer. Member 1 has mandated them all, with daily limits.
pub(super) const VENUES: u64 = 128;
pub(super) const LAST_VENUE: PartyId = PartyId(ISSUER.0 + VENUES);
/// It takes two of them. All but the first two stand on as many open motions as they may.
pub(super) const GOVERNORS: u8 = 16;
pub(super) const ASSETS: u64 = 1 << 19;
/// Room for the assets that a case creates.
const SPARE_ASSETS: u64 = 1 << 14;
/// The assets whose ids are multiples of this lie as deep in an account's tree as 21 of them can.
pub(super) const DEEP_ASSET: u64 = 1 << 12;
/// Member 1 has opened this many pairs of accounts. The first of each holds 21 deep assets and the second
/// had as many, but now has 20, which fit in a page. So moving one between them changes both trees' shapes.
pub(super) const BRINK_PAIRS: u64 = 2_048;

/// Member 1 has this many nets that are due. Each opens a holding when it settles.
pub(super) const DUE_NETS: u64 = 8 * Obligation::TURNS_PER_BLOCK as u64;

pub(super) fn due_net(nth: u64) -> Booking {
    let (from, to, asset) = (AccountId(1), AccountId(100 + nth), AssetId(1 + nth * 7 % 1_000));
    Booking { from, to, asset, quantity: 1, currency: AssetId::CASH, cash: 1, settle_at: START + 1 }
}

pub(super) fn governor(place: u8) -> SecretKey {
    SecretKey::from_seed([place; 32])
}

pub struct Bench {
    pub(super) genesis: Genesis,
    pub(super) network: Digest,
    pub(super) accounts: u64,
    first: Block,
    state: State,
    executor: Executor,
    dice: ChaCha8Rng,
    signs: bool,
}

/// A batch of one case's envelopes.
pub struct Load {
    batch: Batch,
    pub envelopes: Vec<Envelope>,
    pub transactions: usize,
}

impl Load {
    pub fn work(&self) -> u64 {
        self.batch.work()
    }

    /// What it takes of its payer's quota.
    pub fn charge(&self) -> u64 {
        let spared = self.envelopes.iter().map(|envelope| envelope.work() - envelope.charge());
        self.work() - spared.sum::<u64>()
    }

    /// All that a validator does to a batch before it executes it. What the verdict is does not matter here.
    pub fn check(&mut self) {
        self.envelopes = Batch::new(BatchBody::clone(&self.batch)).open(NEWEST_PROTOCOL);
        black_box(ed25519::all_well_signed(
            &Vec::from_iter(&self.envelopes),
            ed25519::Vectors::Off,
            [0; 32],
        ));
    }
}

impl Bench {
    pub fn new(accounts: u64) -> Result<Self> {
        Self::build(accounts, true, |_| {})
    }

    /// With a clearing house that has all the lines and prices that it can. Each line has obligations in `depth`
    /// securities, of which one update can price 1,024.
    pub fn with_lines(accounts: u64, depth: u64) -> Result<Self> {
        let mut bench = Self::build(accounts, true, lines::admit_debtors)?;
        bench.open_lines(depth)?;
        Ok(bench)
    }

    /// The second account of each pair at the brink has never had a tree, so a payment to it builds one.
    pub fn before_first_trees(accounts: u64) -> Result<Self> {
        Self::build(accounts, false, |_| {})
    }

    fn build(accounts: u64, with_trees: bool, adapt: fn(&mut Genesis)) -> Result<Self> {
        // One seat is left for a newcomer.
        let mut genesis = development::genesis(Genesis::MAX_VALIDATORS as u16 - 1, accounts, START);
        for validator in &mut genesis.validators {
            validator.name = format!("{:_<64}", validator.name);
        }
        let keys = (0..GOVERNORS).map(|place| governor(place).public()).collect();
        genesis.governors = Governors { keys, threshold: 2 };
        genesis.quotas = Quotas { assets: u64::MAX, ..genesis.quotas };
        let limits = MandateLimits {
            until: None,
            cash_per_day: Some(1 << 60),
            units_per_day: Some(1 << 60),
        };
        for venue in (ISSUER.0 + 1..=LAST_VENUE.0).map(PartyId) {
            genesis.parties.push(Party {
                name: format!("venue-{venue}").parse().expect("a valid name"),
                role: Role::Venue,
                key: development::party_key(venue).public(),
            });
            genesis.mandates.push(Mandate { member: PartyId(1), venue, limits });
        }
        for id in genesis.assets.len() as u64..ASSETS - SPARE_ASSETS {
            let symbol = format!("A{id}").parse().expect("a valid symbol");
            genesis.assets.push(Asset { symbol, decimals: 0, issuer: ISSUER });
        }
        adapt(&mut genesis);
        let committee = Committee::new(&genesis)?;
        let mut bench = Self {
            network: committee.network(),
            accounts,
            first: genesis_block(&genesis, &committee),
            state: State::genesis(&genesis, None)?,
            executor: Executor::serial(),
            dice: ChaCha8Rng::seed_from_u64(rand::random()),
            signs: true,
            genesis,
        };
        for place in 2..GOVERNORS {
            let suspend = |party| Transaction::Propose {
                decision: Decision::Suspend { party: PartyId(party) }.into(),
            };
            bench.prepare(&governor(place), (50..).take(Motion::MAX_PER_GOVERNOR).map(suspend))?;
        }
        let open = std::iter::repeat_n(
            Transaction::OpenAccount { member: PartyId(1) },
            2 * BRINK_PAIRS as usize,
        );
        bench.prepare(&development::party_key(PartyId(1)), open)?;
        let issues = (0..2 * BRINK_PAIRS).flat_map(|nth| {
            let to = AccountId(accounts + nth);
            (0..=if with_trees { 21 } else { 21 - nth % 2 }).map(move |deep| Transaction::Issue {
                to,
                asset: AssetId(deep * DEEP_ASSET),
                quantity: if deep == 21 { 1 } else { 2 },
            })
        });
        for some in Vec::from_iter(issues).chunks(1_000) {
            bench.prepare(&development::party_key(ISSUER), some.iter().cloned())?;
        }
        let take_one = |pair| Transaction::Sweep {
            from: AccountId(accounts + 2 * pair + 1),
            to: AccountId(1),
            asset: AssetId(21 * DEEP_ASSET),
        };
        if with_trees {
            bench.prepare(&development::party_key(PartyId(1)), (0..BRINK_PAIRS).map(take_one))?;
        }
        for first in (0..DUE_NETS).step_by(2_048) {
            let nets = (first..first + 2_048).map(|nth| Transaction::Book(due_net(nth).into()));
            bench.prepare(&development::party_key(development::VENUE), nets)?;
        }
        while !bench
            .state
            .execute(&bench.block(START + 1), &[], [], &bench.executor)
            .notices
            .is_empty()
        {}
        Ok(bench)
    }

    /// Its loads then have false signatures, which is quicker, and execution does not notice.
    pub fn without_signatures(self) -> Self {
        Self { signs: false, ..self }
    }

    fn prepare(
        &mut self,
        key: &SecretKey,
        transactions: impl Iterator<Item = Transaction>,
    ) -> Result<()> {
        let entries = transactions.map(Entry::new).collect();
        let envelope = Envelope::sign(self.network, VALID_UNTIL, 0, entries, &[key])?;
        let executed = self.state.execute(&self.block(START), &[], [&envelope], &self.executor);
        ensure!(executed.results[0].outcomes.iter().all(|outcome| !outcome.is_failure()));
        Ok(())
    }

    /// One block of transactions after their signers, in as many envelopes as they need.
    pub(super) fn prepare_all(
        &mut self,
        all: impl IntoIterator<Item = (SecretKey, Vec<Transaction>)>,
    ) -> Result<()> {
        let mut envelopes = Vec::new();
        for (key, transactions) in all {
            let most_work = transactions.iter().map(|transaction| transaction.work(1)).max();
            let fitting = (Envelope::MAX_WORK - 1_000) / most_work.unwrap_or(1).max(64);
            for some in transactions.chunks(fitting as usize) {
                let entries = some.iter().cloned().map(Entry::new).collect();
                envelopes.push(Envelope::sign(self.network, VALID_UNTIL, 0, entries, &[&key])?);
            }
        }
        let executed = self.state.execute(&self.block(START + 1), &[], &envelopes, &self.executor);
        let mut outcomes = executed.results.iter().flat_map(|result| &result.outcomes);
        let failure = outcomes.find(|outcome| outcome.is_failure());
        ensure!(failure.is_none(), "the bench could not be prepared: {failure:?}");
        Ok(())
    }

    pub(super) fn first_debtor_account(&self) -> u64 {
        self.accounts + 2 * BRINK_PAIRS
    }

    fn block(&self, time: Timestamp) -> Block {
        let height = self.state.checkpoint().height + 1;
        Block::new(BlockBody { height, time, ..BlockBody::clone(&self.first) })
    }

    /// As many of the case's envelopes as `work` has room for, and one at least. It is checked already.
    pub fn load(&mut self, case: &Case, work: u64) -> Load {
        let (mut envelopes, mut transactions, mut room) =
            (Vec::new(), 0, work - BatchBody::BASE_WORK);
        while let Some(envelope) = self.envelope(case, transactions as u64, room) {
            room = room.saturating_sub(envelope.work());
            transactions += envelope.content().entries.len();
            envelopes.push(envelope);
        }
        let surcharge =
            envelopes.iter().map(|it| it.work() - BatchBody::least_work(it.bytes())).sum::<u64>();
        let batch = Batch::new(BatchBody {
            epoch: self.first.epoch,
            lane: self.first.author,
            parent: self.first.cut[0],
            envelopes: envelopes.iter().map(|envelope| envelope.bytes().clone()).collect(),
            surcharge: surcharge as u32,
            signature: Signature([0; 64]),
        });
        Load { batch, envelopes, transactions }
    }

    fn envelope(&mut self, case: &Case, first: u64, room: u64) -> Option<Envelope> {
        let signers = Vec::from_iter(case.signers.iter().map(SecretKey::public));
        let mut room =
            room.min(Envelope::MAX_WORK).checked_sub(100 * (signers.len() as u64 + 1))?;
        let (mut entries, mut claims) = (Vec::new(), signers.len());
        for nth in (first..case.most_per_block).take(case.most_per_envelope) {
            let entry = (case.entry)(nth, self.dice.random_range(0..self.accounts));
            let work = match &entry.transaction {
                Transaction::Instruct(_) | Transaction::InstructDated(_) => entry.most_work(),
                other => other.work(signers.len()).max(codec::encoded_len(&entry) as u64),
            };
            claims += entry.transaction.new_keys().len();
            if work > room || claims > Envelope::MAX_SIGNERS {
                break;
            }
            room -= work;
            entries.push(entry);
        }
        let last = entries.last_mut()?;
        if std::mem::take(&mut last.linked) {
            // What fails at its very end is undone too.
            last.transaction = Transaction::Sweep {
                from: AccountId(0),
                to: AccountId(u64::MAX),
                asset: AssetId::CASH,
            };
        }
        let content =
            Content { network: self.network, expiry: VALID_UNTIL, nonce: first, signers, entries };
        let id = content.id();
        let sign = |key: &SecretKey| if self.signs { key.sign(&id) } else { Signature([0; 64]) };
        Envelope::new(content, case.signers.iter().map(sign).collect()).ok()
    }

    /// Executes a block of these envelopes and a later one, and encodes and indexes their results as the
    /// store does. Returns the results, and how many bytes they take. Call [`Self::undo`] next.
    pub fn execute(&mut self, envelopes: &[Envelope]) -> (Vec<BlockResults>, usize) {
        let (mut all, mut bytes) = (Vec::new(), 0);
        for (time, envelopes) in [(START + 1, envelopes), (VALID_UNTIL + 1, &[])] {
            let executed =
                self.state.execute_tentatively(&self.block(time), &[], envelopes, &self.executor);
            let results = BlockResults { envelopes: executed.results, notices: executed.notices };
            bytes += codec::encode(&results).len();
            black_box(results.ids().last());
            all.push(results);
        }
        (all, bytes)
    }

    pub fn undo(&mut self) {
        for _ in 0..2 {
            self.state.undo(self.executor.team(0));
        }
    }

    /// How much longer blocks take with this load than without any.
    pub fn execution_time(&mut self, load: &Load) -> Duration {
        let [idle, loaded] = [&[][..], &load.envelopes].map(|envelopes| {
            let time = thread_time(|| drop(self.execute(envelopes)));
            self.undo();
            time
        });
        loaded.saturating_sub(idle)
    }
}
