//! What a run of blocks does to the tables of open and of lapsed instructions.
//!
//! Most instructions are matched within seconds. One that opens and ends in the same run never
//! reaches the table of open ones, so catching up costs little here. The shards write the new rows, which
//! readers do not see before their height. Only the deletions must be in the transaction that makes the run visible.

use std::fmt::{self, Display, Write};

use foldhash::HashMap;
use tallyrun_protocol::{
    End, Height, Instruction, Outcome, PartyId, Reference, Timestamp, TradeId, Transaction,
};

use super::{Kept, SHARDS};
use crate::{
    Error,
    cells::{Nullable, Text, Time},
    database::{self, bigint, copy},
};

/// The trade, the member, the counterparty and the end of its validity: the tables' primary key.
type Key = (TradeId, PartyId, PartyId, Timestamp);

pub(crate) struct Instructions {
    /// For each shard, the rows of a range of keys.
    opened: Vec<String>,
    closed: Vec<Key>,
    lapsed: String,
}

#[derive(Default)]
struct Changes<'a> {
    /// With the height and the index of each. A second side is here until its ending is seen.
    opened: HashMap<Key, (Terms<'a>, Height, u32)>,
    /// Those that were open before the run.
    closed: Vec<Key>,
    lapsed: String,
}

impl<'a> Changes<'a> {
    fn add(&mut self, kept: &'a Kept) {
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
}

impl Instructions {
    pub(crate) fn of(run: &[Kept]) -> Self {
        let mut changes = Changes::default();
        run.iter().for_each(|kept| changes.add(kept));
        let Changes { opened, mut closed, lapsed } = changes;
        // In the order of the index, each page is visited once, and by one shard.
        closed.sort_unstable_by(|one, next| one.0.as_str().cmp(next.0.as_str()));
        let mut opened = Vec::from_iter(opened.into_values());
        opened.sort_by_cached_key(|&(Terms(instruction, _), ..)| instruction.trade.as_str());
        let rows = |share: &[_]| {
            let mut text = String::new();
            share
                .iter()
                .try_for_each(|&row| write_open(&mut text, row))
                .expect("a string takes any text");
            text
        };
        let shares = opened.chunks(opened.len().div_ceil(SHARDS as usize).max(1));
        Self { opened: shares.map(rows).collect(), closed, lapsed }
    }

    pub(crate) async fn insert(
        &self,
        sql: &database::Transaction<'_>,
        shard: u32,
    ) -> Result<(), Error> {
        let opened =
            self.opened.get(shard as usize).into_iter().flat_map(|rows| rows.split_inclusive('\n'));
        copy(sql, "open_instructions", opened, String::write_str).await?;
        let lapsed =
            self.lapsed.split_inclusive('\n').skip(shard as usize).step_by(SHARDS as usize);
        copy(sql, "lapsed_instructions", lapsed, String::write_str).await
    }

    pub(crate) async fn delete_closed(&self, sql: &database::Transaction<'_>) -> Result<(), Error> {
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
        Ok(())
    }
}

/// Those of the opening, each with the height and the index at which it was sent.
pub(crate) async fn insert_open(
    sql: &database::Transaction<'_>,
    pending: impl Iterator<Item = (Terms<'_>, Height, u32)>,
) -> Result<(), Error> {
    copy(sql, "open_instructions", pending, write_open).await?;
    Ok(sql.batch_execute("INSERT INTO opening_instructions TABLE open_instructions").await?)
}

fn write_open(out: &mut String, (terms, height, index): (Terms<'_>, Height, u32)) -> fmt::Result {
    writeln!(out, "{terms}\t{height}\t{index}")
}

fn key(instruction: &Instruction) -> Key {
    (instruction.trade, instruction.member, instruction.counterparty, instruction.valid_until)
}

/// The first columns of both tables. The ledger has kept the instruction, so all its ids exist.
#[derive(Clone, Copy)]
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
