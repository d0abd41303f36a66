//! Values in the text format of PostgreSQL's `COPY`.
//!
//! Anybody can put any text or number into a transaction that fails. One value that PostgreSQL
//! refused would stop every export at that block for good, so each type here takes them all.

use std::{
    fmt::{self, Display, Formatter},
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tallyrun_protocol::{Quotas, Timestamp};

pub(crate) struct Nullable<T>(pub Option<T>);

impl<T: Display> Display for Nullable<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(value) => value.fmt(f),
            None => f.write_str("\\N"),
        }
    }
}

/// Text without control characters, in which only the backslash is special. Empty text is NULL.
pub(crate) struct Text<'a>(pub &'a str);

impl Display for Text<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            "" => f.write_str("\\N"),
            text if text.contains('\\') => f.write_str(&text.replace('\\', "\\\\")),
            text => f.write_str(text),
        }
    }
}

/// From the year 10000 on it is `infinity`.
pub(crate) struct Time(pub Timestamp);

impl Display for Time {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        const YEAR_10000_MS: u64 = 253_402_300_800_000;
        if self.0.0 >= YEAR_10000_MS {
            return f.write_str("infinity");
        }
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.0.0);
        humantime::format_rfc3339_millis(time).fmt(f)
    }
}

/// `jsonb` cannot hold the character 0, which becomes the replacement character.
pub(crate) struct Json<'a>(pub &'a Value);

impl Display for Json<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        // With backslashes spelled as numbers, each one that is left begins an escape.
        let text = self.0.to_string().replace(r"\\", r"\u005c").replace(r"\u0000", r"\ufffd");
        Text(&text).fmt(f)
    }
}

/// In the order of the table `parties`.
pub(crate) fn quota_columns(quotas: Quotas) -> [(&'static str, u64); 5] {
    let Quotas { accounts, holdings, assets, work_per_day, instructions } = quotas;
    [
        ("max_accounts", accounts),
        ("max_holdings", holdings),
        ("max_assets", assets),
        ("max_work_per_day", work_per_day),
        ("max_instructions", instructions),
    ]
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn json_loses_its_zeros_and_nothing_else() {
        let cell = Json(&json!(["a\0\t", r"\u0000"])).to_string();
        let stored: Value = serde_json::from_str(&cell.replace(r"\\", r"\")).unwrap();
        assert_eq!(stored, json!(["a\u{fffd}\t", r"\u0000"]));
    }
}
