//! One member's side of a trade, which the ledger matches with the other's.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{AccountId, AssetId, Digest, PartyId, Timestamp, TradeId, json::Decimal};

/// The first of a trade's two instructions is `pending`. The second settles both legs or neither, if
/// it is for the other side and has the same asset, quantity and cash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    /// Whose instruction this is. Nobody else can sign it.
    pub member: PartyId,
    pub side: Side,
    /// One of the member's own.
    pub account: AccountId,
    /// The other member, who chooses its own account.
    pub counterparty: PartyId,
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub quantity: u64,
    /// What the receiver pays. It is zero in a delivery free of payment.
    #[serde(with = "Decimal")]
    pub cash: u64,
    /// The two members use it once.
    pub trade: TradeId,
    /// The last block time at which it can match.
    pub valid_until: Timestamp,
    /// Whether the member's own leg is set aside while the instruction is pending.
    pub hold: bool,
    /// The last block time at which it can arrive, if that is before its validity ends. The ledger
    /// remembers an instruction that has ended for only as long as a repeat of it could arrive.
    pub send_by: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Side {
    /// Gives the security, and gets the cash.
    Deliver,
    /// Gets the security, and pays the cash.
    Receive,
}

impl Instruction {
    /// The ledger never keeps two instructions with one id: it remembers the first for as long as a
    /// second could arrive.
    pub fn id(&self) -> Digest {
        Digest::of("instruction", self)
    }

    /// The last block time at which the ledger takes it.
    pub fn last_arrival(&self) -> Timestamp {
        self.send_by.unwrap_or(self.valid_until).min(self.valid_until)
    }

    /// What the member gives, and how much of it.
    pub fn own_leg(&self) -> (AssetId, u64) {
        match self.side {
            Side::Deliver => (self.asset, self.quantity),
            Side::Receive => (AssetId::CASH, self.cash),
        }
    }

    pub fn cancellation(&self) -> Cancellation {
        Cancellation { member: self.member, counterparty: self.counterparty, trade: self.trade }
    }
}

/// Ends a member's pending instruction, and releases what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Cancellation {
    pub member: PartyId,
    pub counterparty: PartyId,
    pub trade: TradeId,
}
