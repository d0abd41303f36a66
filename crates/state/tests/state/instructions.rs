//! Matched instructions: their rules as tables, and then holds, expiry, snapshots and undoing.
//!
//! Member 20 sells from account 20, which has 1,000 of security 21, and member 21 buys into account 21.

use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::api::Whose;
use tallyrun_protocol::*;
use tallyrun_state::{Executed, Rebuild};

use crate::chain::*;
use crate::rules::Row;

const CASH: u64 = 100_000_000;
const VALID_UNTIL: Timestamp = Timestamp(START.0 + 100_000);

fn sell(trade: impl ToString) -> Instruction {
    Instruction {
        member: PartyId(20),
        side: Side::Deliver,
        account: AccountId(20),
        counterparty: PartyId(21),
        asset: AssetId(21),
        quantity: 600,
        cash: 500,
        trade: trade.to_string().parse().unwrap(),
        valid_until: VALID_UNTIL,
        hold: false,
    }
}

fn buy(trade: impl ToString) -> Instruction {
    let (member, account, counterparty) = (PartyId(21), AccountId(21), PartyId(20));
    Instruction { member, side: Side::Receive, account, counterparty, ..sell(trade) }
}

fn holding(instruction: Instruction) -> Instruction {
    Instruction { hold: true, ..instruction }
}

fn give(instruction: Instruction) -> Transaction {
    Transaction::Instruct(instruction.into())
}

fn cancel(instruction: Instruction) -> Transaction {
    Transaction::Cancel(instruction.cancellation().into())
}

fn ends(executed: &Executed) -> Vec<(Instruction, &'static str)> {
    let endings = executed.notices.iter().flat_map(|notice| &notice.endings);
    endings.map(|it| (it.instruction, it.end.name())).collect()
}

/// What the account can spend of the asset, and what it has on hold.
fn position(chain: &Chain, account: u64, asset: u64) -> (u64, u64) {
    let proof = chain.state.prove(AccountId(account));
    assert_eq!(proof.state_root(), Some(chain.state.checkpoint().state_root));
    let account = proof.account.unwrap();
    (account.available(AssetId(asset)), account.on_hold(AssetId(asset)))
}

/// Runs a block for each row on one thread, and all rows in one block on several. Returns the latter.
#[track_caller]
fn check(rows: &[Row]) -> (Chain, Executed) {
    let (mut slow, mut fast) = (Chain::new(200, 1), Chain::new(200, 4));
    let (mut envelopes, mut slow_ends) = (Vec::new(), Vec::new());
    for (number, &(signers, group, outcomes)) in rows.iter().enumerate() {
        let (envelope, before) = (slow.envelope(signers, group, true), slow.state.summary());
        let (executed, after) = (slow.execute(&[envelope]), slow.state.summary());
        assert_eq!(executed.results[0].outcomes, outcomes, "row {number}");
        let unchanged = (before.accounts_root, before.instructions)
            == (after.accounts_root, after.instructions);
        assert!(
            !outcomes[0].is_failure() || unchanged && executed.notices.is_empty(),
            "row {number}"
        );
        slow_ends.extend(ends(&executed));
        envelopes.push(fast.envelope(signers, group, true));
    }
    let executed = fast.execute(&envelopes);
    assert!(executed.results.iter().map(|it| &it.outcomes[..]).eq(rows.iter().map(|row| row.2)));
    assert_eq!(slow.state.summary().accounts_root, fast.state.summary().accounts_root);
    slow_ends.sort_by_key(|(instruction, _)| instruction.member);
    assert_eq!(slow_ends, ends(&executed));
    (fast, executed)
}

#[test]
fn the_second_side_settles_both_legs_or_is_told_which_term_differs() {
    let (seller, buyer) = (&[key(20)], &[key(21)]);
    let (chain, executed) = check(&[
        (seller, &[give(sell("T"))], &[Pending]),
        (buyer, &[give(Instruction { side: Side::Deliver, cash: 1, ..buy("T") })], &[MismatchSide]),
        (buyer, &[give(Instruction { asset: AssetId(22), cash: 1, ..buy("T") })], &[MismatchAsset]),
        (buyer, &[give(Instruction { quantity: 1, cash: 1, ..buy("T") })], &[MismatchQuantity]),
        (buyer, &[give(Instruction { cash: 0, ..buy("T") })], &[MismatchCash]),
        (buyer, &[give(buy("T"))], &[Settled]),
    ]);
    assert_eq!([chain.balance(20, 21), chain.balance(21, 21)], [400, 600]);
    assert_eq!([chain.balance(20, 0), chain.balance(21, 0)], [CASH + 500, CASH - 500]);
    let notice = |instruction: Instruction, other| {
        let end = End::Settled { index: 5, other_account: AccountId(other) };
        let ending = Ending { instruction, reference: Reference::default(), end };
        Notice { member: instruction.member, number: 0, endings: vec![ending], events: Vec::new() }
    };
    assert_eq!(executed.notices, [notice(sell("T"), 21), notice(buy("T"), 20)]);
    let root = results_tree(&executed.results, &executed.notices).root();
    assert_eq!((executed.checkpoint.results_root, executed.reruns), (root, 0));
}

#[test]
fn an_instruction_gets_the_first_outcome_that_applies() {
    let (seller, late) = (&[key(20)], Instruction { valid_until: START, ..holding(sell("T")) });
    let suspend = |party| propose(Decision::Suspend { party: PartyId(party) });
    let freeze = Transaction::Freeze { account: AccountId(120) };
    check(&[
        (seller, &[give(Instruction { account: AccountId(200), ..late })], &[UnknownAccount]),
        (seller, &[give(Instruction { asset: AssetId(1 << 31), ..late })], &[UnknownAsset]),
        (seller, &[give(Instruction { counterparty: PartyId(100), ..late })], &[UnknownParty]),
        (&[key(21), key(100)], &[give(late)], &[Unauthorized]),
        (
            &[key(20), key(22)],
            &[give(Instruction { account: AccountId(22), ..late })],
            &[Unauthorized],
        ),
        (&[governor()], &[suspend(23)], &[Settled]),
        (seller, &[give(Instruction { counterparty: PartyId(23), ..late })], &[Suspended]),
        (seller, &[give(late)], &[ValidityEnded]),
        (seller, &[give(Instruction { valid_until: Timestamp(u64::MAX), ..late })], &[TooFarAhead]),
        (seller, &[give(holding(sell("T@0000000000000")))], &[SentTooLate]),
        (seller, &[freeze], &[Settled]),
        (seller, &[give(Instruction { account: AccountId(120), ..sell("T") })], &[Frozen]),
        (
            seller,
            &[give(Instruction { quantity: 1_001, ..holding(sell("T")) })],
            &[InsufficientSecurities],
        ),
        (
            &[key(21)],
            &[give(Instruction { cash: CASH + 1, ..holding(buy("T")) })],
            &[InsufficientCash],
        ),
        // None of those has used the id, and without a hold the first side needs no funds.
        (seller, &[give(Instruction { quantity: 1_001, ..sell("T") })], &[Pending]),
    ]);
}

#[test]
fn a_second_side_that_fails_is_not_kept_and_the_first_stays_pending() {
    let (seller, buyer) = (&[key(20)], &[key(21)]);
    let account = AccountId(20);
    let free = |it| give(Instruction { cash: 0, ..it });
    let (chain, _) = check(&[
        (seller, &[free(sell("T"))], &[Pending]),
        (seller, &[transfer(20, 120, 21, 500)], &[Settled]),
        (buyer, &[free(buy("T"))], &[InsufficientSecurities]),
        (
            seller,
            &[transfer(120, 20, 21, 500), Transaction::Freeze { account }],
            &[Settled, Settled],
        ),
        (buyer, &[free(buy("T"))], &[Frozen]),
        (seller, &[Transaction::Unfreeze { account }], &[Settled]),
        (
            buyer,
            &[free(buy("T")), transfer(21, 20, 0, CASH + 1)],
            &[LinkedFailure, InsufficientCash],
        ),
        (buyer, &[free(buy("T")), transfer(21, 22, 21, 600)], &[Settled, Settled]),
    ]);
    assert_eq!([chain.balance(22, 21), chain.balance(20, 0)], [600, CASH]);
}

#[test]
fn nothing_else_can_spend_sweep_or_hold_what_is_held() {
    let (seller, buyer) = (&[key(20)], &[key(21)]);
    let redeem = Transaction::Redeem { from: AccountId(20), asset: AssetId(21), quantity: 401 };
    let (mut chain, _) = check(&[
        (seller, &[give(holding(sell("T")))], &[Pending]),
        (seller, &[give(holding(sell("T")))], &[DuplicateInstruction]),
        (seller, &[give(holding(sell("U")))], &[InsufficientSecurities]),
        (seller, &[transfer(20, 22, 21, 401)], &[InsufficientSecurities]),
        (&[key(100)], &[trade(20, 22, 21, 401, 1)], &[InsufficientSecurities]),
        (&[key(20), key(101)], &[redeem], &[InsufficientSecurities]),
        (seller, &[sweep(20, 22, 21)], &[Settled]),
        (buyer, &[give(holding(buy("V")))], &[Pending]),
        (buyer, &[sweep(21, 22, 0)], &[Settled]),
    ]);
    assert_eq!([position(&chain, 20, 21), position(&chain, 21, 0)], [(0, 600), (0, 500)]);
    assert_eq!(chain.run(buyer, &[give(buy("T"))]).outcomes, [InsufficientCash]);
    assert_eq!(
        chain.run(buyer, &[cancel(buy("V")), give(holding(buy("T")))]).outcomes,
        [Settled; 2]
    );
    assert_eq!([position(&chain, 20, 21), position(&chain, 21, 0)], [(0, 0), (0, 0)]);
    assert_eq!([position(&chain, 21, 21), position(&chain, 20, 0)], [(600, 0), (CASH + 500, 0)]);
}

#[test]
fn only_its_owner_cancels_an_instruction_and_a_pair_uses_an_id_once() {
    let (seller, buyer, third) = (&[key(20)], &[key(21)], PartyId(22));
    let (chain, executed) = check(&[
        (seller, &[cancel(sell("T"))], &[UnknownInstruction]),
        (seller, &[give(holding(sell("T")))], &[Pending]),
        (buyer, &[cancel(sell("T"))], &[Unauthorized]),
        (buyer, &[cancel(buy("T"))], &[UnknownInstruction]),
        (seller, &[cancel(sell("T"))], &[Settled]),
        (seller, &[cancel(sell("T"))], &[UnknownInstruction]),
        (buyer, &[give(buy("T"))], &[DuplicateInstruction]),
        (seller, &[give(sell("T"))], &[DuplicateInstruction]),
        (seller, &[give(Instruction { counterparty: third, ..sell("T") })], &[Pending]),
        (&[key(20), key(21)], &[give(holding(buy("U"))), give(sell("U"))], &[Pending, Settled]),
        (buyer, &[cancel(buy("U"))], &[UnknownInstruction]),
        (seller, &[give(sell("U"))], &[DuplicateInstruction]),
        (buyer, &[give(buy("U"))], &[DuplicateInstruction]),
    ]);
    assert_eq!([position(&chain, 20, 21), position(&chain, 21, 0)], [(400, 0), (CASH - 500, 0)]);
    assert_eq!(ends(&executed)[0], (holding(sell("T")), "cancelled"));
    let list =
        |member, whose| chain.state.pending_for(PartyId(member), (whose, false), (Height(0), 0), 9);
    assert_eq!((list(20, Whose::Own).len(), list(20, Whose::Own)), (1, list(22, Whose::Others)));
    assert!(list(21, Whose::Others).is_empty() && list(22, Whose::Own).is_empty());
}

/// The second side is expected to match, so its first run is shown an account that does not exist.
#[test]
fn a_first_side_that_failed_in_the_same_block_misleads_nobody() {
    let nowhere = |it| Instruction { account: AccountId(1 << 30), ..holding(it) };
    check(&[
        (&[key(20)], &[give(nowhere(sell("T")))], &[UnknownAccount]),
        (&[key(21)], &[give(buy("T"))], &[Pending]),
        (&[key(20)], &[give(nowhere(sell("U")))], &[UnknownAccount]),
        (&[key(20)], &[cancel(sell("U"))], &[UnknownInstruction]),
        (&[key(21)], &[give(sell("V"))], &[Unauthorized]),
        (&[key(21)], &[give(buy("V"))], &[Pending]),
    ]);
}

#[test]
fn an_instruction_expires_in_the_first_block_past_its_validity_and_is_then_forgotten() {
    let mut chain = Chain::new(200, 1);
    let lasting = Instruction { valid_until: VALID_UNTIL + 50_000, ..buy("U") };
    let given = [
        holding(sell("T")),
        Instruction { quantity: 1, ..sell("U") },
        Instruction { quantity: 1, ..lasting },
    ];
    assert_eq!(
        chain.run(&[key(20), key(21)], &given.map(give)).outcomes,
        [Pending, Pending, Settled]
    );
    assert!(chain.wait(VALID_UNTIL.since(chain.state.checkpoint().time)).notices.is_empty());
    assert_eq!(position(&chain, 20, 21), (399, 600));

    chain.run(&[key(20)], &[Transaction::Freeze { account: AccountId(120) }]);
    assert_eq!(position(&chain, 20, 21), (999, 0));
    // The buyer's side of U is still valid, so a repeat of either side is still known.
    let again = |trade| give(Instruction { valid_until: lasting.valid_until, ..sell(trade) });
    assert_eq!(
        chain.run(&[key(20)], &[again("U"), again("T")]).outcomes,
        [DuplicateInstruction, Pending]
    );
    assert_eq!(ends(&chain.wait(60_000)).len(), 1);
    assert_eq!(chain.state.summary().instructions, Chain::new(200, 1).state.summary().instructions);
}

const DATE: Timestamp = Timestamp(START.0 + 20_000);

/// It can wait for a day, but its trade must begin within the chain's first 20 s.
fn for_a_day(instruction: Instruction) -> Instruction {
    let trade = TradeId::dated(instruction.trade, DATE).unwrap();
    Instruction { trade, valid_until: START + Timestamp::DAY_MS, quantity: 1, ..instruction }
}

fn used_quota(chain: &Chain, member: usize) -> u64 {
    let mut parties = chain.state.registry().parties(chain.state.checkpoint().time);
    parties.nth(member).unwrap().used.instructions
}

#[test]
fn an_instruction_that_has_ended_is_forgotten_when_it_can_no_longer_be_sent() {
    let (mut chain, both) = (Chain::new(200, 1), [key(20), key(21)]);
    let given = [sell("T"), buy("T"), sell("U")].map(for_a_day).map(give);
    assert_eq!(chain.run(&both, &given).outcomes, [Pending, Settled, Pending]);
    assert_eq!(chain.run(&both, &[cancel(for_a_day(sell("U")))]).outcomes, [Settled]);
    chain.wait(17_000);
    assert_eq!(chain.run(&both, &given).outcomes, [DuplicateInstruction; 3]);
    assert_eq!((chain.state.checkpoint().time, used_quota(&chain, 20)), (DATE, 1));

    assert_eq!(chain.run(&both, &given).outcomes, [SentTooLate; 3]);
    assert_eq!([used_quota(&chain, 20), used_quota(&chain, 21), chain.balance(21, 21)], [0, 0, 1]);
    assert_eq!(chain.state.summary().instructions, Chain::new(200, 1).state.summary().instructions);
}

/// Both back offices restart, and each time take the validity from their clocks.
#[test]
fn a_settled_trade_does_not_settle_again_when_both_members_send_it_with_new_times() {
    let plain = [sell("T"), buy("T")].map(|it| Instruction { quantity: 1, ..it });
    let day = Timestamp::DAY_MS;
    // An id without a date is safe for as long as its first validity, and one with a date for ever.
    for (sides, validity_ms, pauses) in [
        (plain, day, [0, 20_000, 3_600_000, day - 3_624_000]),
        (plain.map(for_a_day), day, [0, 20_000, day, 4_000 * day]),
        (plain.map(for_a_day), 1_000, [0, 5_000, 10_000, day]),
    ] {
        let mut chain = Chain::new(200, 1);
        let send = |chain: &mut Chain| {
            let valid_until = chain.state.checkpoint().time + 1_000 + validity_ms;
            let sides = sides.map(|it| give(Instruction { valid_until, ..it }));
            chain.run(&[key(20), key(21)], &sides).outcomes
        };
        assert_eq!(send(&mut chain), [Pending, Settled]);
        for pause in pauses {
            chain.wait(pause);
            let outcomes = send(&mut chain);
            assert!(outcomes == [DuplicateInstruction; 2] || outcomes == [SentTooLate; 2]);
        }
        assert_eq!(chain.balance(21, 21), 1);
    }
}

/// Each trade has a story of its own, with one of six acts in each of six blocks. The fourth block is at
/// the very date, and each is executed by a state that comes from a snapshot.
#[test]
fn no_order_of_repeats_cancellations_and_expiries_settles_or_revives_a_dated_trade_that_has_ended()
{
    const ACTS: usize = 6;
    const BLOCKS: u32 = 6;
    let (mut chain, date) = (Chain::new(200, 2), START + 4_000);
    let mut ended_by = vec![None; ACTS.pow(BLOCKS)];
    for block in 0..BLOCKS {
        let now = chain.state.checkpoint().time + 1_000;
        let act = |story: usize| {
            let trade = TradeId::dated(story, date).unwrap();
            let sale = Instruction { member: PartyId(0), account: AccountId(0), ..sell(0) };
            let purchase = Instruction { counterparty: PartyId(0), ..buy(0) };
            let side =
                |it, valid_until| Instruction { trade, valid_until, quantity: 1, cash: 1, ..it };
            let transaction = match story / ACTS.pow(block) % ACTS {
                0 => return None,
                1 => give(side(sale, now + 1_000)),
                2 => give(side(sale, now + Timestamp::DAY_MS)),
                3 => give(side(purchase, now)),
                4 => give(side(purchase, now + Timestamp::DAY_MS)),
                _ => cancel(side(sale, now)),
            };
            Some((story, transaction))
        };
        let (stories, sent): (Vec<_>, Vec<_>) = (0..ended_by.len()).filter_map(act).unzip();
        let envelope = |some| chain.envelope(&[key(0), key(21)], some, false);
        let envelopes = Vec::from_iter(sent.chunks(2_000).map(envelope));
        let outcomes = chain.execute(&envelopes).results.into_iter().flat_map(|it| it.outcomes);
        for ((story, transaction), outcome) in stories.into_iter().zip(sent).zip(outcomes) {
            assert!(outcome.is_failure() || ended_by[story].is_none(), "{outcome} in {story}");
            assert!(outcome != Pending || now <= date, "{story} began after its date");
            assert!(outcome != SentTooLate || now > date, "{story} was in time");
            if outcome == Settled {
                ended_by[story] = Some(transaction);
            }
        }

        let chunks = Vec::from_iter(chain.state.snapshot().unwrap().into_chunks());
        let rebuild = Rebuild::new(&chain.genesis, chain.state.checkpoint(), &chunks[0]).unwrap();
        (1..chunks.len()).for_each(|index| rebuild.add(index, &chunks[index]).unwrap());
        chain.state = rebuild.finish().unwrap();
    }
    let settled = ended_by.iter().filter(|it| matches!(it, Some(Transaction::Instruct(_)))).count();
    assert!(settled > ended_by.len() / 2, "{settled}");
    assert_eq!(chain.balance(21, 21), settled as u64);
}

#[test]
fn an_instruction_waits_past_the_date_of_its_trade_and_ends_with_its_reference() {
    let (mut chain, sale) = (Chain::new(200, 1), for_a_day(holding(sell("T"))));
    let mut content = chain.content(&[key(20)], &[give(sale)], false);
    content.entries[0].reference = 7.into();
    chain.execute(&[seal(content)]);
    chain.wait(Timestamp::DAY_MS - 10_000);
    assert_eq!(chain.run(&[key(20)], &[give(sale)]).outcomes, [DuplicateInstruction]);
    assert_eq!(chain.state.pending_instructions()[0].reference, 7.into());

    let purchase = give(for_a_day(buy("T")));
    let mut content = chain.content(&[key(21)], std::slice::from_ref(&purchase), false);
    content.entries[0].reference = 8.into();
    let notices = chain.execute(&[seal(content)]).notices;
    assert!(notices.iter().map(|notice| notice.endings[0].reference).eq([7.into(), 8.into()]));
    assert_eq!(chain.run(&[key(20), key(21)], &[give(sale), purchase]).outcomes, [SentTooLate; 2]);
    assert_eq!([used_quota(&chain, 20), used_quota(&chain, 21), chain.balance(21, 21)], [0, 0, 1]);
}

#[test]
fn a_member_at_its_quota_can_give_no_instruction_but_uses_up_nobody_elses() {
    let mut genesis = genesis(200);
    genesis.quotas.instructions = 2;
    let mut chain = Chain::begin(genesis, 1);
    let small = |it| give(Instruction { quantity: 1, ..it });
    assert_eq!(chain.run(&[key(20)], &[1, 2, 3].map(|n| small(sell(n)))).outcomes, [Pending; 3]);
    let more = [small(sell(4)), cancel(sell(1)), small(sell(4))];
    assert_eq!(
        chain.run(&[key(20)], &more).outcomes,
        [InstructionsQuota, Settled, InstructionsQuota]
    );
    assert_eq!(chain.run(&[key(21)], &[small(buy(2))]).outcomes, [Settled]);
    chain.wait(100_000);
    let later = Instruction { valid_until: VALID_UNTIL + 50_000, ..sell(4) };
    assert_eq!(chain.run(&[key(20)], &[small(later)]).outcomes, [Pending]);
}

const REMOVALS_PER_BLOCK: usize = Instruction::REMOVALS_PER_BLOCK;

/// The market account's member holds a unit for each of many trades with member 21.
fn flood(chain: &mut Chain, trades: std::ops::Range<usize>) -> Vec<Envelope> {
    let sale = |number| Instruction {
        member: PartyId(0),
        account: AccountId(0),
        quantity: 1,
        ..holding(sell(number))
    };
    let sales = Vec::from_iter(trades.map(sale).map(give));
    sales.chunks(2_000).map(|sales| chain.envelope(&[key(0)], sales, false)).collect()
}

fn answer(number: usize) -> Transaction {
    give(Instruction {
        counterparty: PartyId(0),
        quantity: 1,
        valid_until: VALID_UNTIL + 50_000,
        ..buy(number)
    })
}

#[test]
fn of_many_that_expire_at_once_a_block_releases_its_share_and_none_matches_meanwhile() {
    let (mut chain, count) = (Chain::new(200, 4), 3 * REMOVALS_PER_BLOCK);
    let envelopes = flood(&mut chain, 0..count);
    chain.execute(&envelopes);
    let first = chain.wait(100_000);
    assert_eq!(ends(&first).len(), REMOVALS_PER_BLOCK);
    assert!(first.notices.iter().map(|it| it.number).eq(0..REMOVALS_PER_BLOCK as u64 / 128));

    let last = Instruction { member: PartyId(0), ..sell(count - 1) };
    let steps = [answer(count - 1), cancel(last)];
    assert_eq!(chain.run(&[key(0), key(21)], &steps).outcomes, [DuplicateInstruction, Settled]);
    assert_eq!(position(&chain, 0, 21).1 as usize, REMOVALS_PER_BLOCK - 1);
    assert_eq!(ends(&chain.wait(1)).len(), REMOVALS_PER_BLOCK - 1);
    assert_eq!(position(&chain, 0, 21), (1_000_000_000, 0));
}

#[test]
fn no_expiry_waits_for_ended_instructions_to_be_forgotten() {
    let (mut chain, count) = (Chain::new(200, 4), REMOVALS_PER_BLOCK + 10);
    let mut envelopes = flood(&mut chain, 0..count);
    let cancel = |number| cancel(Instruction { member: PartyId(0), ..sell(number) });
    let cancellations = Vec::from_iter((0..count - 1).map(cancel));
    envelopes
        .extend(cancellations.chunks(2_000).map(|some| chain.envelope(&[key(0)], some, false)));
    chain.execute(&envelopes);
    assert_eq!((ends(&chain.wait(100_000)).len(), used_quota(&chain, 0)), (1, 4), "ten are left");
    assert_eq!((ends(&chain.wait(1)).len(), used_quota(&chain, 0)), (0, 0));
}

#[test]
fn only_an_instruction_that_is_left_pending_lets_more_expire() {
    let mut chain = Chain::new(200, 4);
    let envelopes = flood(&mut chain, 0..2 * REMOVALS_PER_BLOCK);
    chain.execute(&envelopes);
    let later = Instruction { valid_until: VALID_UNTIL + 1_000_000, ..buy(1_000_000) };
    let unknown = vec![cancel(later); 1_000];
    for (transactions, more) in [(unknown, 0), (vec![give(later); 1_000], 2)] {
        let before = chain.state.checkpoint();
        let envelope = chain.envelope(&[key(21)], &transactions, false);
        let expiry = before.time + 100_000;
        let envelope = seal(Content { expiry, ..envelope.content().clone() });
        let executed = chain.attempt(100_000, &[envelope]);
        assert_eq!((executed.results.len(), ends(&executed).len()), (1, REMOVALS_PER_BLOCK + more));
        chain.undo();
        assert_eq!(chain.state.checkpoint(), before);
    }
}

#[test]
fn a_state_from_a_snapshot_or_from_undoing_goes_on_as_one_that_never_stopped() {
    let mut chain = Chain::new(200, 4);
    let envelopes = flood(&mut chain, 0..5_000);
    chain.execute(&envelopes);
    chain.run(&[key(21)], &[answer(7), answer(4_999)]);
    let (snapshot, checkpoint) = (chain.state.snapshot().unwrap(), chain.state.checkpoint());

    // These change every page, add one, and then empty them all, while the snapshot is open.
    let mut detour = flood(&mut chain, 5_000..7_000);
    detour.push(chain.envelope(&[key(21)], &[answer(8), answer(6_000)], false));
    chain.attempt(1, &detour);
    chain.attempt(200_000, &[]);
    chain.attempt(1, &[]);
    assert!(chain.state.pending_instructions().is_empty());
    let chunks = Vec::from_iter(snapshot.into_chunks());
    (0..3).for_each(|_| chain.undo());

    let rebuild = Rebuild::new(&chain.genesis, checkpoint, &chunks[0]).unwrap();
    let last = chunks.len() - 1;
    for at in (0..200).chain(chunks[last].len() - 10..chunks[last].len()) {
        let mut damaged = chunks[last].clone();
        damaged[at] ^= 1;
        assert!(rebuild.add(last, &damaged).is_err(), "byte {at}");
    }
    assert!(
        rebuild.add(last, &chunks[last - 1]).is_err()
            && rebuild.add(last + 1, &chunks[last]).is_err()
    );
    (1..=last).for_each(|index| rebuild.add(index, &chunks[index]).unwrap());
    let mut rebuilt = Chain::resume(rebuild.finish().unwrap(), chain.genesis.clone(), 1);
    assert_eq!(rebuilt.state.pending_instructions(), chain.state.pending_instructions());

    let mut next = flood(&mut chain, 4_990..5_100);
    next.push(chain.envelope(&[key(21)], &[answer(7), answer(8)], false));
    let executed = chain.execute(&next);
    assert_eq!(executed.results[1].outcomes, [DuplicateInstruction, Settled]);
    assert_eq!(rebuilt.execute(&next).checkpoint, executed.checkpoint);
    assert_eq!(rebuilt.wait(100_000).checkpoint, chain.wait(100_000).checkpoint);
}

#[test]
fn instructions_that_have_settled_give_their_room_back() {
    let mut chain = Chain::new(200, 1);
    let quotas = Quotas { instructions: 10, ..Quotas::STANDARD };
    chain.run(&[governor()], &[propose(Decision::SetQuotas { party: PartyId(20), quotas })]);
    let plain = |it| Instruction { quantity: 1, ..it };
    let send = |chain: &mut Chain, member, side: &dyn Fn(u64) -> Instruction| {
        let sides = Vec::from_iter((0..10).map(side).map(give));
        assert!(chain.run(&[key(member)], &sides).outcomes.iter().all(|it| !it.is_failure()));
        used_quota(chain, 20)
    };
    assert_eq!(send(&mut chain, 20, &|nth| plain(sell(nth))), 10);
    assert_eq!(send(&mut chain, 21, &|nth| plain(buy(nth))), 4);
    assert_eq!(send(&mut chain, 20, &|nth| for_a_day(sell(nth))), 14);
    assert_eq!(send(&mut chain, 21, &|nth| for_a_day(buy(nth))), 8);
    // The rest comes back at the id's date, or else at the end of the validity.
    for (time, used) in [(DATE, 8), (DATE + 1, 4), (VALID_UNTIL, 4), (VALID_UNTIL + 1, 0)] {
        chain.wait(time.since(chain.state.checkpoint().time));
        assert_eq!(used_quota(&chain, 20), used);
    }
}

#[test]
fn from_protocol_3_on_only_the_side_that_lasts_longer_is_remembered_or_else_the_deliverers() {
    // The seller's and the buyer's validity beyond the usual, and then what five such trades take of their quotas.
    let cases = [([0, 0], [2, 0]), ([9, 0], [2, 0]), ([0, 9], [0, 2])];
    for (protocol, (later, used), is_sale_first, together) in
        itertools::iproduct!([2, 3], cases, [true, false], [true, false])
    {
        let mut chain = Chain::begin(Genesis { protocol, ..genesis(200) }, 1);
        let side = |it, ms| give(Instruction { quantity: 1, valid_until: VALID_UNTIL + ms, ..it });
        let sales = (0..5).map(|nth| side(sell(nth), later[0]));
        let mut given = Vec::from_iter(sales.chain((0..5).map(|nth| side(buy(nth), later[1]))));
        given.rotate_left(if is_sale_first { 0 } else { 5 });
        let both = [key(20), key(21)];
        given.chunks(if together { 10 } else { 5 }).for_each(|some| _ = chain.run(&both, some));
        let quotas = |chain: &Chain| [20, 21].map(|member| used_quota(chain, member));
        assert_eq!(quotas(&chain), if protocol == 2 { [2, 2] } else { used });

        // Neither member can use an id again while the other's side could still be repeated.
        let last = VALID_UNTIL + later[0].max(later[1]);
        chain.wait(last.since(chain.state.checkpoint().time) - 1_000);
        let renewed = [sell(0), buy(1)].map(|it| side(it, 60_000));
        assert_eq!(chain.run(&both, &renewed).outcomes, [DuplicateInstruction; 2]);
        assert_eq!(chain.state.checkpoint().time, last);
        chain.wait(1);
        assert_eq!(quotas(&chain), [0, 0]);
    }
}

/// Of 40,000 trades a second, three in ten are the busiest member's. Here its rate and its quota are both
/// a ten thousandth of that. Each trade is valid for a day, and its id's date is two minutes ahead.
#[test]
fn the_default_quota_of_instructions_lasts_the_busiest_member_a_day() {
    const STEP_MS: u64 = 20_000;
    const TRADES: u64 = 12_000 * (STEP_MS / 1_000) / 10_000;
    let mut genesis = genesis(200);
    genesis.quotas.instructions = Quotas::STANDARD.instructions / 10_000;
    let (mut chain, mut answers) = (Chain::begin(genesis, 1), Vec::new());
    for _ in 0..Timestamp::DAY_MS / STEP_MS {
        let now = chain.state.checkpoint().time + STEP_MS;
        let trade = |nth| {
            let (trade, valid_until) =
                (TradeId::dated(nth, now + 120_000).unwrap(), now + Timestamp::DAY_MS);
            let terms = |it| Instruction { trade, valid_until, quantity: 1, cash: 1, ..it };
            let sale = Instruction { member: PartyId(0), account: AccountId(0), ..sell(0) };
            let purchase = Instruction { counterparty: PartyId(0), ..buy(0) };
            (give(terms(holding(sale))), give(terms(purchase)))
        };
        let (mut sent, later): (Vec<_>, Vec<_>) = (0..TRADES).map(trade).unzip();
        sent.extend(std::mem::replace(&mut answers, later));
        let envelope =
            seal(Content { expiry: now, ..chain.content(&[key(0), key(21)], &sent, false) });
        let block = chain.block_after(STEP_MS);
        let executed = chain.state.execute(&block, &[], &[envelope], &chain.executor);
        assert!(executed.results[0].outcomes.iter().all(|it| !it.is_failure()));
    }
    assert_eq!(chain.balance(21, 21), (Timestamp::DAY_MS / STEP_MS - 1) * TRADES);
}

#[test]
fn a_thief_cannot_fill_a_quota_of_instructions_for_good() {
    let mut chain = Chain::new(200, 1);
    let (limit, never) = (START + 1_000 + 31 * Timestamp::DAY_MS, Timestamp(u64::MAX));
    let until = |valid_until, trade| Instruction { valid_until, ..sell(trade) };
    let dated = |date| Instruction { trade: TradeId::dated("T", date).unwrap(), ..until(never, 0) };
    let tries =
        [until(never, 1), until(limit + 1, 2), dated(limit + 1), until(limit, 3), dated(limit)];
    assert_eq!(
        chain.run(&[key(20)], &tries.map(give)).outcomes,
        [TooFarAhead, TooFarAhead, TooFarAhead, Pending, Pending]
    );
    assert_eq!(chain.run(&[key(20)], &[tries[3], tries[4]].map(cancel)).outcomes, [Settled; 2]);
    chain.wait(31 * Timestamp::DAY_MS);
    assert_eq!(used_quota(&chain, 20), 0);
}

/// The manual allows a party's history twice its work. This counts the envelope, its result, the notices,
/// and what the index takes for each ending.
#[test]
fn instructions_and_their_endings_take_at_most_twice_their_work() {
    for (digits, reference) in [(3, 0), (10, 0), (25, 0), (52, 0), (52, 35)] {
        let mut chain = Chain::new(200, 1);
        let sales = Vec::from_iter((0..1_000).map(|nth| give(sell(format!("{nth:0digits$}")))));
        let mut content = chain.content(&[key(20)], &sales, false);
        let reference = "r".repeat(reference).parse().unwrap();
        content.entries.iter_mut().for_each(|entry| entry.reference = reference);
        let envelope = seal(content);
        let results = chain.execute(std::slice::from_ref(&envelope)).results;
        let mut notices = chain.wait(200_000).notices;
        let endings = notices.iter_mut().flat_map(|notice| &mut notice.endings);
        let index = CertifiedBlock::MAX_TRANSACTIONS as u32;
        let longest = End::Settled { index, other_account: AccountId(u32::MAX.into()) };
        assert_eq!(endings.map(|ending| ending.end = longest).count(), 1_000);
        let bytes = envelope.bytes().len() + codec::encoded_len(&(results, notices)) + 16 * 1_000;
        assert!(bytes as u64 <= 2 * envelope.charge(), "{bytes} with {digits} digits");
        assert!(envelope.charge() <= envelope.work());
    }
}

/// The list is in the order of arrival, and cannot be asked for by counterparty.
#[test]
#[should_panic(expected = "known issue K19")]
fn one_member_cannot_push_anothers_instruction_off_the_first_page_of_those_that_wait() {
    let (mut chain, page) = (Chain::new(1_000, 1), api::PendingInstruction::PAGE);
    let junk = |nth| Instruction { member: PartyId(22), account: AccountId(22), ..sell(nth) };
    let flood = chain.run(&[key(22)], &Vec::from_iter((0..page).map(junk).map(give)));
    assert!(flood.outcomes.iter().all(|it| *it == Pending));
    assert_eq!(chain.run(&[key(20)], &[give(sell("T"))]).outcomes, [Pending]);
    let is_listed = |limit| {
        let list =
            chain.state.pending_for(PartyId(21), (Whose::Others, false), (Height(0), 0), limit);
        list.iter().any(|it| it.instruction == sell("T"))
    };
    assert!(is_listed(usize::MAX));
    assert!(is_listed(page), "known issue K19");
}
