//! Lets the inquiries about expired envelopes take turns, first come first served, at the policy's pace.

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::policy::Pace;

#[derive(Default)]
pub(crate) struct Turns {
    pace: Mutex<Pace>,
    /// Held by the first in line.
    door: tokio::sync::Mutex<()>,
    changed: Notify,
    /// Held by the one in line that asks for its result meanwhile.
    pub glance: tokio::sync::Mutex<()>,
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
    pub(crate) fn end(self) {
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
