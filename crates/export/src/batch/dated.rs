//! What a run of blocks does to the table of dated instructions.

use std::borrow::Borrow;

use foldhash::HashMap;
use serde_json::{Value, json};
use tallyrun_protocol::{
    DatedEnd, DatedInstruction, Digest, Height, Reference, Transaction, api::PendingSide,
};

use super::Kept;
use super::upsert::{bytea, reference, upsert};
use crate::{Error, cells::Time, database};

/// A run's are `&DatedInstruction`, since copies of the largest block's would take too much memory.
pub(crate) struct DatedInstructions<Terms>(HashMap<Digest, Side<Terms>>);

struct Side<Terms> {
    terms: Terms,
    reference: Reference,
    /// Absent if it came before the run, and so is in the table.
    arrival: Option<(Height, u32)>,
    end: Option<DatedEnd>,
}

impl DatedInstructions<DatedInstruction> {
    pub(crate) fn opening(pending: &[PendingSide]) -> Self {
        let side = |&PendingSide { height, index, instruction, reference, dated }| {
            let terms = DatedInstruction { instruction, dated: dated? };
            Some((terms.id(), Side { terms, reference, arrival: Some((height, index)), end: None }))
        };
        Self(pending.iter().filter_map(side).collect())
    }
}

impl<'a> DatedInstructions<&'a DatedInstruction> {
    pub(crate) fn of(run: &'a [Kept]) -> Self {
        let mut all = Self(HashMap::default());
        run.iter().for_each(|kept| all.add(kept));
        all
    }

    fn add(&mut self, kept: &'a Kept) {
        for row in kept.rows().filter(|row| !row.outcome.is_failure()) {
            if let Transaction::InstructDated(terms) = &row.entry.transaction {
                let (reference, arrival) = (row.entry.reference, Some((row.height, row.index)));
                self.0.insert(terms.id(), Side { terms, reference, arrival, end: None });
            }
        }
        for (event, end, terms) in kept.dated_ends() {
            let earlier = Side { terms, reference: event.reference, arrival: None, end: None };
            self.0.entry(terms.id()).or_insert(earlier).end = Some(end);
        }
    }
}

impl<Terms: Borrow<DatedInstruction>> DatedInstructions<Terms> {
    pub(crate) async fn write(self, sql: &database::Transaction<'_>) -> Result<(), Error> {
        let ended = "status = excluded.status, obligation = excluded.obligation";
        upsert(sql, "written_dated_instructions", self.0.into_iter().map(row), ended).await
    }
}

fn row((id, side): (Digest, Side<impl Borrow<DatedInstruction>>)) -> Value {
    let terms @ DatedInstruction { instruction, dated } = side.terms.borrow();
    let (height, index) = side.arrival.unzip();
    json!({
        "id": bytea(id),
        "trade": instruction.trade,
        "member": instruction.member,
        "counterparty": instruction.counterparty,
        "valid_until": Time(instruction.valid_until).to_string(),
        "side": instruction.side,
        "account": instruction.account,
        "asset": instruction.asset,
        "quantity": instruction.quantity,
        "currency": dated.currency,
        "cash": instruction.cash,
        "settle_at": Time(dated.settle_at).to_string(),
        "net": dated.net,
        "whole": dated.whole,
        "withheld": dated.withheld,
        "revision": dated.revision,
        "reference": reference(side.reference),
        "height": height,
        "index": index,
        "status": side.end.map_or("pending", DatedEnd::name),
        "obligation": side.end.and_then(|end| terms.obligation(end)).map(bytea),
    })
}
