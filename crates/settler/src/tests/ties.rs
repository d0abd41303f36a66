//! Nets that depend on others of their pair.

use super::*;

#[test]
fn an_older_gain_waits_while_the_date_of_a_due_loss_is_incomplete() {
    let mut day = Day::with(&[(HOUSE, 0, 2_000)]);
    let [gain, anothers] = [0, 1].map(|member| day.net((member, HOUSE), 1, 0, 1_000).id);
    day.show();
    let loss = Obligation { settle_at: Timestamp(5), ..*day.net((HOUSE, 0), 1, 0, 5_000) };
    let block = Checkpoint { time: Timestamp(5), ..Checkpoint::default() };
    let full = std::iter::repeat_n(notice(Change::Due, loss), Obligation::TURNS_PER_BLOCK);
    day.view.observe(&block, std::iter::empty(), full);

    let mut pass = Pass::new(&day.view, Tactic::of_pass(1, 0, 3), std::iter::empty(), |_| true);
    let parcels =
        pass.round(&day.view, &Setbacks::default(), &Claims::default(), &mut ample_budget(), 9);
    parcels.iter().flat_map(|it| &it.sets).for_each(|set| day.try_to_execute(set).unwrap());
    assert_eq!([gain, anothers].map(|id| day.due.contains_key(&id)), [true, false]);
}

#[test]
#[should_panic(expected = "known issue LE15")]
fn any_number_of_funded_gains_settle_beside_a_loss_that_has_no_parts() {
    let left_of = |gains| {
        let mut day = Day::with(&[(HOUSE, 0, 1 << 40), (0, 0, 1 << 40)]);
        day.net((HOUSE, 0), 1, 0, 1 << 30).whole = true;
        (0..gains).for_each(|_| _ = day.net((0, HOUSE), 1, 0, 1_000));
        day.settle();
        day.due.len()
    };
    assert_eq!(left_of(900), 0);
    assert_eq!(left_of(1_000), 0, "known issue LE15");
}

#[test]
fn a_ring_with_a_tied_net_settles_beside_many_fails() {
    let mut day = Day::with(&[(3, 0, 5)]);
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
