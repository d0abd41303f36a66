//! The *settler*: an ordinary client that retries due obligations, takes parts and finds rings.
//!
//! The ledger checks every `settle`, and never moves more than is owed. So a settler keeps nothing: it can be
//! killed at any moment, and a rival or a stale plan costs it only the work of a refusal.
//!
//! It lists what is due once, and from then on follows the certified chain (`view`). A *pass* groups all that it
//! may settle (`authority`, `pass`), and each *round* turns the next groups into sets that leave nobody short
//! (`funds`, `trim`) and that pay no member its gains before its losses (`exposure`). Whoever spoils a set is kept
//! out of the next ones (`setbacks`).

mod authority;
mod exposure;
mod funds;
mod pass;
mod setbacks;
#[cfg(test)]
mod tests;
mod trim;
mod view;

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tallyrun_client::{Client, ConfigError, Follower, ReadError, SignError, Signer, Verdict};
use tallyrun_protocol::{
    AccountId, Entry, Outcome, Timestamp, Transaction,
    api::{ListedObligation, ObligationFilter},
};
use tokio::time::{Instant, sleep};

use crate::{
    authority::Authority,
    pass::{Parcel, Pass},
    setbacks::Setbacks,
    view::View,
};

/// The least time between two passes that settle nothing.
const PAUSE: Duration = Duration::from_millis(200);
/// The same after something has failed.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The lists are one validator's word, so another is asked this often.
const SECOND_OPINION: Duration = Duration::from_secs(10);

pub struct Settler {
    pub client: Client,
    /// Members' own keys, or those of venues that members have appointed to settle. The first pays.
    pub keys: Vec<Arc<dyn Signer>>,
    /// How many envelopes it has on their way at once. Each has up to a thousand legs.
    pub envelopes: usize,
    /// How long to wait for a proven answer, before saying what is wrong and trying again.
    pub timeout: Duration,
}

pub enum Event {
    /// It has begun, and may act for so many members.
    Started { members: usize },
    /// A round's results are in.
    Round(Round),
    /// Something has failed that may recover.
    Waiting(String),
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
    Sign(#[from] SignError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("an envelope has no result yet: {0}")]
    NoResult(String),
}

impl Error {
    fn may_pass(&self) -> bool {
        use ReadError::{Refused, TimedOut};
        matches!(
            self,
            Self::Read(Refused(_) | TimedOut(_))
                | Self::Sign(SignError::Signer(_))
                | Self::NoResult(_)
        )
    }
}

impl Settler {
    /// Four MiB of work, which leaves half of the largest block to everybody else.
    pub const DEFAULT_ENVELOPES: usize = 16;
    /// Each signer adds work to each leg, and a full envelope has room for no more.
    pub const MAX_KEYS: usize = 30;

    /// Fails only if waiting cannot help.
    pub async fn run(&self, mut on_event: impl FnMut(Event)) -> Result<Infallible, Error> {
        let mut shift = None;
        loop {
            let step = match &mut shift {
                Some(shift) => Shift::pass(shift, &mut on_event).await,
                None => Shift::begin(self).await.map(|begun| {
                    on_event(Event::Started { members: begun.authority.members() });
                    shift = Some(begun);
                }),
            };
            let Err(error) = step else { continue };
            if !error.may_pass() {
                return Err(error);
            }
            // The blocks that it has yet to see may have been pruned.
            if matches!(error, Error::Read(ReadError::Refused(_))) {
                shift = None;
            }
            on_event(Event::Waiting(error.to_string()));
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    async fn send(&self, parcel: &Parcel) -> Result<Verdict, Error> {
        let entries =
            Vec::from_iter(parcel.iter().map(|set| Entry::new(Transaction::Settle(set.terms()))));
        let keys = Vec::from_iter(self.keys.iter().map(Arc::as_ref));
        let envelope = self.client.sign_with(entries, &keys).await?;
        Ok(self.client.submit(&envelope, self.timeout).await)
    }
}

/// All that a settler has learnt since it began to follow the chain.
struct Shift<'a> {
    settler: &'a Settler,
    follower: Follower,
    /// The time of the last block that it has not seen.
    began: Timestamp,
    view: View,
    authority: Authority,
    setbacks: Setbacks,
    /// How many validators have been asked for the lists, and when the next is to be.
    opinions: usize,
    next_opinion: Instant,
    passes: usize,
}

impl<'a> Shift<'a> {
    async fn begin(settler: &'a Settler) -> Result<Self, Error> {
        let any_account = settler.client.account(AccountId(0), settler.timeout).await?;
        let start = *any_account.proof.checkpoint();
        Ok(Self {
            settler,
            follower: settler.client.follow(start.height + 1, 0),
            began: start.time,
            view: View::after(start.height),
            authority: Authority::read(&settler.client, settler).await?,
            setbacks: Setbacks::default(),
            opinions: 0,
            next_opinion: Instant::now(),
            passes: 0,
        })
    }

    async fn pass(&mut self, on_event: &mut impl FnMut(Event)) -> Result<(), Error> {
        if Instant::now() >= self.next_opinion {
            self.ask_for_the_lists().await?;
        } else if self.view.authority_has_changed {
            self.authority = Authority::read(&self.settler.client, self.settler).await?;
        }
        self.view.authority_has_changed = false;
        self.catch_up().await?;
        let started = Instant::now();
        self.setbacks.forgive(started);
        self.passes += 1;
        let may_settle = |obligation: &_| self.authority.may_settle(obligation);
        let mut pass = Pass::new(&mut self.view, self.passes, may_settle);
        let mut has_settled = false;
        while !pass.is_over() {
            self.read_accounts(&pass).await?;
            let parcels = pass.round(&self.view, &self.setbacks, self.settler.envelopes);
            if !parcels.is_empty() {
                let round = self.deliver(&parcels).await?;
                has_settled |= round.settled_legs > 0;
                on_event(Event::Round(round));
            }
        }
        // A million fails must not keep a core busy all day.
        let rested = Instant::now() + PAUSE.max(started.elapsed());
        while !has_settled && Instant::now() < rested {
            self.follow_one().await?;
        }
        Ok(())
    }

    /// Adds what fell due before it began. Its own validator is the first to be asked.
    async fn ask_for_the_lists(&mut self) -> Result<(), Error> {
        let (started, client) = (Instant::now(), self.settler.client.elsewhere(self.opinions)?);
        self.opinions += 1;
        self.authority = Authority::read(&client, self.settler).await?;
        let mut filter = ObligationFilter { due: Some(true), ..ObligationFilter::default() };
        while self.view.has_room_for_hearsay() {
            let mut page = client.obligations(filter, self.settler.timeout).await?.list;
            page.retain(|listed| listed.obligation.due_since <= Some(self.began));
            page.iter().for_each(|listed| self.view.hear_of(listed.obligation));
            filter.after = page.last().map(|last| last.place);
            if page.len() < ListedObligation::PAGE {
                break;
            }
        }
        self.next_opinion = Instant::now() + SECOND_OPINION.max(10 * started.elapsed());
        Ok(())
    }

    async fn read_accounts(&mut self, pass: &Pass) -> Result<(), Error> {
        let Settler { client, timeout, envelopes, .. } = self.settler;
        let wanted = pass.accounts_to_read(&self.view, *envelopes);
        let mut reads =
            stream::iter(wanted).map(|id| client.account(id, *timeout)).buffer_unordered(256);
        while let Some(read) = reads.try_next().await? {
            self.view.note_account(read.state.id, read.height(), read.state.account);
        }
        Ok(())
    }

    async fn deliver(&mut self, parcels: &[Parcel]) -> Result<Round, Error> {
        let verdicts = try_join_all(parcels.iter().map(|parcel| self.settler.send(parcel))).await?;
        self.view.activity.clear();
        self.catch_up().await?;
        let mut round = Round { due: self.view.due.len(), ..Round::default() };
        for (parcel, verdict) in parcels.iter().zip(verdicts) {
            for (set, outcome) in parcel.iter().zip(outcomes(verdict)?) {
                if outcome == Outcome::Settled {
                    round.settled_legs += set.legs.len();
                    continue;
                }
                round.refused_legs += set.legs.len();
                round.refusal = Some(outcome);
                let culprits = self.view.activity.culprits(set, outcome, &self.authority);
                self.setbacks.note(set, culprits, Instant::now());
                self.view.doubt(set, outcome);
            }
        }
        Ok(round)
    }

    /// Up to the highest block of which it has seen a proof.
    async fn catch_up(&mut self) -> Result<(), Error> {
        let known = self.settler.client.min_height();
        while self.view.height < known {
            self.follow_one().await?;
        }
        Ok(())
    }

    async fn follow_one(&mut self) -> Result<(), Error> {
        let block = self.follower.next_unparsed(self.settler.timeout).await?;
        self.view.observe(block.checkpoint(), block.executed(), block.notices());
        Ok(())
    }
}

fn outcomes(verdict: Verdict) -> Result<Vec<Outcome>, Error> {
    let reason = match verdict {
        Verdict::Certified(certified) => return Ok(certified.result.outcomes),
        Verdict::Expired(_) => return Ok(Vec::new()),
        Verdict::Unknown { refusal, last_failure } => {
            refusal.map(|problem| problem.to_string()).or(last_failure)
        }
    };
    Err(Error::NoResult(reason.unwrap_or("no validator has answered".into())))
}
