//! Tells the log what the validator is waiting for, whenever it stays unhealthy.
//!
//! A stall has no event of its own to log: it is the absence of events. So this looks at the health
//! that the API reports, and repeats its reason for as long as it lasts.

use std::{convert::Infallible, time::Duration};

use tallyrun_protocol::api::Health;
use tokio::time::{Instant, sleep};

const PERIOD: Duration = Duration::from_secs(1);
/// An ordinary start, or a short backlog, is over sooner than this.
const FIRST_WARNING: Duration = Duration::from_secs(5);
const LATER_WARNINGS: Duration = Duration::from_secs(30);

pub(crate) async fn run(health: impl Fn() -> Health) -> Infallible {
    let (mut healthy_at, mut warned_at) = (Instant::now(), None::<Instant>);
    loop {
        sleep(PERIOD).await;
        let waited_s = healthy_at.elapsed().as_secs();
        let Some(reason) = health().reason else {
            if warned_at.take().is_some() {
                tracing::info!(waited_s, "healthy again");
            }
            healthy_at = Instant::now();
            continue;
        };
        let due = warned_at.map_or(healthy_at + FIRST_WARNING, |at| at + LATER_WARNINGS);
        if Instant::now() >= due {
            tracing::warn!(waited_s, "not healthy: {reason}");
            warned_at = Some(Instant::now());
        }
    }
}
