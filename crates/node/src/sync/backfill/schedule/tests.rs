use std::{
    cell::{Cell, RefCell},
    mem,
};

use bytes::Bytes;
use tallyrun_protocol::codec;

use super::*;
use crate::{
    frames::backfill::{Reply, Request, Then, Wanted},
    sync::{
        backfill::{
            fetcher::{Fetcher, Inbox},
            page::Plain,
        },
        replies::Stopped,
    },
};

const HONEST: ValidatorId = ValidatorId(0);
const LIAR: ValidatorId = ValidatorId(1);
const SECOND: Duration = Duration::from_secs(1);

/// How long a peer takes over the task with this top, and whether it gives anything.
type Answers<'a> = &'a dyn Fn(ValidatorId, u64) -> (Duration, bool);

/// The peers, on a clock that moves only while the thread waits for them.
struct Peers<'a> {
    answer: Answers<'a>,
    now: Cell<Instant>,
    on_the_way: RefCell<Vec<(Instant, ValidatorId, Reply)>>,
    /// By nonce, since a request is repeated while its answer takes long.
    asked: RefCell<Vec<(u64, (ValidatorId, u64))>>,
}

impl Peers<'_> {
    /// One who gives a height begins at once, and takes its time to end the page.
    fn ask(&self, peer: ValidatorId, Request { nonce, top, .. }: Request) {
        let mut asked = self.asked.borrow_mut();
        if asked.last().is_some_and(|&(last, _)| last == nonce) {
            return;
        }
        asked.push((nonce, (peer, top.0)));
        let ((time, gives), now) = ((self.answer)(peer, top.0), self.now.get());
        let mut on_the_way = self.on_the_way.borrow_mut();
        if gives {
            let parts = codec::encode(&top).into();
            on_the_way.push((
                now,
                peer,
                Reply { nonce, position: 0, parts, then: Then::AnotherReply },
            ));
        }
        let end =
            Reply { nonce, position: gives.into(), parts: Bytes::new(), then: Then::EndOfPage };
        on_the_way.push((now + time, peer, end));
        on_the_way.sort_by_key(|&(at, ..)| at);
    }
}

impl Inbox for Peers<'_> {
    fn now(&self) -> Instant {
        self.now.get()
    }

    fn expect(&self, _: &[ValidatorId]) {}

    fn receive(&self, deadline: Instant) -> Result<Option<(ValidatorId, Reply)>, Stopped> {
        let mut on_the_way = self.on_the_way.borrow_mut();
        let is_due = on_the_way.first().is_some_and(|&(at, ..)| at <= deadline);
        let next = is_due.then(|| on_the_way.remove(0));
        self.now.set(next.as_ref().map_or(deadline, |&(at, ..)| at).max(self.now.get()));
        Ok(next.map(|(_, peer, reply)| (peer, reply)))
    }
}

/// What the thread keeps from one run to the next.
struct Thread {
    schedule: Schedule,
    accounts: Accounts,
    connected: Vec<ValidatorId>,
    now: Instant,
}

impl Thread {
    fn new() -> Self {
        let (schedule, accounts) = Default::default();
        Self { schedule, accounts, connected: vec![HONEST, LIAR], now: Instant::now() }
    }

    /// Each gap is one height, which stays open. Returns for which of them each peer was asked.
    fn run(&mut self, tops: &[u64], seconds: u32, answer: Answers) -> Vec<(ValidatorId, u64)> {
        let task = |&top: &u64| Task { way: Way::Whole, gap: Height(top)..=Height(top) };
        let tasks = Vec::from_iter(tops.iter().map(task));
        let (on_the_way, asked) = Default::default();
        let peers = Peers { answer, now: Cell::new(self.now), on_the_way, asked };
        let ask = |peer, request| peers.ask(peer, request);
        let mut fetcher = Fetcher::new(&ask, &peers);
        fetcher.accounts = mem::take(&mut self.accounts);
        while peers.now() < self.now + seconds * SECOND {
            let next =
                self.schedule.next(&tasks, (&self.connected, &fetcher.accounts), peers.now());
            let Some((task, sources)) = next else {
                fetcher.rest_until(peers.now() + SECOND).unwrap();
                continue;
            };
            fetcher.begin_turn(sources);
            let any_height = || Plain::<Height>(Box::new(|_| Ok(true)));
            let page = fetcher.fetch((Wanted::Page, &task.gap), any_height).unwrap();
            let left = (&self.connected[..], &fetcher.sources[..]);
            self.schedule.note(&task, (Ok(page.is_some()), Duration::ZERO), left, peers.now());
        }
        (self.accounts, self.now) = (fetcher.accounts, peers.now());
        peers.asked.take().into_iter().map(|(_, asked)| asked).collect()
    }
}

fn count(asked: &[(ValidatorId, u64)], wanted: (ValidatorId, u64)) -> usize {
    asked.iter().filter(|&&it| it == wanted).count()
}

#[test]
fn the_latest_gap_comes_first_and_those_below_it_wait_while_all_supply_it() {
    let asked = Thread::new().run(&[2, 4, 6], 100, &|_, _| (SECOND, true));
    assert!(asked.iter().all(|&(_, top)| top == 6));
}

#[test]
fn a_liar_that_drips_any_number_of_gaps_has_only_its_share_of_the_time() {
    let answer = |peer, top| match peer {
        LIAR => (30 * SECOND - Duration::from_millis(1), true),
        _ if top == 2 => (SECOND, true),
        _ => (SECOND / 100, false),
    };
    let tops = Vec::from_iter((1..100).map(|gap| 2 * gap));
    let asked = Thread::new().run(&tops, 6_000, &answer);
    assert!(count(&asked, (HONEST, 2)) > 2_700, "{}", count(&asked, (HONEST, 2)));
}

#[test]
fn slow_gaps_that_nobody_fills_hold_up_no_later_one_and_are_all_tried_again() {
    let (mut thread, mut tops) = (Thread::new(), Vec::from_iter((1..100).map(|gap| 2 * gap)));
    let answer = |peer, top| match peer {
        LIAR => (4 * SECOND, false),
        _ => (SECOND / 2, top == 1_000),
    };
    thread.run(&tops, 1_000, &answer);
    tops.push(1_000);
    let asked = thread.run(&tops, 2_000, &answer);
    assert!(asked[..3].iter().any(|&(_, top)| top == 1_000));
    assert!(tops.iter().all(|&top| count(&asked, (HONEST, top)) > 0));
}

#[test]
fn a_liar_that_never_fails_does_not_keep_out_a_peer_that_has_failed_once_or_was_absent() {
    let (mut thread, absent) = (Thread::new(), ValidatorId(2));
    let answer = |peer, _| (SECOND, peer == LIAR);
    assert!(count(&thread.run(&[1], 40, &answer), (HONEST, 1)) > 1);
    thread.connected.push(absent);
    assert_eq!(count(&thread.run(&[1], 2, &answer), (absent, 1)), 1);
}

#[test]
fn a_gap_that_nobody_has_is_asked_for_less_and_less_often_but_at_once_of_a_new_peer() {
    let (mut thread, newcomer) = (Thread::new(), ValidatorId(2));
    let answer = |_, _| (Duration::ZERO, false);
    // After 0, 1, 3, 7, 15, 31 and 47 s.
    assert_eq!(count(&thread.run(&[1], 50, &answer), (HONEST, 1)), 7);
    thread.connected.push(newcomer);
    assert_eq!(thread.run(&[1], 1, &answer), [(newcomer, 1)]);
}
