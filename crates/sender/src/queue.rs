//! Where entries wait unsigned, in their order and for as long as their caller allows.

mod line;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use tallyrun_client::{Client, Parts, Shares, Signer};
use tallyrun_protocol::{Entry, PartyId};
use tokio::time::Instant;

use self::line::Line;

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

    pub(crate) fn room(&mut self) -> u64 {
        self.line.room(self.client.window(false), self.started.elapsed().as_millis() as u64)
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
