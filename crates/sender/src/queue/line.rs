//! The queue itself. It has no clock and no client, so that it can be tested alone.

use std::{collections::VecDeque, time::Duration};

use tallyrun_client::{policy::Window, work_of};
use tallyrun_protocol::Entry;

use super::{Patience, REVIEW, TurnedBack};
use crate::ration::{Backlog, Ration, is_rationed};

/// What may be let out at once: the work of so long a time, or of the time since the last look, and so much more.
const BURST_MS: f64 = 40.0;
const LEAST_BURST: f64 = 1_024.0;

pub(super) struct Waiting<T> {
    pub item: T,
    pub work: u64,
    pub since: u64,
    may_turn_back: bool,
}

impl<T: AsRef<[Entry]>> Waiting<T> {
    fn is_rationed(&self) -> bool {
        self.may_turn_back && is_rationed(self.item.as_ref())
    }
}

pub(super) struct Line<T> {
    longest_ms: u64,
    pub ration: Option<Ration>,
    pub waiting: VecDeque<Waiting<T>>,
    pub work: u64,
    pub turned_back: Vec<(T, TurnedBack)>,
    pub reviewed: u64,
    /// The work that may be let out now, and when that was worked out.
    allowance: f64,
    looked: u64,
}

impl<T: AsRef<[Entry]>> Line<T> {
    pub(super) fn new(patience: Patience) -> Self {
        let ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        Self {
            longest_ms: patience.longest.map_or(u64::MAX, ms),
            ration: patience.in_overload().map(ms).map(Ration::new),
            waiting: VecDeque::new(),
            work: 0,
            turned_back: Vec::new(),
            reviewed: 0,
            allowance: 0.0,
            looked: 0,
        }
    }

    pub(super) fn add(&mut self, item: T, may_turn_back: bool, now: u64) {
        if let Some(ration) = &mut self.ration {
            ration.count(item.as_ref(), may_turn_back && is_rationed(item.as_ref()));
        }
        self.join(Waiting { work: work_of(item.as_ref()), item, since: now, may_turn_back });
    }

    fn join(&mut self, waiting: Waiting<T>) {
        let ration = self.ration.as_mut().filter(|_| waiting.is_rationed());
        if let Some(Err(why)) = ration.map(|ration| ration.choose(waiting.item.as_ref())) {
            return self.turned_back.push((waiting.item, why));
        }
        self.work += waiting.work;
        self.waiting.push_back(waiting);
    }

    /// Results come a block at a time, and so does room in the window. If all that were signed at once, it would go to
    /// one lead in one large envelope, which holds a narrow line for seconds. So it is let out evenly.
    pub(super) fn room(&mut self, window: Option<Window>, now: u64) -> u64 {
        let passed_ms = (now - std::mem::replace(&mut self.looked, now)) as f64;
        let Some(window) = window else { return u64::MAX };
        let rate = window.filling_rate();
        let most = rate * passed_ms.max(BURST_MS) + LEAST_BURST;
        self.allowance = (self.allowance.max(-most) + rate * passed_ms).min(most);
        let room = if self.ration.is_some() { window.room_with_slack() } else { window.room() };
        room.min(self.allowance as u64)
    }

    pub(super) fn pop(&mut self) -> Option<Waiting<T>> {
        let waiting = self.waiting.pop_front()?;
        self.work -= waiting.work;
        self.allowance -= waiting.work as f64;
        Some(waiting)
    }

    pub(super) fn is_rationed(&self) -> bool {
        self.ration.as_ref().is_some_and(|ration| ration.longest_wait_ms().is_some())
    }

    pub(super) fn review(&mut self, window: Option<Window>, now: u64) {
        let passed_ms = now - std::mem::replace(&mut self.reviewed, now);
        let Some(ration) = &mut self.ration else { return };
        let longest_wait_ms = self.waiting.front().map_or(0, |first| now - first.since);
        let backlog = Backlog { work: self.work, longest_wait_ms };
        let begins = ration.follow(window, backlog, passed_ms, now);
        if let Some(longest_ms) = ration.longest_wait_ms() {
            self.turn_back_after(longest_ms, Waiting::is_rationed, TurnedBack::Overload, now);
        }
        self.turn_back_after(self.longest_ms, |it| it.may_turn_back, TurnedBack::Waited, now);
        if begins {
            self.work = 0;
            std::mem::take(&mut self.waiting).into_iter().for_each(|waiting| self.join(waiting));
        }
    }

    /// An entry that has not been through a review has not been seen to wait, however short the patience.
    fn turn_back_after(
        &mut self,
        longest_ms: u64,
        applies: fn(&Waiting<T>) -> bool,
        why: TurnedBack,
        now: u64,
    ) {
        let longest_ms = longest_ms.max(REVIEW.as_millis() as u64);
        let overdue = self.waiting.partition_point(|waiting| now - waiting.since > longest_ms);
        let mut kept = Vec::new();
        for waiting in self.waiting.drain(..overdue) {
            if applies(&waiting) {
                self.work -= waiting.work;
                self.turned_back.push((waiting.item, why));
            } else {
                kept.push(waiting);
            }
        }
        kept.into_iter().rev().for_each(|waiting| self.waiting.push_front(waiting));
    }
}
