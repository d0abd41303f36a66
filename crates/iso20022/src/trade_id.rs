//! The id of a trade, at which both members arrive without asking each other.
//!
//! Members may run different releases, so none of this may change.

use tallyrun_protocol::{
    DatedInstruction, Digest, Instruction, Reference, Side, Timestamp, TradeId,
};

/// After the start of the trade date, for the first side to arrive.
const ARRIVAL_MS: u64 = 7 * Timestamp::DAY_MS;
/// After the settlement date, for the second. That is the 20 business days of Europe's depositories.
const RECYCLING_MS: u64 = 28 * Timestamp::DAY_MS;
/// One more than a `CmonId` can have, so that the two kinds never meet.
const DERIVED_LENGTH: usize = 36;

/// `trade_date` is that day's midnight, UTC.
pub fn common(common_id: Reference, trade_date: Timestamp) -> Option<TradeId> {
    TradeId::dated(common_id, trade_date + ARRIVAL_MS)
}

/// From the terms on which both sides must agree. `nth` counts the trades with just these terms, from 0.
pub fn derived(side: &DatedInstruction, trade_date: Timestamp, nth: u64) -> Option<TradeId> {
    let Instruction { member, counterparty, asset, quantity, cash, .. } = side.instruction;
    let (seller, buyer) = match side.instruction.side {
        Side::Deliver => (member, counterparty),
        Side::Receive => (counterparty, member),
    };
    let terms = format!(
        "{seller} {buyer} {asset} {quantity} {} {cash} {} {nth}",
        side.dated.currency, side.dated.settle_at
    );
    let hash = Digest::of_bytes("iso20022-trade", terms.as_bytes()).to_string();
    TradeId::dated(&hash[..DERIVED_LENGTH], trade_date + ARRIVAL_MS)
}

/// The trade date that it was made from.
pub fn day(trade: &TradeId) -> Option<Timestamp> {
    trade.date()?.0.checked_sub(ARRIVAL_MS).map(Timestamp)
}

pub fn is_of_day(trade: &TradeId, trade_date: Timestamp) -> bool {
    trade.date() == Some(trade_date + ARRIVAL_MS)
}

pub fn valid_until(trade_date: Timestamp, settle_at: Timestamp) -> Timestamp {
    (trade_date + ARRIVAL_MS).max(settle_at + RECYCLING_MS)
}

/// Whether its id has the date, and it has the validity, that a message would give it. An amendment may last longer.
pub fn may_be_of_a_message(DatedInstruction { instruction, dated }: &DatedInstruction) -> bool {
    day(&instruction.trade).is_some_and(|day| {
        let least = valid_until(day, dated.settle_at);
        day.0 % Timestamp::DAY_MS == 0
            && (instruction.valid_until == least
                || dated.revision > 0 && instruction.valid_until > least)
    })
}

/// Nothing, if the id was derived.
pub fn common_id(trade: &TradeId) -> Option<&str> {
    let name =
        trade.date().and(trade.as_str().rsplit_once('@')).map_or(trade.as_str(), |(name, _)| name);
    (1..DERIVED_LENGTH).contains(&name.len()).then_some(name)
}
