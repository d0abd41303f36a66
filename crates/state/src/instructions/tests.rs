//! The indexes against a sorted map, with so many instructions that searches stop early and lists are swept.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::Executor;
use tallyrun_ledger::{Due, Kept};
use tallyrun_protocol::{AccountId, AssetId, Instruction, Reference, Side};

use super::*;

const MEMBERS: u64 = 3;

/// By arrival.
type Model = BTreeMap<(Height, u32), Kept>;

fn pending(due: Due, dice: &mut ChaCha8Rng) -> Kept {
    let member = PartyId(dice.random_range(0..MEMBERS));
    let instruction = Instruction {
        member,
        side: Side::Deliver,
        account: AccountId(dice.random()),
        counterparty: PartyId(dice.random_range(0..MEMBERS)),
        asset: AssetId(1),
        quantity: 1,
        cash: 1,
        trade: "T".repeat(dice.random_range(1..53)).parse().unwrap(),
        valid_until: due.time,
        hold: false,
    };
    let Due { height, index, .. } = due;
    let dated = index.is_multiple_of(3).then_some(tallyrun_protocol::Dated::on(due.time));
    let whole = PendingSide { height, index, instruction, reference: Reference::default(), dated };
    Kept { trade: TradeKey(Digest(dice.random())), member, due, pending: Some(whole.into()) }
}

fn block(kept: &mut Instructions, model: &mut Model, height: u64, dice: &mut ChaCha8Rng) -> Undo {
    let (executor, now) = (Executor::serial(), Timestamp(100 * height));
    let team = executor.team(0);
    let time = |dice: &mut ChaCha8Rng| {
        let spread = now.0 + dice.random_range(0..900);
        Timestamp(*[spread, spread, now.0.next_multiple_of(700), u64::MAX].choose(dice).unwrap())
    };
    let percent = *[0, 10, 90].choose(dice).unwrap();
    let mut changes = Vec::new();
    for side in model.values().filter(|side| side.pending.is_some()) {
        if dice.random_ratio(percent, 100) {
            let due = Due { time: Timestamp(time(dice).0.min(9_000) - 100), ..side.due };
            changes.push(Kept { due, pending: None, ..*side });
        }
    }
    for index in 0..dice.random_range(0..8_000) {
        changes.push(pending(Due { time: time(dice), height: Height(height), index }, dice));
    }
    model.extend(changes.iter().map(|side| ((side.due.height, side.due.index), side.clone())));
    kept.keep(vec![changes.iter().map(Keeping::from).collect()], team);

    let most = *[0, 1, 50, 700, 20_000].choose(dice).unwrap();
    let mut overdue = Vec::from_iter(model.values().filter(|side| side.due.time < now).cloned());
    overdue.sort_by_key(|side| (side.pending.is_none(), side.due));
    overdue.truncate(most);
    assert_eq!(kept.take_overdue(now, most, team).count(), overdue.len());
    for side in overdue {
        assert_eq!(kept.find(&[side.trade], &mut Vec::new()), [KeptAs::Nothing]);
        model.remove(&(side.due.height, side.due.index));
    }
    kept.rehash(team);
    kept.end_block()
}

fn check_lists(kept: &Instructions, model: &Model, first: (Height, u32)) {
    for member in (0..MEMBERS).map(PartyId) {
        let all = model.range(first..).filter_map(|(_, side)| side.pending.as_deref().copied());
        let own = all.clone().filter(|side| side.instruction.member == member);
        assert!(kept.pending_for(member, (Whose::Own, true), first).eq(own));
        let others =
            all.filter(|side| side.instruction.counterparty == member && side.dated.is_none());
        assert!(kept.pending_for(member, (Whose::Others, false), first).eq(others));
    }
}

#[test]
fn the_earliest_are_removed_and_the_pending_are_listed_whatever_was_undone() {
    let dice = &mut ChaCha8Rng::seed_from_u64(0);
    let (mut kept, mut model) = (Instructions::from_pages(Vec::new()), Model::new());
    for height in 1..40 {
        let (mut abandoned, root) = (model.clone(), kept.digest());
        let heights = height..height + dice.random_range(0..3);
        let undos = Vec::from_iter(heights.map(|at| block(&mut kept, &mut abandoned, at, dice)));
        undos.into_iter().rev().for_each(|undo| kept.undo(undo, Executor::serial().team(0)));
        assert_eq!(kept.digest(), root);
        block(&mut kept, &mut model, height, dice);
        check_lists(&kept, &model, (Height(dice.random_range(0..height)), 1_000));
        if height % 9 == 0 {
            let pages = kept.share_pages().into_iter().map(|page| {
                let page = Page::from_bytes(&page.to_bytes()).unwrap();
                let tree = PageTree::new(page.leaves());
                (Arc::new(page), tree)
            });
            let shards = kept.page_roots().into_iter().map(|(shard, _)| shard);
            kept = Instructions::from_pages(shards.zip(pages).collect());
        }
    }
}
