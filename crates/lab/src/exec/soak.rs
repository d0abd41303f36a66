//! `tallyrun-lab soak`: the search for a block on which parallel execution differs from serial.
//!
//! A round draws a workload, a number of accounts and a number of threads from its seed, and each of
//! its blocks draws a size. Rounds run side by side, so that threads are preempted at odd moments.
//!
//! The parallel state also executes blocks that never commit, and undoes them, which the serial one
//! never does. The serial one is also held to the `rulebook`, which shares no code with the ledger.

mod cover;
mod desks;
mod guards;

use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{
    AccountId, BlockResults, Envelope, Genesis, Governors, Outcome, SecretKey, Timestamp,
    development,
};
use tallyrun_rulebook::Rulebook;
use tallyrun_state::{Divergence, Executed, Execution, State};

use super::{
    replica::{BLOCK_INTERVAL_MS, Replica},
    workload::{Kind, MIN_ACCOUNTS, Packer, Workload},
};

const ROUND_TRANSACTIONS: usize = 200_000;
const ROUND_BLOCKS: usize = 400;
/// How many blocks of the chain may wait to be confirmed, and how many abandoned ones may follow them.
const MAX_TENTATIVE: usize = 3;

#[derive(clap::Args)]
pub struct Options {
    /// Stop starting rounds after this many.
    #[arg(long, default_value_t = 10_000_000)]
    transactions: u64,
    /// The first round's seed. Each later round takes the next.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Rounds to run at once, each with up to 64 threads [default: one for each core].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Draw the workloads that have obligations, in place of the others.
    #[arg(long)]
    obligations: bool,
    /// Draw lines, prices, pledges and close-outs, on up to 8 threads, and judge each block by the invariant of cover.
    #[arg(long, conflicts_with = "obligations")]
    cover: bool,
    /// Put turns, ids and flags into the envelopes of the workloads.
    #[arg(long, conflicts_with = "cover")]
    guards: bool,
}

#[derive(Default)]
struct Tally {
    transactions: AtomicU64,
    failed: AtomicU64,
    reruns: AtomicU64,
    blocks: AtomicU64,
    undone: AtomicU64,
    rounds: AtomicU64,
    differences: AtomicU64,
    outcomes: Mutex<BTreeSet<Outcome>>,
}

fn add(counter: &AtomicU64, amount: usize) -> u64 {
    counter.fetch_add(amount as u64, Ordering::Relaxed)
}

/// Returns whether every block matched.
pub fn run(options: &Options) -> Result<bool> {
    let jobs = options.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let tally = Tally::default();
    let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
    let job = || {
        while read(&tally.transactions) < options.transactions && read(&tally.differences) == 0 {
            let seed = options.seed.wrapping_add(add(&tally.rounds, 1));
            let (flag, result) = match options {
                Options { cover: true, .. } => (" --cover", cover::round(seed, &tally)),
                Options { obligations: true, .. } => (
                    " --obligations",
                    round(seed, (true, options.guards), &tally, |executor| executor),
                ),
                Options { .. } => {
                    ("", round(seed, (false, options.guards), &tally, |executor| executor))
                }
            };
            if let Err(error) = result {
                add(&tally.differences, 1);
                let guards = if options.guards { " --guards" } else { "" };
                println!(
                    "{error:#}\nto repeat: tallyrun-lab soak{flag}{guards} --seed {seed} --jobs 1 --transactions 1"
                );
            }
        }
    };
    std::thread::scope(|scope| (0..jobs.get()).for_each(|_| _ = scope.spawn(job)));
    let Tally { transactions, failed, reruns, blocks, undone, rounds, differences, outcomes } =
        &tally;
    println!("{transactions:?} transactions in {blocks:?} blocks and {rounds:?} rounds");
    println!("{undone:?} further blocks were executed, undone and replaced");
    println!(
        "{failed:?} failed, {reruns:?} ran twice, {differences:?} rounds differed from serial"
    );
    let outcomes = Vec::from_iter(outcomes.lock().iter().map(Outcome::to_string));
    println!("outcomes seen: {}", outcomes.join(", "));
    Ok(read(differences) == 0)
}

fn round<E: Engine>(
    seed: u64,
    (obligations, has_guards): (bool, bool),
    tally: &Tally,
    engine: impl Fn(Executor) -> E,
) -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let kinds = Vec::from_iter(
        Kind::value_variants().iter().filter(|kind| kind.has_obligations() == obligations),
    );
    let richest = if obligations { Kind::Clearing } else { Kind::Mixed };
    let kind = if rng.random() { richest } else { **kinds.choose(rng).context("no kinds")? };
    let (accounts, threads) = (MIN_ACCOUNTS + any_scale(rng, 21) as u64, rng.random_range(1..=64));
    let genesis = kind.adapt(genesis(accounts, rng));
    let mut rulebook = Rulebook::new(&genesis);
    let (mut workload, mut packer) = (Workload::new(kind, &genesis, seed)?, Packer::new(&genesis));
    let (mut serial, mut parallel) = (Replica::new(&genesis)?, Replica::new(&genesis)?);
    let grain = NonZeroUsize::new(any_scale(rng, 8)).context("a grain is positive")?;
    let (reference, engine) =
        (Executor::serial(), engine(Executor::new(threads).with_grain(grain)));

    let (largest, mut done) = (rng.random_range(8..=16), 0);
    let mut previous = Vec::new();
    let mut guards = has_guards.then(|| guards::Guards::new(seed));
    for _ in 0..ROUND_BLOCKS {
        let mut block = packer.pack(workload.draw(any_scale(rng, largest)));
        if let Some(guards) = &mut guards {
            block = guards.add_to(block, &rulebook);
        }
        block.extend(previous.choose(rng).cloned());
        if rng.random_ratio(1, 4) {
            add(&tally.undone, detour(&mut parallel, [&previous, &block], rng, &engine));
        }
        let expected = serial.execute(&block, &reference);
        hold_to(&mut rulebook, &block, &expected, &serial.state).context(kind)?;
        let found = parallel.attempt(&block, BLOCK_INTERVAL_MS, &engine);
        for _ in rng.random_range(0..=MAX_TENTATIVE)..parallel.state.tentative_blocks() {
            parallel.state.confirm();
        }
        if (expected.checkpoint, &expected.results) != (found.checkpoint, &found.results) {
            let envelopes: Vec<_> = block.into_iter().flat_map(Envelope::parse).collect();
            let divergence = Divergence::find(
                expected.checkpoint.height,
                &envelopes,
                Execution { results: &expected.results, state: Some(&serial.state) },
                Execution { results: &found.results, state: Some(&parallel.state) },
            );
            bail!("{kind} on {threads} threads: {}", divergence.context("the roots alone differ")?);
        }
        ensure!(
            found.reruns <= found.transactions,
            "{kind}: more than two executions a transaction"
        );
        ensure!(found.reruns == 0 || !matches!(kind, Kind::Booked), "a book has run twice");
        // Both update their roots with the same code, so a proof checks that code from scratch.
        let proof = parallel.state.prove(AccountId(rng.random_range(0..MIN_ACCOUNTS)));
        ensure!(proof.state_root() == Some(found.checkpoint.state_root), "{kind}: a stale root");

        let outcomes = found.results.iter().flat_map(|result| &result.outcomes);
        tally.outcomes.lock().append(&mut BTreeSet::from_iter(outcomes.clone().copied()));
        add(&tally.failed, outcomes.filter(|outcome| outcome.is_failure()).count());
        add(&tally.transactions, found.transactions);
        add(&tally.reruns, found.reruns);
        add(&tally.blocks, 1);
        (previous, done) = (block, done + found.transactions);
        if done >= ROUND_TRANSACTIONS {
            break;
        }
    }
    let owed = parallel.state.obligations(Default::default(), usize::MAX);
    ensure!(
        owed.iter().eq(rulebook.obligations()),
        "{kind}: other obligations are left than should be"
    );
    guards::check(&rulebook, &parallel.state)
}

/// One or two of three governors decide, and the overdraft can be small enough to be used up.
fn genesis(accounts: u64, rng: &mut ChaCha8Rng) -> Genesis {
    let mut genesis = development::genesis(1, accounts, Timestamp(0));
    let keys = (200..203).map(|seed| SecretKey::from_seed([seed; 32]).public()).collect();
    genesis.governors = Governors { keys, threshold: rng.random_range(1..=2) };
    genesis.parameters.max_lane_work = any_scale(rng, 22) as u64;
    genesis.parameters.max_uncertified_work = 0;
    genesis
}

/// Fails unless the block's results, and the balances, instructions and parties afterwards, are what the
/// rules say.
fn hold_to(
    rulebook: &mut Rulebook,
    block: &[Bytes],
    found: &Executed,
    state: &State,
) -> Result<()> {
    let (height, time) = (found.checkpoint.height, found.checkpoint.time);
    let envelopes = Vec::from_iter(block.iter().cloned().flat_map(Envelope::parse));
    let BlockResults { envelopes: results, notices } = rulebook.execute(time, &envelopes);
    let notices_agree = notices == found.notices;
    let [expected, found] =
        [&results, &found.results].map(|results| Execution { results, state: None });
    if let Some(divergence) = Divergence::find(height, &envelopes, expected, found) {
        bail!("against the rules, {divergence}");
    }
    ensure!(notices_agree, "at height {height}, the notices are against the rules");
    if let Some((account, asset)) = rulebook.first_wrong_balance(|id| state.account(id)) {
        bail!(
            "at height {height}, account {account} has or holds the wrong amount of asset {asset}"
        );
    }
    let pending = state.pending_instructions().into_iter().map(|it| it.instruction);
    ensure!(
        pending.eq(rulebook.pending_instructions()),
        "at height {height}, other instructions are pending than should be"
    );
    for (id, (found, expected)) in
        state.registry().parties(time).zip(rulebook.parties()).enumerate()
    {
        ensure!(
            found == *expected,
            "at height {height}, party {id} should be {expected:?} but is {found:?}"
        );
    }
    Ok(())
}

/// Executes a few blocks of these envelopes, in another order, and undoes them. Their times range
/// from before the next block's to past every envelope's expiry. Returns how many there were.
fn detour(
    replica: &mut Replica,
    envelopes: [&[Bytes]; 2],
    rng: &mut ChaCha8Rng,
    engine: &impl Engine,
) -> usize {
    let (blocks, mut envelopes) = (rng.random_range(1..=MAX_TENTATIVE), envelopes.concat());
    for _ in 0..blocks {
        let count = rng.random_range(0..=envelopes.len());
        let (chosen, _) = envelopes.partial_shuffle(rng, count);
        replica.attempt(chosen, any_scale(rng, 18) as u64, engine);
    }
    (0..blocks).for_each(|_| replica.state.undo(engine.team(envelopes.len())));
    blocks
}

/// From 1 to 2^`bits`, with every order of magnitude about as likely.
fn any_scale(rng: &mut ChaCha8Rng, bits: u32) -> usize {
    let limit = 1 << rng.random_range(1..=bits);
    rng.random_range(limit / 2..=limit)
}

#[cfg(test)]
mod tests {
    use tallyrun_executor::{Report, Store, Team, Transaction, serial};

    use super::*;

    #[test]
    fn a_short_soak_finds_no_difference() {
        for (transactions, obligations, guards) in
            [(500_000, false, false), (100_000, true, false), (100_000, true, true)]
        {
            assert!(
                run(&Options {
                    transactions,
                    seed: 0,
                    jobs: NonZeroUsize::new(2),
                    obligations,
                    cover: false,
                    guards
                })
                .unwrap()
            );
        }
    }

    #[test]
    fn a_ledger_with_other_quotas_than_the_rules_is_caught() {
        let genesis = development::genesis(1, MIN_ACCOUNTS, Timestamp(0));
        let mut workload = Workload::new(Kind::Uniform, &genesis, 0).unwrap();
        let block = Packer::new(&genesis).pack(workload.draw(100));
        let mut replica = Replica::new(&genesis).unwrap();
        let found = replica.execute(&block, &Executor::serial());
        hold_to(&mut Rulebook::new(&genesis), &block, &found, &replica.state).unwrap();

        let mut strict = Rulebook::new(&genesis);
        strict.parties_mut().iter_mut().for_each(|party| party.quotas.holdings = 0);
        let error = hold_to(&mut strict, &block, &found, &replica.state).unwrap_err();
        assert!(error.to_string().contains("should be holdings_quota but is settled"), "{error}");
    }

    #[test]
    fn a_ledger_with_the_right_outcomes_and_wrong_balances_is_caught() {
        let genesis = development::genesis(1, MIN_ACCOUNTS, Timestamp(0));
        let mut workload = Workload::new(Kind::Uniform, &genesis, 0).unwrap();
        let block = Packer::new(&genesis).pack(workload.draw(100));
        let found = Replica::new(&genesis).unwrap().execute(&block, &Executor::serial());
        let unmoved = Replica::new(&genesis).unwrap().state;
        let error = hold_to(&mut Rulebook::new(&genesis), &block, &found, &unmoved).unwrap_err();
        assert!(error.to_string().contains("the wrong amount"), "{error}");
    }

    /// Runs the second half of each list before the first.
    struct OutOfOrder(Executor);

    impl Engine for OutOfOrder {
        fn team(&self, transactions: usize) -> Team<'_> {
            self.0.team(transactions)
        }

        fn execute<S: Store, T: Transaction<S>>(
            &self,
            store: &mut S,
            transactions: &[T],
        ) -> Report<T::Failure> {
            let (first, second) = transactions.split_at(transactions.len() / 2);
            let (second, first) = (serial(store, second), serial(store, first));
            Report { results: [first.results, second.results].concat(), reruns: 0 }
        }
    }

    #[test]
    fn a_planted_reordering_is_caught_and_named() {
        let error = (0..10)
            .find_map(|seed| round(seed, (false, false), &Tally::default(), OutOfOrder).err())
            .unwrap();
        assert!(error.to_string().contains("differ at height"), "{error}");
    }
}
