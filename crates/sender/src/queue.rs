//! Where entries wait unsigned, in their order and for as long as their caller allows.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tallyrun_client::{Client, Parts, Shares, Signer, policy::Window, work_of};
use tallyrun_protocol::{Entry, PartyId};
use tokio::time::Instant;

use crate::ration::{Backlog, Ration, is_rationed};

/// How often those that wait are looked at.
pub(crate) const REVIEW: Duration = Duration::from_millis(100);

/// How long an entry may wait unsigned. By default it waits until the network has room, and none is turned back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Patience {
    /// Whatever holds it up, be it a burst, an outage or an overload.
    pub longest: Option<Duration>,
    /// In an overload that lasts, if that is to be less. What could not be signed within this time is turned back at
    /// once, and chosen so that both sides of a trade choose alike.
    pub in_overload: Option<Duration>,
}

impl Patience {
    fn in_overload(self) -> Option<Duration> {
        self.in_overload.into_iter().chain(self.longest).min()
    }
}

/// Why entries were not signed. Nothing has left, so it is safe to offer them again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TurnedBack {
    #[error("turned back unsigned: the network has had no room for as long as the caller allows")]
    Waited,
    #[error("turned back unsigned: the network is overloaded")]
    Overload,
    #[error(
        "turned back unsigned: the counterparty, party {0}, is overloaded and does not sign its side"
    )]
    Counterparty(PartyId),
}

struct Waiting<T> {
    item: T,
    work: u64,
    since: u64,
    may_turn_back: bool,
}

impl<T: AsRef<[Entry]>> Waiting<T> {
    fn is_rationed(&self) -> bool {
        self.may_turn_back && is_rationed(self.item.as_ref())
    }
}

/// It has no clock and no client, so that it can be tested alone.
struct Line<T> {
    longest_ms: u64,
    ration: Option<Ration>,
    waiting: VecDeque<Waiting<T>>,
    work: u64,
    turned_back: Vec<(T, TurnedBack)>,
    reviewed: u64,
}

impl<T: AsRef<[Entry]>> Line<T> {
    fn new(patience: Patience) -> Self {
        let ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        Self {
            longest_ms: patience.longest.map_or(u64::MAX, ms),
            ration: patience.in_overload().map(ms).map(Ration::new),
            waiting: VecDeque::new(),
            work: 0,
            turned_back: Vec::new(),
            reviewed: 0,
        }
    }

    fn add(&mut self, item: T, may_turn_back: bool, now: u64) {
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

    fn pop(&mut self) -> Option<Waiting<T>> {
        self.waiting.pop_front().inspect(|waiting| self.work -= waiting.work)
    }

    fn is_rationed(&self) -> bool {
        self.ration.as_ref().is_some_and(|ration| ration.longest_wait_ms().is_some())
    }

    fn review(&mut self, window: Option<Window>, now: u64) {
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

/// Each item is a group of entries that are signed together or not at all.
pub(crate) struct Queue<T> {
    line: Line<T>,
    client: Client,
    shares: Shares,
    started: Instant,
}

impl<T: AsRef<[Entry]>> Queue<T> {
    pub(crate) fn new(client: Client, patience: Patience) -> Self {
        let shares = Shares::new(client.clone());
        Self { line: Line::new(patience), client, shares, started: Instant::now() }
    }

    /// It must run for as long as the queue is used. It ends at once if nothing is ever turned back.
    pub(crate) fn exchange_shares(
        &self,
        signer: Option<Arc<dyn Signer>>,
    ) -> impl Future<Output = ()> + Send + use<T> {
        let shares = self.line.ration.is_some().then(|| self.shares.clone());
        async move {
            if let Some(shares) = shares {
                shares.exchange(signer).await;
            }
        }
    }

    pub(crate) fn extend(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut may_turn_back: impl FnMut(&T) -> bool,
    ) {
        let now = self.review();
        for item in items {
            let may_turn_back = may_turn_back(&item);
            self.line.add(item, may_turn_back, now);
        }
    }

    pub(crate) fn room(&self) -> u64 {
        self.client.window(false).map_or(u64::MAX, |window| window.room())
    }

    pub(crate) fn first(&self) -> Option<&T> {
        self.line.waiting.front().map(|waiting| &waiting.item)
    }

    /// With its work.
    pub(crate) fn pop(&mut self) -> Option<(T, u64)> {
        self.line.pop().map(|waiting| (waiting.item, waiting.work))
    }

    /// Call it at least every [`REVIEW`] while any wait.
    pub(crate) fn turned_back(&mut self) -> Vec<(T, TurnedBack)> {
        self.review();
        std::mem::take(&mut self.line.turned_back)
    }

    /// Returns the time.
    fn review(&mut self) -> u64 {
        let now = self.started.elapsed().as_millis() as u64;
        if self.line.ration.is_some() && now >= self.line.reviewed + REVIEW.as_millis() as u64 {
            let window = self.client.window(self.line.is_rationed());
            self.line.review(window, now);
            let ration = self.line.ration.as_mut().expect("it was there");
            let others = self.shares.swap(ration.part(), std::mem::take(&mut ration.has_traded));
            // On a network with room, a counterparty's word must not make this member fail its trades.
            ration.others = if self.client.sees_shortage() { others } else { Parts::new() };
        }
        now
    }
}
