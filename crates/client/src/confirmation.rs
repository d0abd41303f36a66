//! Whether the client may believe the latest epoch that it knows.
//!
//! Keys outlive their epoch, and whoever has collected a quorum of old ones can sign anything for a client
//! that has not heard of the end. So **a client verifies no answer and follows no epoch, unless more than a
//! third of its addresses have confirmed its latest epoch within the last [`PERIOD`].** That epoch's keys are
//! guarded for so long after its end, so until then one validator's proof of a later epoch is enough.
//!
//! Every question has the client [ask around](crate::poll) if that is due, and its answer is held meanwhile.

use std::time::Duration;

use tallyrun_protocol::{Checkpoint, Digest, Epoch, Timestamp};
use tokio::{
    sync::Notify,
    task::AbortHandle,
    time::{Instant, timeout},
};

use crate::{Client, Failure, ReadError, link::Link, locks::Mutex, now, poll::Poll};

const PERIOD: Duration = Duration::from_secs(3_600);
/// A client that is in use renews its confirmation at this age, so that no answer waits for it.
const RENEWAL: Duration = Duration::from_secs(1_800);
/// How often an answer that is held says that the poll is still wanted.
const REMINDER: Duration = Duration::from_secs(1);

/// That a client's addresses have confirmed its latest epoch. A program that starts often can carry it from
/// one start to the next, if it has a clock that never goes back by which to add to the age.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The hash of the addresses and the epochs. It counts for no others.
    pub subject: Digest,
    pub age: Duration,
}

pub(crate) struct Confirmer {
    /// The place of the first URL for each address that is not gone. One that is listed twice has one voice.
    /// The client chooses no other place for anything.
    pub voices: Vec<usize>,
    pub state: Mutex<State>,
    pub changed: Notify,
}

pub(crate) struct State {
    /// When the last poll began that succeeded.
    pub confirmed: Option<Moment>,
    /// The ends of earlier epochs are not in question, since a trusted checkpoint vouches for them.
    pub trusted: Epoch,
    /// How often a checkpoint has been trusted.
    pub generation: u64,
    /// The latest epoch whose end has been shown with a quorum's signatures. That may be a false end, but
    /// only the keys of an epoch that is over sign one.
    pub over: Option<Epoch>,
    /// Over a third of the addresses have shown another end of this epoch than the remembered one.
    pub disputed: Option<Epoch>,
    /// What the poll still lacks.
    pub lack: Option<Failure>,
    /// Whether an answer has had to wait for it.
    pub has_held: bool,
    pub last_wanted: Instant,
    pub poll: Option<AbortHandle>,
}

/// By two clocks, since one can be set back, and the other stops while the machine sleeps.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    wall: Timestamp,
    steady: Instant,
    /// Its age at that reading.
    earlier: Duration,
}

impl Moment {
    pub(crate) fn ago(earlier: Duration) -> Self {
        Self { wall: now(), steady: Instant::now(), earlier }
    }

    fn age(&self) -> Duration {
        let by_wall = Duration::from_millis(now().0.abs_diff(self.wall.0));
        self.earlier.saturating_add(by_wall.max(self.steady.elapsed()))
    }
}

impl State {
    fn new(trusted: Epoch, generation: u64) -> Self {
        Self {
            confirmed: None,
            trusted,
            generation,
            over: None,
            disputed: None,
            lack: None,
            has_held: false,
            last_wanted: Instant::now(),
            poll: None,
        }
    }

    fn age(&self) -> Duration {
        self.confirmed.map_or(Duration::MAX, |moment| moment.age())
    }
}

impl Confirmer {
    pub(crate) fn new(links: &[Link], gone: &[usize], first: Epoch) -> Self {
        let mut voices = Vec::from_iter((0..links.len()).filter(|place| !gone.contains(place)));
        voices.sort_by_key(|&place| links[place].address());
        voices.dedup_by_key(|place| links[*place].address());
        Self { voices, state: State::new(first, 0).into(), changed: Notify::new() }
    }

    /// More than a third of the addresses.
    pub(crate) fn needed(&self) -> usize {
        self.voices.len() / 3 + 1
    }

    /// So many addresses can be waited for, since the rest may all be down.
    pub(crate) fn most(&self) -> usize {
        self.voices.len() - (self.voices.len() - 1) / 3
    }

    /// Forgets all that the addresses have said, since a trusted checkpoint has begun this epoch.
    pub(crate) fn start_from(&self, trusted: Epoch) {
        let mut state = self.state.lock();
        let fresh = State::new(trusted, state.generation + 1);
        let before = std::mem::replace(&mut *state, fresh);
        drop(state);
        before.poll.inspect(AbortHandle::abort);
        self.changed.notify_waiters();
    }

    pub(crate) fn undisputed(&self) -> Result<(), ReadError> {
        self.state.lock().disputed.map_or(Ok(()), |epoch| Err(ReadError::Deceived(epoch)))
    }

    /// Why answers are being held or thrown away, if they are. It is the best reason for a call that ends
    /// without one.
    pub(crate) fn obstacle(&self) -> Option<Failure> {
        let state = self.state.lock();
        let lack = || state.lack.clone().filter(|_| state.has_held && state.age() >= PERIOD);
        state.disputed.map(Failure::Deceived).or_else(lack)
    }
}

impl Client {
    /// Returns once more than a third of the addresses have confirmed the latest epoch within the last hour.
    /// Every call sees to that by itself. One who calls this first knows the present committee and its clock.
    pub async fn ask_around(&self, within: Duration) -> Result<(), ReadError> {
        match timeout(within, self.confirmed()).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(failure)) => Err(ReadError::after(Some(failure))),
            Err(_) => Err(ReadError::after(self.0.confirmer.obstacle())),
        }
    }

    /// The present confirmation, to [resume](Self::resume) with at the next start.
    pub fn confirmation(&self) -> Option<Confirmation> {
        let subject = self.subject();
        let state = self.0.confirmer.state.lock();
        let age = state.age();
        (age < PERIOD && state.disputed.is_none()).then_some(Confirmation { subject, age })
    }

    /// Spares this client its first poll, if it has the same addresses and knows the same epochs as the one
    /// that was confirmed.
    pub fn resume(&self, earlier: Confirmation) {
        if earlier.subject == self.subject() {
            self.0.confirmer.state.lock().confirmed.get_or_insert(Moment::ago(earlier.age));
        }
    }

    fn subject(&self) -> Digest {
        let voices = self.0.confirmer.voices.iter();
        let addresses = Vec::from_iter(voices.map(|&place| self.0.links[place].address()));
        let epochs = self.0.verifier.epochs();
        let last_end = epochs.ends().last().map(Checkpoint::id);
        Digest::of("confirmation", &(epochs.latest().network(), last_end, addresses))
    }

    /// Begins a poll if one is due. Returns whether answers may be verified now.
    pub(crate) fn keep_confirmed(&self) -> Result<bool, Failure> {
        let mut state = self.0.confirmer.state.lock();
        if let Some(epoch) = state.disputed {
            return Err(Failure::Deceived(epoch));
        }
        let age = state.age();
        if age >= RENEWAL {
            state.last_wanted = Instant::now();
            if state.poll.as_ref().is_none_or(AbortHandle::is_finished) {
                state.poll = Some(tokio::spawn(Poll::run(self.clone())).abort_handle());
            }
        }
        Ok(age < PERIOD)
    }

    /// Whatever rests on an epoch's signatures passes here, after it has arrived and before it is verified.
    pub(crate) async fn confirmed(&self) -> Result<(), Failure> {
        if self.keep_confirmed()? {
            return Ok(());
        }
        let confirmer = &self.0.confirmer;
        // Boxed, or every question's future would have room for what few of them do.
        Box::pin(async {
            loop {
                let changed = confirmer.changed.notified();
                if self.keep_confirmed()? {
                    return Ok(());
                }
                confirmer.state.lock().has_held = true;
                timeout(REMINDER, changed).await.ok();
            }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_change_of_a_clock_extends_a_confirmation() {
        let fresh = Moment::ago(Duration::ZERO);
        assert!(fresh.age() < RENEWAL);
        let span_ms = 2 * PERIOD.as_millis() as u64;
        let before_a_sleep = Moment { wall: Timestamp(fresh.wall.0 - span_ms), ..fresh };
        let before_a_setting_back = Moment { wall: fresh.wall + span_ms, ..fresh };
        assert!(before_a_sleep.age() >= PERIOD && before_a_setting_back.age() >= PERIOD);
        tokio::time::advance(PERIOD).await;
        assert!(fresh.age() >= PERIOD);
    }
}
