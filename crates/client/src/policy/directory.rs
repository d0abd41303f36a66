//! What a client remembers of each validator, and so whom it chooses.
//!
//! The lead is the first, in a fixed order, that is there, has room and is in good [standing](Standing). The home
//! comes first, and then the nearest, unless the client is [wary](Wariness). It keeps to one lead, since each further
//! one may be a liar.

use std::{collections::VecDeque, mem};

use tallyrun_protocol::{
    Height,
    api::{Code, Problem},
    timing::{REACH_MS, RETRY_PAUSE_MS},
};

use super::{
    Attempt, Role, Terms,
    burden::{self, Burden},
    gathering::Gathering,
    pace::{Ordered, Pace},
    rounds::Rounds,
    standing::{Fault, Standing},
    wariness::Wariness,
    watch::Watch,
    window::Window,
};

/// A liar could otherwise name any time, and an honest validator rarely knows further ahead.
const LONGEST_REST_MS: u64 = 30_000;
/// So many of the nearest are pinged ahead of a roll call, so that one of them is alive and can lead at once.
const CALLED_EARLY: usize = 8;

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
    wariness: Wariness,
    /// Whether a record's `lost_before` has changed since the last tick.
    lead_was_passed: bool,
    gathering: Gathering,
    pub(super) pace: Pace,
    pub(super) rounds: Rounds,
    /// How many deliveries have begun, which gives each its number.
    deliveries: u64,
    /// The numbers of those that wait for a lead with room, oldest first.
    line: VecDeque<u64>,
    /// When one last looked for a lead that had nobody ahead of it.
    first_looked: u64,
}

#[derive(Default)]
struct Record {
    round_trip_ms: u64,
    measured: bool,
    /// It is gone, or repeats another's address.
    is_left_out: bool,
    /// It has asked not to be asked for a read before this.
    rests_until: u64,
    standing: Standing,
    /// The chain goes on without what it was given before this time, so that needs another lead.
    lost_before: u64,
    /// When it was given the youngest envelope that it has had ordered, and the height of that.
    youngest_delivered: (u64, Height),
    /// None until it refuses or fails.
    window: Option<Window>,
    watch: Watch,
    last_upload: Option<u64>,
    /// What it leads now.
    envelopes: u64,
    burden: Burden,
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

impl Directory {
    /// `guesses_ms` stand for the round trips until those are measured.
    pub fn new(home: usize, guesses_ms: impl IntoIterator<Item = u64>) -> Self {
        let record = |round_trip_ms| Record { round_trip_ms, ..Record::default() };
        let records = Vec::from_iter(guesses_ms.into_iter().map(record));
        let nearest_first = Vec::from_iter(0..records.len());
        let mut directory = Self {
            home,
            records,
            nearest_first,
            wariness: Wariness::default(),
            lead_was_passed: false,
            gathering: Gathering::default(),
            pace: Pace::default(),
            rounds: Rounds::default(),
            deliveries: 0,
            line: VecDeque::new(),
            first_looked: 0,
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
        self.sort();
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
        self.records[validator].standing.is_avoided(now)
    }

    pub fn rest(&mut self, validator: usize, pause_ms: u64, now: u64) {
        let until = &mut self.records[validator].rests_until;
        *until = (now + pause_ms.min(LONGEST_REST_MS)).max(*until);
    }

    /// Holds a fault against the validator, in something that it was asked at `asked`.
    pub fn blame(&mut self, validator: usize, fault: Fault, asked: u64, now: u64) {
        let Some(for_ms) = self.records[validator].standing.blame(fault, asked, now) else {
            return;
        };
        tracing::info!(validator, ?fault, for_ms, "avoiding a validator");
        if fault == Fault::Overtaken {
            self.wariness.note_sitting(for_ms, now);
            self.sort();
        }
    }

    /// Call it every [`TICK_MS`](super::TICK_MS), for as long as any delivery is open.
    ///
    /// What has silenced a lead may have silenced its neighbours, and trying them one by one would
    /// take as long again for each. So the client then holds a *roll call*: it pings everybody, and
    /// sends nothing to a validator until that has answered. The nearest are pinged a tick before the verdict,
    /// so that their answers come with it.
    pub fn tick(&mut self, now: u64) -> Tick {
        if self.records.iter_mut().any(|record| record.standing.forget_outpacing(now)) {
            self.sort();
        }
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

    /// Whether one standby is enough for a new envelope with this lead.
    pub(super) fn is_calm_stream(&self, lead: usize, now: u64) -> bool {
        self.gathering.is_streaming()
            && self.records[lead].standing.has_delivered()
            && !self.wariness.is_alert(now)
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
        self.is_silent(lead.validator) || lead.began < self.records[lead.validator].lost_before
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
        if sees_no_chain && youngest_result > record.lost_before {
            record.lost_before = youngest_result;
            self.lead_was_passed |= record.envelopes > u64::from(role == Role::Lead);
        }
        if role == Role::Lead && why.as_ref().is_some_and(|problem| problem.code == Code::Backlog) {
            self.pace.note_strain(now);
        }
        // Only a lead refuses at once. A hold or a failure has lasted as long as the trouble did.
        let is_prompt = role == Role::Lead && why.is_some();
        let took_ms = if is_prompt { now - began } else { record.round_trip_ms };
        record.window = Some(Window::closed(now + pause_ms, took_ms, record.envelopes, why));
    }

    /// A standby says that it has rescued an envelope from the lead. That is known a second before any result.
    pub(super) fn note_rescue(&mut self, lead: &Attempt, rescuer: usize, now: u64) {
        let Record { standing, envelopes, .. } = &self.records[lead.validator];
        // A word is scarce, and after a trial there is nothing to move.
        let is_trial = *envelopes == 1 && self.is_on_trial(lead.validator, now);
        let is_news = !is_trial && !self.is_lost(lead) && !standing.is_paused(now);
        let validators = self.len();
        if is_news && self.records[rescuer].standing.speak(validators, now) {
            self.records[lead.validator].standing.accuse(rescuer, now);
            self.wariness.note_word(now);
            // A lane keeps its order, so if the chain has left out one envelope, it has left out the later ones too.
            let record = &mut self.records[lead.validator];
            if self.rounds.pay_for_move(record.envelopes) {
                record.lost_before = now + 1;
                self.lead_was_passed = true;
            }
        }
    }

    pub(super) fn has_served(&self, lead: usize) -> bool {
        self.records[lead].standing.has_served()
    }

    fn is_on_trial(&self, lead: usize, now: u64) -> bool {
        self.wariness.is_wary(now) && !self.has_served(lead)
    }

    /// The best lead for what is taken from this one. If its word is true it is at work, and if not, nothing is lost.
    pub(super) fn accuser_of(&self, lead: &Attempt) -> Option<usize> {
        self.records[lead.validator].standing.accuser_since(lead.began)
    }

    /// Whether the lead has had a much younger envelope ordered before this one. An honest lane keeps its order.
    pub(super) fn has_passed(&self, lead: &Attempt, block: Ordered) -> bool {
        let (began, height) = self.records[lead.validator].youngest_delivered;
        began >= lead.began + REACH_MS && height < block.height
    }

    /// Notes how long the lead has taken, with the way back. If standbys had to step in, a quicker one may take its place.
    pub(super) fn time(&mut self, lead: &Attempt, block: Ordered, was_rescued: bool, now: u64) {
        let Record { standing, round_trip_ms, .. } = &mut self.records[lead.validator];
        standing.time(lead.began, block.at.saturating_sub(lead.began) + *round_trip_ms / 2);
        if !was_rescued {
            return;
        }
        let rivals = self.nearest_first.iter().filter(|&&it| !self.is_avoided(it, now));
        let least_ms = rivals.filter_map(|&it| self.records[it].standing.mean_delay_ms(now)).min();
        if least_ms.is_some_and(|ms| self.records[lead.validator].standing.compare(ms, now)) {
            tracing::info!(validator = lead.validator, "leaving a lead for a quicker one");
            self.wariness.note_outpacing(now);
            self.sort();
        }
    }

    /// The lead has sat on an envelope.
    pub(super) fn convict(&mut self, lead: &Attempt, now: u64) {
        let Attempt { validator, began, .. } = *lead;
        let has_died = self.is_silent(validator) && self.accuser_of(lead).is_none();
        self.blame(validator, if has_died { Fault::Failed } else { Fault::Overtaken }, began, now);
    }

    /// The lead has kept a result to itself. Standbys cover for that unless they lie too, so one is not enough.
    pub(super) fn note_withheld(&mut self, lead: &Attempt, now: u64) {
        self.blame(lead.validator, Fault::Slow, lead.began, now);
        self.wariness.alert(now);
    }

    /// A result shows that the lead did not sit on an envelope which these standbys claim to have rescued.
    pub(super) fn acquit(&mut self, lead: &Attempt, rescuers: &[Attempt]) {
        rescuers.iter().for_each(|it| self.records[lead.validator].standing.acquit(it.validator));
    }

    /// Who has closed its window by a refusal, and with which.
    pub(super) fn refusals(&self, now: u64) -> impl Iterator<Item = (usize, &Problem)> {
        let windows = self.records.iter().map(|record| record.window.as_ref()).enumerate();
        windows.filter_map(move |(validator, window)| Some((validator, window?.refusal(now)?)))
    }

    /// Chooses a lead for an envelope of `bytes`, which counts against it until it is released. The
    /// lead must have room for the envelopes that are `ahead` in the line too, unless those leave it unclaimed.
    pub(super) fn lead(
        &mut self,
        Terms { bytes, lot, keeps_order, .. }: Terms,
        ahead: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        if self.wariness.lot.is_none() {
            self.wariness.lot = Some(!lot);
            self.sort();
        }
        if ahead == 0 {
            self.first_looked = now;
        }
        let can_lead = |&lead: &usize| {
            let record = &self.records[lead];
            let is_unclaimed = |window: &Window| window.is_unclaimed(self.first_looked, now);
            let ahead = if record.window.as_ref().is_some_and(is_unclaimed) { 0 } else { ahead };
            record.room(now) > ahead && eligible(lead)
        };
        let candidates = self.leads_in_order(now).iter().copied().filter(can_lead);
        let reputable = candidates.clone().filter(|&lead| self.is_reputable(lead, now));
        let is_ready = |&lead: &usize| {
            let Record { standing, envelopes, burden, .. } = &self.records[lead];
            let takes_one =
                standing.is_on_probation() || !keeps_order && self.is_on_trial(lead, now);
            (!takes_one || *envelopes == 0) && (keeps_order || burden.has_room(now))
        };
        let mut ready = reputable.clone().filter(is_ready);
        let weight = |&lead: &usize| self.records[lead].burden.weight(now);
        let suspicion = |&lead: &usize| self.records[lead].standing.last_sitting_ms();
        let spreads = !keeps_order && self.is_burst(now);
        let lead = (if spreads { ready.min_by_key(weight) } else { ready.next() })
            .or_else(|| reputable.min_by_key(weight))
            .or_else(|| candidates.min_by_key(suspicion))?;
        let rate = burden::rate(&self.pace, self.len(), now);
        let record = &mut self.records[lead];
        record.send(now);
        record.envelopes += 1;
        record.burden.add(bytes, rate, now);
        Some(lead)
    }

    fn leads_in_order(&self, now: u64) -> &[usize] {
        self.wariness.order(now).unwrap_or(&self.nearest_first)
    }

    fn is_reputable(&self, lead: usize, now: u64) -> bool {
        !self.is_avoided(lead, now) && !self.records[lead].standing.is_paused(now)
    }

    /// Whether the client sends more than its first choice has room for, so that every uplink should help.
    pub(super) fn is_burst(&self, now: u64) -> bool {
        let is_fit = |&lead: &usize| self.is_reputable(lead, now) && !self.is_silent(lead);
        let first = self.leads_in_order(now).iter().copied().find(is_fit);
        first.is_some_and(|first| !self.records[first].burden.has_room(now))
    }

    pub(super) fn release(&mut self, lead: usize, bytes: u64) {
        self.records[lead].envelopes -= 1;
        self.records[lead].burden.remove(bytes);
    }

    /// The validator has led an envelope without a fault.
    pub(super) fn credit(&mut self, lead: &Attempt, bytes: u64, block: Ordered, now: u64) {
        let record = &mut self.records[lead.validator];
        record.youngest_delivered = record.youngest_delivered.max((lead.began, block.height));
        record.burden.delivered(bytes, now);
        record.standing.credit(lead.began);
    }

    /// Draws from all validators, since all those near a member may be liars. Those that have sat are among them,
    /// for a client that has been led to blame many honest ones would otherwise have only liars left.
    pub(super) fn draw(
        &self,
        lot: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let is_there = |&validator: &usize| !self.is_silent(validator) && eligible(validator);
        let candidates = self.nearest_first.iter().copied().filter(is_there);
        let working = candidates.clone().filter(|&it| !self.records[it].standing.has_failed(now));
        pick(lot, working).or_else(|| pick(lot, candidates))
    }

    /// One whose window is closed is not replaced: if it is overloaded, then so are the others.
    pub(super) fn standby(
        &mut self,
        lot: u64,
        now: u64,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let standby = self.draw(lot, now, eligible)?;
        let record = &mut self.records[standby];
        if record.window.as_ref().is_some_and(|window| window.room(now) == 0) {
            return None;
        }
        record.send(now);
        Some(standby)
    }

    pub(super) fn next_number(&mut self) -> u64 {
        self.deliveries += 1;
        self.deliveries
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
        let Self { nearest_first, records, home, wariness, .. } = self;
        // Ties go by lot, or the members of a region's dead homes would all choose one lane, and make it wait.
        let (first, count) = (wariness.lot.unwrap_or(0) as usize % records.len(), records.len());
        let turn = |place: usize| (place + first) % count;
        nearest_first.sort_by_key(|&it| (it != *home, records[it].round_trip_ms, turn(it)));
        wariness.draw(nearest_first, |place| &records[place].standing);
    }
}

fn pick(lot: u64, mut validators: impl Iterator<Item = usize> + Clone) -> Option<usize> {
    let place = lot.checked_rem(validators.clone().count() as u64)?;
    validators.nth(place as usize)
}
