//! Dates and times as users write them.

use std::{str::FromStr, time::UNIX_EPOCH};

use anyhow::{Context, Error, Result, bail};
use jiff::{
    civil::{self, Time},
    fmt::temporal::Pieces,
    tz::Offset,
};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::Timestamp;

use crate::assets::Assets;

/// A date, or a time with its offset. A time without one is refused, since it may be UTC or local.
fn day_or_time(text: &str) -> Result<SettlementDate> {
    // First, since a bulk file that has begun must keep its meaning in every corner of that syntax.
    if let Ok(time) = humantime::parse_rfc3339(text) {
        let ms = time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?;
        return Ok(SettlementDate::Exactly(Timestamp(ms)));
    }
    let pieces = Pieces::parse(text).ok().filter(|_| text.as_bytes().get(4) == Some(&b'-'));
    let pieces = pieces.with_context(|| {
        format!("`{text}` is not a date such as 2027-03-01, or a time such as 2027-03-01T16:00:00Z")
    })?;
    let at = |time, offset: Offset| {
        let written =
            pieces.date().to_datetime(time).duration_since(civil::date(1970, 1, 1).into());
        let ms = written.as_millis() - 1_000 * i128::from(offset.seconds());
        ms.try_into().map(Timestamp).ok().with_context(|| format!("`{text}` is before 1970"))
    };
    match (pieces.time(), pieces.to_numeric_offset()) {
        (None, _) => at(Time::midnight(), Offset::UTC).map(SettlementDate::Day),
        (Some(time), Some(offset)) => at(time, offset).map(SettlementDate::Exactly),
        (Some(_), None) => {
            bail!("`{text}` has no zone; add Z for UTC, or an offset such as +01:00")
        }
    }
}

/// A bare date begins at midnight, UTC.
pub(crate) fn beginning(text: &str) -> Result<Timestamp> {
    let (SettlementDate::Day(time) | SettlementDate::Exactly(time)) = day_or_time(text)?;
    Ok(time)
}

/// A bare date lasts to its end, UTC.
pub(crate) fn deadline(text: &str) -> Result<Timestamp> {
    Ok(text.parse::<SettlementDate>()?.end())
}

/// It is never a time from now, since both sides must name the same, and name it again when they retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SettlementDate {
    /// Its midnight, UTC.
    Day(Timestamp),
    Exactly(Timestamp),
}

impl SettlementDate {
    pub(crate) fn end(self) -> Timestamp {
        match self {
            Self::Day(midnight) => midnight + (Timestamp::DAY_MS - 1),
            Self::Exactly(time) => time,
        }
    }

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
        if is_milliseconds { Ok(Self::Exactly(text.parse()?)) } else { day_or_time(text) }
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
        let first_day = deadline(&format!("1970-01-01T{text}:00Z")).ok();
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
