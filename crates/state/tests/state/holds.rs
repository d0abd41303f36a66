//! Three members and a venue do their worst to a few trade ids, and the holds must still add up.
//!
//! The groups mix instructions with everything that could disturb one, and with ids and amounts at the
//! edges of their types. Nothing here models the rules. It checks what must be so whatever they say.

use std::collections::{BTreeMap, HashSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::development::{ISSUER, VENUE};
use tallyrun_protocol::*;

use crate::chain::*;

const MEMBERS: [u64; 3] = [20, 21, 22];
const ASSETS: [u64; 4] = [0, 21, 22, 23];
const EDGES: [u64; 5] = [1 << 31, u32::MAX as u64, 1 << 32 | 21, 1 << 63, u64::MAX];

/// One of these, or now and then a number at an edge.
fn mostly(rng: &mut ChaCha8Rng, usual: &[u64]) -> u64 {
    let choices = if rng.random_ratio(1, 40) { &EDGES } else { usual };
    *choices.choose(rng).unwrap()
}

fn transaction(rng: &mut ChaCha8Rng, now: Timestamp) -> Transaction {
    let mut members = MEMBERS;
    members.rotate_left(rng.random_range(0..3));
    let (own, other) = (members[0], members[rng.random_range(1..3)]);
    let (member, account) = (PartyId(own), AccountId(mostly(rng, &[own])));
    // Most terms follow from the id, so that sides often match.
    let id = now.0 / 2_000 + rng.random_range(0..12);
    let (asset, quantity) = (mostly(rng, &[21 + id % 3]), mostly(rng, &[1 + id % 4 * 150]));
    // A third of the ids have a date, which some of their instructions miss.
    let dated = TradeId::dated("", Timestamp(2_000 * (id - 1))).filter(|_| id.is_multiple_of(3));
    let instruction = Instruction {
        member,
        side: *[Side::Deliver, Side::Receive].choose(rng).unwrap(),
        account,
        counterparty: PartyId(mostly(rng, &[other])),
        asset: AssetId(asset),
        quantity,
        cash: mostly(rng, &[id % 3 * 20_000_000]),
        trade: dated.or(id.to_string().parse().ok()).unwrap(),
        valid_until: Timestamp(mostly(rng, &[now.0, now.0 + 1_000, now.0 + 2_500, now.0 + 4_000])),
        hold: rng.random_ratio(3, 4),
    };
    let (party, asset_id) = (member, AssetId(asset));
    let limits = MandateLimits { until: None, cash_per_day: None, units_per_day: Some(quantity) };
    match rng.random_range(0..48) {
        0..26 => Transaction::Instruct(instruction.into()),
        26..29 => Transaction::Cancel(instruction.cancellation().into()),
        29..32 => sweep(own, other, mostly(rng, &ASSETS)),
        32..35 => transfer(own, other, mostly(rng, &ASSETS), quantity),
        35..37 => trade(own, other, asset, quantity, 1_000),
        37 => Transaction::Redeem { from: account, asset: asset_id, quantity },
        38 => Transaction::Issue { to: account, asset: asset_id, quantity },
        39 => Transaction::Freeze { account },
        40..43 => Transaction::Unfreeze { account },
        43 => propose(Decision::Suspend { party }),
        44..47 => propose(Decision::Reinstate { party }),
        _ => Transaction::GrantMandate { member, venue: VENUE, limits: limits.into() },
    }
}

fn block(chain: &mut Chain, rng: &mut ChaCha8Rng) -> Vec<Envelope> {
    let now = chain.state.checkpoint().time;
    let envelope = |_| {
        let members = MEMBERS.into_iter().filter(|_| rng.random_ratio(9, 10));
        let mut signers = Vec::from_iter(members.map(key));
        signers.extend([key(VENUE.0), key(ISSUER.0), governor()]);
        let group = Vec::from_iter((0..rng.random_range(1..4)).map(|_| transaction(rng, now)));
        chain.envelope(&signers, &group, rng.random())
    };
    (0..40).map(envelope).collect()
}

/// Each account has on hold exactly the legs of its pending instructions.
fn check_holds(chain: &Chain, pending: &[Instruction]) {
    let (mut expected, mut found) = (BTreeMap::new(), BTreeMap::new());
    for instruction in pending.iter().filter(|it| it.hold && it.own_leg().1 > 0) {
        let (asset, amount) = instruction.own_leg();
        *expected.entry((instruction.account, asset)).or_insert(0) += amount;
    }
    for id in MEMBERS.map(AccountId) {
        let held = chain.state.account(id).unwrap().held;
        found.extend(held.iter().map(|it| ((id, it.asset), it.amount)));
    }
    assert_eq!(found, expected);
}

#[test]
fn whatever_is_sent_the_holds_are_those_of_the_pending_and_each_instruction_ends_once() {
    let mut ends = BTreeMap::new();
    for seed in 0..8 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut serial, mut parallel) = (Chain::new(200, 1), Chain::new(200, 4));
        let (mut open, mut ever, mut taken) = (Vec::new(), HashSet::new(), Vec::new());
        for _ in 0..100 {
            let detour = block(&mut parallel, rng);
            parallel.attempt(rng.random_range(1..6_000), &detour);
            parallel.undo();

            let mut envelopes = block(&mut serial, rng);
            if !taken.is_empty() {
                let repeats = &taken[taken.len().saturating_sub(100)..];
                envelopes.push(serial.envelope(&MEMBERS.map(key), repeats, false));
            }
            let executed = serial.execute(&envelopes);
            assert_eq!(parallel.execute(&envelopes).checkpoint, executed.checkpoint);

            let entries = envelopes.iter().flat_map(|it| &it.content().entries);
            let outcomes = executed.results.iter().flat_map(|it| &it.outcomes);
            for (entry, _) in entries.zip(outcomes).filter(|(_, it)| !it.is_failure()) {
                if let Transaction::Instruct(instruction) = &entry.transaction {
                    assert!(ever.insert(instruction.id()), "{instruction:?} took effect twice");
                    open.push(**instruction);
                    taken.push(entry.transaction.clone());
                }
            }
            for Ending { instruction, end, .. } in
                executed.notices.iter().flat_map(|it| &it.endings)
            {
                open.remove(open.iter().position(|it| it == instruction).expect("it is open"));
                *ends.entry(end.name()).or_insert(0) += 1;
            }
            assert!(open.iter().all(|it| it.valid_until >= executed.checkpoint.time));
            assert_eq!(open.len(), parallel.state.pending_instructions().len());
            check_holds(&parallel, &open);
        }
    }
    assert!(ends.len() == 3 && ends.values().all(|&count| count > 100), "{ends:?}");
}
