//! What a run of blocks does to the tables of obligations.
//!
//! A venue adds to one net thousands of times in a run. So the run is first reduced to one row for each
//! obligation, which is either all of it, since an event has told that, or what must be added to the stored one.

use std::{collections::HashMap, fmt::Write};

use serde_json::{Value, json};
use tallyrun_protocol::{
    Booking, Change, Checkpoint, DatedEnd, DatedInstruction, Digest, Event, Obligation, Obligor,
    Outcome, PartyId, Posting, Reference, Side, Transaction, api::ListedObligation,
};

use super::Kept;
use super::upsert::{bytea, reference, upsert};
use crate::{
    Error,
    cells::{Nullable, Text, Time},
    database::{self, copy_text},
};

const REPLACE: &str = "
    state = excluded.state, quantity = excluded.quantity, cash = excluded.cash, trades = excluded.trades,
    low_member = excluded.low_member, high_member = excluded.high_member,
    low_mark = excluded.low_mark, high_mark = excluded.high_mark, due_since = excluded.due_since,
    low_withheld = excluded.low_withheld, high_withheld = excluded.high_withheld";
const ADD: &str = "
    quantity = stored.quantity + excluded.quantity, cash = stored.cash + excluded.cash,
    trades = stored.trades + excluded.trades,
    low_member = coalesce(stored.low_member, excluded.low_member),
    high_member = coalesce(stored.high_member, excluded.high_member)";

#[derive(Default)]
pub(crate) struct Obligations {
    rows: HashMap<Digest, Row>,
    events: String,
    postings: String,
}

struct Row {
    /// Its members mean nothing.
    obligation: Obligation,
    members: [Option<PartyId>; 2],
    references: [Reference; 2],
    /// Absent if the amounts are only what the run has added.
    state: Option<&'static str>,
    is_of_the_opening: bool,
}

enum Step<'a> {
    Booked(&'a Booking),
    /// One side of a match.
    Matched(&'a DatedInstruction, DatedEnd, Reference),
    Told(Change, &'a Obligation),
}

impl Obligations {
    pub(crate) fn opening(listed: &[ListedObligation]) -> Self {
        let mut all = Self::default();
        for &ListedObligation { obligation, low_reference, high_reference, .. } in listed {
            let row = all.told(obligation, standing(&obligation));
            row.references = [low_reference, high_reference];
            row.is_of_the_opening = true;
        }
        all
    }

    pub(crate) fn add(&mut self, kept: &Kept) {
        let mut steps = Vec::new();
        for row in kept.rows().filter(|row| row.outcome == Outcome::Matched) {
            if let Transaction::Book(booking) = &row.entry.transaction {
                steps.push((Some(row.index), Step::Booked(booking)));
            }
        }
        for (event, end, side) in kept.dated_ends() {
            steps.push((event.index, Step::Matched(side, end, event.reference)));
        }
        let checkpoint = kept.block.proof.checkpoint();
        for (member, event) in kept.events() {
            let Some((change, obligation)) = event.obligation() else { continue };
            self.write_postings(checkpoint, event, obligation);
            // The whole ledger's export sees both members' events.
            if kept.part.is_some() || member == obligation.low.member {
                self.write_event(checkpoint, event.index, change, obligation);
                steps.push((event.index, Step::Told(change, obligation)));
            }
        }
        steps.sort_by_key(|(index, _)| index.unwrap_or(u32::MAX));
        for (_, step) in steps {
            match step {
                Step::Booked(booking) => self.row_for(booking.net(), booking).add(booking),
                Step::Matched(side, end, reference) => self.matched(side, end, reference),
                Step::Told(change, obligation) => {
                    let state =
                        if change.ends(obligation) { change.name() } else { standing(obligation) };
                    self.told(*obligation, state);
                }
            }
        }
    }

    fn matched(&mut self, side: &DatedInstruction, end: DatedEnd, reference: Reference) {
        let (DatedEnd::Matched { other_account, netted }, Some(id)) = (end, side.obligation(end))
        else {
            return;
        };
        let DatedInstruction { instruction, dated } = side;
        let trade = side.trade_with(other_account);
        let row = self.row_for(id, &trade);
        let own = usize::from(instruction.account > other_account);
        row.members[own] = Some(instruction.member);
        if !netted {
            row.references[own] = reference;
            row.obligation.trade = Some(instruction.trade);
            row.obligation.whole |= dated.whole;
            [&mut row.obligation.low, &mut row.obligation.high][own].withheld = dated.withheld;
        }
        if instruction.side == Side::Deliver {
            row.add(&trade);
        }
    }

    fn told(&mut self, obligation: Obligation, state: &'static str) -> &mut Row {
        let row = self.rows.entry(obligation.id).or_insert_with(|| Row::new(obligation));
        row.obligation = obligation;
        row.members = obligation.sides().map(|side| Some(side.member));
        row.state = Some(state);
        row
    }

    /// A new one has nothing in it yet.
    fn row_for(&mut self, id: Digest, trade: &Booking) -> &mut Row {
        let &Booking { from, to, asset, currency, settle_at, .. } = trade;
        let side = |account| Obligor::new(account, PartyId(0));
        self.rows.entry(id).or_insert_with(|| {
            Row::new(Obligation {
                id,
                low: side(from.min(to)),
                high: side(from.max(to)),
                asset,
                currency,
                settle_at,
                quantity: 0,
                cash: 0,
                trades: 0,
                whole: false,
                trade: None,
                due_since: None,
            })
        })
    }

    fn write_event(
        &mut self,
        block: &Checkpoint,
        index: Option<u32>,
        change: Change,
        obligation: &Obligation,
    ) {
        let Obligation { id, quantity, cash, low, high, .. } = obligation;
        let (height, index, time) = (block.height, Nullable(index), Time(block.time));
        let withheld = format!("{}\t{}", low.withheld, high.withheld);
        let (change, low, high) = (change.name(), low.mark, high.mark);
        writeln!(
            self.events,
            "{height}\t{index}\t{time}\t\\\\x{id}\t{change}\t{quantity}\t{cash}\t{low}\t{high}\t{withheld}"
        )
        .expect("a string takes any text");
    }

    fn write_postings(&mut self, block: &Checkpoint, event: &Event, obligation: &Obligation) {
        let (height, index, time) = (block.height, Nullable(event.index), Time(block.time));
        let trade = Nullable(obligation.trade.as_ref().map(|trade| Text(trade.as_str())));
        let (id, reference) = (obligation.id, Text(event.reference.as_str()));
        for &Posting { account, other_account, asset, amount } in &event.postings {
            let other = Nullable(other_account);
            writeln!(
                self.postings,
                "{height}\t{index}\t{time}\t\\\\x{id}\t{trade}\t{reference}\t{account}\t{other}\t{asset}\t{amount}"
            )
            .expect("a string takes any text");
        }
    }

    pub(crate) async fn write(self, sql: &database::Transaction<'_>) -> Result<(), Error> {
        let (told, added): (Vec<_>, Vec<_>) =
            self.rows.into_values().partition(|row| row.state.is_some());
        upsert(sql, "written_obligations", told.into_iter().map(Row::columns), REPLACE).await?;
        upsert(sql, "written_obligations", added.into_iter().map(Row::columns), ADD).await?;
        copy_text(sql, "obligation_events", self.events).await?;
        copy_text(sql, "leg_postings", self.postings).await
    }
}

fn standing(obligation: &Obligation) -> &'static str {
    if obligation.due_since.is_some() { "due" } else { "open" }
}

impl Row {
    fn new(obligation: Obligation) -> Self {
        Self {
            obligation,
            members: [None; 2],
            references: Default::default(),
            state: None,
            is_of_the_opening: false,
        }
    }

    fn add(&mut self, trade: &Booking) {
        self.obligation.quantity += trade.amounts().quantity;
        self.obligation.cash += trade.amounts().cash;
        self.obligation.trades += 1;
    }

    fn columns(self) -> Value {
        let Self { obligation, members, references, state, is_of_the_opening } = self;
        json!({
            "id": bytea(obligation.id),
            "state": state.unwrap_or("open"),
            "low_account": obligation.low.account,
            "high_account": obligation.high.account,
            "low_member": members[0],
            "high_member": members[1],
            "asset": obligation.asset,
            "currency": obligation.currency,
            "settle_at": Time(obligation.settle_at).to_string(),
            "quantity": obligation.quantity.to_string(),
            "cash": obligation.cash.to_string(),
            "trades": obligation.trades,
            "whole": obligation.whole,
            "trade": obligation.trade,
            "low_reference": reference(references[0]),
            "high_reference": reference(references[1]),
            "low_mark": obligation.low.mark,
            "high_mark": obligation.high.mark,
            "low_withheld": obligation.low.withheld,
            "high_withheld": obligation.high.withheld,
            "due_since": obligation.due_since.map(|since| Time(since).to_string()),
            "opening_quantity": is_of_the_opening.then(|| obligation.quantity.to_string()),
            "opening_cash": is_of_the_opening.then(|| obligation.cash.to_string()),
        })
    }
}
