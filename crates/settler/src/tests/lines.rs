//! Gains and losses on a line. [`Day`] refuses any set that lowers a cover below 0.

use super::*;

/// A rule that holds gains back can tie such a day into one knot, which no set has room for.
#[test]
fn a_funded_day_of_thin_securities_in_two_currencies_settles_in_full() {
    for (members, trades) in [(40, 900), (4, 2_500), (60, 1_500)] {
        let mut rng = ChaCha8Rng::seed_from_u64(members);
        let mut members = Vec::from_iter(20..20 + members);
        let mut sold = BTreeMap::<(u64, u64), (i128, i128)>::new();
        for _ in 0..trades {
            let (asset, shares) = (rng.random_range(10..1_000), 10 * rng.random_range(1..=10));
            members.shuffle(&mut rng);
            // A buyer that sells again is left with a bare gain or loss.
            let holders = if rng.random_bool(0.2) { 3 } else { 2 };
            for pair in members[..holders].windows(2) {
                let price = rng.random_range(98..=102);
                for (member, shares) in [(pair[0], shares), (pair[1], -shares)] {
                    let net = sold.entry((member, asset)).or_default();
                    *net = (net.0 + shares, net.1 + shares * price);
                }
            }
        }
        let mut day = Day::under(Terms::Lines, &[]);
        for account in members.into_iter().chain([HOUSE]) {
            day.balances.extend([0, EURO].map(|currency| ((account, currency), 5_000_000)));
        }
        for ((member, asset), (shares, cash)) in sold.into_iter().filter(|it| it.1 != (0, 0)) {
            day.net((member, HOUSE), asset, shares, cash).currency = AssetId(asset % 2 * EURO);
            day.balances.insert((member, asset), shares.max(0));
        }
        day.settle();
        assert_eq!(day.due.len(), 0, "of {trades} trades");
    }
}

#[test]
fn a_gain_waits_for_a_purchase_or_a_sale_that_its_member_fails() {
    for (route, cash, lacking) in [((HOUSE, 0), 80_000, (0, 0)), ((0, HOUSE), 1, (0, 2))] {
        let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 5_000), (HOUSE, 2, 1)]);
        day.net((0, HOUSE), 1, 0, 1_000);
        day.net(route, 2, 1, cash);
        day.settle();
        // The sale is a loss of 104 at the ask, and so much of the gain stays.
        assert_eq!(day.balance(0, 0), if cash == 1 { 896 } else { 0 });
        // The gain itself pays for the rest of the purchase.
        day.balances.insert(lacking, 79_000);
        day.settle();
        assert!(day.due.is_empty());
    }
}

#[test]
fn a_house_that_has_yet_to_get_the_share_excuses_no_buyer() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 5_000)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((1, HOUSE), 2, 1, 80_000);
    day.net((HOUSE, 0), 2, 1, 80_000);
    // Nor does a payment that the buyer is owed, and will never get.
    day.trade((2, 0), 0, 80_000, 0);
    day.settle();
    assert_eq!(day.balance(0, 0), 0);
}

#[test]
fn a_house_without_cash_collects_a_loss_beside_a_sale_that_the_member_fails() {
    let mut day = Day::under(Terms::Lines, &[(0, 0, 2_000)]);
    day.net((HOUSE, 0), 1, 0, 2_000);
    day.net((0, HOUSE), 2, 30, 3_000);
    day.net((HOUSE, 1), 2, 30, 3_000);
    day.settle();
    assert_eq!(day.balance(HOUSE, 0), 2_000);
}

#[test]
fn a_gain_waits_for_a_debt_in_another_currency() {
    for shares in [0, 1] {
        let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1_000), (0, 1, 1)]);
        day.net((0, HOUSE), 1, shares, 1_000);
        day.net((HOUSE, 0), 1, 0, 5).currency = AssetId(EURO);
        day.settle();
        // The 5 that it owes stay covered, and one share has no parts.
        assert_eq!(day.balance(0, 0), if shares == 0 { 995 } else { 0 });
        day.balances.insert((0, EURO), 5);
        day.settle();
        assert!(day.due.is_empty());
    }
}

#[test]
fn a_loss_that_is_covered_in_its_own_currency_holds_back_no_gain_in_another() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1_000)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((0, HOUSE), 1, 0, 9).currency = AssetId(EURO);
    let loss = day.net((HOUSE, 0), 2, 0, 5);
    loss.currency = AssetId(EURO);
    loss.low.mark = Mark::Stopped;
    day.settle();
    assert_eq!(day.balance(0, 0), 1_000);
}

#[test]
fn a_settler_that_has_just_begun_pays_no_gain_in_another_currency() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 40_000), (HOUSE, 2, 1), (0, 1, 1)]);
    day.net((0, HOUSE), 1, 1, 40_000);
    day.net((HOUSE, 0), 2, 1, 80_000).currency = AssetId(EURO);
    day.view = View::after(&Checkpoint::default(), day.due.values().copied());
    day.settle();
    assert_eq!(day.balance(0, 0), 0);
}

#[test]
fn a_loss_settles_among_many_fails_of_its_member() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1_000), (0, EURO, 5)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((HOUSE, 0), 2, 0, 5).currency = AssetId(EURO);
    (0..20_000).for_each(|fail| _ = day.trade((0, HOUSE), 10 + fail % 997, 10, 100));
    day.settle();
    // The fails are losses, so the gain waits.
    assert_eq!(day.due.len(), 20_001);
}

#[test]
fn a_gain_that_looks_like_a_sale_waits_for_a_loss_that_looks_like_a_purchase() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 40_000), (HOUSE, 2, 1), (0, 1, 1)]);
    day.net((0, HOUSE), 1, 1, 40_000);
    day.net((HOUSE, 0), 2, 1, 80_000);
    day.settle();
    assert_eq!(day.balance(0, 0), 0);
}

#[test]
fn a_gain_waits_for_a_loss_at_a_price_that_most_counterparties_have_falsified() {
    let paid_beside = |accomplices| {
        let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1_000), (HOUSE, 2, 5)]);
        day.net((0, HOUSE), 1, 0, 1_000);
        for buyer in 0..5 {
            day.net((HOUSE, buyer), 2, 1, if buyer <= accomplices { 80_000 } else { 100 });
        }
        day.settle();
        day.balance(0, 0)
    };
    assert_eq!(paid_beside(1), 0);
    assert_eq!(paid_beside(2), 0);
}

#[test]
fn a_member_that_fails_a_small_loss_gets_the_rest_of_its_gain() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 5_000_000)]);
    day.net((0, HOUSE), 1, 0, 1_000_000);
    day.net((0, HOUSE), 2, 0, -300_000).low.mark = Mark::Stopped;
    day.settle();
    assert_eq!(day.balance(0, 0), 700_000);
}

#[test]
fn a_sale_that_fails_frees_no_gain_and_holds_back_no_loss() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 5_000_000), (1, 0, 2_000)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((0, HOUSE), 2, 0, -2_000).low.mark = Mark::Stopped;
    day.net((1, HOUSE), 2, 0, -2_000);
    (0..2).for_each(|seller| _ = day.net((seller, HOUSE), 3, 30, 3_000));
    day.settle();
    assert_eq!([day.balance(0, 0), day.balance(1, 0)], [0, 0]);
}

#[test]
fn any_number_of_funded_gains_settle_beside_a_loss_that_has_no_parts() {
    for gains in [900, 1_000, 5_000] {
        let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1 << 40), (0, 0, 1 << 40)]);
        day.net((HOUSE, 0), 1, 0, 1 << 30).whole = true;
        (0..gains).for_each(|_| _ = day.net((0, HOUSE), 1, 0, 1_000));
        day.settle();
        assert_eq!(day.due.len(), 0);
    }
}

#[test]
fn two_offsetting_trades_settle_beside_a_gain_that_is_held_back() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 5_000), (1, 1, 10), (0, 2, 10)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((HOUSE, 0), 3, 0, 2_000).low.mark = Mark::Stopped;
    day.trade((1, 0), 1, 10, 1_000);
    day.trade((0, 1), 2, 10, 1_000);
    day.settle();
    assert_eq!(day.due.len(), 2);
}

#[test]
fn envelopes_of_one_pass_share_the_room() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1 << 40)]);
    (0..2_000).for_each(|nth| _ = day.net((0, HOUSE), 10 + nth % 900, 0, 1_000));
    day.net((HOUSE, 0), 2, 0, 700_000).low.mark = Mark::Stopped;
    day.settle();
    assert_eq!(day.balance(0, 0), 1_300_000);
}

#[test]
fn the_rounding_of_a_part_takes_no_room_that_is_not_there() {
    // The sales are a gain of 1, worth nothing, and a loss of 1.
    for cash in [105_001, 105_000, 104_999] {
        let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 1 << 40), (0, 1, 333)]);
        day.net((0, HOUSE), 1, 1_000, cash);
        day.net((HOUSE, 0), 2, 0, 5).low.mark = Mark::Stopped;
        day.settle();
        assert_eq!(day.balance(HOUSE, 1) > 0, cash == 105_000, "for {cash}");
    }
}
