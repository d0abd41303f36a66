//! A state with a development genesis, and the means to feed it blocks.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::development::{self, VENUE};
use tallyrun_protocol::*;
use tallyrun_state::{Executed, State};

pub(crate) const START: Timestamp = Timestamp(1_000_000);

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| development::genesis(1, 0, START));

pub(crate) fn genesis(accounts: u64) -> Genesis {
    Genesis { opening: Opening::Development { accounts }, ..GENESIS.clone() }
}

pub(crate) fn key(party: u64) -> PublicKey {
    GENESIS.parties[party as usize].key
}

pub(crate) fn transfer(from: u64, to: u64, asset: u64, quantity: u64) -> Transaction {
    Transaction::Transfer {
        from: AccountId(from),
        to: AccountId(to),
        asset: AssetId(asset),
        quantity,
    }
}

pub(crate) fn trade(from: u64, to: u64, asset: u64, quantity: u64, cash: u64) -> Transaction {
    Transaction::Trade {
        from: AccountId(from),
        to: AccountId(to),
        asset: AssetId(asset),
        quantity,
        cash,
    }
}

pub(crate) fn sweep(from: u64, to: u64, asset: u64) -> Transaction {
    Transaction::Sweep { from: AccountId(from), to: AccountId(to), asset: AssetId(asset) }
}

pub(crate) fn open(member: u64) -> Transaction {
    Transaction::OpenAccount { member: PartyId(member) }
}

/// A key that nobody has at first.
pub(crate) fn new_key(number: u8) -> PublicKey {
    SecretKey::from_seed([number; 32]).public()
}

pub(crate) fn governor() -> PublicKey {
    GENESIS.governors.keys[0]
}

/// Proofs are checked with the signatures, so this need not be real either.
pub(crate) fn unproven(key: PublicKey) -> ProvenKey {
    ProvenKey { key, proof: Signature([0; 64]) }
}

pub(crate) fn rotate(party: u64, key: PublicKey) -> Transaction {
    Transaction::RotateKey { party: PartyId(party), key: unproven(key).into() }
}

pub(crate) fn name_recovery_key(party: u64, key: PublicKey) -> Transaction {
    Transaction::SetRecoveryKey { party: PartyId(party), key: unproven(key).into() }
}

pub(crate) fn propose(decision: Decision) -> Transaction {
    Transaction::Propose { decision: decision.into() }
}

pub(crate) fn admit(role: Role, key: PublicKey) -> Transaction {
    propose(Decision::AdmitParty {
        name: key.to_string().parse().unwrap(),
        role,
        key: unproven(key),
    })
}

pub(crate) struct Chain {
    pub genesis: Genesis,
    pub state: State,
    pub executor: Executor,
    network: Digest,
    nonce: u64,
}

impl Chain {
    pub(crate) fn new(accounts: u64, threads: usize) -> Self {
        Self::begin(genesis(accounts), threads)
    }

    pub(crate) fn begin(genesis: Genesis, threads: usize) -> Self {
        Self::resume(State::genesis(&genesis, None).unwrap(), genesis, threads)
    }

    pub(crate) fn resume(state: State, genesis: Genesis, threads: usize) -> Self {
        let executor = Executor::new(threads).with_grain(NonZeroUsize::MIN);
        Self { network: genesis.network(), genesis, state, executor, nonce: 0 }
    }

    /// The transactions form one linked group, or none.
    pub(crate) fn content(
        &mut self,
        signers: &[PublicKey],
        transactions: &[Transaction],
        linked: bool,
    ) -> Content {
        self.nonce += 1;
        let entry = |(at, transaction)| Entry {
            linked: linked && at + 1 < transactions.len(),
            ..Entry::new(transaction)
        };
        Content {
            network: self.network,
            expiry: self.state.checkpoint().time + 5_000,
            nonce: self.nonce,
            signers: signers.to_vec(),
            entries: transactions.iter().cloned().enumerate().map(entry).collect(),
        }
    }

    pub(crate) fn envelope(
        &mut self,
        signers: &[PublicKey],
        transactions: &[Transaction],
        linked: bool,
    ) -> Envelope {
        seal(self.content(signers, transactions, linked))
    }

    /// Executes a block made one second after the last.
    pub(crate) fn execute(&mut self, envelopes: &[Envelope]) -> Executed {
        self.state.execute(&self.block_after(1_000), &[], envelopes, &self.executor)
    }

    /// Executes a block of one envelope, whose transactions are not linked.
    pub(crate) fn run(
        &mut self,
        signers: &[PublicKey],
        transactions: &[Transaction],
    ) -> EnvelopeResult {
        let envelope = self.envelope(signers, transactions, false);
        self.execute(&[envelope]).results.remove(0)
    }

    /// Executes an empty block, made this long after the last.
    pub(crate) fn wait(&mut self, ms: u64) -> Executed {
        self.state.execute(&self.block_after(ms), &[], [], &self.executor)
    }

    /// Executes a block that can be undone, made this long after the last.
    pub(crate) fn attempt(&mut self, after_ms: u64, envelopes: &[Envelope]) -> Executed {
        self.state.execute_tentatively(&self.block_after(after_ms), &[], envelopes, &self.executor)
    }

    pub(crate) fn undo(&mut self) {
        self.state.undo(self.executor.team(usize::MAX));
    }

    pub(crate) fn block_after(&self, ms: u64) -> Block {
        let last = self.state.checkpoint();
        Block::new(BlockBody {
            epoch: self.state.registry().epoch().epoch,
            height: last.height + 1,
            view: View(last.height.0 + 1),
            author: ValidatorId(0),
            parent: last.block,
            time: last.time + ms,
            cut: Vec::new(),
            work: 0,
            schedule: Schedule::default(),
            certificate: None,
        })
    }

    pub(crate) fn balance(&self, account: u64, asset: u64) -> u64 {
        self.state.account(AccountId(account)).unwrap().balance(AssetId(asset))
    }

    /// Traffic among a few accounts spread over the whole state, whose portfolios grow and shrink.
    pub(crate) fn traffic(&mut self, rng: &mut ChaCha8Rng, envelopes: usize) -> Vec<Envelope> {
        let accounts = self.state.summary().accounts;
        let envelope = |_| {
            let from = 16 + rng.random_range(0..20) * 7919 % 30_000 % (accounts - 16);
            let (member, asset) = (from % 100, rng.random_range(1..200));
            let transaction = match rng.random_range(0..10) {
                0 => open(member),
                1 => transfer(from, from / 2, 0, rng.random_range(1..10_000_000)),
                2..6 => sweep(from, 0, asset),
                _ => trade(1, from, asset, 5, 100),
            };
            self.envelope(&[key(member), key(VENUE.0)], &[transaction], false)
        };
        (0..envelopes).map(envelope).collect()
    }
}

/// Signatures are checked before execution, so these need not be real.
pub(crate) fn seal(content: Content) -> Envelope {
    let signatures = vec![Signature([0; 64]); content.signers.len()];
    Envelope::new(content, signatures).unwrap()
}

/// Those of a random test: from 0 to `count`, unless `SEEDS=100..200` asks for others.
pub(crate) fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..count };
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}
