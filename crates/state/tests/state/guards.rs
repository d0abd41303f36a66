//! Turns and ids: what runs once, what is remembered of it, and how that is proven.

use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::*;
use tallyrun_state::Rebuild;

use crate::chain::{Chain, governor, key, open, propose, seal, transfer};
use crate::deltas::Saved;

const PARTY: PartyId = PartyId(20);

fn pay(quantity: u64) -> Entry {
    Entry::new(transfer(20, 21, 0, quantity))
}

fn turn(name: &str, after: Digest, entries: &[Entry]) -> Vec<Entry> {
    let turn = Turn { party: PARTY, name: name.parse().unwrap(), after, note: Note::default() };
    [&[turn.entry()], entries].concat()
}

fn once(id: impl ToString, until: Timestamp, entry: Entry) -> Vec<Entry> {
    vec![Once { party: PARTY, id: id.to_string().parse().unwrap(), until }.entry(), entry]
}

/// Each call gives another envelope.
fn signed_by(chain: &mut Chain, signer: u64, entries: &[Entry]) -> Envelope {
    seal(Content { entries: entries.to_vec(), ..chain.content(&[key(signer)], &[], false) })
}

fn block(chain: &mut Chain, envelopes: &[&[Entry]]) -> Vec<EnvelopeResult> {
    let envelopes = Vec::from_iter(envelopes.iter().map(|entries| signed_by(chain, 20, entries)));
    chain.execute(&envelopes).results
}

fn outcomes(chain: &mut Chain, envelopes: &[&[Entry]]) -> Vec<Vec<Outcome>> {
    block(chain, envelopes).into_iter().map(|result| result.outcomes).collect()
}

fn proven(chain: &Chain, key: GuardKey) -> Option<GuardRecord> {
    let proof = chain.state.prove_guard(key).unwrap();
    assert_eq!(proof.state_root(), Some(chain.state.checkpoint().state_root));
    proof.record()
}

fn series(chain: &Chain, name: &str) -> Option<Series> {
    proven(chain, GuardKey::of_series(PARTY, &name.parse().unwrap()))?.series()
}

fn key_of(id: impl ToString) -> GuardKey {
    GuardKey::of_id(PARTY, &id.to_string().parse().unwrap())
}

fn used_id(chain: &Chain, id: impl ToString) -> Option<UsedId> {
    proven(chain, key_of(id))?.used_id()
}

fn used(chain: &Chain) -> Quotas {
    chain.state.registry().parties(chain.state.checkpoint().time).nth(20).unwrap().used
}

fn decide(chain: &mut Chain, decision: Decision) {
    assert_eq!(chain.run(&[governor()], &[propose(decision)]).outcomes, [Settled]);
}

fn in_seconds(chain: &Chain, seconds: u64) -> Timestamp {
    chain.state.checkpoint().time + 1_000 * seconds
}

#[test]
fn turns_of_one_block_run_in_their_order_and_each_only_once() {
    let mut chain = Chain::new(1_000, 3);
    let before = chain.balance(21, 0);
    let first = turn("s", Digest::ZERO, &[pay(1)]);
    let second = turn("s", Turn::head_after(&first), &[pay(u64::MAX)]);
    let third = turn("s", Turn::head_after(&second), &[pay(100)]);
    assert_eq!(
        outcomes(&mut chain, &[&first, &third, &first, &second, &second]),
        [[Settled; 2], [OutOfTurn; 2], [OutOfTurn; 2], [Settled, InsufficientCash], [OutOfTurn; 2]]
    );
    let fourth = turn("s", Turn::head_after(&third), &[]);
    let results = block(&mut chain, &[&first, &third, &fourth]);
    let previous = Vec::from_iter(results.iter().map(EnvelopeResult::previous_turn));
    assert_eq!(previous, [None, Some(Height(1)), Some(Height(2))]);
    let head = Turn::head_after(&fourth);
    assert_eq!(series(&chain, "s"), Some(Series { head, turns: 4, height: Height(2) }));
    assert_eq!(chain.balance(21, 0), before + 101);
}

#[test]
fn a_rival_copys_second_turn_cannot_follow_the_others_first() {
    let mut chain = Chain::new(1_000, 1);
    let [ours, theirs] = [1, 2].map(|amount| turn("s", Digest::ZERO, &[pay(amount)]));
    let their_next = turn("s", Turn::head_after(&theirs), &[pay(3)]);
    assert_eq!(
        outcomes(&mut chain, &[&ours, &theirs, &their_next]),
        [[Settled; 2], [OutOfTurn; 2], [OutOfTurn; 2]]
    );
}

#[test]
fn a_guard_that_is_unsigned_suspended_or_unpaid_leaves_no_trace() {
    let mut chain = Chain::new(1_000, 1);
    let group = once("a", in_seconds(&chain, 60), pay(1));
    let entries = turn("s", Digest::ZERO, &group);
    let by_a_stranger = [&entries, &group].map(|entries| signed_by(&mut chain, 21, entries));
    let results = chain.execute(&by_a_stranger).results;
    assert!(
        results.iter().flat_map(|result| &result.outcomes).all(|&outcome| outcome == Unauthorized)
    );

    decide(&mut chain, Decision::Suspend { party: PARTY });
    assert_eq!(outcomes(&mut chain, &[&entries, &group]), [vec![Suspended; 3], vec![Suspended; 2]]);
    decide(&mut chain, Decision::Reinstate { party: PARTY });

    let quotas = |work_per_day| Decision::SetQuotas {
        party: PARTY,
        quotas: Quotas { work_per_day, ..Quotas::STANDARD },
    };
    decide(&mut chain, quotas(0));
    assert_eq!(outcomes(&mut chain, &[&entries]), [[WorkQuota; 3]]);
    assert_eq!((series(&chain, "s"), used_id(&chain, "a")), (None, None));
    decide(&mut chain, quotas(1 << 20));
    assert_eq!(outcomes(&mut chain, &[&entries]), [[Settled; 3]]);
}

#[test]
fn a_full_quota_refuses_new_series_and_ids_but_no_further_turn_or_repeat() {
    let mut chain = Chain::new(1_000, 1);
    let (before, until) = (used(&chain), in_seconds(&chain, 60));
    let first = turn("s", Digest::ZERO, &once("a", until, pay(1)));
    block(&mut chain, &[&first]);
    let Quotas { accounts, instructions, .. } = used(&chain);
    assert_eq!((accounts, instructions), (before.accounts + 3, 1));

    let quotas = Quotas { accounts, instructions, ..Quotas::STANDARD };
    decide(&mut chain, Decision::SetQuotas { party: PARTY, quotas });
    let groups = [once("a", until, pay(1)), once("b", until, pay(1)), vec![pay(1)]].concat();
    let next = turn("s", Turn::head_after(&first), &groups);
    assert_eq!(
        outcomes(&mut chain, &[&turn("t", Digest::ZERO, &[pay(1)]), &next]),
        [
            vec![AccountsQuota; 2],
            vec![Settled, Repeated, Repeated, InstructionsQuota, InstructionsQuota, Settled]
        ]
    );
}

#[test]
fn an_id_keeps_its_first_outcome_until_its_date_and_a_failure_too() {
    let mut chain = Chain::new(1_000, 3);
    let until = in_seconds(&chain, 3);
    let opening = once("a", until, Entry::new(open(20)));
    let too_much = once("b", until, pay(chain.balance(20, 0) + 1));
    let all = turn("s", Digest::ZERO, &[&opening[..], &too_much, &opening].concat());
    assert_eq!(
        outcomes(&mut chain, &[&all]),
        [[Settled, Settled, Settled, LinkedFailure, InsufficientCash, Repeated, Repeated]]
    );
    let (entries, height) = (Once::digest_of(&opening), Height(1));
    let record =
        UsedId { until, entries, outcome: Settled, height, index: 1, created: Some(1_000) };
    assert_eq!(used_id(&chain, "a"), Some(record));
    assert_eq!(used_id(&chain, "b").unwrap().outcome, InsufficientCash);

    chain.run(&[key(21)], &[transfer(21, 20, 0, 5)]);
    let with_another_date = once("a", until + 1, Entry::new(open(20)));
    assert_eq!(
        outcomes(&mut chain, &[&too_much, &with_another_date]),
        [[Repeated; 2], [IdInUse; 2]]
    );
    let far = once("c", in_seconds(&chain, 31 * 86_400 + 2), pay(1));
    assert_eq!(outcomes(&mut chain, &[&too_much, &far]), [[ValidityEnded; 2], [TooFarAhead; 2]]);
    assert_eq!((used_id(&chain, "a"), used(&chain).instructions), (None, 0));
}

#[test]
fn many_ids_survive_snapshots_deltas_and_undo_and_are_forgotten_by_and_by() {
    let mut chain = Chain::new(1_000, 3);
    let mut saved = Saved::new(&mut chain.state, 1);
    let until = in_seconds(&chain, 25);
    for first in (0..20_000).step_by(1_000) {
        let groups = Vec::from_iter((first..first + 1_000).flat_map(|id| once(id, until, pay(1))));
        block(&mut chain, &[&groups]);
        saved.after_block(&mut chain.state, &chain.genesis);
    }
    let chunks = Vec::from_iter(chain.state.snapshot().unwrap().into_chunks());
    let rebuild = Rebuild::new(&chain.genesis, chain.state.checkpoint(), &chunks[0]).unwrap();
    (0..).zip(&chunks).for_each(|(index, chunk)| rebuild.add(index, chunk).unwrap());
    let mut restarted = Chain::resume(rebuild.finish().unwrap(), chain.genesis.clone(), 1);

    chain.attempt(10_000, &[]);
    chain.undo();
    assert_eq!(chain.wait(10_000).checkpoint, restarted.wait(10_000).checkpoint);
    for chain in [&chain, &restarted] {
        assert!(used_id(chain, 16_383).is_none() && used_id(chain, 16_384).is_some());
    }
    chain.wait(1);
    assert_eq!((used_id(&chain, 19_999), used(&chain).instructions), (None, 0));
}

#[test]
fn no_proof_denies_an_id_that_is_in_use() {
    let mut chain = Chain::new(1_000, 1);
    let empty = chain.state.prove_guard(key_of(0)).unwrap();
    let until = in_seconds(&chain, 60);
    block(&mut chain, &[&Vec::from_iter((0..40).flat_map(|id| once(id, until, pay(1))))]);
    let root = Some(chain.state.checkpoint().state_root);
    let truth = chain.state.prove_guard(key_of(0)).unwrap();

    let mut lies = Vec::from_iter((1..200).map(|id| chain.state.prove_guard(key_of(id)).unwrap()));
    let unopened = Sections { instructions: truth.summary.instructions, roots: Vec::new() };
    lies.push(GuardProof { summary: truth.summary, ..empty.clone() });
    lies.push(GuardProof { summary: truth.summary, sections: unopened, ..empty });
    lies.push(GuardProof { leaf: [None; 4], ..truth.clone() });
    for lie in lies.into_iter().map(|lie| GuardProof { key: truth.key, ..lie }) {
        assert!(lie.state_root() != root || lie.record() == truth.record());
    }
}

#[test]
fn before_protocol_3_there_is_no_section_and_no_proof() {
    let chain = Chain::begin(Genesis { protocol: 2, ..crate::chain::genesis(1_000) }, 1);
    assert_eq!(chain.state.prove_guard(key_of(0)), None);
}
