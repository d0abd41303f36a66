//! The *settler*: an ordinary client that retries due obligations, takes parts and finds rings.
//!
//! The ledger checks every `settle`, and never moves more than is owed. So a settler keeps nothing: it can be
//! killed at any moment, and a rival or a stale plan costs it only the work of a refusal.
//!
//! It has validators agree once on what is due, and from then on follows the certified chain (`shift`, `view`,
//! `accounts`). A *pass* groups all that it may settle (`authority`, `pass`, `groups`, `rings`), less the nets that
//! are better left out (`rationing`). Each *round* turns the next groups into sets that leave nobody short (`funds`,
//! `service`, `trim`), whatever becomes of those that are still `underway` (`claims`, `window`). The room on a line
//! is one more balance (`lines`), and the nets of two members that no line binds settle all or none (`ties`).
//! Whoever spoils a set is kept out of the next ones (`setbacks`), and nobody gets all of the day's work (`budget`).

mod accounts;
mod authority;
mod budget;
mod claims;
mod funds;
mod groups;
mod lines;
mod pass;
mod queues;
mod rationing;
mod rings;
mod service;
mod setbacks;
mod shift;
#[cfg(test)]
mod tests;
mod ties;
mod trim;
mod underway;
mod view;
mod window;

use std::{convert::Infallible, sync::Arc, time::Duration};

use tallyrun_client::{AgreementError, Client, Failure, ReadError, SignError, Signer};
use tallyrun_protocol::{Height, Outcome, PartyId, Timestamp, api::Code};
use tokio::time::sleep;

use crate::shift::Shift;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Settler {
    pub client: Client,
    /// Members' own keys, or those of venues that members have appointed to settle. The first that is
    /// in force pays.
    pub keys: Vec<Arc<dyn Signer>>,
    /// The members whose gains may be paid before their losses although no line binds them, such as a house.
    pub trusted: Vec<PartyId>,
    /// The most envelopes that it has on their way at once. Most have up to 240 legs.
    pub envelopes: usize,
    /// How long to wait for a proven answer, before saying what is wrong and trying again.
    pub timeout: Duration,
}

pub enum Event {
    /// It has begun, and may act for so many members.
    Started { members: usize },
    /// It has seen this block, after which so many obligations are due.
    Followed { height: Height, time: Timestamp, due: usize },
    /// A block has results of its envelopes.
    Round(Round),
    /// Something has failed that may recover.
    Waiting(String),
    /// It goes on, but leaves something out, and its operator may have to act.
    Warning(String),
}

#[derive(Clone, Debug, Default)]
pub struct Round {
    pub settled_legs: usize,
    pub refused_legs: usize,
    /// The outcome of the last refusal.
    pub refusal: Option<Outcome>,
    /// How many obligations are still due, whoever may settle them.
    pub due: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Agreement(#[from] AgreementError),
    #[error(transparent)]
    Sign(#[from] SignError),
    #[error("an envelope has no result yet: {0}")]
    NoResult(String),
}

/// While a validator is down, the others' refusals end in a timeout.
fn refusal(error: &ReadError) -> Option<Code> {
    match error {
        ReadError::Refused(problem) | ReadError::TimedOut(Some(Failure::Refused(problem))) => {
            Some(problem.code)
        }
        _ => None,
    }
}

impl Error {
    /// Whether validators do not take the client's passes, as when their key has been replaced.
    pub fn is_forbidden(&self) -> bool {
        self.refusal() == Some(Code::Forbidden)
    }

    fn refusal(&self) -> Option<Code> {
        match self {
            Self::Read(error) | Self::Agreement(AgreementError::Read(error)) => refusal(error),
            Self::Agreement(AgreementError::NotReached {
                last: Some(Failure::Refused(problem)),
                ..
            }) => Some(problem.code),
            _ => None,
        }
    }

    fn may_pass(&self) -> bool {
        use ReadError::{Refused, TimedOut};
        !self.is_forbidden()
            && matches!(
                self,
                Self::Read(Refused(_) | TimedOut(_))
                    | Self::Agreement(
                        AgreementError::NotReached { .. }
                            | AgreementError::Read(Refused(_) | TimedOut(_))
                    )
                    | Self::Sign(SignError::Signer(_))
                    | Self::NoResult(_)
            )
    }
}

impl Settler {
    /// That is about 100,000 legs a second, or half of what blocks between continents can hold.
    pub const DEFAULT_ENVELOPES: usize = 448;
    /// Each signer adds work to each leg, and a full envelope has room for no more.
    pub const MAX_KEYS: usize = 30;

    /// Fails only if waiting cannot help, or if [another key](Error::is_forbidden) should read.
    pub async fn run(&self, mut on_event: impl FnMut(Event)) -> Result<Infallible, Error> {
        let mut shift = None;
        loop {
            let step = match &mut shift {
                Some(shift) => Shift::pass(shift, &mut on_event).await,
                None => Shift::begin(self, &mut on_event).await.map(|begun| shift = Some(begun)),
            };
            let Err(error) = step else { continue };
            if !error.may_pass() {
                return Err(error);
            }
            // The blocks that it has yet to see may have been pruned.
            if matches!(error, Error::Read(ReadError::Refused(_)))
                || error.refusal() == Some(Code::Pruned)
            {
                shift = None;
            }
            on_event(Event::Waiting(error.to_string()));
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}
