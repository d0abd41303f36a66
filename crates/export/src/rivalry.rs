//! Keeps several exporters of one database from undoing each other's runs for ever.
//!
//! The one that started last writes. One that it has displaced stands by for as long as the database moves on.

use std::time::Duration;

use tallyrun_protocol::Height;
use tokio::time::sleep;

use crate::{Error, database::Connection};

const SHORTEST_PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_PATIENCE: Duration = Duration::from_secs(3_600);

pub(crate) struct Rivalry {
    pub is_displaced: bool,
    /// Where this exporter was to stop. It stands by no further.
    pub goal: Height,
    /// The time that a rival gets for a run. It doubles until one of the two has enough.
    patience: Duration,
}

impl Rivalry {
    pub(crate) fn new() -> Self {
        Self { is_displaced: false, goal: Height(0), patience: SHORTEST_PATIENCE }
    }

    pub(crate) fn note_own_run(&mut self) {
        self.patience = SHORTEST_PATIENCE;
    }

    pub(crate) async fn stand_by(&mut self, connection: &mut Connection) -> Result<(), Error> {
        if !std::mem::take(&mut self.is_displaced) {
            return Ok(());
        }
        let mut seen = None;
        loop {
            let sql = connection.transaction().await?;
            let height: i64 =
                sql.query_one("SELECT height FROM progress", &[]).await?.try_get(0)?;
            sql.commit().await?;
            if seen.replace(height) == Some(height) || Height(height.cast_unsigned()) >= self.goal {
                self.patience = (self.patience * 2).min(LONGEST_PATIENCE);
                return Ok(());
            }
            sleep(self.patience).await;
        }
    }
}
