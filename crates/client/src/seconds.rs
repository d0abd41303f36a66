//! Catches an instruction's date that was given in seconds, where the ledger counts milliseconds.
//!
//! The ledger takes both mistakes as valid. Such a trade id has no date, so it could settle twice, and such a
//! settlement date lies in 1970, so the trade would be due at once.

use tallyrun_protocol::{Entry, Timestamp, TradeId, Transaction};

use crate::now;

#[derive(Debug, thiserror::Error)]
pub enum InSeconds {
    #[error("`{0}` ends in seconds, but the date of an id is in milliseconds; write {0}000")]
    TradeId(TradeId),
    #[error("the settlement date {0} is in seconds, but must be in milliseconds; write {0}000")]
    SettlementDate(u64),
}

impl InSeconds {
    pub fn check(entries: &[Entry]) -> Result<(), Self> {
        entries.iter().try_for_each(|entry| Self::check_transaction(&entry.transaction))
    }

    fn check_transaction(transaction: &Transaction) -> Result<(), Self> {
        let Some((instruction, dated)) = transaction.instruction() else { return Ok(()) };
        Self::check_id(instruction.trade, instruction.valid_until)?;
        match dated {
            Some(dated) if is_in_seconds(dated.settle_at.0, instruction.valid_until) => {
                Err(Self::SettlementDate(dated.settle_at.0))
            }
            _ => Ok(()),
        }
    }

    pub fn check_id(trade: TradeId, valid_until: Timestamp) -> Result<(), Self> {
        let digits = trade.as_str().rsplit_once('@').map_or("", |(_, digits)| digits);
        match digits.parse() {
            Ok(number) if digits.len() == 10 && is_in_seconds(number, valid_until) => {
                Err(Self::TradeId(trade))
            }
            _ => Ok(()),
        }
    }
}

/// Whether `number` has ten digits, and as seconds would be near the instruction's validity or the present.
fn is_in_seconds(number: u64, valid_until: Timestamp) -> bool {
    let is_near = |time: Timestamp| (number * 1_000).abs_diff(time.0) < 400 * Timestamp::DAY_MS;
    number.checked_ilog10() == Some(9) && (is_near(valid_until) || is_near(now()))
}
