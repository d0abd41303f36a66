//! What a run of blocks does to the tables of open and of lapsed instructions.
//!
//! Most instructions are matched within seconds. One that opens and ends in the same run never
//! reaches the table of open ones, so catching up costs little here.

use std::{
    collections::HashMap,
    fmt::{self, Display, Write},
};

use tallyrun_protocol::{
    End, Height, Instruction, Outcome, PartyId, Reference, Timestamp, TradeId, Transaction,
};

use super::Kept;
use crate::{
    Error,
    cells::{Nullable, Text, Time},
    database::{bigint, copy, copy_text},
};

/// The trade, the member, the counterparty and the end of its validity: the tables' primary key.
type Key = (TradeId, PartyId, PartyId, Timestamp);

#[derive(Default)]
pub(crate) struct Instructions<'a> {
    /// With the height and the index of each. A second side is here until its ending is seen.
    opened: HashMap<Key, (Terms<'a>, Height, u32)>,
    /// Those that were open before the run.
    closed: Vec<Key>,
    lapsed: String,
}

impl<'a> Instructions<'a> {
    pub(crate) fn add(&mut self, kept: &'a Kept) {
        for row in
            kept.rows().filter(|row| matches!(row.outcome, Outcome::Pending | Outcome::Settled))
        {
            if let Transaction::Instruct(instruction) = &row.entry.transaction {
                let terms = Terms(instruction, &row.entry.reference);
                self.opened.insert(key(instruction), (terms, row.height, row.index));
            }
        }
        let checkpoint = kept.block.proof.checkpoint();
        for ending in kept.endings() {
            let key = key(&ending.instruction);
            if self.opened.remove(&key).is_none() {
                self.closed.push(key);
            }
            let index = match ending.end {
                End::Settled { .. } => continue,
                End::Cancelled { index } => Some(index),
                End::Expired => None,
            };
            let (terms, height, index) =
                (Terms(&ending.instruction, &ending.reference), checkpoint.height, Nullable(index));
            let (time, status) = (Time(checkpoint.time), ending.end.name());
            writeln!(self.lapsed, "{terms}\t{height}\t{index}\t{time}\t{status}")
                .expect("a string takes any text");
        }
    }

    pub(crate) async fn write(self, sql: &tokio_postgres::Transaction<'_>) -> Result<(), Error> {
        if !self.closed.is_empty() {
            let closed = || self.closed.iter();
            let trades = Vec::from_iter(closed().map(|key| key.0.as_str()));
            let members = Vec::from_iter(closed().map(|key| bigint(key.1.0)));
            let counterparties = Vec::from_iter(closed().map(|key| bigint(key.2.0)));
            let last_times = Vec::from_iter(closed().map(|key| Time(key.3).to_string()));
            let delete = "DELETE FROM open_instructions
                WHERE (trade, member, counterparty, valid_until) IN (SELECT * FROM unnest(
                    $1::text[], $2::bigint[], $3::bigint[], $4::text[]::timestamptz[]))";
            sql.execute(delete, &[&trades, &members, &counterparties, &last_times]).await?;
        }
        insert_open(sql, self.opened.into_values()).await?;
        copy_text(sql, "lapsed_instructions", self.lapsed).await
    }
}

/// Each with the height and the index at which it was sent.
pub(crate) async fn insert_open(
    sql: &tokio_postgres::Transaction<'_>,
    pending: impl Iterator<Item = (Terms<'_>, Height, u32)>,
) -> Result<(), Error> {
    copy(sql, "open_instructions", pending, |out, (terms, height, index)| {
        writeln!(out, "{terms}\t{height}\t{index}")
    })
    .await
}

fn key(instruction: &Instruction) -> Key {
    (instruction.trade, instruction.member, instruction.counterparty, instruction.valid_until)
}

/// The first columns of both tables. The ledger has kept the instruction, so all its ids exist.
pub(crate) struct Terms<'a>(pub &'a Instruction, pub &'a Reference);

impl Display for Terms<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Instruction { member, account, counterparty, asset, quantity, cash, hold, .. } = self.0;
        let (trade, valid_until) = (Text(self.0.trade.as_str()), Time(self.0.valid_until));
        let (side, reference) = (self.0.side, Text(self.1.as_str()));
        write!(
            f,
            "{trade}\t{member}\t{counterparty}\t{valid_until}\t{side}\t{hold}\t\
             {account}\t{asset}\t{quantity}\t{cash}\t{reference}"
        )
    }
}
