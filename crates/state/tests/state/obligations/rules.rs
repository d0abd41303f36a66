//! What docs/reference/ledger.md says of obligations.

use super::*;

#[test]
fn a_trade_needs_no_funds_until_its_date_and_then_settles_in_parts_that_add_up() {
    let mut chain = chain();
    chain.expect(&[20], &[transfer(20, 120, SHARE, 450)], &[Settled]);
    let id = chain.agree(on(sale("T", (20, 21), SHARE, 1_000, 42_000_001), TOMORROW));
    chain.expect(&[20], &[settle(&[id])], &[NotDue]);
    assert_eq!((chain.balance(20, SHARE), chain.balance(21, 0)), (550, CASH));

    let until_the_eve = TOMORROW.since(chain.state.checkpoint().time) - 1_000;
    assert_eq!(chain.wait(until_the_eve).notices, []);
    let at_its_date = chain.expect(&[20], &[settle(&[id])], &[NotDue]);
    assert_eq!((told(&at_its_date, 20), told(&at_its_date, 21)), (vec!["due"], vec!["due"]));

    chain.expect(&[22], &[part(id, 550)], &[Unauthorized]);
    let tries = [settle(&[id]), part(id, 1_001), part(id, 550), part(id, 10)];
    let executed =
        chain.expect(&[21], &tries, &[InsufficientSecurities, BadPart, Settled, ObligationTaken]);
    let postings = Vec::from_iter(
        executed.notices[0].events[0]
            .postings
            .iter()
            .map(|moved| (moved.account.0, moved.asset.0, moved.amount)),
    );
    assert_eq!(postings, [(20, SHARE, -550), (20, 0, 23_100_001)]);
    assert_eq!(chain.owed(id), Some((450, 18_900_000)));

    chain.expect(&[20], &[transfer(120, 20, SHARE, 450), settle(&[id])], &[Settled, Settled]);
    chain.expect(&[20], &[settle(&[id])], &[UnknownObligation]);
    assert_eq!((chain.balance(21, SHARE), chain.balance(20, 0)), (1_000, CASH + 42_000_001));
}

#[test]
fn a_trade_is_whole_if_either_side_says_so() {
    let mut chain = chain();
    let side = sale("T", (20, 21), SHARE, 100, 10_000);
    let whole = with(answer(side), |side| side.dated.whole = true);
    chain.expect(&[20, 21], &[give(whole), give(side)], &[Pending, Matched]);
    let id = Obligation::id_of_trade([PartyId(21), PartyId(20)], side.instruction.trade);
    chain.expect(&[20], &[part(id, 50), part(id, 100)], &[BadPart, Settled]);
}

#[test]
fn a_ring_settles_by_its_sum_alone() {
    let mut chain = chain();
    let ring =
        [(20, 21), (21, 22), (22, 20)].map(|route| chain.agree(sale("R", route, 5, 100, 5 * CASH)));
    let executed = chain.expect(
        &[20, 21],
        &[settle(&ring[..2]), settle(&ring)],
        &[InsufficientSecurities, Settled],
    );
    assert_eq!((told(&executed, 22), executed.reruns), (vec!["settled"; 2], 0));
    assert_eq!((chain.balance(20, 0), chain.used(20).holdings), (CASH, 2));
}

#[test]
fn any_asset_can_be_the_currency_and_then_counts_as_cash() {
    let mut chain = chain();
    let in_euros = |side| with(side, |side| side.dated.currency = AssetId(23));
    let swap = chain.agree(in_euros(sale("FX", (21, 22), 0, 108, 100)));
    let share = chain.agree(in_euros(sale("S", (20, 21), SHARE, 1, 100)));
    chain.expect(
        &[21],
        &[settle(&[share]), settle(&[swap]), settle(&[share])],
        &[InsufficientCash, Settled, Settled],
    );
    assert_eq!((chain.balance(20, 23), chain.balance(22, 0)), (100, CASH + 108));
}

#[test]
fn a_second_side_is_told_the_first_term_that_differs() {
    let mut chain = chain();
    let first = on(sale("T", (20, 21), SHARE, 10, 100), TOMORROW);
    chain.expect(&[20], &[give(first)], &[Pending]);
    type Edit = fn(&mut DatedInstruction);
    let cases: [(Edit, Outcome); 7] = [
        (|side| side.dated.currency = AssetId(5_000), UnknownAsset),
        (|side| side.dated.settle_at = START + 401 * DAY, TooFarAhead),
        (|side| side.dated = Dated { net: true, ..Dated::on(START + 32 * DAY) }, TooFarAhead),
        (|side| side.instruction.cash = 99, MismatchCash),
        (|side| side.dated.currency = AssetId(1), MismatchCurrency),
        (|side| side.dated.settle_at = TOMORROW + 1, MismatchDate),
        (|side| side.dated.net = true, MismatchDate),
    ];
    for (change, outcome) in cases {
        chain.expect(&[21], &[give(with(answer(first), change))], &[outcome]);
    }
    let cancelled = chain.expect(
        &[20],
        &[Transaction::Cancel(first.instruction.cancellation().into())],
        &[Settled],
    );
    assert_eq!(told(&cancelled, 20), ["cancelled"]);
}

#[test]
fn an_amendment_replaces_a_side_and_a_late_copy_undoes_nothing() {
    let mut chain = chain();
    let wrong = sale("T", (20, 21), SHARE, 100, 2_315);
    let right = with(sale("T", (20, 21), SHARE, 10, 2_315), |side| side.dated.revision = 1);
    let sides = [wrong, answer(right), right, wrong, right, answer(right)].map(give);
    let expected =
        [Pending, MismatchQuantity, Pending, DuplicateInstruction, DuplicateInstruction, Matched];
    let executed = chain.expect(&[20, 21], &sides, &expected);
    assert_eq!(told(&executed, 20), ["replaced", "matched", "due"]);
    assert_eq!(chain.used(20).instructions, 2);
}

#[test]
fn books_and_netted_instructions_add_up_in_one_net_until_its_date() {
    let mut chain = chain();
    let netted = |name| {
        with(on(sale(name, (21, 20), SHARE, 4, 500), TOMORROW), |side| side.dated.net = true)
    };
    let id = chain.agree(netted("A"));
    let sale = booking((20, 21), SHARE, 10, 1_000);
    let too_far = Booking { settle_at: START + 32 * DAY, ..sale };
    chain.expect(&[20], &[book(sale)], &[Unauthorized]);
    let executed = chain.expect(&[20, 21], &[book(sale), book(too_far)], &[Matched, TooFarAhead]);
    assert_eq!((id, chain.owed(id), executed.notices), (sale.net(), Some((6, 500)), Vec::new()));

    chain.wait(TOMORROW.since(chain.state.checkpoint().time) - 1_000);
    let late = [book(sale), give(netted("B")), give(answer(netted("B")))];
    let executed = chain.expect(&[20, 21], &late, &[NetClosed, Pending, Matched]);
    assert_eq!(
        (told(&executed, 20), chain.owed(id)),
        (vec!["matched", "due", "due"], Some((6, 500)))
    );
}

#[test]
fn one_waiver_ends_nothing_and_two_do() {
    let mut chain = chain();
    let id = chain.agree(sale("T", (20, 21), SHARE, 100, 10_000));
    let tries = [
        waive(22, id, 100, 10_000),
        waive(21, id, 100, 10_000),
        waive(20, id, 99, 10_000),
        waive(20, id, 100, 10_000),
    ];
    let executed = chain.expect(&[20, 22], &tries, &[Unauthorized, Unauthorized, BadPart, Pending]);
    assert_eq!(told(&executed, 21), ["marked"]);
    chain.expect(&[20, 21], &[waive(20, id, 100, 10_000), part(id, 40)], &[AlreadyMarked, Settled]);
    let executed = chain.expect(
        &[20, 21],
        &[waive(21, id, 60, 6_000), mark(20, id, NewMark::Stopped)],
        &[Settled, Settled],
    );
    assert_eq!((told(&executed, 20), chain.owed(id)), (vec!["waived"], None));
}

#[test]
fn under_protocol_2_an_open_net_that_both_have_stopped_ends_at_its_date_and_not_before() {
    let mut chain = Chain::begin(Genesis { protocol: 2, ..genesis(200) }, 2);
    let sale = booking((20, 21), SHARE, 10, 1_000);
    chain.expect(&[20, 21], &[book(sale)], &[Matched]);
    let marks = [
        waive(20, sale.net(), 10, 1_000),
        mark(20, sale.net(), NewMark::Stopped),
        mark(21, sale.net(), NewMark::Stopped),
    ];
    chain.expect(&[20, 21], &marks, &[NotDue, Pending, Pending]);
    chain.expect(&[20, 21], &[book(sale)], &[Frozen]);
    assert_eq!(chain.used(20).instructions, 1);
    assert_eq!((told(&chain.wait(DAY), 20), chain.used(20).instructions), (vec!["waived"], 0));
}

#[test]
fn what_a_suspended_member_owes_lapses_after_ninety_days_with_its_amounts() {
    let mut chain = chain();
    let id = chain.agree(sale("T", (21, 20), 22, 1, 100));
    let lapses_at = chain.state.checkpoint().time + 90 * DAY;
    chain.decide(Decision::Suspend { party: PartyId(20) });
    chain.expect(&[21], &[settle(&[id])], &[Suspended]);
    assert_eq!(chain.wait(lapses_at.since(chain.state.checkpoint().time) - 1).notices, []);
    let executed = chain.wait(1);
    let (change, obligation) = executed.notices[1].events[0].obligation().unwrap();
    assert_eq!((change, obligation.quantity, obligation.cash), (Change::Lapsed, -1, -100));
    assert_eq!((chain.owed(id), chain.used(21).instructions), (None, 0));
}

#[test]
fn what_makes_no_sense_in_any_state_is_malformed_and_all_of_it_needs_protocol_2() {
    let (side, trade, id) =
        (sale("T", (20, 21), SHARE, 1, 1), booking((20, 21), SHARE, 1, 1), Digest::ZERO);
    let too_many = Vec::from_iter((0..=1_000).map(|nth| Digest::of("leg", &nth)));
    for (transaction, fault) in [
        (give(with(side, |side| side.instruction.hold = true)), Malformed::DatedHold),
        (
            give(with(side, |side| side.instruction.trade = "T".parse().unwrap())),
            Malformed::UndatedTradeId,
        ),
        (give(with(side, |side| side.instruction.cash = 0)), Malformed::Currency),
        (give(with(side, |side| side.dated.currency = AssetId(SHARE))), Malformed::Currency),
        (
            give(with(side, |side| side.dated = Dated { net: true, whole: true, ..side.dated })),
            Malformed::WholeNet,
        ),
        (book(Booking { to: trade.from, ..trade }), Malformed::SameAccount),
        (book(Booking { cash: 0, ..trade }), Malformed::ZeroAmount),
        (book(Booking { currency: trade.asset, ..trade }), Malformed::Currency),
        (settle(&[]), Malformed::Legs),
        (settle(&[id, too_many[0], id]), Malformed::Legs),
        (settle(&too_many), Malformed::Legs),
    ] {
        assert_eq!(transaction.check(), Err(fault));
    }
    for sound in [
        give(side),
        book(trade),
        settle(&too_many[1..]),
        waive(20, id, 1, 1),
        appoint(20, true, true),
    ] {
        assert_eq!(chain().envelope(&[key(20)], &[sound], false).first_protocol(), 2);
    }
}

fn withhold(member: u64, obligation: Digest, on: bool) -> Transaction {
    Transaction::Withhold(Withholding { member: PartyId(member), obligation, on }.into())
}

#[test]
fn a_trade_settles_only_once_both_members_have_released_it() {
    let mut chain = chain();
    let side = sale("T", (20, 21), SHARE, 100, 10_000);
    let held = with(side, |side| side.dated.withheld = true);
    chain.expect(&[20, 21], &[give(held), give(answer(side))], &[Pending, Matched]);
    let id = Obligation::id_of_trade([PartyId(20), PartyId(21)], side.instruction.trade);
    let tries =
        [settle(&[id]), withhold(20, id, true), withhold(21, id, false), withhold(21, id, true)];
    let executed =
        chain.expect(&[20, 21], &tries, &[Withheld, AlreadyWithheld, NotWithheld, Settled]);
    assert_eq!((told(&executed, 20), told(&executed, 21)), (vec!["marked"], vec!["marked"]));
    chain.expect(&[21], &[withhold(20, id, false)], &[Unauthorized]);
    chain.expect(&[20], &[withhold(20, id, false)], &[Settled]);
    chain.expect(&[20, 21], &[settle(&[id]), withhold(21, id, false)], &[Withheld, Settled]);
    chain.expect(&[20], &[settle(&[id]), withhold(20, id, true)], &[Settled, ObligationTaken]);
}

#[test]
fn a_waiver_that_replaces_a_stop_leaves_the_side_withheld_from_protocol_3_on() {
    for (protocol, outcome) in [(2, Settled), (3, Withheld)] {
        let mut chain = Chain::begin(Genesis { protocol, ..chain().genesis }, 1);
        let id = chain.agree(sale("T", (20, 21), SHARE, 100, 10_000));
        chain.expect(&[20], &[mark(20, id, NewMark::Stopped)], &[Pending]);
        chain.expect(&[20], &[waive(20, id, 100, 10_000)], &[Pending]);
        chain.expect(&[20, 21], &[settle(&[id])], &[outcome]);
    }
}
