//! Members that trade with each other through a network of one queue, in simulated time.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use tallyrun_client::{
    policy::{Arrival, Attempt, Flow, Role},
    work_of,
};
use tallyrun_protocol::{
    AccountId, AssetId, Cancellation, Digest, Instruction, Side, Timestamp, Transaction,
    api::share::Share,
};

use super::{line::Waiting, *};
use crate::ration::Ration;

const MEMBERS: u64 = 40;
const STEP_MS: u64 = 20;
/// Instructions in a step.
const CAPACITY: u64 = 40;
const HURRIED: Patience =
    Patience { longest: Some(Duration::from_secs(30)), in_overload: Some(Duration::from_secs(1)) };

struct Offer {
    entries: [Entry; 1],
    trade: u64,
    at: u64,
}

impl AsRef<[Entry]> for Offer {
    fn as_ref(&self) -> &[Entry] {
        &self.entries
    }
}

fn offer(member: u64, counterparty: u64, trade: u64, at: u64) -> Offer {
    let side = Instruction {
        member: PartyId(member),
        side: Side::Deliver,
        account: AccountId(member),
        counterparty: PartyId(counterparty),
        asset: AssetId(1),
        quantity: 1,
        cash: 1,
        trade: trade.to_string().parse().unwrap(),
        valid_until: Timestamp(0),
        hold: false,
    };
    Offer { entries: [Entry::new(Transaction::Instruct(side.into()))], trade, at }
}

#[derive(Default)]
struct Run {
    /// By trade: when its later side was offered, and when each side had its result.
    results: BTreeMap<u64, (u64, Vec<u64>)>,
    turned_back: Vec<u64>,
    most_on_its_way: usize,
}

impl Run {
    /// Of the capacity.
    fn settled(&self, span: Range<u64>) -> f64 {
        let settled =
            |(_, sides): &&(u64, Vec<u64>)| sides.get(1).is_some_and(|at| span.contains(at));
        let sides = 2 * self.results.values().filter(settled).count() as u64;
        sides as f64 / ((span.end - span.start) / STEP_MS * CAPACITY) as f64
    }

    fn longest_wait_ms(&self, span: Range<u64>) -> u64 {
        let offered = self.results.values().filter(|(at, _)| span.contains(at));
        offered.filter_map(|(at, sides)| Some(sides.last()? - at)).max().unwrap()
    }
}

#[derive(Clone, Copy)]
struct Lines {
    /// What a result takes without a queue.
    delay_ms: u64,
    /// They carry one part in so many of the capacity.
    narrowing: u64,
    /// Validators refuse while their queue is longer.
    full_ms: u64,
}

const WHOLE: Lines = Lines { delay_ms: 1_000, narrowing: 1, full_ms: 600 };

/// `load` is in percent of the capacity, by time.
fn run(patience: Patience, delay_ms: u64, end: u64, load: impl Fn(u64) -> u64) -> Run {
    run_with((0, |_| 0), patience, |_| Lines { delay_ms, ..WHOLE }, end, load)
}

/// A trade's second side is offered up to `most_apart_ms` after its first. One more member has as many trades as
/// `newcomer` says, by time.
fn run_with(
    (most_apart_ms, newcomer): (u64, fn(u64) -> u64),
    patience: Patience,
    lines: impl Fn(u64) -> Lines,
    end: u64,
    load: impl Fn(u64) -> u64,
) -> Run {
    let mut members = Vec::from_iter((0..=MEMBERS).map(|_| (Line::new(patience), Flow::default())));
    let mut network = VecDeque::<(u64, usize, u64, Offer)>::new();
    let (mut run, mut trades, mut free_at, mut total) = (Run::default(), 0.., 0, 0);
    let mut second_sides = BTreeMap::new();
    let work = work_of(offer(0, 1, 0, 0).as_ref());
    for now in (0..end).step_by(STEP_MS as usize) {
        let Lines { delay_ms, narrowing, full_ms } = lines(now);
        for trade in trades.by_ref().take((CAPACITY * load(now) / 200) as usize) {
            let [one, other, apart, ..] = Digest::of("draw", &trade).0.map(u64::from);
            let (one, apart_ms) = (one % MEMBERS, apart * most_apart_ms / 256);
            let other = (one + 1 + other % (MEMBERS - 1)) % MEMBERS;
            members[one as usize].0.add(offer(one, other, trade, now), true, now);
            second_sides.insert((now + apart_ms, trade), (other, one));
        }
        for trade in trades.by_ref().take(newcomer(now) as usize) {
            members[MEMBERS as usize].0.add(offer(MEMBERS, trade % MEMBERS, trade, now), true, now);
            second_sides.insert((now, trade), (trade % MEMBERS, MEMBERS));
        }
        for ((_, trade), (one, other)) in second_sides.extract_if(..(now + 1, 0), |_, _| true) {
            members[one as usize].0.add(offer(one, other, trade, now), true, now);
        }
        while let Some((_, member, signed, offer)) = network.pop_front_if(|it| it.0 <= now) {
            total += work;
            let took_ms = now - signed;
            let arrival = Arrival { work, gross_work: work, took_ms, age_ms: 0, chain_work: total };
            members[member].1.certified(arrival, now);
            members[member].1.ended(work, now);
            let (offered, sides) = run.results.entry(offer.trade).or_default();
            *offered = offer.at.max(*offered);
            sides.push(now);
        }
        let part =
            |(line, _): &(Line<Offer>, _)| line.ration.as_ref().map_or(Share::WHOLE, Ration::part);
        let parts = (0..).map(PartyId).zip(members.iter().map(part));
        let parts = Parts::from_iter(parts.filter(|&(_, part)| part < Share::WHOLE));
        for (member, (line, flow)) in members.iter_mut().enumerate() {
            if now % 100 == 0 {
                line.review(flow.window(line.is_rationed(), now), now);
                line.ration.iter_mut().for_each(|ration| ration.others = parts.clone());
            }
            run.turned_back.extend(line.turned_back.drain(..).map(|_| now));
            while line.room(flow.window(false, now), now) > 0
                && let Some(Waiting { item, .. }) = line.pop()
            {
                free_at = free_at.max(now * CAPACITY) + narrowing * STEP_MS;
                if free_at / CAPACITY > now + full_ms {
                    let validator = (free_at / STEP_MS % 3) as usize;
                    let attempt = Attempt { validator, role: Role::Lead, began: now, taken: false };
                    flow.refused(attempt, 1, now);
                }
                flow.sent(work, now);
                network.push_back((free_at / CAPACITY + delay_ms, member, now, item));
            }
        }
        run.most_on_its_way = run.most_on_its_way.max(network.len());
    }
    run
}

#[test]
fn in_a_lasting_overload_both_sides_of_a_trade_are_signed_or_neither_and_soon() {
    let load = |now| if (10_000..50_000).contains(&now) { 500 } else { 80 };
    for most_apart_ms in [0, 2_000] {
        let run = run_with((most_apart_ms, |_| 0), HURRIED, |_| WHOLE, 70_000, load);
        assert!(run.settled(25_000..50_000) > 0.96, "{}", run.settled(25_000..50_000));
        assert!(run.longest_wait_ms(25_000..50_000) < 3_000);
        assert!((10_000..60_000).contains(&run.turned_back[0]));
        assert!(*run.turned_back.last().unwrap() < 60_000);
    }
}

#[test]
fn a_member_whose_own_load_stays_up_signs_all_again_once_the_others_have_gone() {
    let steady = |now| if now < 10_000 { u64::from(now % 1_000 == 0) } else { 5 };
    let in_lumps = |now| match now {
        ..10_000 => u64::from(now % 1_000 == 0),
        10_000..30_000 => 5,
        _ => 999 * u64::from(now % 4_000 == 0),
    };
    let load = |now| if (10_000..50_000).contains(&now) { 500 } else { 50 };
    let last =
        |newcomer| run_with((0, newcomer), HURRIED, |_| WHOLE, 120_000, load).turned_back.pop();
    let ends = [steady, in_lumps].map(|newcomer| last(newcomer).unwrap());
    assert!(ends[0] < 70_000 && ends[1] < 100_000, "{ends:?}");
}

/// A steady load, on lines that are `narrow` from the tenth second until `end`.
fn run_on(narrow: Lines, end: u64) -> Run {
    let lines = |now| if (10_000..end).contains(&now) { narrow } else { WHOLE };
    run_with((2_000, |_| 0), HURRIED, lines, end + 30_000, |_| 70)
}

#[test]
fn members_sign_all_again_soon_after_narrow_lines_are_whole_however_long_that_took() {
    for end in [40_000, 130_000] {
        let run = run_on(Lines { delay_ms: 2_500, narrowing: 8, full_ms: 0 }, end);
        let last = *run.turned_back.last().unwrap();
        assert!((end..end + 10_000).contains(&last), "{last}");
    }
}

#[test]
fn refusals_that_outlast_narrow_lines_do_not_hold_the_pace_down() {
    let lines = |now| match now {
        10_000..40_000 => Lines { delay_ms: 2_500, narrowing: 8, full_ms: 0 },
        40_000..55_000 => Lines { full_ms: 0, ..WHOLE },
        _ => WHOLE,
    };
    let run = run_with((2_000, |_| 0), HURRIED, lines, 55_000, |_| 70);
    assert!(run.settled(50_000..55_000) > 0.6, "{}", run.settled(50_000..55_000));
}

#[test]
fn a_lull_on_lines_that_stay_narrow_is_not_taken_for_the_end() {
    let run = run_on(Lines { narrowing: 8, ..WHOLE }, 130_000);
    assert!(run.settled(70_000..130_000) > 0.95 / 8.0, "{}", run.settled(70_000..130_000));
}

#[test]
fn results_that_are_always_late_do_not_bring_the_pace_to_nothing() {
    let run = run_on(Lines { delay_ms: 3_500, narrowing: 8, full_ms: 0 }, 130_000);
    assert!(run.settled(115_000..130_000) > 0.3 / 8.0, "{}", run.settled(115_000..130_000));
}

#[test]
fn results_that_are_slow_without_a_queue_do_not_starve_the_window() {
    let run = run(HURRIED, 3_000, 90_000, |now| if now < 10_000 { 80 } else { 300 });
    assert!(run.settled(40_000..90_000) > 0.8, "{}", run.settled(40_000..90_000));
}

#[test]
fn a_burst_is_waited_out() {
    let run =
        run(HURRIED, 1_000, 40_000, |now| if (10_000..12_000).contains(&now) { 500 } else { 50 });
    assert!(run.turned_back.is_empty());
    assert!(run.longest_wait_ms(35_000..38_000) < 1_100);
}

#[test]
fn a_load_that_can_just_be_carried_has_time_to_work_off_a_delay() {
    let load = |now| match now {
        10_000..11_000 => 400,
        ..25_000 => 95,
        _ => 80,
    };
    assert_eq!(run(HURRIED, 1_000, 40_000, load).turned_back.len(), 0);
}

/// One member has a side in over four trades of ten.
fn run_with_a_heavy_member(lines: impl Fn(u64) -> Lines, percent: u64) -> Run {
    run_with((2_000, |_| 9), HURRIED, lines, 60_000, |_| percent - 45)
}

#[test]
fn a_cold_start_is_waited_out() {
    let lines = |now| Lines { narrowing: if now < 5_000 { 2 } else { 1 }, ..WHOLE };
    assert_eq!(run_with_a_heavy_member(lines, 90).turned_back.len(), 0);
}

#[test]
fn a_slight_excess_that_all_falls_to_one_member_is_waited_out_for_longer() {
    assert_eq!(run_with_a_heavy_member(|_| WHOLE, 105).turned_back.len(), 0);
}

#[test]
fn a_member_that_starts_in_an_overload_rations_once_its_cold_start_is_over() {
    let run = run_with_a_heavy_member(|_| WHOLE, 500);
    assert!(run.turned_back[0] < 15_000, "{}", run.turned_back[0]);
    assert!(run.longest_wait_ms(25_000..50_000) < 3_000, "{}", run.longest_wait_ms(25_000..50_000));
}

#[test]
fn without_a_patience_all_waits_unsigned_and_nothing_is_turned_back() {
    let run = run(Patience::default(), 1_000, 60_000, |now| if now < 25_000 { 200 } else { 0 });
    let offered = 25_000 / STEP_MS * CAPACITY;
    assert!(run.turned_back.is_empty());
    assert_eq!(run.results.values().filter(|(_, sides)| sides.len() == 2).count() as u64, offered);
    assert!((run.most_on_its_way as u64) < 5_000 / STEP_MS * CAPACITY, "{}", run.most_on_its_way);
}

#[test]
fn room_that_comes_all_at_once_is_used_evenly() {
    let (mut line, mut flow) = (Line::<Offer>::new(HURRIED), Flow::default());
    for now in (100..=10_000).step_by(100) {
        let (work, chain_work) = (100_000, 1_000 * now);
        flow.certified(
            Arrival { work, gross_work: work, took_ms: 1_500, age_ms: 0, chain_work },
            now,
        );
    }
    let window = flow.window(true, 10_000).unwrap();
    line.room(None, 10_000);
    (0..10_000).for_each(|trade| line.add(offer(0, 1, trade, 10_000), true, 10_000));
    assert!(window.room() > 2_000_000);
    for now in (10_020..10_200).step_by(20) {
        let before = line.work;
        while line.room(Some(window), now) > 0 && line.pop().is_some() {}
        assert!((20_000..60_000).contains(&(before - line.work)), "{}", before - line.work);
    }
}

#[test]
fn an_entry_waits_as_long_as_its_caller_allows_and_the_rest_keep_their_order() {
    let mut line = Line::new(Patience { longest: Some(Duration::from_secs(2)), in_overload: None });
    for (trade, may_turn_back, at) in [(0, false, 0), (1, true, 0), (2, false, 0), (3, true, 500)] {
        line.add(offer(0, 1, trade, at), may_turn_back, at);
    }
    line.review(None, 2_000);
    assert!(line.turned_back.is_empty());
    line.review(None, 2_100);
    assert!(matches!(line.turned_back[..], [(Offer { trade: 1, .. }, TurnedBack::Waited)]));
    assert!(std::iter::from_fn(|| line.pop()).map(|it| it.item.trade).eq([0, 2, 3]));
    assert_eq!(line.work, 0);
}

#[test]
fn a_counterparty_that_signs_nothing_costs_only_its_own_trades_and_stops_no_cancellation() {
    let mut line = Line::new(HURRIED);
    line.ration.as_mut().unwrap().others = [(PartyId(1), 0)].into();
    let (member, counterparty, trade) = (PartyId(0), PartyId(1), "0".parse().unwrap());
    let (from, to) = (AccountId(0), AccountId(1));
    let others = [
        Transaction::Cancel(Cancellation { member, counterparty, trade }.into()),
        Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 1 },
    ];
    let others = others.map(|it| Offer { entries: [Entry::new(it)], trade: 2, at: 0 });
    for offer in [offer(0, 1, 0, 0), offer(0, 2, 1, 0)].into_iter().chain(others) {
        line.add(offer, true, 0);
    }
    assert!(matches!(
        line.turned_back[..],
        [(Offer { trade: 0, .. }, TurnedBack::Counterparty(PartyId(1)))]
    ));
    assert_eq!(line.waiting.len(), 3);
}
