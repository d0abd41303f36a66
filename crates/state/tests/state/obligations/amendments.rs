//! The eleven faults that a first design of cover had, in the order of `journal/cover.md`.

use super::house::*;
use super::*;
use crate::epochs;

const LATER: Timestamp = Timestamp(TOMORROW.0 + DAY);

#[test]
fn only_so_much_of_an_asset_can_be_pledged_as_its_price_allows() {
    let mut chain = house();
    chain.expect(&[20], &[pledge(20, SHARE, 1), pledge(20, 22, 1)], &[PledgeLimit; 2]);
    let accepted = Quote { pledge_limit: 10, ..quote(SHARE, 95, 105) };
    chain.expect(
        &[HOUSE, 20],
        &[chain.prices(&[accepted]), transfer(20, 120, SHARE, 50)],
        &[Settled; 2],
    );
    let from_two_accounts = [pledge(20, SHARE, 6), pledge(120, SHARE, 5), pledge(120, SHARE, 4)];
    chain.expect(&[20], &from_two_accounts, &[Settled, PledgeLimit, Settled]);
    assert_eq!(chain.cover(20), 950);
}

#[test]
fn a_negative_credit_holds_a_sellers_cash_and_pledge_until_it_delivers_its_split() {
    let mut chain = house();
    let sale = booking((20, HOUSE), SHARE, 1_000, 100_000);
    chain.expect(&[20], &[pledge(20, 0, 5_000)], &[Settled]);
    chain.expect(&[VENUE.0], &[book(sale)], &[Matched]);
    let split = [chain.prices(&[quote(SHARE, 48, 52)]), credit(20, -52_000)];
    assert_eq!(outcomes(&chain.groups(&[(&[HOUSE], &split)])), [Settled; 2]);
    chain.wait(DAY);

    chain.expect(&[VENUE.0, 20], &[settle(&[sale.net()]), release(20, 5_000)], &[Uncovered; 2]);
    // Nor can the debtor free its pledge by any line of its own.
    chain.expect(&[20], &[line(20, HOUSE, Some(0)), line(20, HOUSE, None)], &[Settled; 2]);
    chain.expect(&[20], &[line(HOUSE, 20, None), release(20, 5_000)], &[Unauthorized, Uncovered]);
    chain.expect(&[HOUSE], &[credit(20, 0)], &[Settled]);
    chain.expect(&[VENUE.0, 20], &[settle(&[sale.net()]), release(20, 5_000)], &[Settled; 2]);
}

#[test]
fn a_buy_out_with_one_stop_ends_the_net_and_so_pays_once() {
    for stop_first in [false, true] {
        let mut chain = house();
        let gain = payment(HOUSE, 20, 1_000, TOMORROW);
        chain.book_on_credit(20, &gain);
        chain.wait(DAY);
        let net = gain[0].net();
        let mut marks = [waive(HOUSE, net, 0, -1_000), mark(20, net, NewMark::Stopped)];
        marks.rotate_left(stop_first.into());
        let rows = [&[transfer(HOUSE, 20, 0, 1_000)], &marks[..]].concat();
        assert_eq!(outcomes(&chain.groups(&[(&[HOUSE, 20], &rows)])), [Settled, Pending, Settled]);
        assert_eq!((chain.owed(net), chain.balance(20, 0)), (None, CASH + 1_000));
    }
}

#[test]
fn a_stop_cannot_undo_the_waiver_on_which_a_buy_out_of_the_same_block_rests() {
    let mut chain = house();
    let gain = payment(HOUSE, 20, 1_000, TOMORROW);
    chain.book_on_credit(20, &gain);
    chain.wait(DAY);
    let net = gain[0].net();
    chain.expect(&[20], &[waive(20, net, 0, -1_000)], &[Pending]);
    let last = mark(HOUSE, net, NewMark::Waived { quantity: 0, cash: -1_000, last: true });
    let buy_out = [transfer(HOUSE, 20, 0, 1_000), last];
    let executed =
        chain.groups(&[(&[20], &[mark(20, net, NewMark::Stopped)]), (&[HOUSE], &buy_out)]);
    assert_eq!(outcomes(&executed), [Pending, LinkedFailure, ObligationTaken]);
    assert_eq!(outcomes(&chain.groups(&[(&[HOUSE], &buy_out)])), [LinkedFailure, NotMarked]);
}

#[test]
fn a_buy_out_that_a_release_has_overtaken_pays_nothing() {
    for is_last in [false, true] {
        let mut chain = house();
        chain.expect(&[20], &[pledge(20, 0, 1_000)], &[Settled]);
        let gain = payment(HOUSE, 20, 1_000, TOMORROW);
        chain.book_on_credit(20, &[gain, payment(20, HOUSE, 1_000, LATER)].concat());
        chain.wait(DAY);
        let net = gain[0].net();
        let own = mark(HOUSE, net, NewMark::Waived { quantity: 0, cash: -1_000, last: is_last });
        let mut rows = vec![transfer(HOUSE, 20, 0, 1_000), waive(20, net, 0, -1_000), own];
        if is_last {
            chain.expect(&[20], &[rows.remove(1)], &[Pending]);
        }
        assert_eq!(chain.cover(20), 1_000);
        let executed = chain.groups(&[(&[20], &[release(20, 1_000)]), (&[HOUSE, 20], &rows)]);
        assert_eq!(outcomes(&executed).last(), Some(&Uncovered));
        assert_eq!((chain.cover(20), chain.balance(20, 0)), (0, CASH));
    }
}

#[test]
fn prices_pay_for_their_time_and_a_member_has_only_so_many() {
    let mut genesis = genesis(200);
    let asset =
        |id| Asset { symbol: format!("A{id}").parse().unwrap(), ..genesis.assets[1].clone() };
    genesis.assets.extend(Vec::from_iter((0..PriceList::MAX_QUOTES).map(asset)));
    let mut chain = Chain::begin(genesis, 2);
    let quotes = Vec::from_iter((0..=PriceList::MAX_QUOTES as u64).map(|asset| quote(asset, 1, 2)));
    for some in quotes.chunks(PriceUpdate::MAX_ASSETS) {
        let outcome = if some.len() == 1 { PricesQuota } else { Settled };
        let used = chain.used(HOUSE).work_per_day;
        chain.expect(&[HOUSE], &[chain.prices(some)], &[outcome]);
        assert_eq!(chain.used(HOUSE).work_per_day - used, 128 + 32_768 + 416 * some.len() as u64);
    }
    assert_eq!(credit(20, 0).work(1), 32_768);
}

#[test]
fn an_update_that_is_held_back_lets_the_prices_expire() {
    let mut chain = house();
    let soon = chain.state.checkpoint().time + 4_000;
    chain.expect(
        &[HOUSE, 20],
        &[chain.prices_after(0, soon, &[]), pledge(20, 0, 20_000)],
        &[Settled; 2],
    );
    chain.expect(&[VENUE.0], &[book(booking((HOUSE, 20), SHARE, 400, 40_000))], &[Matched]);
    let fall = chain.prices_after(0, soon, &[quote(SHARE, 50, 55)]);
    let renewal = chain.prices_after(1, FOR_EVER, &[]);
    chain.expect(&[HOUSE], std::slice::from_ref(&renewal), &[PricesOutOfOrder]);
    chain.wait(2_000);

    let trade = book(booking((20, HOUSE), SHARE, 1, 1_000));
    chain.expect(&[20, VENUE.0], &[release(20, 18_000), trade], &[PricesExpired; 2]);
    chain.expect(&[HOUSE], &[fall.clone(), renewal, fall], &[Settled, Settled, PricesOutOfOrder]);
    chain.expect(&[20], &[release(20, 18_000)], &[Uncovered]);
}

#[test]
fn a_thiefs_credit_and_prices_are_undone_during_the_suspension() {
    let mut chain = house();
    chain.expect(
        &[HOUSE, 20],
        &[name_recovery_key(HOUSE, new_key(1)), pledge(20, 0, 1_000)],
        &[Settled; 2],
    );
    chain.book_on_credit(20, &payment(20, HOUSE, 990, TOMORROW));
    let poster =
        |poster| Transaction::AppointPoster(PosterAppointment { member: PartyId(HOUSE), poster });
    let theft =
        [credit(20, 1 << 40), chain.prices(&[quote(7, 1 << 40, 1 << 40)]), poster(Some(VENUE))];
    chain.expect(&[HOUSE], &theft, &[Settled; 3]);
    chain.decide(Decision::Suspend { party: PartyId(HOUSE) });
    chain.expect(&[20, VENUE.0], &[release(20, 1_000), chain.prices(&[])], &[Suspended; 2]);

    let Transaction::Prices(mut update) = chain.prices(&[]) else { unreachable!() };
    update.remove.push(AssetId(7));
    let remedies = [credit(20, 0), Transaction::Prices(update), poster(None)];
    chain.expect(&[HOUSE], &remedies, &[Suspended; 3]);
    assert_eq!(chain.run(&[new_key(1), key(HOUSE)], &remedies).outcomes, [Settled; 3]);
    chain.decide(Decision::Reinstate { party: PartyId(HOUSE) });
    chain.expect(
        &[20, VENUE.0],
        &[release(20, 1_000), chain.prices(&[])],
        &[Uncovered, Unauthorized],
    );
    assert_eq!(chain.state.registry().cover.prices(PartyId(HOUSE)).quotes.len(), 2);
}

#[test]
fn a_gain_beyond_64_bits_of_room_settles() {
    let mut chain = house();
    let unit = 10_u64.pow(15);
    let at = |price| [quote(0, unit, unit), quote(SHARE, price * unit, price * unit)];
    chain.expect(&[HOUSE], &[chain.prices(&at(100))], &[Settled]);
    let purchase = booking((HOUSE, 20), SHARE, 1_000_000, CASH);
    chain.expect(&[VENUE.0], &[book(purchase)], &[Matched]);
    chain.expect(&[HOUSE], &[chain.prices(&at(112))], &[Settled]);
    assert!(chain.cover(20) > i128::from(u64::MAX));
    chain.wait(DAY);
    chain.expect(&[VENUE.0], &[settle(&[purchase.net()])], &[Settled]);
    assert_eq!(chain.cover(20), 0);
}

#[test]
fn an_obligation_lapses_only_at_a_turn_at_which_it_has_no_line() {
    let mut chain = house();
    let (secured, unsecured) =
        (booking((HOUSE, 20), SHARE, 1, 90), booking((22, 23), SHARE, 1, 90));
    chain.expect(&[VENUE.0], &[book(secured), book(unsecured)], &[Matched; 2]);
    chain.wait(DAY);
    let executed = chain.wait(Obligation::LAPSE_MS);
    assert_eq!((told(&executed, 22), told(&executed, 20)), (vec!["lapsed"], vec![]));
    assert!(chain.wait(100 * Obligation::LAPSE_MS).notices.is_empty());

    chain.expect(&[HOUSE], &[line(HOUSE, 20, None)], &[Settled]);
    assert!(chain.wait(Obligation::LAPSE_MS - 2_000).notices.is_empty());
    assert_eq!(told(&chain.wait(1_000), 20), ["lapsed"]);
    assert_eq!(chain.used(VENUE.0).instructions, 0);
}

#[test]
fn a_close_out_ends_an_open_net_only_at_its_date_and_its_survivor_can_be_replaced() {
    let mut chain = house();
    let trade = booking((HOUSE, 20), SHARE, 1, 90);
    chain.expect(&[VENUE.0], &[book(trade)], &[Matched]);
    chain.decide(close_out(HOUSE, 20));
    let stop = [mark(HOUSE, trade.net(), NewMark::Stopped)];
    chain.expect(&[HOUSE], &stop, &[ClosedOut]);
    chain.decide(close_out(20, HOUSE));
    chain.expect(&[HOUSE], &stop, &[Pending]);
    chain.expect(&[HOUSE], &[credit(20, 0)], &[ClosedOut]);
    assert_eq!(chain.owed(trade.net()), Some((1, 90)));

    assert_eq!(told(&chain.wait(DAY), 20), ["waived"]);
    assert_eq!(chain.line(20), None);
    chain.expect(&[HOUSE], &[credit(20, 0)], &[Settled]);
    chain.expect(&[VENUE.0], &[book(trade)], &[NetClosed]);
}

#[test]
fn the_charge_for_opening_obligations_stops_at_the_payers_quota() {
    let mut chain = Chain::new(200, 2);
    let nets = |first| {
        Vec::from_iter((first..first + 10).map(|asset| book(booking((20, 21), asset, 1, 1))))
    };
    chain.expect(&[VENUE.0], &nets(1), &[Matched; 10]);
    let envelope = 128 + 10 * 64;
    assert_eq!(chain.used(VENUE.0).work_per_day, envelope + 10 * 512);
    chain.expect(&[VENUE.0], &nets(1), &[Matched; 10]);
    let used = chain.used(VENUE.0).work_per_day;
    assert_eq!(used, 2 * envelope + 10 * 512, "adding to a net costs no more");

    let quotas = Quotas { work_per_day: used + envelope + 600, ..Quotas::STANDARD };
    chain.decide(Decision::SetQuotas { party: VENUE, quotas });
    chain.expect(&[VENUE.0], &nets(11), &[Matched; 10]);
    assert_eq!(chain.used(VENUE.0).work_per_day, quotas.work_per_day);
}

/// The venue books before, during and after the raise, and no member but the house signs anything new.
#[test]
fn the_obligations_of_protocol_2_go_through_the_raise_are_adopted_by_a_line_and_settle() {
    let mut chain = Chain::begin(Genesis { protocol: 2, ..genesis(200) }, 2);
    let soon = START + 2_000;
    let (loss, gain) = (payment(20, HOUSE, 1_000, soon), payment(HOUSE, 120, 900, TOMORROW));
    let more = book(booking((HOUSE, 21), SHARE, 1, 95));
    chain.expect(&[VENUE.0], &[loss.map(book), gain.map(book)].concat(), &[Matched; 4]);
    epochs::declare(&mut chain, 0, 3);
    chain.decide(Decision::Reconfigure { change: Reconfiguration::RaiseProtocol { protocol: 3 } });
    chain.expect(&[VENUE.0], std::slice::from_ref(&more), &[Matched]);
    epochs::close(&mut chain);
    assert_eq!(chain.state.registry().epoch().protocol, 3);
    chain.expect(&[VENUE.0], std::slice::from_ref(&more), &[Matched]);
    chain.open_lines();
    chain.expect(&[VENUE.0], &[more], &[Matched]);
    assert_eq!(chain.line(20).unwrap().margin_call(), Some(Worth::from(100)));

    chain.wait(DAY);
    let (loss, gain) = (settle(&[loss[0].net()]), settle(&[gain[0].net()]));
    chain.expect(&[VENUE.0], &[gain.clone(), loss], &[Uncovered, Settled]);
    let rest = settle(&[booking((HOUSE, 21), SHARE, 1, 95).net()]);
    chain.expect(&[VENUE.0], &[gain, rest], &[Settled; 2]);
    assert_eq!((chain.balance(20, 0), chain.balance(120, 0)), (CASH - 1_000, CASH + 900));
    assert!(chain.state.obligations(Default::default(), 1).is_empty());
}
