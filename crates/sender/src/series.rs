//! Which series a journal's turns belong to.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use tallyrun_client::{Client, ReadError};
use tallyrun_protocol::{Digest, Entry, GuardKey, Height, Note, PartyId, SeriesName, Turn};

use crate::Head;

/// The first that has turns.
pub(crate) const FIRST_PROTOCOL: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesId {
    pub party: PartyId,
    pub name: SeriesName,
}

impl SeriesId {
    pub(crate) fn turn(&self, after: Digest, note: Vec<u8>) -> Entry {
        Turn { party: self.party, name: self.name, after, note: Note(note) }.entry()
    }

    /// As proven at `floor` or later. It is all zeros before the first turn.
    pub(crate) async fn head(
        &self,
        client: &Client,
        floor: Height,
        within: Duration,
    ) -> Result<Head, ReadError> {
        let key = GuardKey::of_series(self.party, &self.name);
        Ok(client.guard_from(key, floor, within).await?.series())
    }
}

impl fmt::Display for SeriesId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the series `{}` of party {}", self.name, self.party)
    }
}
