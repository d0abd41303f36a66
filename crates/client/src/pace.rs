//! When an answer is overdue, and how long to wait before trying again.
//!
//! A second copy of an envelope costs every validator nearly as much as the first. So a validator is
//! given up on only when the chain has moved on without the envelope, by the word of a *witness*.

use std::{future::pending, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyrun_protocol::{Height, Timestamp, api::Status};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{Client, latest::Latest, roster::Fault};

/// What a network that spans the globe takes.
const FIRST_LAG: Duration = Duration::from_millis(300);
/// From making a block to its certified results usually takes less, even with liars.
const HEALTHY_FINISH: Duration = Duration::from_millis(900);
/// So much more than that is not explained by a far standby or a few lost views.
const OVERLOAD: Duration = Duration::from_millis(200);
/// These two limit how long a validator can teach its members to wait, by being slow.
const GROWTH_PER_SECOND: Duration = Duration::from_millis(100);
const MOST_LAG: Duration = Duration::from_secs(2);
/// How much more than the usual lag an honest validator may need.
const SLACK: Duration = Duration::from_millis(550);
/// How long a suspect on trial has the envelope to itself.
pub(crate) const HEAD_START: Duration = Duration::from_millis(500);
/// A block within this much of the usual lag is too early for the copy sent after the head start.
const TRIAL_SLACK: Duration = Duration::from_millis(350);
/// How often to ask a witness, however many envelopes want to know.
const WITNESS_PERIOD: Duration = Duration::from_millis(200);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);
/// How many envelopes listen to witnesses at once. The oldest do, and their verdict moves the rest
/// unless the network is overloaded.
const LISTENERS: usize = 128;
/// Evidence that takes longer to come shows that the chain has stalled.
const PROMPT_EVIDENCE: Duration = Duration::from_millis(700);
const MOST_GRACE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Committed,
    Certified,
}

impl Stage {
    /// How long after a block is made to begin asking whether it has reached this stage. It is
    /// early enough to have a connection by the time that it has.
    fn soonest(self) -> Duration {
        Duration::from_millis(match self {
            Self::Committed => 450,
            Self::Certified => 750,
        })
    }

    /// How long the accused has to catch up with a witness that took this long to see the block.
    fn grace(self, waited: Duration) -> Duration {
        match self {
            // The longer the chain has stalled, the further apart validators come out of it.
            Self::Committed => waited.saturating_sub(PROMPT_EVIDENCE).min(MOST_GRACE),
            // If the receipt was late, that block may be the envelope's own.
            Self::Certified => MOST_GRACE,
        }
    }

    /// A validator gives a receipt once it has executed the block.
    fn height(self, status: &Status) -> Height {
        match self {
            Self::Committed => status.executed,
            Self::Certified => status.certified,
        }
    }
}

pub(crate) struct Pace {
    /// From sending an envelope to the certified time of the block that orders it.
    lag: Mutex<Estimate>,
    /// From then until the result is here.
    finish: Mutex<Estimate>,
    /// Each validator's last word on the chain, and when it was asked for.
    witnessed: Vec<Latest<(Option<Status>, Instant)>>,
    listeners: Semaphore,
}

/// An average that falls quickly and rises slowly.
struct Estimate {
    usual: Duration,
    /// The most that it may grow to, and when that was set.
    ceiling: (Duration, Instant),
}

impl Estimate {
    fn new(usual: Duration) -> Self {
        Self { usual, ceiling: (usual, Instant::now()) }
    }

    fn learn(&mut self, sample: Duration) {
        let Self { usual, ceiling: (most, set) } = self;
        if set.elapsed() >= Duration::from_secs(1) {
            (*most, *set) = ((*usual + GROWTH_PER_SECOND).min(MOST_LAG), Instant::now());
        }
        *usual = ((*usual * 15 + sample) / 16).min(*most);
    }
}

impl Pace {
    pub fn new(validators: usize) -> Self {
        Self {
            lag: Mutex::new(Estimate::new(FIRST_LAG)),
            finish: Mutex::new(Estimate::new(HEALTHY_FINISH)),
            witnessed: (0..validators).map(|_| Latest::new()).collect(),
            listeners: Semaphore::new(LISTENERS),
        }
    }

    /// An envelope's result has come, `wait` after it was sent. Its block was made after `lag`.
    pub fn learn(&self, lag: Duration, wait: Duration) {
        self.lag.lock().learn(lag);
        self.finish.lock().learn(wait.saturating_sub(lag));
    }

    pub fn is_prompt(&self, lag: Duration) -> bool {
        lag <= self.lag.lock().usual + TRIAL_SLACK
    }

    /// A validator that holds results back can make it seem so.
    pub fn is_overloaded(&self) -> bool {
        self.strain() > OVERLOAD
    }

    /// The longest lag that an honest validator may seem to have. Under strain it may execute a
    /// block long after the quickest witness does.
    fn allowed(&self) -> Duration {
        let strain = self.strain();
        (self.lag.lock().usual + 2 * strain).min(MOST_LAG) + SLACK
    }

    /// Liars mostly delay an envelope before it is in a block. Overload delays it afterwards too.
    fn strain(&self) -> Duration {
        self.finish.lock().usual.saturating_sub(HEALTHY_FINISH)
    }
}

impl Client {
    /// Completes when an envelope given to `validator` at `sent` should have reached `stage`, with
    /// what to hold against it. Each `round` of moves that did not help doubles the wait.
    pub(crate) async fn overdue(
        &self,
        validator: usize,
        sent: Instant,
        stage: Stage,
        round: u32,
    ) -> Fault {
        let allowed = self.0.pace.allowed() * (1 << round.min(3));
        let patience = allowed + stage.soonest();
        sleep_until(sent + patience).await;

        let (doubted, due) = (Instant::now(), time_of(sent) + allowed.as_millis() as u64);
        let evidence = async {
            // With nobody else to ask, only time can tell.
            if self.0.links.len() == 1 {
                pending::<()>().await;
            }
            let _turn = self.0.pace.listeners.acquire().await;
            let witnesses = self.0.roster.standbys(validator).into_iter();
            FuturesUnordered::from_iter(witnesses.map(|it| self.moves_on(it, due, stage)))
                .next()
                .await
        };
        // The witnesses and this machine's clock may all be wrong, so they only buy time.
        if timeout(3 * patience, Box::pin(evidence)).await.is_err() {
            return Fault::Silent;
        }
        sleep(stage.grace(doubted.elapsed())).await;
        Fault::Overdue
    }

    /// Completes when the witness says that a block made at `due` or later has reached `stage`.
    async fn moves_on(&self, witness: usize, due: Timestamp, stage: Stage) {
        let mut late_block = None;
        loop {
            let is_fresh = |(_, asked): &(_, Instant)| asked.elapsed() < WITNESS_PERIOD;
            let ask = || async {
                let asked = Instant::now();
                (self.status(witness, WITNESS_TIMEOUT).await.ok(), asked)
            };
            let (status, asked) = self.0.pace.witnessed[witness].get(is_fresh, ask).await;
            if let Some(status) = status.filter(|status| status.time >= due)
                && stage.height(&status) >= *late_block.get_or_insert(status.committed)
            {
                return;
            }
            sleep_until(asked + WITNESS_PERIOD).await;
        }
    }
}

/// What this machine's clock said at that moment.
pub(crate) fn time_of(moment: Instant) -> Timestamp {
    Timestamp(crate::now().0.saturating_sub(moment.elapsed().as_millis() as u64))
}

/// The pause after this many failures: none after the first, as another validator may well do
/// better, and then doubling up to about a second.
pub(crate) fn backoff(failures: u32) -> Duration {
    let Some(doublings) = failures.checked_sub(2) else { return Duration::ZERO };
    let ms = 20 << doublings.min(5);
    Duration::from_millis(rand::random_range(ms / 2..ms * 3 / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Forty results a second, each ordered in the usual time.
    async fn hear_results(pace: &Pace, seconds: u32, finish_ms: u64) {
        for _ in 0..40 * seconds {
            tokio::time::advance(Duration::from_millis(25)).await;
            pace.learn(FIRST_LAG, FIRST_LAG + Duration::from_millis(finish_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_network_that_is_slow_to_finish_blocks_gets_more_time_for_as_long_as_it_is() {
        let (pace, healthy) = (Pace::new(4), FIRST_LAG + SLACK);
        hear_results(&pace, 5, 750).await;
        hear_results(&pace, 1, 2_000).await;
        assert!(pace.allowed() <= healthy + GROWTH_PER_SECOND && !pace.is_overloaded());

        hear_results(&pace, 30, 9_000).await;
        assert_eq!((pace.allowed(), pace.is_overloaded()), (MOST_LAG + SLACK, true));

        hear_results(&pace, 1, 750).await;
        assert_eq!((pace.allowed(), pace.is_overloaded()), (healthy, false));
    }
}
