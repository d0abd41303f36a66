//! What a client remembers of each validator, and so whom it chooses: the nearest that is there, has
//! room and is not being avoided.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use tallyrun_protocol::{
    Digest, Timestamp,
    api::{Code, Problem},
    timing::RETRY_PAUSE_MS,
};

use super::{
    Attempt, Role, Terms,
    burden::Burden,
    gathering::Gathering,
    period::{Overload, Period},
    rounds::Rounds,
    watch::Watch,
    window::Window,
};

/// How many envelopes a validator other than the home may lead at once, before it has any record. That
/// is about a second of a small member's envelopes, and all that a liar can sit on at first.
const FIRST_TRUST: u64 = 8;
/// The member has chosen its home, so only bytes limit what that leads.
const HOME_TRUST: u64 = u64::MAX;
/// How long a validator is avoided after a fault. That doubles with each, unless it has kept clean
/// for the longest of these times. The first outlasts the envelopes that were with it, and the longest
/// lets a liar have one envelope in two minutes.
const FIRST_PENALTY_MS: u64 = 2_000;
const LONGEST_PENALTY_MS: u64 = 128_000;
/// A liar could otherwise name any time, and an honest validator rarely knows further ahead.
const LONGEST_REST_MS: u64 = 30_000;
/// Of so many envelopes without a result the place in line is remembered, which takes a few megabytes.
const MOST_PLACES: usize = 65_536;
/// For this long after a lead was overtaken, each envelope draws its own standbys. Shared ones are as often all
/// liars, or all far away, but then for a whole group at once, which decides the worst member's wait.
const ALERT_MS: u64 = 30_000;
/// The same after a standby's mere word. A healthy chain has needless rescues too, and by then the result tells.
const SUSPICION_MS: u64 = 1_500;
/// So many of the nearest are pinged ahead of a roll call. If a third of them are dead, the rest are trusted with
/// a second or two of a member's envelopes.
const CALLED_EARLY: usize = 8;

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

/// What comes of a [tick](Directory::tick).
pub struct Tick {
    /// Each is to be pinged, and the outcome [reported](Directory::pinged).
    pub pings: Vec<usize>,
    /// If so, every delivery is to be polled.
    pub lead_fell_silent: bool,
    /// The same if the chain seems to have left out more of what some lead was given.
    pub lead_was_passed: bool,
}

pub struct Directory {
    home: usize,
    records: Vec<Record>,
    nearest_first: Vec<usize>,
    /// Whether a lead has ever sat on an envelope. Its neighbours may be its accomplices.
    is_wary: bool,
    /// Whether a record's `passed` or `cut_off_since` has changed since the last tick.
    lead_was_passed: bool,
    gathering: Gathering,
    pub(super) rounds: Rounds,
    /// How many deliveries have begun, which gives each its number.
    deliveries: u64,
    /// The numbers of those that wait for a lead with room, oldest first.
    line: VecDeque<u64>,
    /// When one last looked for a lead that had nobody ahead of it.
    first_looked: u64,
    /// For each envelope without a result, the place of its first delivery and when it expires.
    places: BTreeMap<(Timestamp, Digest), (Place, u64)>,
    pub(super) overload: Overload,
}

#[derive(Default)]
struct Record {
    round_trip_ms: u64,
    measured: bool,
    /// It is gone, or repeats another's address.
    is_left_out: bool,
    /// It has asked not to be asked for a read before this.
    rests_until: u64,
    /// Before this it is chosen only for want of others.
    avoided_until: u64,
    penalty_ms: u64,
    /// How many envelopes it should lead at once. Each success adds one, so a validator that is new or
    /// was at fault can sit on few. It gets more only if no other can be trusted with them either.
    trust: u64,
    /// Whether it has led an envelope to its result since its last fault.
    has_delivered: bool,
    passed: Option<Passing>,
    /// It has said that no block commits, after an envelope of this time had its result.
    cut_off_since: u64,
    /// None until it refuses or fails.
    window: Option<Window>,
    watch: Watch,
    last_upload: Option<u64>,
    /// What it leads now.
    envelopes: u64,
    burden: Burden,
}

/// A standby's word that the chain has left out an envelope of some lead's.
#[derive(Clone, Copy)]
struct Passing {
    /// When the lead was given that envelope.
    asked: u64,
    rescuer: usize,
}

impl Record {
    fn room(&self, now: u64) -> u64 {
        let in_window = self.window.as_ref().map_or(u64::MAX, |window| window.room(now));
        if self.watch.is_present() { in_window } else { 0 }
    }

    fn send(&mut self, now: u64) {
        if let Some(window) = &mut self.window {
            window.send(now);
        }
    }
}

/// In the line of those that wait for a lead.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub number: u64,
    pub period: Option<Period>,
}

impl Directory {
    /// `guesses_ms` stand for the round trips until those are measured.
    pub fn new(home: usize, guesses_ms: impl IntoIterator<Item = u64>) -> Self {
        let record = |round_trip_ms| Record { round_trip_ms, trust: FIRST_TRUST, ..<_>::default() };
        let mut records = Vec::from_iter(guesses_ms.into_iter().map(record));
        records[home].trust = HOME_TRUST;
        let nearest_first = Vec::from_iter(0..records.len());
        let mut directory = Self {
            home,
            records,
            nearest_first,
            is_wary: false,
            lead_was_passed: false,
            gathering: Gathering::default(),
            rounds: Rounds::default(),
            deliveries: 0,
            line: VecDeque::new(),
            first_looked: 0,
            places: BTreeMap::new(),
            overload: Overload::default(),
        };
        directory.sort();
        directory
    }

    /// No other places than these, of which the home is one, are ever chosen or pinged.
    pub fn among(mut self, places: &[usize]) -> Self {
        for (place, record) in self.records.iter_mut().enumerate() {
            record.is_left_out = !places.contains(&place);
        }
        self.nearest_first.retain(|&place| !self.records[place].is_left_out);
        self
    }

    /// The quickest round trip counts, since the others include waiting for a busy machine.
    pub fn measure(&mut self, validator: usize, round_trip_ms: u64) {
        let record = &mut self.records[validator];
        if !record.measured || round_trip_ms < record.round_trip_ms {
            (record.round_trip_ms, record.measured) = (round_trip_ms, true);
            self.sort();
        }
    }

    /// All that may be asked for a read, the best first.
    pub fn ranked(&self, now: u64) -> impl Iterator<Item = usize> {
        let is_awake = move |&validator: &usize| self.records[validator].rests_until <= now;
        let awake = self.nearest_first.iter().copied().filter(is_awake);
        let is_doubtful =
            move |&validator: &usize| self.is_avoided(validator, now) || self.is_silent(validator);
        awake.clone().filter(move |best| !is_doubtful(best)).chain(awake.filter(is_doubtful))
    }

    pub fn is_avoided(&self, validator: usize, now: u64) -> bool {
        now < self.records[validator].avoided_until
    }

    pub fn rest(&mut self, validator: usize, pause_ms: u64, now: u64) {
        let until = &mut self.records[validator].rests_until;
        *until = (now + pause_ms.min(LONGEST_REST_MS)).max(*until);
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
        record.avoided_until = now + record.penalty_ms;
        (record.trust, record.has_delivered) = (1, false);
        if fault == Fault::Overtaken {
            self.is_wary = true;
            self.gathering.alert(now + ALERT_MS);
        }
        tracing::info!(validator, ?fault, for_ms = record.penalty_ms, "avoiding a validator");
    }

    /// Call it every [`TICK_MS`](super::TICK_MS), for as long as any delivery is open.
    ///
    /// What has silenced a lead may have silenced its neighbours, and trying them one by one would
    /// take as long again for each. So the client then holds a *roll call*: it pings everybody, and
    /// sends nothing to a validator until that has answered. The nearest are pinged a tick before the verdict,
    /// so that their answers come with it.
    pub fn tick(&mut self, now: u64) -> Tick {
        let mut lead_fell_silent = false;
        let mut lead_is_in_doubt = false;
        let mut silent_since = None;
        for (validator, record) in self.records.iter_mut().enumerate() {
            let Record { watch, round_trip_ms, envelopes, burden, .. } = record;
            // The connection to the home is in use all day.
            let uploads = if validator == self.home { 0 } else { burden.upload_round_trips(now) };
            let (was_present, was_silent) = (watch.is_present(), watch.is_silent());
            let is_last_chance = watch.tick(*round_trip_ms * (1 + uploads));
            lead_is_in_doubt |= *envelopes > 0 && was_present && is_last_chance;
            if *envelopes > 0 && watch.is_silent() && !was_silent {
                lead_fell_silent = true;
                silent_since = silent_since.max(watch.asked().filter(|_| was_present));
            }
        }
        let early = self.nearest_first.iter().take(if lead_is_in_doubt { CALLED_EARLY } else { 0 });
        let mut pings = Vec::new();
        let records = self.records.iter_mut().enumerate().filter(|(_, it)| !it.is_left_out);
        for (validator, Record { watch, envelopes, .. }) in records {
            if let Some(since) = silent_since {
                watch.call(since);
            }
            let is_needed = *envelopes > 0 || early.clone().any(|&near| near == validator);
            if watch.begin_ping(is_needed, now) {
                pings.push(validator);
            }
        }
        Tick { pings, lead_fell_silent, lead_was_passed: mem::take(&mut self.lead_was_passed) }
    }

    /// When a new envelope's first holds leave, and its [lot](Terms::lot).
    pub fn gather(&mut self, fresh_lot: u64, now: u64) -> (u64, u64) {
        self.gathering.join(fresh_lot, now)
    }

    /// A ping has had its answer, or its connection has failed.
    pub fn pinged(&mut self, validator: usize, was_answered: bool, now: u64) {
        if was_answered {
            self.records[validator].watch.answered(now);
        } else {
            let next_ping = now + self.pause_ms(validator);
            self.records[validator].watch.failed(next_ping);
        }
    }

    /// The validator has acknowledged more of an upload, behind which a ping has waited for so long.
    pub fn uploading(&mut self, validator: usize, waited_ms: u64, now: u64) {
        let record = &mut self.records[validator];
        // For one round trip, acknowledgements still come from a validator that has just died.
        if waited_ms > record.round_trip_ms {
            record.watch.held_up(waited_ms);
            record.last_upload = Some(now);
        }
    }

    /// When an upload to it was last seen to be slow, but to go on.
    pub(super) fn last_upload(&self, validator: usize) -> Option<u64> {
        self.records[validator].last_upload
    }

    pub(super) fn is_silent(&self, validator: usize) -> bool {
        self.records[validator].watch.is_silent()
    }

    /// Whether the lead will not get the envelope ordered, since it is silent or the chain goes on without it.
    pub(super) fn is_lost(&self, lead: &Attempt) -> bool {
        self.is_silent(lead.validator) || lead.began < self.records[lead.validator].cut_off_since
    }

    /// The validator has refused the attempt, or has failed it.
    ///
    /// Only the search for a lead can run through all validators. If a standby's refusal closed a far one
    /// for as long, a moment's trouble would leave only liars, who never refuse, to stand by for many seconds.
    pub(super) fn close(&mut self, attempt: Attempt, why: Option<Problem>, now: u64) {
        let Attempt { validator, role, began, .. } = attempt;
        let wished_ms = why.as_ref().and_then(|problem| problem.retry_after_ms).unwrap_or(0);
        let is_brief = role == Role::Standby && why.is_some();
        let least_ms = if is_brief { RETRY_PAUSE_MS } else { self.pause_ms(validator) };
        let pause_ms = wished_ms.min(LONGEST_REST_MS).max(least_ms);
        let youngest_result = self.rounds.youngest_result();
        let record = &mut self.records[validator];
        let sees_no_chain = why.as_ref().is_some_and(|problem| problem.code == Code::NoQuorum);
        if sees_no_chain && youngest_result > record.cut_off_since {
            record.cut_off_since = youngest_result;
            self.lead_was_passed |= record.envelopes > u64::from(role == Role::Lead);
        }
        // Only a lead refuses at once. A hold or a failure has lasted as long as the trouble did.
        let is_prompt = role == Role::Lead && why.is_some();
        let took_ms = if is_prompt { now - began } else { record.round_trip_ms };
        record.window = Some(Window::closed(now + pause_ms, took_ms, record.envelopes, why));
    }

    /// A lead has had an envelope for too long, although it is not yet known to be at fault.
    pub(super) fn grow_wary(&mut self) {
        self.is_wary = true;
    }

    /// A standby says that it has rescued an envelope which the lead was given at `asked`.
    pub(super) fn note_rescue(&mut self, lead: usize, asked: u64, rescuer: usize, now: u64) {
        if self.is_avoided(rescuer, now) {
            return;
        }
        self.gathering.alert(now + SUSPICION_MS);
        let is_news =
            |known: Passing| asked > known.asked && self.gathering.may_have_shared(known.asked);
        if self.records[lead].passed.is_none_or(is_news) {
            self.records[lead].passed = Some(Passing { asked, rescuer });
            self.lead_was_passed = true;
        }
    }

    /// Who has rescued an envelope that the lead was given at `asked` or later, if envelopes then shared their
    /// standbys. A lane keeps its order, so the earlier one has been left out too, or is about to have its result.
    pub(super) fn rescuer_since(&self, lead: usize, asked: u64) -> Option<usize> {
        let passed = self.records[lead].passed?;
        (asked <= passed.asked && self.gathering.may_have_shared(asked)).then_some(passed.rescuer)
    }

    /// Whether standbys have lately been needed, and an envelope that was sent after that time has its result.
    pub(super) fn is_rescuing_since(&self, sent: u64, now: u64) -> bool {
        self.gathering.is_alert(now) && self.rounds.youngest_result() > sent
    }

    /// Who has closed its window by a refusal, and with which.
    pub(super) fn refusals(&self, now: u64) -> impl Iterator<Item = (usize, &Problem)> {
        let windows = self.records.iter().map(|record| record.window.as_ref()).enumerate();
        windows.filter_map(move |(validator, window)| Some((validator, window?.refusal(now)?)))
    }

    /// Chooses a lead for an envelope of `bytes`, which counts against it until it is released. The
    /// lead must have room for the envelopes that are `ahead` in the line too, unless those leave it unclaimed.
    ///
    /// Every validator near a member may sit on envelopes, and each would take seconds to be found out.
    /// So a wary client keeps to those that have delivered, and draws any other by the `lot`.
    pub(super) fn lead(
        &mut self,
        Terms { bytes, lot, keeps_order, .. }: Terms,
        ahead: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let validators = self.len();
        if ahead == 0 {
            self.first_looked = now;
        }
        let can_lead = |&lead: &usize| {
            let record = &self.records[lead];
            let is_unclaimed = |window: &Window| window.is_unclaimed(self.first_looked, now);
            let ahead = if record.window.as_ref().is_some_and(is_unclaimed) { 0 } else { ahead };
            record.room(now) > ahead && eligible(lead)
        };
        let mut candidates = self.nearest_first.iter().copied().filter(can_lead);
        let reputable = candidates.clone().filter(|&lead| !self.is_avoided(lead, now));
        let is_trusted = |&lead: &usize| {
            let record = &self.records[lead];
            record.envelopes < record.trust
                && (keeps_order || record.burden.has_room(validators, now))
        };
        let trusted = reputable.clone().filter(is_trusted);
        let is_safe =
            |&lead: &usize| !self.is_wary || lead == self.home || self.records[lead].has_delivered;
        let mut safe = trusted.clone().filter(is_safe);
        let weight = |&lead: &usize| self.records[lead].burden.weight(now);
        let lead = (if self.is_burst(now) && !keeps_order {
            safe.min_by_key(weight)
        } else {
            safe.next()
        })
        .or_else(|| draw(lot, trusted))
        .or_else(|| reputable.min_by_key(weight))
        .or_else(|| candidates.next())?;
        let record = &mut self.records[lead];
        record.send(now);
        record.envelopes += 1;
        record.burden.add(bytes, validators, now);
        Some(lead)
    }

    /// Whether the client sends more than its first choice has room for, so that every uplink should help.
    pub(super) fn is_burst(&self, now: u64) -> bool {
        let first = self.nearest_first.iter().find(|&&lead| !self.is_avoided(lead, now));
        first.is_some_and(|&first| !self.records[first].burden.has_room(self.len(), now))
    }

    pub(super) fn release(&mut self, lead: usize, bytes: u64) {
        self.records[lead].envelopes -= 1;
        self.records[lead].burden.remove(bytes);
    }

    /// The validator has led an envelope, which it was given at `asked`, without a fault.
    ///
    /// A bad minute on the network makes an honest home look like a liar, so its first success restores it
    /// whole. A lying one could earn that much in seconds anyway, and its next penalty is twice as long.
    pub(super) fn credit(&mut self, lead: usize, bytes: u64, asked: u64, now: u64) {
        let record = &mut self.records[lead];
        record.burden.delivered(bytes, now);
        if asked >= record.avoided_until {
            record.trust = if lead == self.home { HOME_TRUST } else { record.trust + 1 };
            record.has_delivered = true;
        }
    }

    /// Draws a standby from all validators, since all those near a member may be liars. One whose
    /// window is closed is not replaced: if it is overloaded, then so are the others.
    pub(super) fn standby(
        &mut self,
        lot: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let can_hold = |&standby: &usize| !self.is_silent(standby) && eligible(standby);
        let mut candidates = self.nearest_first.iter().copied().filter(can_hold);
        let reputable = candidates.clone().filter(|&standby| !self.is_avoided(standby, now));
        let standby = draw(lot, reputable).or_else(|| candidates.next())?;
        if self.is_closed(standby, now) {
            return None;
        }
        self.records[standby].send(now);
        Some(standby)
    }

    pub(super) fn is_closed(&self, validator: usize, now: u64) -> bool {
        self.records[validator].window.as_ref().is_some_and(|window| window.room(now) == 0)
    }

    pub(super) fn next_number(&mut self) -> u64 {
        self.deliveries += 1;
        self.deliveries
    }

    /// The place of the envelope's first delivery, which is this one unless there was an earlier.
    pub(super) fn keep_place(
        &mut self,
        envelope: (Timestamp, Digest),
        place: Place,
        expires: u64,
        now: u64,
    ) -> Place {
        while self.places.len() >= MOST_PLACES
            || self.places.first_key_value().is_some_and(|(_, &(_, expires))| expires < now)
        {
            self.places.pop_first();
        }
        self.places.entry(envelope).or_insert((place, expires)).0
    }

    pub(super) fn change_place(&mut self, envelope: (Timestamp, Digest), place: Place) {
        self.places.entry(envelope).and_modify(|(kept, _)| *kept = place);
    }

    pub(super) fn forget_place(&mut self, envelope: (Timestamp, Digest)) {
        self.places.remove(&envelope);
    }

    /// How many older deliveries wait for a lead.
    pub(super) fn ahead_of(&self, delivery: u64) -> u64 {
        self.line.partition_point(|&waiting| waiting < delivery) as u64
    }

    pub(super) fn join_line(&mut self, delivery: u64) {
        if let Err(place) = self.line.binary_search(&delivery) {
            self.line.insert(place, delivery);
        }
    }

    pub(super) fn leave_line(&mut self, delivery: u64) {
        if let Ok(place) = self.line.binary_search(&delivery) {
            self.line.remove(place);
        }
    }

    pub(super) fn round_trip_ms(&self, validator: usize) -> u64 {
        self.records[validator].round_trip_ms
    }

    pub(super) fn len(&self) -> u64 {
        self.nearest_first.len() as u64
    }

    /// The next nearest after the home is left for twice as long, the next for three times, and so on. So when
    /// all refuse, a client tries some 25 times a second, and hardly more with 300 validators than with 100.
    fn pause_ms(&self, validator: usize) -> u64 {
        let nearer = self.nearest_first.iter().take_while(|&&other| other != validator).count();
        RETRY_PAUSE_MS * (1 + nearer as u64)
    }

    fn sort(&mut self) {
        let Self { nearest_first, records, home, .. } = self;
        nearest_first.sort_by_key(|&place| (place != *home, records[place].round_trip_ms, place));
    }
}

fn draw(lot: u64, mut validators: impl Iterator<Item = usize> + Clone) -> Option<usize> {
    let place = lot.checked_rem(validators.clone().count() as u64)?;
    validators.nth(place as usize)
}
