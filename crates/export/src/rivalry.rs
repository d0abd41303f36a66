//! Keeps several exporters of one database from undoing each other's runs for ever.
//!
//! The one that started last writes. One that it has displaced stands by for as long as the database moves on.

use std::time::Duration;

use tallyrun_protocol::Height;
use tokio::time::sleep;

use crate::{Error, Event, Until, batch::Turn, database::Connection, place};

const SHORTEST_PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_PATIENCE: Duration = Duration::from_secs(3_600);

pub(crate) struct Rivalry {
    /// This exporter's last. Whatever failure has ended its work, it was displaced if the database has another.
    turn: Option<Turn>,
    /// Where this exporter is to stop, which never changes once it is known. It stands by no further.
    pub goal: Option<Height>,
    /// The time that a rival gets for a run. It doubles until one of the two has enough.
    patience: Duration,
}

impl Rivalry {
    pub(crate) fn new(until: Until) -> Self {
        let goal = match until {
            Until::Height(height) => Some(height),
            Until::Now => None,
            Until::Stopped => Some(Height(u64::MAX)),
        };
        Self { turn: None, goal, patience: SHORTEST_PATIENCE }
    }

    pub(crate) fn note_turn(&mut self, turn: Turn) {
        self.turn = Some(turn);
    }

    pub(crate) fn note_own_run(&mut self) {
        self.patience = SHORTEST_PATIENCE;
    }

    pub(crate) async fn stand_by(
        &mut self,
        connection: &mut Connection,
        on_event: &impl Fn(Event),
    ) -> Result<(), Error> {
        let Some((turn, goal)) = self.turn.zip(self.goal) else { return Ok(()) };
        let mut seen = None;
        loop {
            let entered = place::enter(connection).await;
            if let Err(Error::Moved) = entered {
                self.turn = None;
            }
            let (sql, height) = entered?;
            let is_own = turn.lasts(&sql).await?;
            sql.commit().await?;
            if is_own {
                return Ok(());
            }
            if seen.replace(height) == Some(height) || height >= goal {
                self.turn = None;
                self.patience = (self.patience * 2).min(LONGEST_PATIENCE);
                return Ok(());
            }
            on_event(Event::StandingBy { height });
            sleep(self.patience).await;
        }
    }
}
