//! Who is kept out after a refusal, and for how long.

use std::time::Duration;

use super::*;

#[test]
fn whoever_spoils_a_set_is_sent_alone_for_a_while_and_nobody_else_is() {
    let mut day = Day::default();
    let nets = [0, 1].map(|member| *day.net((member, HOUSE), 1, 10, 100));
    let payers = [AccountId(0), AccountId(1)].into_iter().collect();
    let set =
        Set { legs: nets.map(|net| (net, 0)).into(), payers, lines: Vec::new(), is_alone: false };
    let (mut froze, mut spent) = (Activity::default(), Activity::default());
    froze.note(Height(1), &Transaction::Freeze { account: AccountId(0) }, &[]);
    [0, HOUSE].into_iter().for_each(|account| spent.note_spending(Height(1), AccountId(account)));
    for (activity, outcome) in [(froze, Outcome::Frozen), (spent, Outcome::InsufficientCash)] {
        let (mut setbacks, now) = (Setbacks::default(), Instant::now());
        setbacks.note(
            &set,
            Cause::Culprits(activity.culprits(&set, Height(0), outcome, &Authority::default())),
            now,
        );
        assert_eq!(nets.map(|net| setbacks.way(&net, now)), [Way::Alone, Way::InASet]);
        assert_eq!(setbacks.way(&nets[0], now + Duration::from_secs(2)), Way::InASet);
    }
}

/// Plans one set, lets `spoil` happen before it commits, and notes its refusal.
fn refuse(
    day: &mut Day,
    spoil: impl FnOnce(&mut Day),
    outcome: Outcome,
    setbacks: &mut Setbacks,
    now: Instant,
) {
    let mut pass = day.begin_pass(Tactic::of_pass(1, 0, 1));
    let parcel = pass
        .round(&day.view, &Setbacks::default(), &Claims::default(), &mut ample_budget(), 1)
        .remove(0);
    spoil(day);
    day.show();
    let set = &parcel.sets[0];
    setbacks.note(set, Cause::of(set, &parcel, outcome, &day.view, &day.authority), now);
}

#[test]
fn a_member_that_dismisses_the_settler_for_a_moment_is_kept_out_and_nobody_else_is() {
    let (member, venue) = (PartyId(0), PartyId(100));
    let limits = Box::new(MandateLimits { until: Some(Timestamp(15)), ..MandateLimits::default() });
    let unappointed =
        Appointment { member, venue, books: true, settles: false, currency: AssetId::CASH };
    for (time, dismissal) in [
        (15, Transaction::Appoint(unappointed)),
        (15, Transaction::RevokeMandate { member, venue }),
        (5, Transaction::GrantMandate { member, venue, limits }),
    ] {
        let mut day = Day::with(&[(HOUSE, 0, 200), (0, 1, 10), (1, 1, 10)]);
        let nets = [0, 1].map(|member| *day.net((member, HOUSE), 1, 10, 100));
        let long_ago = Transaction::RevokeMandate { member: PartyId(1), venue };
        day.view.dismissals.note(Timestamp(5), &long_ago);
        (day.view.authority_read_at, day.view.time) = (Timestamp(10), Timestamp(20));
        let (mut setbacks, now) = (Setbacks::default(), Instant::now());
        let dismiss = |day: &mut Day| _ = day.view.dismissals.note(Timestamp(time), &dismissal);
        refuse(&mut day, dismiss, Outcome::Unauthorized, &mut setbacks, now);
        assert_eq!(nets.map(|net| setbacks.way(&net, now)), [Way::Alone, Way::InASet]);
    }
}

#[test]
fn a_member_that_takes_its_room_by_a_release_is_kept_out_and_nobody_else_is() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 200)]);
    let gains = [0, 1].map(|member| *day.net((member, HOUSE), 1, 0, 100));
    let (creditor, elsewhere) = (PartyId(HOUSE), AccountId(700));
    let pledge = Pledge { account: elsewhere, creditor, asset: AssetId::CASH, quantity: 1 };
    let (release, key) = (Transaction::Release(pledge.release().into()), PublicKey([1; 32]));
    day.authority.other_keys.insert(PartyId(0), vec![key]);
    let spoil = |day: &mut Day| day.view.activity.note(day.view.height + 1, &release, &[key]);
    let (mut setbacks, now) = (Setbacks::default(), Instant::now());
    refuse(&mut day, spoil, Outcome::Uncovered, &mut setbacks, now);
    assert_eq!(gains.map(|net| setbacks.way(&net, now)), [Way::Alone, Way::InASet]);
}

#[test]
fn no_number_of_sets_whose_room_trades_have_taken_makes_a_net_wait() {
    let mut day = Day::under(Terms::Lines, &[(HOUSE, 0, 200)]);
    let gains = [0, 1].map(|member| *day.net((member, HOUSE), 1, 0, 100));
    let (mut setbacks, mut now) = (Setbacks::default(), Instant::now());
    for _ in 0..8 {
        now += Duration::from_secs(200);
        refuse(&mut day, |_| {}, Outcome::Uncovered, &mut setbacks, now);
    }
    assert_eq!(setbacks.way(&gains[0], now + Duration::from_secs(1)), Way::InASet);
}

#[test]
fn no_number_of_races_that_a_rival_has_won_makes_a_trade_wait() {
    for (trades, wait) in [(1, 0), (2, 1)] {
        let mut day = Day::with(&[(0, 1, 2_000), (1, 0, 2_000)]);
        let trade = (0..trades).map(|_| *day.trade((0, 1), 1, 1_000, 1_000)).collect::<Vec<_>>()[0];
        let (mut setbacks, mut now) = (Setbacks::default(), Instant::now());
        for _ in 0..8 {
            now += Duration::from_secs(200);
            let take_a_part = |day: &mut Day| day.due.get_mut(&trade.id).unwrap().quantity -= 10;
            refuse(&mut day, take_a_part, Outcome::ObligationTaken, &mut setbacks, now);
        }
        assert_eq!(setbacks.way(&trade, now + Duration::from_secs(wait)), Way::InASet);
    }
}

/// The sets of a pass that searches for rings, after a set of these was refused and nothing explains it.
fn sets_after_the_refusal_of(day: &mut Day, refused: &[Obligation]) -> Vec<Set> {
    let legs = refused.iter().map(|&obligation| (obligation, 0)).collect();
    let set = Set { legs, payers: Default::default(), lines: Vec::new(), is_alone: false };
    let mut setbacks = Setbacks::default();
    let far_ahead = Instant::now() + Duration::from_secs(3_600);
    setbacks.note(&set, Cause::Culprits(Default::default()), far_ahead);
    let mut pass = day.begin_pass(Tactic::of_pass(5, 1, 1));
    let parcels = pass.round(&day.view, &setbacks, &Claims::default(), &mut ample_budget(), 9);
    parcels.into_iter().flat_map(|parcel| parcel.sets).collect()
}

#[test]
fn trades_that_go_alone_keep_their_rank() {
    let mut day = Day::with(&[(0, 1, 10_000), (1, 0, 1_500)]);
    let [small, large, largest, middle] =
        [100, 900, 1_000, 500].map(|size| *day.trade((0, 1), 1, size, size));
    for set in sets_after_the_refusal_of(&mut day, &[small, large]) {
        day.try_to_execute(&set).unwrap();
    }
    let left = |it: Obligation| day.due.get(&it.id).map_or(0, |rest| rest.cash);
    assert_eq!([largest, large, middle, small].map(left), [0, 400, 500, 100]);
}

#[test]
fn rings_whose_set_was_refused_each_get_a_set_of_their_own() {
    let mut day = Day::default();
    let mut ring = |first: u64, asset| {
        [(0, 1), (1, 2), (2, 0)]
            .map(|(from, to)| *day.net((first + from, first + to), asset, 10, 100))
    };
    let rings = [ring(0, 1), ring(3, 2)].concat();
    let sets = sets_after_the_refusal_of(&mut day, &rings);
    assert_eq!(Vec::from_iter(sets.iter().map(|set| set.legs.len())), [3, 3]);
    sets.iter().for_each(|set| day.try_to_execute(set).unwrap());
}
