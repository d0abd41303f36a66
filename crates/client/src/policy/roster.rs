//! What a client remembers of each validator, and so whom it chooses: the nearest that has room and
//! is not being avoided.

/// With a third lying, one envelope in 27 has only liars for standbys.
const STANDBYS: usize = 3;
/// Each standby is taken in turn from a group of so many near validators. With fixed standbys, some
/// members would have only liars for every envelope.
const GROUP: usize = 4;
/// How many envelopes a validator other than the home may lead at once, before it has any record.
const FIRST_WINDOW: u64 = 8;
/// A lead sends each byte to every other validator, and an envelope is on its way for about a second.
/// So this keeps one client to about a fifth of a lead's uplink, if that has 1 Gbit/s.
const UPLINK_BYTES: u64 = 25_000_000;
/// How long a validator is avoided after a fault. That doubles with each, unless it has kept clean
/// for the longest of these times.
const FIRST_PENALTY_MS: u64 = 2_000;
const LONGEST_PENALTY_MS: u64 = 128_000;
/// When the client or the network is merely overloaded, every envelope seems to need a further round
/// of standbys, which would add to the load. So a round costs this many results, of which a client can
/// save up for so many rounds.
const RESULTS_PER_ROUND: u64 = 8;
const MOST_ROUNDS: u64 = 64;
/// A liar could otherwise name any time, and an honest validator rarely knows further ahead.
const LONGEST_REST_MS: u64 = 30_000;

/// Why a validator is avoided. All have the same consequence, and differ only in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It was unreachable, or its answer was forged or of no use.
    Failed,
    /// It led an envelope that was ordered late, after another validator had stepped in.
    Overtaken,
    /// It claimed to have rescued an envelope that was ordered too early for that.
    FalseAlarm,
    /// It was slow to refuse an envelope or to answer a read.
    Slow,
}

pub struct Roster {
    home: usize,
    records: Vec<Record>,
    nearest_first: Vec<usize>,
    /// How many times standbys have been chosen.
    turn: usize,
    saved_results: u64,
}

#[derive(Default)]
struct Record {
    round_trip_ms: u64,
    measured: bool,
    /// It has asked not to be asked before this.
    rests_until: u64,
    /// The same, but only as a standby.
    holds_from: u64,
    /// Before this it is chosen only for want of others.
    avoided_until: u64,
    penalty_ms: u64,
    /// How many envelopes it may lead at once. As in TCP's slow start, each success adds one, so a
    /// validator that is new or was at fault is trusted with little until it has delivered.
    window: u64,
    /// The same after it has failed, or said that it is swamped. Unlike the window, this is never exceeded.
    limit: Option<u64>,
    envelopes: u64,
    bytes: u64,
}

impl Roster {
    /// `guesses_ms` stand for the round trips until those are measured.
    pub fn new(home: usize, guesses_ms: impl IntoIterator<Item = u64>) -> Self {
        let record =
            |round_trip_ms| Record { round_trip_ms, window: FIRST_WINDOW, ..<_>::default() };
        let mut records = Vec::from_iter(guesses_ms.into_iter().map(record));
        records[home].window = u32::MAX.into();
        let nearest_first = Vec::from_iter(0..records.len());
        let mut roster = Self {
            home,
            records,
            nearest_first,
            turn: 0,
            saved_results: MOST_ROUNDS * RESULTS_PER_ROUND,
        };
        roster.sort();
        roster
    }

    /// The quickest round trip counts, since the others include waiting for a busy machine.
    pub fn measure(&mut self, validator: usize, round_trip_ms: u64) {
        let record = &mut self.records[validator];
        if !record.measured || round_trip_ms < record.round_trip_ms {
            (record.round_trip_ms, record.measured) = (round_trip_ms, true);
            self.sort();
        }
    }

    /// All that may be asked, the best first.
    pub fn ranked(&self, now: u64) -> impl Iterator<Item = usize> {
        let awake = move |&it: &usize| self.records[it].rests_until <= now;
        let all = self.nearest_first.iter().copied().filter(awake);
        let avoided = all.clone().filter(move |&it| self.is_avoided(it, now));
        all.filter(move |&it| !self.is_avoided(it, now)).chain(avoided)
    }

    pub fn is_avoided(&self, validator: usize, now: u64) -> bool {
        now < self.records[validator].avoided_until
    }

    pub fn rest(&mut self, validator: usize, pause_ms: u64, now: u64) {
        let until = &mut self.records[validator].rests_until;
        *until = (now + pause_ms.min(LONGEST_REST_MS)).max(*until);
    }

    /// When all validators refuse, every waiting envelope would otherwise be sent to each of them after
    /// each pause, and on a full line those copies keep it full. The home is near, so it is exempt.
    pub(super) fn limit(&mut self, validator: usize) {
        self.records[validator].limit = (validator != self.home).then_some(1);
    }

    pub(super) fn rest_as_standby(&mut self, validator: usize, pause_ms: u64, now: u64) {
        self.records[validator].holds_from = now + pause_ms.min(LONGEST_REST_MS);
    }

    /// Holds a fault against the validator, in something that it was asked at `asked`.
    pub fn blame(&mut self, validator: usize, fault: Fault, asked: u64, now: u64) {
        let record = &mut self.records[validator];
        // One failure is noticed by every request in flight, and must count once.
        if asked < record.avoided_until {
            return;
        }
        let relapsed = now < record.avoided_until + LONGEST_PENALTY_MS;
        let doubled = if relapsed { 2 * record.penalty_ms } else { 0 };
        record.penalty_ms = doubled.clamp(FIRST_PENALTY_MS, LONGEST_PENALTY_MS);
        (record.avoided_until, record.window) = (now + record.penalty_ms, 1);
        tracing::info!(validator, ?fault, for_ms = record.penalty_ms, "avoiding a validator");
    }

    /// Chooses a lead for an envelope of `bytes`, which counts against it until it is released.
    pub(super) fn lead(
        &mut self,
        bytes: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let within_limit =
            |it: usize| self.records[it].envelopes < self.records[it].limit.unwrap_or(u64::MAX);
        let near = self.near(1, now, |it| within_limit(it) && eligible(it));
        let most_bytes = UPLINK_BYTES / self.len();
        let has_room = |it: &&usize| {
            let record = &self.records[**it];
            record.envelopes < record.window && record.bytes < most_bytes
        };
        let least_busy = || near.iter().min_by_key(|&&it| self.records[it].bytes);
        let lead = *near.iter().find(has_room).or_else(least_busy)?;
        self.records[lead].envelopes += 1;
        self.records[lead].bytes += bytes;
        Some(lead)
    }

    pub(super) fn release(&mut self, lead: usize, bytes: u64) {
        self.records[lead].envelopes -= 1;
        self.records[lead].bytes -= bytes;
    }

    /// The validator has led an envelope, which it was given at `asked`, without a fault.
    pub(super) fn credit(&mut self, lead: usize, asked: u64) {
        let record = &mut self.records[lead];
        record.window += u64::from(asked >= record.avoided_until);
        record.limit = record.limit.map(|limit| limit + 1);
    }

    /// One from the nearest group, one from the next, and so on, in every combination by turns.
    /// There is no need for more than f, which with the lead include an honest one.
    pub(super) fn standbys(
        &mut self,
        max_faulty: usize,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let wanted = STANDBYS.min(max_faulty);
        let near = self.near(wanted, now, eligible);
        let size = (near.len() / wanted.max(1)).clamp(1, GROUP);
        self.turn += 1;
        let pick = |(group, digit): (&[usize], u32)| group[self.turn / size.pow(digit) % size];
        let picked = near.chunks_exact(size).take(wanted).zip(0..).map(pick);
        // One that has declined is not replaced. If it is overloaded, then so are the others.
        picked.filter(|&it| self.records[it].holds_from <= now).collect()
    }

    pub(super) fn count_result(&mut self) {
        self.saved_results = (self.saved_results + 1).min(MOST_ROUNDS * RESULTS_PER_ROUND);
    }

    pub(super) fn pay_for_round(&mut self) -> bool {
        let left = self.saved_results.checked_sub(RESULTS_PER_ROUND);
        left.inspect(|&left| self.saved_results = left).is_some()
    }

    pub(super) fn round_trip_ms(&self, validator: usize) -> u64 {
        self.records[validator].round_trip_ms
    }

    pub(super) fn len(&self) -> u64 {
        self.records.len() as u64
    }

    /// The nearest that are eligible, with avoided ones only to make up the `least` that are needed.
    fn near(&self, least: usize, now: u64, eligible: impl Fn(usize) -> bool) -> Vec<usize> {
        let ranked = self.ranked(now).filter(|&it| eligible(it)).take(STANDBYS * GROUP).enumerate();
        let wanted = ranked.take_while(|&(place, it)| place < least || !self.is_avoided(it, now));
        wanted.map(|(_, it)| it).collect()
    }

    fn sort(&mut self) {
        self.nearest_first.sort_by_key(|&it| (it != self.home, self.records[it].round_trip_ms, it));
    }
}
