//! Whether a validator is still there.
//!
//! A machine that loses power resets no connection, and a lead that is well also says nothing until the
//! chain has moved. So a client pings a validator for as long as that leads an envelope. A client with
//! no envelope on its way sends no ping.
//!
//! The verdict comes quickly, so it will sometimes be wrong. It therefore ends no request and brings no
//! penalty, and the late answer takes it back. It costs one more copy of each envelope that the
//! validator was leading, and the next verdict waits longer.

/// How often a lead is pinged. It adds little to the round trips that a verdict takes, and costs a lead
/// ten small packets a second. Silence is counted in ticks too, since they stretch when it is the
/// client's own process that cannot keep up.
pub const TICK_MS: u64 = 100;
/// TCP sends a lost packet again after a round trip and 200 ms. So a ping that has lost one is answered
/// within two round trips and this, which leaves 50 ms for jitter.
const RESEND_MS: u64 = 250;
/// A path of a few milliseconds, as to a home in the same building, hardly ever loses a packet. So its answers
/// are given only this beyond the round trips, which allows for a busy machine.
const NEAR_MS: u64 = 120;
/// A slow answer is forgotten by this part with each quicker one, so within a few seconds.
const MEMORY_PINGS: u64 = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Presence {
    #[default]
    Present,
    /// Another validator has fallen silent, and this one has yet to show that it has not.
    Called,
    Silent,
}

#[derive(Default)]
pub(super) struct Watch {
    presence: Presence,
    /// When the ping left that has no answer yet, and the ticks since.
    ping: Option<(u64, u64)>,
    /// The longest that an answer has lately taken, which is more than the round trip on a busy line.
    lately_ms: u64,
    /// After a ping has failed, the next waits until this.
    next_ping: u64,
    /// When the last ping left that was answered.
    last_answered: Option<u64>,
}

impl Watch {
    pub(super) fn is_present(&self) -> bool {
        self.presence == Presence::Present
    }

    pub(super) fn is_silent(&self) -> bool {
        self.presence == Presence::Silent
    }

    /// When the ping left that it has yet to answer.
    pub(super) fn asked(&self) -> Option<u64> {
        self.ping.map(|(sent, _)| sent)
    }

    /// Counts a tick, and gives the validator up if its answer is overdue. Returns whether the next tick would.
    pub(super) fn tick(&mut self, round_trip_ms: u64) -> bool {
        let Some((_, ticks)) = &mut self.ping else { return false };
        *ticks += 1;
        let two_trips_ms = 2 * round_trip_ms.max(self.lately_ms);
        let allowed = (two_trips_ms + RESEND_MS.min(NEAR_MS + two_trips_ms)).div_ceil(TICK_MS);
        if *ticks >= allowed {
            self.presence = Presence::Silent;
        }
        *ticks + 1 == allowed
    }

    /// Another has been silent `since` then. One that has answered a later ping has outlived it.
    pub(super) fn call(&mut self, since: u64) {
        if self.is_present() && self.last_answered <= Some(since) {
            self.presence = Presence::Called;
        }
    }

    /// Whether a ping is to leave now.
    pub(super) fn begin_ping(&mut self, is_needed: bool, now: u64) -> bool {
        let is_wanted = is_needed || !self.is_present();
        let leaves = is_wanted && self.ping.is_none() && now >= self.next_ping;
        if leaves {
            self.ping = Some((now, 0));
        }
        leaves
    }

    /// The ping has waited for so long behind the client's own upload, which the validator is taking.
    pub(super) fn held_up(&mut self, waited_ms: u64) {
        self.lately_ms = self.lately_ms.max(waited_ms);
        self.presence = Presence::Present;
    }

    pub(super) fn answered(&mut self, now: u64) {
        self.last_answered = self.asked();
        let took_ms = self.ping.take().map_or(0, |(sent, _)| now - sent);
        self.lately_ms = took_ms.max(self.lately_ms - self.lately_ms.div_ceil(MEMORY_PINGS));
        self.presence = Presence::Present;
    }

    pub(super) fn failed(&mut self, next_ping: u64) {
        (self.presence, self.ping, self.next_ping) = (Presence::Silent, None, next_ping);
    }
}
