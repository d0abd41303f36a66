//! The ledger against the rulebook, on one thread, on three with blocks that are taken back, and after
//! restarts from snapshots.

mod clearing;
mod cover;
mod dice;
mod guards;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{Outcome::*, *};
use tallyrun_rulebook::{OpeningAccount, Rulebook};
use tallyrun_state::{Rebuild, State};

use crate::deltas::Saved;

use self::dice::Dice;
use crate::chain::seeds;

const DAY: u64 = Timestamp::DAY_MS;

/// The dice must bring about each of these, but for two that take far more than they draw.
const FAILURES: [Outcome; 35] = [
    UnknownAccount,
    UnknownAsset,
    UnknownParty,
    Unauthorized,
    Suspended,
    UnknownMotion,
    ValidityEnded,
    TooFarAhead,
    DuplicateInstruction,
    SentTooLate,
    UnknownInstruction,
    MismatchSide,
    MismatchAsset,
    MismatchQuantity,
    MismatchCash,
    Frozen,
    MandateExceeded,
    InsufficientSecurities,
    InsufficientCash,
    KeyInUse,
    NameInUse,
    SymbolInUse,
    SupplyExceeded,
    AccountsQuota,
    HoldingsQuota,
    AssetsQuota,
    InstructionsQuota,
    MotionsQuota,
    UnknownValidator,
    TooManyChanges,
    UnsoundParameters,
    UnsupportedProtocol,
    TooSoon,
    UnsoundGovernors,
    LedgerFull,
];

/// And with obligations, each of these too.
const OF_CLEARING: [Outcome; 11] = [
    Matched,
    MismatchCurrency,
    MismatchDate,
    NetClosed,
    UnknownObligation,
    NotDue,
    BadPart,
    ObligationTaken,
    AlreadyMarked,
    NoMandate,
    NotMarked,
];

/// The date in the trade's id, if it has one.
fn date_of(instruction: &Instruction) -> Option<u64> {
    let (_, digits) = instruction.trade.as_str().rsplit_once('@')?;
    digits.parse().ok().filter(|_| digits.len() == 13 && !digits.starts_with('+'))
}

fn check(model: &Rulebook, state: &State, keys_in_play: &[PublicKey]) {
    let registry = state.registry();
    let mut sums = vec![0; model.assets().len()];
    assert_eq!(state.summary().accounts, model.accounts());
    for id in (0..model.accounts()).map(AccountId) {
        let account = model.account(id).unwrap();
        for holding in &account.holdings {
            sums[holding.asset.0 as usize] += u128::from(holding.amount);
        }
        assert_eq!(state.account(id), Some(account));
        assert_eq!(state.prove(id).state_root(), Some(state.checkpoint().state_root));
    }
    for ((asset, (_, supply)), sum) in (0..).map(AssetId).zip(model.assets()).zip(sums) {
        assert_eq!((registry.supply(asset), sum), (*supply, u128::from(*supply)));
    }
    let pending = state.pending_instructions().into_iter().map(|open| open.instruction);
    assert_eq!(Vec::from_iter(pending), model.pending_instructions());
    assert!(state.obligations(Default::default(), usize::MAX).iter().eq(model.obligations()));
    assert!(registry.appointments().eq(model.appointments()));
    assert_eq!(Vec::from_iter(registry.cover.lines(LineFilter::default())), model.lines());
    let mut members = (0..model.parties().len() as u64).map(PartyId);
    assert!(members.all(|member| registry.cover.prices(member) == model.prices(member)));
    assert!(registry.motions().eq(model.motions()));
    assert_eq!(registry.governors(), model.governors());
    assert_eq!(&**registry.epoch(), model.seats().epoch());
    assert_eq!(registry.draft_epoch(), model.seats().draft());
    assert!(registry.declared_protocols().eq(model.seats().declared_protocols()));
    for key in keys_in_play {
        let holders = model.holders(*key);
        assert!(holders.len() <= 1, "{holders:?}");
        let real = registry.holder(key).map(|holder| registry.allowance(holder, model.time()));
        let expected = holders.first().map(|&holder| model.work_of(holder));
        assert_eq!(real.map(|real| (real.used, real.quota)), expected, "{holders:?}");
    }
    assert_eq!(Vec::from_iter(registry.parties(model.time())), model.parties());
}

fn found(dice: &mut Dice, template: &Genesis, file: &std::path::Path) -> (Genesis, Rulebook) {
    use Role::*;
    // With more than four venues, a member's mandates are searched in another way.
    let roles = [Member, Member, Member, Venue, Venue, Issuer, Issuer, Venue, Venue, Venue, Venue];
    let roles = &roles[..*[7, 11].choose(&mut dice.rng).unwrap()];
    let quotas = dice.quotas();
    let work_per_day = quotas.work_per_day.max(300_000);
    let quotas = Quotas { instructions: quotas.instructions + 3, work_per_day, ..quotas };
    let party = |(id, (&role, &key))| Party { name: format!("n{id}").parse().unwrap(), role, key };
    let parties = roles.iter().zip(&dice.keys).enumerate().map(party).collect();
    let validator = |id: u8| Validator {
        name: format!("n{}", id + 9),
        identity_key: dice.keys[14 + usize::from(id)],
        voting_key: bls::PublicKey([id; 96]),
        possession: bls::Signature([0; 96]),
    };
    let validators = (0..*[1, 2, 4, 7].choose(&mut dice.rng).unwrap()).map(validator).collect();
    let asset = |id: u64| Asset {
        symbol: format!("S{id}").parse().unwrap(),
        decimals: 0,
        issuer: PartyId(5 + id % 2),
    };
    let mut accounts = Vec::new();
    let mut rows = String::from("account,member,asset,amount\n");
    for account in 0..6 {
        let mut holdings = Vec::new();
        for asset in 0..*[1, 3, 5, 6, 21, 22].choose(&mut dice.rng).unwrap() {
            let opening = dice.rng.random_range(1..12);
            rows += &format!("{account},{},{asset},{opening}\n", account % 3);
            holdings.push(Holding { asset: AssetId(asset), amount: opening });
        }
        accounts.push(OpeningAccount { member: PartyId(account % 3), holdings });
    }
    std::fs::write(file, &rows).unwrap();
    let genesis = Genesis {
        governors: Governors { keys: dice.keys[11..14].to_vec(), threshold: 2 },
        validators,
        parameters: Parameters {
            max_lane_work: 1 << 19,
            max_uncertified_work: 0,
            ..template.parameters
        },
        quotas,
        parties,
        mandates: Vec::new(),
        assets: (0..26).map(asset).collect(),
        opening: Opening::File { digest: Digest(blake3::hash(rows.as_bytes()).into()) },
        ..template.clone()
    };
    let model = Rulebook::with_accounts(&genesis, &accounts);
    (genesis, model)
}

/// It closes the epoch if it may and `closes` says so.
fn block_at(state: &State, time: u64, closes: bool) -> Block {
    let last = state.checkpoint();
    let quorum = Aggregate { signers: Signers::default(), signature: bls::Signature([0; 96]) };
    let closes = closes && last.ending && last.next_epoch.is_none();
    Block::new(BlockBody {
        epoch: state.registry().epoch().epoch,
        height: last.height + 1,
        view: View(last.height.0 + 1),
        author: ValidatorId(0),
        parent: last.block,
        time: Timestamp(time),
        cut: Vec::new(),
        work: 0,
        schedule: Schedule::default(),
        certificate: closes.then_some(StateCertificate { checkpoint: last, quorum }),
    })
}

#[test]
fn the_ledger_does_what_its_rules_say() {
    let (tally, _) = compare(15, None, Also::Nothing);
    let missed = Vec::from_iter(FAILURES.iter().filter(|it| !tally.contains_key(it)));
    assert!(missed.iter().all(|it| matches!(it, MotionsQuota | LedgerFull)), "none was {missed:?}");
}

#[test]
fn the_ledger_does_what_its_rules_say_about_obligations() {
    let (tally, events) = compare(18, Some(0.7), Also::Nothing);
    let missed = Vec::from_iter(OF_CLEARING.iter().filter(|outcome| !tally.contains_key(outcome)));
    assert!(
        missed.is_empty() && events.len() == 9,
        "none was {missed:?}, and the events were {events:?}"
    );
}

#[test]
fn the_ledger_does_what_its_rules_say_about_turns_ids_and_flags() {
    let (tally, _) = compare(18, Some(0.5), Also::Guards);
    let new = [
        OutOfTurn,
        Repeated,
        IdInUse,
        Withheld,
        AlreadyWithheld,
        NotWithheld,
        NoConsent,
        LowersF,
        NumericName,
    ];
    let missed = Vec::from_iter(new.iter().filter(|outcome| !tally.contains_key(outcome)));
    assert!(missed.is_empty(), "none was {missed:?}");
}

#[test]
fn the_ledger_does_what_its_rules_say_about_cover() {
    let (tally, _) = compare(12, Some(0.7), Also::Cover);
    let new =
        [Uncovered, NoLine, PricesExpired, PricesOutOfOrder, PledgeLimit, NotPledged, ClosedOut];
    let missed = Vec::from_iter(new.iter().filter(|outcome| !tally.contains_key(outcome)));
    assert!(missed.is_empty(), "none was {missed:?}");
}

/// What the dice draw of protocol 3.
#[derive(Clone, Copy, PartialEq)]
enum Also {
    Nothing,
    Guards,
    Cover,
}

/// Returns how often each outcome and each kind of event came about.
fn compare(
    count: u64,
    clearing: Option<f64>,
    also: Also,
) -> (BTreeMap<Outcome, u64>, BTreeMap<&'static str, u64>) {
    let (mut events, has_guards) = (BTreeMap::new(), also == Also::Guards);
    let keys = Vec::from_iter((1..48).map(|seed| SecretKey::from_seed([seed; 32]).public()));
    let template = development::genesis(1, 0, Timestamp(3 * DAY - 20_000));
    let (serial, parallel) = (Executor::serial(), Executor::new(3).with_grain(NonZeroUsize::MIN));
    let (folder, mut tally) = (tempfile::tempdir().unwrap(), BTreeMap::<Outcome, u64>::new());
    let (file, mut epochs, mut dropped) = (folder.path().join("balances.csv"), 0, 0);
    for seed in seeds(count) {
        let (rng, upkeep) = (ChaCha8Rng::seed_from_u64(seed), [0.02, 0.1, 0.4][seed as usize % 3]);
        let dice = &mut Dice {
            rng,
            keys: keys.clone(),
            sent: Vec::new(),
            dated: Vec::new(),
            clearing,
            guards: has_guards.then(Default::default),
            has_cover: also == Also::Cover,
            upkeep,
            now: 0,
        };
        let (genesis, mut model) = found(dice, &template, &file);
        let [mut plain, mut hasty, mut restarted] =
            [(); 3].map(|()| State::genesis(&genesis, Some(&file)).unwrap());
        let (network, mut previous, mut settled) = (genesis.network(), Vec::new(), BTreeMap::new());
        let mut saved = Saved::new(&mut hasty, seed);
        for height in 1..=60 {
            let step = *[1, 1, 500, 1_000, 1_000, 2_500].choose(&mut dice.rng).unwrap();
            let now = model.time().0
                + if dice.rng.random_bool(0.04) {
                    DAY * dice.rng.random_range(1..if clearing.is_some() { 70 } else { 20 })
                } else {
                    step
                };
            let mut envelopes = dice.envelopes(&model, network, now);
            envelopes.extend(previous.choose(&mut dice.rng).cloned());

            let mut later = model.time().0;
            for _ in 0..dice.rng.random_range(0..3) {
                later += *[1, 3_000, DAY].choose(&mut dice.rng).unwrap();
                let abandoned =
                    [dice.envelopes(&model, network, later), envelopes.clone()].concat();
                let block = block_at(&hasty, later, dice.rng.random());
                hasty.execute_tentatively(&block, &[], &abandoned, &parallel);
            }
            while hasty.tentative_blocks() > 0 {
                hasty.undo(parallel.team(usize::MAX));
            }
            // Its chunks are made only after the next block has run.
            let snapshot =
                dice.rng.random_bool(0.25).then(|| (hasty.checkpoint(), hasty.snapshot().unwrap()));

            let block = block_at(&plain, now, dice.rng.random());
            let BlockResults { envelopes: results, notices } =
                model.execute(Timestamp(now), &envelopes);
            let ending = model.seats().is_ending(Timestamp(now));
            if block.is_closing() {
                assert!(model.close_epoch());
                epochs += 1;
            }
            let executed = plain.execute(&block, &[], &envelopes, &serial);
            for ((real, expected), &at) in executed.results.iter().zip(&results).zip(&executed.kept)
            {
                assert_eq!(
                    real,
                    expected,
                    "seed {seed}, height {height}: {:#?}",
                    envelopes[at].content()
                );
            }
            assert_eq!((&executed.results, &executed.notices), (&results, &notices), "seed {seed}");
            assert_eq!(
                hasty.execute(&block, &[], &envelopes, &parallel).checkpoint,
                executed.checkpoint
            );
            if let Some((checkpoint, snapshot)) = snapshot {
                let chunks = Vec::from_iter(snapshot.into_chunks());
                let rebuild = Rebuild::new(&genesis, checkpoint, &chunks[0]).unwrap();
                chunks
                    .iter()
                    .enumerate()
                    .for_each(|(index, chunk)| rebuild.add(index, chunk).unwrap());
                restarted = rebuild.finish().unwrap();
            }
            assert_eq!(
                restarted.execute(&block, &[], &envelopes, &parallel).checkpoint,
                executed.checkpoint
            );
            restarted = saved.after_block(&mut hasty, &genesis).unwrap_or(restarted);
            assert_eq!(executed.checkpoint.ending, ending);
            check(&model, &hasty, &keys);
            if has_guards {
                guards::check(&model, &restarted);
                guards::check(&model, &hasty);
            }
            for Ending { instruction: it, end, .. } in notices.iter().flat_map(|it| &it.endings) {
                if matches!(end, End::Settled { .. }) {
                    let safe_until = date_of(it).map_or(it.valid_until.0, |_| u64::MAX);
                    let earlier =
                        settled.insert((it.member, it.counterparty, it.trade), safe_until);
                    assert!(earlier.is_none_or(|until| until < now), "seed {seed}: twice {it:?}");
                }
            }
            for event in notices.iter().flat_map(|notice| &notice.events) {
                let name = match event.what {
                    What::Obligation { change, .. } => change.name(),
                    What::Instruction { end, .. } => end.name(),
                };
                *events.entry(name).or_default() += 1;
            }
            dropped += envelopes.len() - results.len();
            results
                .iter()
                .flat_map(|it| &it.outcomes)
                .for_each(|&it| *tally.entry(it).or_default() += 1);
            previous = envelopes;
        }
    }
    println!("{} transactions: {tally:?}", tally.values().sum::<u64>());
    println!("{epochs} changes of epoch, {dropped} dropped envelopes, events: {events:?}");
    (tally, events)
}
