//! When an answer is overdue, and how long to wait before trying again.
//!
//! A second copy of an envelope costs every validator as much as the first. So a validator is given
//! up on only when it is slower than usual *and* the chain has moved on without the envelope.

use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tallyrun_protocol::Timestamp;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Client, latest::Latest};

const MARGIN: Duration = Duration::from_millis(300);
const LEAST_PATIENCE: Duration = Duration::from_millis(750);
/// Or a validator could teach its members to wait for ever, by slowing down a little at a time.
const MOST_PATIENCE: Duration = Duration::from_secs(5);
/// How often to ask whether the chain is moving, however many envelopes want to know.
const WITNESS_PERIOD: Duration = Duration::from_millis(200);
const WITNESS_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Committed,
    Certified,
}

pub(crate) struct Pace {
    usual: Mutex<[Estimate; 2]>,
    /// The time of the last committed block by one validator's word, and when it was given.
    witnessed: Latest<(Timestamp, Instant)>,
}

/// A moving mean and deviation, as TCP keeps for its round trips.
#[derive(Clone, Copy)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

impl Estimate {
    fn patience(self) -> Duration {
        (self.mean + 4 * self.deviation + MARGIN).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

impl Pace {
    /// Starts from what a network that spans the globe takes.
    pub fn new() -> Self {
        let guess = |ms| Estimate {
            mean: Duration::from_millis(ms),
            deviation: Duration::from_millis(100),
        };
        Self { usual: Mutex::new([guess(1_000), guess(1_400)]), witnessed: Latest::new() }
    }

    pub fn learn(&self, stage: Stage, took: Duration) {
        let took = took.min(MOST_PATIENCE);
        let Estimate { mean, deviation } = &mut self.usual.lock()[stage as usize];
        *deviation = (*deviation * 31 + mean.abs_diff(took)) / 32;
        *mean = (*mean * 31 + took) / 32;
    }
}

impl Client {
    /// Completes when an envelope given to `validator` at `sent` should have reached `stage`.
    /// `round` counts the validators that have already been given up on.
    pub(crate) async fn overdue(&self, validator: usize, sent: Instant, stage: Stage, round: u32) {
        let usual = *self.0.pace.usual.lock();
        let patience = usual[stage as usize].patience() * (1 << (round / 2).min(3));
        sleep_until(sent + patience).await;

        // A block that commits on time is made about halfway through the wait.
        let due = usual[Stage::Committed as usize].mean * 2 / 3;
        let due =
            crate::now().0.saturating_sub(sent.elapsed().saturating_sub(due).as_millis() as u64);
        let moved_on = async {
            if self.chain_time(validator).await.0 < due {
                while self.chain_time(validator).await.0 < due {
                    sleep(WITNESS_PERIOD).await;
                }
                // The block that ends a stall reaches some validators before others.
                sleep(2 * MARGIN).await;
            }
        };
        // The witnesses and this machine's clock may both be wrong, so they only buy time.
        timeout(2 * patience, Box::pin(moved_on)).await.ok();
    }

    async fn chain_time(&self, accused: usize) -> Timestamp {
        let ask = || async {
            let witness = self.0.roster.draw(|validator| validator != accused)?;
            self.status(witness, WITNESS_TIMEOUT).await.ok()
        };
        let fetch =
            || ask().map(|status| (status.map_or(Timestamp(0), |it| it.time), Instant::now()));
        self.0.pace.witnessed.get(|(_, at)| at.elapsed() < WITNESS_PERIOD, fetch).await.0
    }
}

/// The pause after this many failures: none after the first, as another validator may well do
/// better, and then doubling up to about a second.
pub(crate) fn backoff(failures: u32) -> Duration {
    let Some(doublings) = failures.checked_sub(2) else { return Duration::ZERO };
    let ms = 20 << doublings.min(5);
    Duration::from_millis(rand::random_range(ms / 2..ms * 3 / 2))
}
