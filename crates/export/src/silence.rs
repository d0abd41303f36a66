//! Says when the database keeps the export waiting.

use std::{convert::Infallible, time::Duration};

use crate::{Event, database::Activity};

const PERIOD: Duration = Duration::from_secs(30);

pub(crate) async fn report(activity: &Activity, on_event: &impl Fn(Event)) -> Infallible {
    loop {
        let seconds = activity.next_delay(PERIOD).await.as_secs();
        on_event(Event::Waiting(format!(
            "PostgreSQL has been at one step for {seconds} s; if it is not busy, look for a lock, or for \
             a pooler that has no session to lend"
        )));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_step_is_reported_until_it_ends() {
        let (activity, reports) = (Activity::default(), Cell::new(0));
        let count = |_| reports.set(reports.get() + 1);
        let step = activity.begin();
        timeout(PERIOD * 5 / 2, report(&activity, &count)).await.ok();
        assert_eq!(reports.get(), 2);
        drop(step);
        timeout(PERIOD * 5 / 2, report(&activity, &count)).await.ok();
        assert_eq!(reports.get(), 2);
    }
}
