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
    /// How long each stage takes when all goes well.
    usual: Mutex<[Duration; 2]>,
    /// The time of the last committed block by one validator's word, and when it was given.
    witnessed: Latest<(Timestamp, Instant)>,
}

impl Pace {
    /// Starts from what a network that spans the globe takes.
    pub fn new() -> Self {
        let usual = Mutex::new([1_000, 1_200].map(Duration::from_millis));
        Self { usual, witnessed: Latest::new() }
    }

    /// Believes a quick answer sooner than a slow one, which a validator can fake.
    pub fn learn(&self, stage: Stage, took: Duration) {
        let usual = &mut self.usual.lock()[stage as usize];
        let weight = if took < *usual { 16 } else { 256 };
        *usual = (*usual * (weight - 1) + took.min(MOST_PATIENCE)) / weight;
    }
}

impl Client {
    /// Completes when an envelope given to `validator` at `sent` should have reached `stage`.
    /// `round` counts the validators that have already been given up on.
    pub(crate) async fn overdue(&self, validator: usize, sent: Instant, stage: Stage, round: u32) {
        let usual = *self.0.pace.usual.lock();
        let patience =
            (usual[stage as usize] * 3 / 2 + MARGIN).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let patience = patience * (1 << (round / 2).min(3));
        sleep_until(sent + patience).await;

        // A block made this long after the sending had every chance to order the envelope.
        let due = usual[Stage::Committed as usize];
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
