//! The questions of one read that await their answers, and what their failures come to.
//!
//! A read asks further validators while the first are slow, and a liar can fill its answer up to the
//! limit and then stall. So only so many questions are open at once, which bounds the read's memory.

use std::{
    collections::BTreeMap, future::poll_fn, pin::Pin, sync::atomic::Ordering::Relaxed, task::Poll,
    time::Duration,
};

use tallyrun_protocol::api::{Code, Problem};

use crate::{
    Failure, ReadError,
    client::Shared,
    later_protocol::Undecoded,
    policy::{Fault, commonest},
    read::patience,
};

pub(crate) struct OpenQuestions<'a, F> {
    shared: &'a Shared,
    /// The oldest first.
    open: Vec<(Asked, Pin<Box<F>>)>,
    most: usize,
    /// They have refused for good.
    refusals: BTreeMap<usize, Problem>,
    /// They do not know the reader's key. Each may only be behind, and is asked again, unless all refuse.
    forbidding: BTreeMap<usize, Problem>,
    undecoded: Undecoded,
    last_failure: Option<Failure>,
    is_settled: bool,
}

impl<F> Drop for OpenQuestions<'_, F> {
    fn drop(&mut self) {
        if !self.is_settled {
            self.shared.read_was_cut_short.store(true, Relaxed);
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub validator: usize,
    line: usize,
    pub at_ms: u64,
}

impl<'a, T, F: Future<Output = Result<T, Failure>>> OpenQuestions<'a, F> {
    /// `most` is at least 2.
    pub(crate) fn new(shared: &'a Shared, most: usize) -> Self {
        Self {
            shared,
            open: Vec::new(),
            most,
            refusals: BTreeMap::new(),
            forbidding: BTreeMap::new(),
            undecoded: Undecoded::default(),
            last_failure: None,
            is_settled: false,
        }
    }

    /// How long the first question stays the only one. A caller that cancels its calls has not said how long
    /// they last, so after one that came to nothing, the next asks a second validator at once.
    pub(crate) fn first_patience(&self, within: Duration) -> Duration {
        let was_cut_short = self.shared.read_was_cut_short.swap(false, Relaxed);
        if was_cut_short { Duration::ZERO } else { patience(within) }
    }

    /// The read has its answer.
    pub(crate) fn settle(mut self) {
        self.is_settled = true;
        self.undecoded.blame(self.shared);
    }

    /// Whether it would only give the same useless answer again.
    pub(crate) fn has_refused(&self, validator: usize) -> bool {
        self.refusals.contains_key(&validator) || self.undecoded.has(validator)
    }

    pub(crate) fn may_ask(&self, validator: usize) -> bool {
        !self.has_refused(validator)
            && self.open.iter().all(|(asked, _)| asked.validator != validator)
    }

    /// The validator on which the next question would hang up.
    pub(crate) fn in_the_way(&self) -> Option<usize> {
        (self.open.len() == self.most).then(|| self.open[1].0.validator)
    }

    /// Without room, this hangs up on the second oldest, and returns its validator. The oldest keeps
    /// its whole time, so that a long answer on a slow line does arrive in the end.
    pub(crate) fn put(&mut self, validator: usize, question: F) -> Option<usize> {
        let dropped = (self.open.len() == self.most).then(|| self.open.remove(1).0.validator);
        let line = self.shared.links.line_of(validator);
        self.open.push((Asked { validator, line, at_ms: self.shared.ms() }, Box::pin(question)));
        dropped
    }

    /// The next answer, which is none if its validator failed. It is an error once all have refused for
    /// good. It waits for ever while no question is open, and can be cancelled.
    pub(crate) async fn answer(&mut self) -> Result<(Asked, Option<T>), ReadError> {
        let (asked, answer) = poll_fn(|context| {
            for place in 0..self.open.len() {
                if let Poll::Ready(answer) = self.open[place].1.as_mut().poll(context) {
                    return Poll::Ready((self.open.remove(place).0, answer));
                }
            }
            Poll::Pending
        })
        .await;
        self.forbidding.remove(&asked.validator);
        let failure = match answer {
            Ok(answer) => return Ok((asked, Some(answer))),
            Err(failure) => self.last_failure.insert(failure),
        };
        self.shared.links.lines[asked.line].note(failure);
        let is_final = self.undecoded.is_final(self.shared, asked.validator, failure);
        let (mut directory, now) = (self.shared.directory.lock(), self.shared.ms());
        match failure {
            Failure::Deceived(epoch) => return Err(ReadError::Deceived(*epoch)),
            Failure::LaterProtocol(later) if is_final => {
                return Err(ReadError::LaterProtocol(*later));
            }
            Failure::LaterProtocol(_) => {}
            Failure::Refused(problem) => {
                if let Some(pause_ms) = problem.retry_after_ms {
                    directory.rest(asked.validator, pause_ms, now);
                    if problem.code == Code::Forbidden {
                        self.forbidding.insert(asked.validator, problem.clone());
                    }
                } else {
                    self.refusals.insert(asked.validator, problem.clone());
                }
                let refuses =
                    |it| self.refusals.contains_key(&it) || self.forbidding.contains_key(&it);
                if self.shared.confirmer.voices.iter().copied().all(refuses) {
                    let reason = commonest(self.refusals.values().chain(self.forbidding.values()));
                    return Err(ReadError::Refused(reason.expect("one has refused")));
                }
            }
            _ => directory.blame(asked.validator, Fault::Failed, asked.at_ms, now),
        }
        Ok((asked, None))
    }

    /// Those who have refused are not asked again, so the last failure is that of whoever is down. If over
    /// a third have refused, theirs is the better reason.
    pub(crate) fn timed_out(mut self) -> ReadError {
        let are_many = 3 * self.refusals.len() > self.shared.confirmer.voices.len();
        let refusal = commonest(self.refusals.values()).filter(|_| are_many).map(Failure::Refused);
        ReadError::after(self.shared.explain(refusal.or(self.last_failure.take())))
    }
}
