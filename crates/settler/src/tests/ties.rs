//! The nets of two members that no line binds.

use super::*;

#[test]
fn a_member_is_paid_its_gains_only_together_with_all_its_losses() {
    // A loss may be bare, disguised as a purchase, or in another currency.
    for (shares, currency) in [(0, 0), (1, 0), (0, EURO)] {
        let mut day = Day::under(Terms::None, &[(HOUSE, 0, 5_000), (HOUSE, 2, 1), (0, EURO, 10)]);
        day.net((0, HOUSE), 1, 0, 1_000);
        day.net((HOUSE, 0), 2, shares, 3_000).currency = AssetId(currency);
        let before = day.balances.clone();
        day.settle();
        assert_eq!(day.balances, before);
        day.balances.insert((0, currency), 3_000);
        day.settle();
        assert!(day.due.is_empty());
    }
}

#[test]
fn a_stopped_net_holds_up_its_pairs_nets_but_no_trade_and_no_other_pair() {
    let mut day = Day::under(Terms::None, &[(HOUSE, 0, 5_000), (0, 1, 1)]);
    let gain = day.net((0, HOUSE), 1, 0, 1_000).id;
    let loss = day.net((HOUSE, 0), 2, 0, 1);
    loss.low.mark = Mark::Stopped;
    let loss = loss.id;
    day.trade((0, HOUSE), 1, 1, 100);
    day.net((1, HOUSE), 1, 0, 1_000);
    day.settle();
    assert_eq!(BTreeSet::from_iter(day.due.into_keys()), [gain, loss].into());
}

#[test]
fn a_tie_that_cannot_settle_keeps_no_funds_from_one_that_can() {
    let mut day = Day::under(Terms::None, &[(HOUSE, 0, 1_000)]);
    day.net((0, HOUSE), 1, 0, 1_000);
    day.net((0, HOUSE), 2, 1, 0);
    day.net((1, HOUSE), 3, 0, 500);
    day.net((1, HOUSE), 4, 0, 400);
    day.settle();
    assert_eq!(day.balance(1, 0), 900);
}

#[test]
fn a_pairs_nets_settle_in_the_first_pass_as_long_as_they_fit_into_one_set() {
    for (nets, sets) in [(950, vec![950]), (951, vec![])] {
        let mut day = Day::under(Terms::None, &[(HOUSE, 0, 1 << 40)]);
        (0..nets).for_each(|asset| _ = day.net((0, HOUSE), 10 + asset, 0, 1_000));
        let mut pass = day.begin_pass(Tactic::of_pass(1, 0, day.due.len()));
        let parcels =
            pass.round(&day.view, &Setbacks::default(), &Claims::default(), &mut ample_budget(), 9);
        let planned = parcels.iter().flat_map(|parcel| &parcel.sets).map(|set| set.legs.len());
        assert_eq!(Vec::from_iter(planned), sets);
    }
}

#[test]
fn no_tied_net_settles_until_all_of_its_date_have_fallen_due() {
    let mut day = Day::under(Terms::None, &[(HOUSE, 0, 1_000)]);
    day.net((0, HOUSE), 1, 0, 1_000).settle_at = Timestamp(5);
    day.settle();
    assert_eq!(day.balance(0, 0), 0);
    day.view.time = Timestamp(5);
    day.settle();
    assert_eq!(day.balance(0, 0), 1_000);
}

#[test]
fn an_older_gain_waits_while_the_date_of_a_due_loss_is_incomplete() {
    let mut day = Day::under(Terms::None, &[(HOUSE, 0, 2_000), (0, 0, 5_000)]);
    let [gain, anothers] = [0, 1].map(|member| day.net((member, HOUSE), 1, 0, 1_000).id);
    day.show();
    let loss = Obligation { settle_at: Timestamp(5), ..*day.net((HOUSE, 0), 1, 0, 5_000) };
    let block = Checkpoint { time: Timestamp(5), ..Checkpoint::default() };
    let full = std::iter::repeat_n(notice(Change::Due, loss), Obligation::TURNS_PER_BLOCK);
    day.view.observe(&block, std::iter::empty(), full);

    let mut pass = Pass::new(&day.view, Tactic::of_pass(1, 0, 3), std::iter::empty(), |_| true);
    let parcels =
        pass.round(&day.view, &Setbacks::default(), &Claims::default(), &mut ample_budget(), 9);
    parcels.iter().flat_map(|parcel| &parcel.sets).for_each(|set| day.try_to_execute(set).unwrap());
    assert_eq!([gain, anothers].map(|id| day.due.contains_key(&id)), [true, false]);
}

#[test]
fn a_ring_with_a_tied_net_settles_beside_many_fails() {
    let mut day = Day::under(Terms::None, &[(3, 0, 5)]);
    for route in [(1, 0), (2, 1), (0, 2)] {
        day.net(route, 1, 0, 1_000);
    }
    day.net((0, 3), 2, 0, 5).high.member = PartyId(1);
    (0..20_000).for_each(|fail| {
        _ = day.trade((10 + fail % 100, 200 + fail / 100), 3 + fail % 997, 10, 100)
    });
    day.settle();
    assert_eq!(day.due.len(), 20_000);
}
