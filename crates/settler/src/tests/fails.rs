//! What can settle does, and in its order, however many fails stand beside it.

use super::*;

const TODAY: Timestamp = Timestamp(3 * Timestamp::DAY_MS);

fn add_a_ring(day: &mut Day, members: u64) {
    for seller in 0..members {
        day.trade((seller, (seller + 1) % members), 1, 100, 500_000).settle_at = TODAY;
    }
}

#[test]
fn a_ring_settles_beside_an_older_fail_that_is_owed_onward() {
    let mut day = Day::default();
    add_a_ring(&mut day, 3);
    let chain = [(0, 3), (3, 4)].map(|route| day.trade(route, 1, 100, 500_000).id);
    day.settle();
    assert_eq!(BTreeSet::from_iter(day.due.into_keys()), chain.into());
}

#[test]
fn a_ring_settles_beside_many_fails_in_its_security_even_of_its_own_members() {
    let mut day = Day::default();
    add_a_ring(&mut day, 4);
    // Each cycle of these lacks some cash, and none settles in parts.
    for nth in 0..20_000 {
        let route = (nth % 20, (nth + 1 + nth / 20 % 19) % 20);
        day.trade(route, 1, 100, 1_000_000 * (1 + i128::from(route.0))).whole = true;
    }
    day.settle();
    assert!(day.due.values().all(|left| left.whole));
}

#[test]
fn cash_goes_round_a_ring_of_several_securities_beside_many_fails() {
    let mut day = Day::with(&[(0, 1, 10), (1, 2, 10), (2, 3, 10)]);
    for seller in 0..3 {
        day.trade((seller, (seller + 1) % 3), seller + 1, 10, 5_000);
        (0..2_000)
            .for_each(|nth| _ = day.trade((10 + nth % 50, 60 + nth / 50), seller + 1, 10, 5_000));
    }
    day.settle();
    assert_eq!(day.due.len(), 6_000);
}

#[test]
fn scarce_cash_goes_to_earlier_days_first_across_envelopes() {
    let mut day = Day::with(&[(0, 0, 10 * 10_000)]);
    day.balances.extend((1..=500).map(|asset| ((HOUSE, asset), 1_000_000)));
    (0..10).for_each(|nth| _ = day.trade((HOUSE, 0), 1 + 37 * nth, 100, 10_000));
    (0..2_000).for_each(|nth| day.trade((HOUSE, 0), 1 + nth % 500, 100, 20_000).settle_at = TODAY);
    day.settle();
    assert!(day.due.values().all(|left| left.settle_at == TODAY));
}

#[test]
fn a_large_dated_payment_comes_before_a_small_purchase() {
    let mut day = Day::with(&[(0, 0, 10_000), (1, 1, 10)]);
    day.trade((1, 0), 1, 10, 5_000);
    day.trade((0, 2), 0, 10_000, 0);
    day.settle();
    assert_eq!(day.balance(2, 0), 10_000);
}

#[test]
fn the_proceeds_of_a_sale_go_to_the_purchase_that_ranks_first() {
    for has_a_larger_fail in [false, true] {
        let mut day = Day::with(&[(0, 1, 10), (1, 0, 500), (2, 2, 1_000)]);
        if has_a_larger_fail {
            day.trade((0, 3), 1, 100, 5_000);
        }
        day.trade((0, 1), 1, 10, 500);
        let purchases = [100, 40].map(|shares| day.trade((2, 0), 2, shares, 10 * shares).id);
        day.settle();
        assert_eq!(purchases.map(|id| -day.due[&id].quantity), [50, 40]);
    }
}

#[test]
fn a_sellers_fail_with_another_costs_a_trade_no_rank_with_its_buyer() {
    let mut day = Day::with(&[(0, 0, 500), (1, 1, 10), (2, 2, 10)]);
    day.trade((1, 3), 1, 100, 5_000);
    let trades =
        [(1, 500), (2, 400)].map(|(seller, cash)| day.trade((seller, 0), seller, 10, cash).id);
    day.settle();
    assert_eq!(trades.map(|id| day.due.contains_key(&id)), [false, true]);
}

#[test]
fn the_proceeds_of_many_sales_go_to_as_many_late_purchases() {
    // The odd cent and the purchases whose seller fails must not cost a try for each sale.
    for (count, cents, hopeless) in [(100, 0, 0), (70, 1, 90), (3_000, 1, 3_000)] {
        let mut day = Day::with(&[(0, 0, cents), (0, 3, count), (1, 1, count), (3, 2, count)]);
        day.balances.insert((2, 0), 10_000 * count);
        (0..hopeless).for_each(|_| _ = day.trade((4, 0), 1, 2, 20_000));
        for _ in 0..count {
            day.trade((1, 0), 1, 1, 10_000);
            day.trade((0, 2), 3, 1, 10_000).settle_at = Timestamp(Timestamp::DAY_MS);
        }
        day.trade((3, 0), 2, count, 10_000 * count).settle_at = TODAY;
        day.settle();
        assert_eq!([day.balance(0, 1), day.balance(0, 2)], [count, 0]);
    }
}

#[test]
fn proceeds_go_to_the_earlier_purchase_across_envelopes() {
    for (sold, is_netted) in [(10, false), (12, false), (10, true)] {
        let plenty = [(5, 3), (6, 0), (7, 1), (8, 0), (9, 3)];
        let mut day = Day::with(&plenty.map(|(account, asset)| (account, asset, 1 << 40)));
        (0..600).for_each(|_| day.trade((5, 6), 3, 1, 10_000).settle_at = TODAY);
        day.view.time = TODAY;
        let dealers = 100..500;
        for dealer in dealers.clone() {
            day.balances.insert((dealer, 3), sold);
            day.trade((7, dealer), 1, 10, 100_000);
            day.trade((9, dealer), 3, 9, 90_000).settle_at = TODAY;
            let sale = day.trade((dealer, 8), 3, sold, sold * 10_000);
            sale.settle_at = TODAY;
            sale.trade.take_if(|_| is_netted);
        }
        day.settle();
        assert_eq!(dealers.filter(|&dealer| day.balance(dealer, 1) < 10).count(), 0);
    }
}
