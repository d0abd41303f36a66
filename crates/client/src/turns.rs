//! Lets the inquiries about expired envelopes take turns, first come first served, at the policy's pace.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use crate::policy::Pace;

/// The time between two canvasses. They then make about as many requests as 64 rounds on a stalled chain.
const CANVASS_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Turns {
    pace: Mutex<Pace>,
    /// Held by the first in line.
    door: tokio::sync::Mutex<()>,
    changed: Notify,
    /// Held by the one in line that asks for its result meanwhile.
    pub glance: tokio::sync::Mutex<()>,
    /// Whether no more than f validators had stated the expiry when the last round ended.
    is_stalled: watch::Sender<bool>,
    /// Held by the next to canvass.
    canvass: tokio::sync::Mutex<()>,
}

/// One round's place in line, and then among those that are open.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    has_begun: bool,
    /// The prompt answers that it lacks to be prompt itself.
    lacks: usize,
}

impl Turns {
    /// The round is prompt with `enough` prompt answers.
    pub(crate) async fn take(&self, enough: usize) -> Turn<'_> {
        self.pace.lock().join();
        let mut turn = Turn { turns: self, has_begun: false, lacks: enough };
        self.changed.notify_one();
        let _door = self.door.lock().await;
        while !self.pace.lock().begin() {
            self.changed.notified().await;
        }
        turn.has_begun = true;
        turn
    }

    /// Waits until one in line may ask all validators for its result. That is only while the chain seems to
    /// stand still, since the line moves otherwise, and validators may have no time to spare.
    pub(crate) async fn wait_to_canvass(&self) {
        let _next = self.canvass.lock().await;
        sleep(CANVASS_PERIOD).await;
        self.is_stalled.subscribe().wait_for(|&is_stalled| is_stalled).await.ok();
    }
}

impl Turn<'_> {
    pub(crate) fn answered_promptly(&mut self, is_result: bool) {
        if self.lacks > 0 {
            self.lacks = if is_result { 0 } else { self.lacks - 1 };
            if self.lacks == 0 {
                self.turns.pace.lock().prompt();
                self.turns.changed.notify_one();
            }
        }
    }

    /// Everybody has been asked who had to be. A round that is cut short says nothing of the pace.
    pub(crate) fn end(self, is_stalled: bool) {
        self.turns.is_stalled.send_replace(is_stalled);
        if self.lacks > 0 {
            self.turns.pace.lock().slow();
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.pace.lock().leave(self.has_begun);
        self.turns.changed.notify_one();
    }
}
