//! Whether the links can carry more of this validator's own batches.
//!
//! Leaders order a batch on the assumption that the voters get it at about the same time. One that
//! waits long for the uplink holds up their votes, and so the whole network. It is better refused,
//! since its sender can then go to a validator that has room.

use std::time::{Duration, Instant};

use tallyrun_net::Backlog;
use tallyrun_protocol::api::{Code, Problem};

use crate::api::problem::retry;

const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// An uplink counts as strained for this long after it was last full.
const AFTERMATH: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Uplink {
    links: Backlog,
    submitted_work: u64,
    /// When all the work that has been submitted will have left.
    clear_at: Option<Instant>,
    last_full: Option<Instant>,
}

impl Uplink {
    /// The links see work only once it is in a batch, and are measured only now and then. Clients
    /// that were refused come back faster than that, so new work is counted here as it comes.
    pub(crate) fn update(&mut self, links: Backlog, submitted_work: u64, now: Instant) {
        let new_work = submitted_work - std::mem::replace(&mut self.submitted_work, submitted_work);
        let wait = (self.wait(now) + links.time_for(new_work)).max(links.wait);
        (self.links, self.clear_at) = (links, Some(now + wait));
        if wait > LONGEST_WAIT {
            self.last_full = Some(now);
        }
    }

    /// `on_its_way` is the work that has been admitted since the last update.
    pub(crate) fn check_room(&self, on_its_way: u64, now: Instant) -> Result<(), Problem> {
        let wait = self.wait(now) + self.links.time_for(on_its_way);
        if wait <= LONGEST_WAIT {
            return Ok(());
        }
        let ms = wait.as_millis();
        let reason = format!("this validator's uplink is full: a batch would wait {ms} ms");
        Err(retry(Code::Backlog, reason, 250))
    }

    /// A standby's answers take about as many bytes as the envelopes, which a full uplink cannot spare.
    pub(crate) fn check_unstrained(&self, now: Instant) -> Result<(), Problem> {
        if self.last_full.is_some_and(|at| now < at + AFTERMATH) {
            let reason = "this validator's uplink has lately been full, so it is no standby";
            return Err(retry(Code::Backlog, reason, AFTERMATH.as_millis() as u64));
        }
        Ok(())
    }

    fn wait(&self, now: Instant) -> Duration {
        self.clear_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    /// A byte takes a millisecond.
    const IDLE: Backlog =
        Backlog { wait: Duration::ZERO, bytes_per_second: 1_000, is_slowed: false };

    #[test]
    fn work_counts_before_the_links_have_seen_it_and_drains_at_their_rate() {
        let (mut uplink, now) = (Uplink::default(), Instant::now());
        uplink.update(IDLE, 150, now);
        assert!(uplink.check_room(50, now).is_ok() && uplink.check_room(51, now).is_err());
        assert!(uplink.check_room(150, now + 100 * MS).is_ok());
        assert!(uplink.check_unstrained(now).is_ok());
    }

    #[test]
    fn a_full_uplink_takes_work_again_long_before_it_stands_by() {
        let (mut uplink, now) = (Uplink::default(), Instant::now());
        uplink.update(Backlog { wait: 300 * MS, ..IDLE }, 0, now);
        assert!(uplink.check_room(0, now).is_err());
        let later = now + 100 * MS;
        assert!(uplink.check_room(0, later).is_ok() && uplink.check_unstrained(later).is_err());
        assert!(uplink.check_unstrained(now + AFTERMATH).is_ok());
    }
}
