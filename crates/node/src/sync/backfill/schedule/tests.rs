use super::*;

const HONEST: ValidatorId = ValidatorId(0);
const LIAR: ValidatorId = ValidatorId(1);
const SECOND: Duration = Duration::from_secs(1);

/// The thread, on a clock of its own.
struct Thread {
    schedule: Schedule,
    accounts: Accounts,
    connected: Vec<ValidatorId>,
    now: Instant,
}

/// How long a peer takes over the task with this top, and whether it gives anything.
type Answers<'a> = &'a dyn Fn(ValidatorId, u64) -> (Duration, bool);

impl Thread {
    fn new() -> Self {
        let (schedule, accounts) = Default::default();
        Self { schedule, accounts, connected: vec![HONEST, LIAR], now: Instant::now() }
    }

    /// Each gap is one height, which stays open. Returns for which of them each peer was asked.
    fn run(&mut self, tops: &[u64], seconds: u32, answer: Answers) -> Vec<(ValidatorId, u64)> {
        let task = |&top: &u64| Task { way: Way::Whole, gap: Height(top)..=Height(top) };
        let tasks = Vec::from_iter(tops.iter().map(task));
        let (end, mut asked) = (self.now + seconds * SECOND, Vec::new());
        while self.now < end {
            let next = self.schedule.next(&tasks, (&self.connected, &self.accounts), self.now);
            let Some((task, mut sources)) = next else {
                self.now += SECOND;
                continue;
            };
            let peer = *sources.iter().min_by_key(|&&peer| self.accounts.taken(peer)).unwrap();
            let (time, gives) = answer(peer, task.gap.end().0);
            self.accounts.floor = self.accounts.taken(peer);
            self.accounts.charge(peer, time);
            self.now += time;
            asked.push((peer, task.gap.end().0));
            sources.retain(|&source| gives || source != peer);
            let left = (&self.connected[..], &sources[..]);
            self.schedule.note(&task, (Ok(gives), Duration::ZERO), left, self.now);
        }
        asked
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
        LIAR => (30 * SECOND, true),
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
