//! When a trade is to settle.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::Timestamp;

use crate::{assets::Assets, instructions::time};

/// It is never a time from now, since both sides must name the same, and name it again when they retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum SettlementDate {
    /// Its midnight, UTC.
    Day(Timestamp),
    Exactly(Timestamp),
}

impl SettlementDate {
    pub(crate) fn block_time(self, assets: &Assets) -> Timestamp {
        match self {
            Self::Day(midnight) => midnight + assets.settlement_time_ms,
            Self::Exactly(time) => time,
        }
    }
}

impl FromStr for SettlementDate {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_milliseconds = text.len() == 13 && text.bytes().all(|digit| digit.is_ascii_digit());
        let exact = if is_milliseconds { text.parse().ok() } else { time(text).ok() };
        let day = || time(&format!("{text}T00:00:00Z")).ok().map(Self::Day);
        exact.map(Self::Exactly).or_else(day).with_context(|| {
            format!(
                "`{text}` is not a date such as 2027-03-01, a time such as 2027-03-01T16:00:00Z, or 13 \
                 digits of milliseconds since 1970"
            )
        })
    }
}

impl TryFrom<String> for SettlementDate {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// In UTC, written as `16:00`.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct TimeOfDay {
    pub ms: u64,
}

impl TryFrom<String> for TimeOfDay {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let first_day = time(&format!("1970-01-01T{text}:00Z")).ok();
        Ok(Self {
            ms: first_day
                .with_context(|| format!("`{text}` is not a time of day such as 16:00"))?
                .0,
        })
    }
}

impl From<TimeOfDay> for String {
    fn from(TimeOfDay { ms }: TimeOfDay) -> Self {
        format!("{:02}:{:02}", ms / 3_600_000, ms / 60_000 % 60)
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::development;

    use super::*;

    #[test]
    fn a_bare_date_gets_the_networks_time_and_seconds_are_not_taken_for_milliseconds() {
        let mut assets = Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)));
        assets.settlement_time_ms = TimeOfDay::try_from("16:00".to_owned()).unwrap().ms;
        let read = |text: &str| Some(text.parse::<SettlementDate>().ok()?.block_time(&assets).0);
        for same in ["2027-03-01", "2027-03-01T16:00:00Z", "1803916800000"] {
            assert_eq!(read(same), Some(1_803_916_800_000), "{same}");
        }
        for wrong in ["1803916800", "20270301", "2027-02-30", "01.03.2027", "1d", ""] {
            assert_eq!(read(wrong), None, "{wrong}");
        }
    }
}
