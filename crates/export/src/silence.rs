//! Says when the database keeps the export waiting.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, timeout};

use crate::Event;

const PERIOD: Duration = Duration::from_secs(30);

/// It never gives the step up, since a large block on a slow database may need any time.
pub(crate) async fn watched<F: Future>(step: F, on_event: &mut impl FnMut(Event)) -> F::Output {
    let began = Instant::now();
    let mut step = pin!(step);
    loop {
        if let Ok(outcome) = timeout(PERIOD, &mut step).await {
            return outcome;
        }
        on_event(Event::Waiting(format!(
            "PostgreSQL has been at one step for {} s; if it is not busy, look for a lock, or for a \
             pooler that lends fewer than two connections",
            began.elapsed().as_secs()
        )));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_step_is_reported_and_goes_on() {
        let mut reports = 0;
        watched(tokio::time::sleep(PERIOD * 5 / 2), &mut |_| reports += 1).await;
        assert_eq!(reports, 2);
    }
}
