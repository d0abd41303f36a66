//! Ways in which a member, a venue or a thief could gain from obligations under simpler rules.
//! `journal/obligations.md` tells them in full.

use tallyrun_protocol::api::Whose;

use super::*;

const HOUSE: u64 = 29;

#[test]
fn nobody_can_answer_only_the_near_leg_of_a_repo_or_collect_a_loan_that_it_never_made() {
    let mut chain = chain();
    let far = on(sale("F", (21, 20), SHARE, 100, 901), START + 30 * DAY);
    let repo = [trade(20, 21, SHARE, 100, 900), give(far), give(answer(far))];
    let spoilt = with(far, |side| side.instruction.quantity = 1);
    chain.expect(&[21], &[give(spoilt)], &[Pending]);
    assert_eq!(
        outcomes(&chain.groups(&[(&[20, 21], &repo)])),
        [LinkedFailure, DuplicateInstruction, LinkedFailure]
    );

    let repayment = on(sale("B", (20, 21), 0, 1_010, 0), TOMORROW);
    let loan = |amount| [transfer(21, 20, 0, amount), give(repayment), give(answer(repayment))];
    let executed = chain.groups(&[(&[20, 21], &loan(2 * CASH)), (&[20, 21], &loan(1_000))]);
    assert_eq!(
        outcomes(&executed),
        [InsufficientCash, LinkedFailure, LinkedFailure, Settled, Pending, Matched]
    );
    assert_eq!((chain.balance(20, SHARE), chain.balance(20, 0)), (1_000, CASH + 1_000));
}

#[test]
fn a_member_cannot_pull_its_gain_from_the_house_even_once_the_house_has_no_settler() {
    let mut chain = chain();
    let (purchase, sale) =
        (booking((HOUSE, 20), 5, 100, 5_000_000), booking((20, HOUSE), 5, 100, 6_000_000));
    let trades = [book(purchase), book(sale), appoint(HOUSE, false, true)];
    chain.expect(&[20, HOUSE], &trades, &[Matched, Matched, Settled]);
    chain.wait(DAY);
    chain.expect(&[20], &[settle(&[sale.net()])], &[Unauthorized]);
    chain.expect(
        &[HOUSE],
        &[Transaction::RevokeMandate { member: PartyId(HOUSE), venue: VENUE }],
        &[Settled],
    );
    chain.expect(&[20, VENUE.0], &[settle(&[sale.net()])], &[Unauthorized]);
    chain.expect(&[20, HOUSE], &[settle(&[sale.net()])], &[Settled]);
    assert_eq!(chain.balance(20, 0), CASH + 1_000_000);
}

#[test]
fn once_a_member_has_a_settler_nobody_else_chooses_what_its_cash_buys() {
    let mut chain = chain();
    let id = chain.agree(sale("T", (20, 21), SHARE, 100, 10_000));
    chain.expect(&[21], &[appoint(21, false, true)], &[Settled]);
    chain.expect(&[20], &[settle(&[id])], &[Unauthorized]);
    chain.expect(&[VENUE.0], &[part(id, 50)], &[Settled]);
    chain.decide(Decision::Suspend { party: VENUE });
    chain.expect(&[20], &[settle(&[id])], &[Unauthorized]);
    chain.expect(&[20, VENUE.0], &[settle(&[id])], &[Suspended]);
    chain.expect(&[21], &[settle(&[id])], &[Settled]);
}

#[test]
fn a_close_out_and_a_settlement_in_one_block_never_both_succeed() {
    for settles_first in [false, true] {
        let mut chain = chain();
        let id = chain.agree(sale("T", (20, 21), SHARE, 100, 1_000));
        let close_out =
            [transfer(20, 21, 0, 500), waive(20, id, 100, 1_000), waive(21, id, 100, 1_000)];
        let mut block = [(&[20, 21][..], &close_out[..]), (&[21], &[part(id, 50)])];
        block.rotate_left(settles_first.into());
        let executed = chain.groups(&block);
        if settles_first {
            assert_eq!(
                outcomes(&executed),
                [Settled, LinkedFailure, ObligationTaken, LinkedFailure]
            );
            assert_eq!(
                outcomes(&chain.groups(&block[1..])),
                [LinkedFailure, BadPart, LinkedFailure]
            );
        } else {
            assert_eq!(outcomes(&executed), [Settled, Pending, Settled, ObligationTaken]);
            assert_eq!(
                (told(&executed, 21), chain.balance(21, SHARE)),
                (vec!["marked", "waived"], 0)
            );
        }
    }
}

#[test]
fn a_member_that_takes_its_mark_back_is_not_paid_for_a_close_out() {
    let mut chain = chain();
    let id = chain.agree(sale("T", (20, 21), SHARE, 100, 1_000));
    let (stop, back) = ([mark(20, id, NewMark::Stopped)], [mark(20, id, NewMark::None)]);
    let last = mark(21, id, NewMark::Waived { quantity: 100, cash: 1_000, last: true });
    let close_out = (&[21][..], &[transfer(21, 20, 0, 500), last][..]);
    chain.expect(&[20], &stop, &[Pending]);
    assert_eq!(
        outcomes(&chain.groups(&[(&[20], &back), close_out])),
        [Settled, LinkedFailure, ObligationTaken]
    );
    assert_eq!(outcomes(&chain.groups(&[close_out])), [LinkedFailure, NotMarked]);
    chain.expect(&[20], &stop, &[Pending]);
    assert_eq!(
        outcomes(&chain.groups(&[close_out, (&[20], &back)])),
        [Settled, Settled, ObligationTaken]
    );
    assert_eq!((chain.owed(id), chain.balance(20, 0)), (None, CASH + 500));
}

#[test]
fn changing_ones_mark_does_not_lock_the_other_member_out() {
    let mut chain = chain();
    let id = chain.agree(sale("T", (20, 21), SHARE, 100, 1_000));
    chain.expect(&[20], &[waive(20, id, 100, 1_000)], &[Pending]);
    chain.expect(
        &[20, 21],
        &[20, 21].map(|member| mark(member, id, NewMark::Stopped)),
        &[Pending, Settled],
    );
}

#[test]
fn a_mandate_alone_lets_no_venue_book_or_settle_and_an_appointment_ends_with_it() {
    let mut chain = chain();
    let (id, sale) =
        (chain.agree(sale("T", (20, 21), SHARE, 1, 1)), book(booking((20, 21), SHARE, 1, 1)));
    let tries = [sale.clone(), settle(&[id])];
    chain.expect(&[VENUE.0], &tries, &[Unauthorized; 2]);
    let revoke = Transaction::RevokeMandate { member: PartyId(20), venue: VENUE };
    let (appointment, again) = (appoint(20, true, false), grant(20, MandateLimits::default()));
    chain.expect(
        &[20, 21],
        &[appointment.clone(), appoint(21, true, false), again.clone()],
        &[Settled; 3],
    );
    chain.groups(&[(&[20], &[revoke.clone(), again.clone(), settle(&[Digest::ZERO])])]);
    chain.expect(&[VENUE.0], &tries, &[Matched, Unauthorized]);

    chain.expect(
        &[20],
        &[revoke, appointment.clone(), again.clone()],
        &[Settled, NoMandate, Settled],
    );
    chain.expect(&[VENUE.0], &tries, &[Unauthorized; 2]);
    let until = Some(chain.state.checkpoint().time + 1_000);
    chain.expect(
        &[20],
        &[grant(20, MandateLimits { until, ..Default::default() }), appointment],
        &[Settled; 2],
    );
    chain.expect(&[20], &[again], &[Settled]);
    chain.expect(&[VENUE.0], &[sale], &[Unauthorized]);
}

#[test]
fn a_limit_on_another_currency_is_no_licence_to_sell_as_many_shares() {
    let mut chain = chain();
    let (euro, member) = (AssetId(7), PartyId(20));
    let limits = MandateLimits { until: None, cash_per_day: Some(5_000), units_per_day: Some(10) };
    let in_euros = Transaction::Appoint(Appointment {
        member,
        venue: VENUE,
        books: true,
        settles: false,
        currency: euro,
    });
    chain.expect(&[20], &[grant(20, limits), in_euros], &[Settled; 2]);
    let against_euros = |route, quantity, cash| {
        book(Booking { currency: euro, ..booking(route, SHARE, quantity, cash) })
    };
    for (trade, outcome) in [
        (book(booking((20, 21), SHARE, 1, 1)), MandateExceeded),
        (against_euros((20, 21), 11, 1), MandateExceeded),
        (against_euros((21, 20), 1, 3_000), Matched),
        (book(booking((20, 21), euro.0, 2_001, 1)), MandateExceeded),
        (book(booking((20, 21), euro.0, 2_000, 1)), Matched),
        (against_euros((20, 21), 10, 1), Matched),
    ] {
        chain.expect(&[VENUE.0, 21], &[trade], &[outcome]);
    }
}

#[test]
fn a_venue_that_books_makes_a_member_pay_no_more_on_one_day_than_its_mandate_allows() {
    let mut chain = chain();
    let limits = MandateLimits { until: None, cash_per_day: Some(5_000), units_per_day: Some(10) };
    chain.expect(&[20], &[grant(20, limits), appoint(20, true, true)], &[Settled; 2]);
    let purchase = Booking { settle_at: START + 2 * DAY, ..booking((21, 20), 22, 1, 5_000) };
    for _ in 0..2 {
        chain.run(&keys(&[VENUE.0, 21]), &[book(purchase)]);
        chain.wait(DAY);
    }
    chain.expect(&[VENUE.0, 21], &[settle(&[purchase.net()])], &[Settled]);
    assert_eq!(CASH - chain.balance(20, 0), 5_000);
}

#[test]
fn after_a_theft_a_suspended_member_stops_the_thiefs_trade_and_keeps_its_own() {
    let mut chain = chain();
    chain.expect(&[20], &[name_recovery_key(20, new_key(1))], &[Settled]);
    let honest = chain.agree(sale("H", (21, 20), 22, 100, 1_000));
    let thiefs = chain.agree(sale("X", (20, 22), SHARE, 1_000, 1));
    chain.expect(&[20], &[waive(20, honest, -100, -1_000)], &[Pending]);
    let used = chain.used(20).instructions;

    chain.decide(Decision::Suspend { party: PartyId(20) });
    let remedies = [mark(20, thiefs, NewMark::Stopped), mark(20, honest, NewMark::None)];
    chain.expect(&[20], &remedies, &[Suspended; 2]);
    assert_eq!(chain.run(&[new_key(1), key(20)], &remedies).outcomes, [Pending, Settled]);
    assert_eq!(chain.used(20).instructions, used - 1);
    chain.decide(Decision::Reinstate { party: PartyId(20) });
    chain.expect(
        &[21, 22],
        &[settle(&[thiefs]), waive(21, honest, -100, -1_000)],
        &[Frozen, Pending],
    );
    chain.expect(&[20], &[settle(&[honest])], &[Settled]);
    chain.set_quotas(20, 100, 1);
    chain.expect(&[20], &[mark(20, thiefs, NewMark::None)], &[InstructionsQuota]);
}

#[test]
fn rounding_lets_nobody_take_the_cash_for_almost_nothing_or_void_a_set_for_one_unit() {
    let mut chain = chain();
    let weak_currency = chain.agree(sale("FX", (20, 21), SHARE, 1_000_000, 4_000));
    chain.expect(&[20], &[part(weak_currency, 1), part(weak_currency, 10_001)], &[BadPart; 2]);
    let paid_in_shares = chain.agree(with(sale("S", (20, 21), 0, 5_000_000, 10), |side| {
        side.dated.currency = AssetId(22)
    }));
    let tries = [1, 50_000, 500_000].map(|cents| part(paid_in_shares, cents));
    chain.expect(&[20], &tries, &[BadPart, BadPart, Settled]);
    assert_eq!((chain.balance(20, 22), chain.balance(21, 0)), (1, CASH + 500_000));
}

#[test]
fn a_venue_that_opens_a_net_for_each_millisecond_fills_only_its_own_quota() {
    let mut chain = chain();
    chain.expect(
        &[20, HOUSE],
        &[appoint(20, true, true), appoint(HOUSE, true, true)],
        &[Settled; 2],
    );
    chain.set_quotas(VENUE.0, 0, 2);
    let at = |ms| book(Booking { settle_at: TOMORROW + ms, ..booking((20, HOUSE), SHARE, 1, 1) });
    chain.expect(&[VENUE.0], &[at(0), at(1)], &[Matched; 2]);
    chain.expect(&[VENUE.0], &[at(2), at(1)], &[InstructionsQuota, Matched]);
    assert_eq!([VENUE.0, 20, HOUSE].map(|party| chain.used(party).instructions), [2, 0, 0]);
    chain.expect(&[20, HOUSE], &[at(2)], &[Matched]);
    assert_eq!([VENUE.0, 20, HOUSE].map(|party| chain.used(party).instructions), [2, 1, 1]);
}

#[test]
fn a_member_at_its_quota_of_holdings_can_sell_but_cannot_turn_nets_round_for_ever() {
    let mut chain = chain();
    chain.set_quotas(20, 2, 1);
    let purchase = |asset| booking((1, 20), asset, 2, 2);
    chain.expect(&[1, 20], &[book(purchase(5))], &[HoldingsQuota]);
    chain.expect(&[1, 20], &[5, 6].map(|asset| book(booking((20, 1), asset, 1, 1))), &[Matched; 2]);
    chain.expect(&[1, 20], &[5, 6].map(|asset| book(purchase(asset))), &[Matched; 2]);
    chain.wait(DAY);
    chain.expect(&[1, 20], &[settle(&[purchase(5).net()])], &[Settled]);
    chain.expect(&[1, 20], &[settle(&[purchase(6).net()])], &[HoldingsQuota]);
}

#[test]
fn an_amendment_earns_no_removals_so_a_block_has_no_more_ends_than_readers_allow() {
    let mut chain = Chain::new(200, 2);
    let count = Instruction::REMOVALS_PER_BLOCK + 10;
    let side = |nth: usize| sale(&nth.to_string(), (20, 21), SHARE, 1, 1);
    let short = Vec::from_iter(
        (0..count)
            .map(|nth| give(with(side(nth), |side| side.instruction.valid_until = START + 1_000))),
    );
    let mut envelopes =
        Vec::from_iter(short.chunks(2_000).map(|some| chain.envelope(&[key(20)], some, false)));
    envelopes.push(chain.envelope(&[key(20)], &[give(side(count))], false));
    chain.execute(&envelopes);
    let amendment = with(side(count), |side| side.dated.revision = 1);
    let executed = chain.expect(&[20], &[give(amendment), give(side(count + 1))], &[Pending; 2]);
    assert_eq!(told(&executed, 20).len(), Instruction::REMOVALS_PER_BLOCK + 1 + 2);
}

#[test]
fn a_member_that_knows_nothing_of_dates_meets_nothing_new() {
    let mut chain = chain();
    let dated = sale("T", (20, 21), SHARE, 10, 100);
    let undated = Transaction::Instruct(answer(dated).instruction.into());
    let executed = chain.expect(&[20, 21], &[give(dated), undated], &[Pending, MismatchCash]);
    let waiting =
        |asks| chain.state.pending_for(PartyId(21), (Whose::Others, asks), (Height(0), 0), 9).len();
    assert_eq!((waiting(false), waiting(true), executed.notices), (0, 1, Vec::new()));
    assert!(chain.wait(DAY).notices.iter().all(|notice| notice.member.0 == 20));
}

#[test]
fn a_replaced_instruction_cannot_come_back_after_its_amendment_has_expired() {
    let mut chain = chain();
    let wrong = sale("T", (20, 21), SHARE, 100, 100);
    let mut brief = with(wrong, |side| side.dated.revision = 1);
    brief.instruction.valid_until = START + 9_000;
    chain.expect(&[20], &[give(wrong), give(brief)], &[Pending, DuplicateInstruction]);
}

#[test]
fn amounts_beyond_64_bits_settle_if_their_sum_is_small_and_overflow_nothing() {
    let mut chain = chain();
    let there = booking((20, 120), 5, u64::MAX, u64::MAX);
    let back = Booking { settle_at: TOMORROW + 1, ..booking((120, 20), 5, u64::MAX, u64::MAX) };
    chain.expect(&[20], &[there, there, there, back, back, back].map(book), &[Matched; 6]);
    chain.wait(DAY);
    let tries =
        [settle(&[there.net()]), part(back.net(), u64::MAX), settle(&[there.net(), back.net()])];
    let executed = chain.expect(&[20], &tries, &[InsufficientSecurities, BadPart, Settled]);
    let [first, _] = &executed.notices[0].events[..] else {
        panic!("a member with both accounts gets each event once")
    };
    assert_eq!((first.postings.len(), first.postings[1].amount), (4, 3 * i128::from(u64::MAX)));
    assert_eq!((chain.balance(20, 0), chain.balance(120, 5)), (CASH, 0));
}
