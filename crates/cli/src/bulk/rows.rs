//! The rows of a bulk file, and how they are cut into envelopes.

use std::{io::Read, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use tallyrun_client::{InSeconds, LinkedGroup};
use tallyrun_protocol::{Entry, Envelope, Malformed};

use super::{
    doubts,
    row::{COLUMNS, Row},
    totals::{Sum, Totals},
};
use crate::{
    assets::{self, Assets},
    premises::Written,
    table::{Cells, MAY_BE_CUT, Others, Table},
};

/// What an envelope has for entries beside the most signers, each with a key and a signature.
pub(super) const ENVELOPE_WORK: usize = Envelope::MAX_BYTES - 100 * Envelope::MAX_SIGNERS;
/// However short the rows are, so that an interrupted run has little in doubt.
pub(super) const ENVELOPE_ROWS: usize = 3_500;

/// How a file is to be read.
pub(super) struct Reading<'a> {
    pub path: &'a Path,
    pub assets: &'a Assets,
    pub totals: Totals,
    pub ignored: &'a [String],
    /// A file is new until its journal has begun, and only then are [`doubts`] raised.
    pub is_new: bool,
}

/// The rows so far that are linked to the next.
#[derive(Default)]
struct OpenGroup {
    rows: usize,
    work: usize,
    rules: LinkedGroup,
}

impl Reading<'_> {
    /// Checks every row, so that a mistake in the last one is found before the first is paid. What `keep` was
    /// given counts only if this succeeds.
    pub(super) fn read(
        &self,
        source: impl Read,
        mut keep: impl FnMut(&Entry, Written) -> Result<()>,
    ) -> Result<()> {
        let name = self.path.display();
        let others = if self.is_new { Others::Named(self.ignored) } else { Others::AsBefore };
        let table =
            Table { columns: COLUMNS, required: &["kind"], amounts: &["quantity", "cash"], others };
        let mut rows = 0;
        let mut total = Sum::default();
        let mut open = OpenGroup::default();
        table.read(self.path, source, |cells| {
            rows += 1;
            // A bad row ends its group, so that those after it are not blamed too.
            let mut group = std::mem::take(&mut open);
            let (entry, written) = self.entry(cells, rows as u64, &mut total)?;
            if self.is_new {
                group.rules.add(&entry.transaction);
            }
            group.rows += 1;
            group.work += entry.most_work() as usize;
            ensure!(
                group.rows <= ENVELOPE_ROWS && group.work <= ENVELOPE_WORK,
                "a linked group may have at most {ENVELOPE_ROWS} rows and {ENVELOPE_WORK} work"
            );
            if entry.linked {
                open = group;
            } else {
                group.rules.finish().context("linked")?;
            }
            keep(&entry, written)
        })?;
        ensure!(open.rows == 0, "{name}: {}", Malformed::OpenLink);
        ensure!(rows > 0, "{name} has no rows below its header");
        let remedy = if self.is_new {
            "get the whole file, or correct that option"
        } else {
            "this file has begun, so do not replace it: correct that option, or leave it out"
        };
        self.totals.check(rows, total).map_err(|error| anyhow!("{name}: {error}; {remedy}"))
    }

    fn entry(&self, cells: &Cells, number: u64, total: &mut Sum) -> Result<(Entry, Written)> {
        let Self { assets, totals, .. } = *self;
        let mut row = Row::new(cells)?;
        let stops_one_trade = row.stops_one_trade();
        let flags = [("linked", row.linked), ("hold", row.hold)];
        let entry = Entry {
            reference: row.reference.unwrap_or_else(|| number.into()),
            to_reference: row.to_reference.map(Box::new),
            linked: row.linked.unwrap_or(false),
            transaction: row.transaction(assets)?,
        };
        let amounts = row.written_amounts(assets)?;
        if self.is_new {
            doubts::check_amounts(&entry.transaction, &amounts)?;
            if let Some((instruction, _)) = entry.transaction.instruction() {
                InSeconds::check_id(instruction.trade, instruction.valid_until).context("trade")?;
            }
            if let Some(column) = cells.unended {
                doubts::check_end(column, &entry.transaction, &amounts, totals)?;
                // A time that is cut can be a date, or have another offset.
                let could_go_on = cells.text(column).is_some_and(|time| !time.ends_with('Z'));
                ensure!(column != "valid_until" || !could_go_on, "{column}: {MAY_BE_CUT}");
                if flags.contains(&(column, None)) {
                    doubts::check_missing_flag(column, &entry.transaction, totals)?;
                }
            }
        }
        for (text, _) in [amounts.quantity, amounts.cash].into_iter().flatten() {
            if totals.total.is_some() && !assets::is_free(text) {
                total.add(text.parse()?);
            }
        }
        let [asset, currency] =
            [amounts.quantity, amounts.cash].map(|amount| amount.map(|(_, unit)| unit.asset));
        Ok((entry, Written { asset, currency, stops_one_trade }))
    }
}

/// How many of the first rows go into one envelope, which never splits a linked group.
pub(super) fn next_envelope(entries: &[Entry]) -> usize {
    let mut work = 0;
    let fitting = entries.iter().take(ENVELOPE_ROWS).take_while(|entry| {
        work += entry.most_work() as usize;
        work <= ENVELOPE_WORK
    });
    let most = &entries[..fitting.count()];
    most.iter().rposition(|entry| !entry.linked).expect("reading bounds the groups") + 1
}

#[cfg(test)]
mod tests;
