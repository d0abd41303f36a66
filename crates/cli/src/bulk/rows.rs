//! The rows of a bulk file.

use std::{io::Read, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tallyrun_client::{InSeconds, LinkedGroup};
use tallyrun_protocol::{Entry, Malformed, Reference, Transaction};
use tallyrun_sender::{ENVELOPE_ENTRIES, ENVELOPE_WORK};

use super::{
    doubts,
    receivers::Receivers,
    row::{COLUMNS, Row},
    totals::{Sum, Totals},
};
use crate::{
    assets::{self, Assets},
    premises::{Broken, Written},
    table::{Cells, MAY_BE_CUT, Others, Table},
};

/// How a file is to be read.
pub(super) struct Reading<'a> {
    pub path: &'a Path,
    pub assets: &'a Assets,
    pub totals: Totals,
    pub ignored: &'a [String],
    /// A file is new until its journal has begun, and only then are [`doubts`] raised.
    pub is_new: bool,
}

pub(super) struct Summary {
    /// That of the `file` row.
    pub reference: Option<Reference>,
    /// A new file is refused for these.
    pub unsignable: Vec<Broken>,
    pub receivers: Receivers,
    pub opens_accounts: bool,
}

/// The rows so far that are linked to the next.
#[derive(Default)]
struct OpenGroup {
    rows: usize,
    work: usize,
    rules: LinkedGroup,
    flaw: Option<anyhow::Error>,
}

impl Reading<'_> {
    /// Checks every row, so that a mistake in the last one is found before the first is paid. What `keep` was
    /// given counts only if this succeeds.
    pub(super) fn read(
        &self,
        source: impl Read,
        mut keep: impl FnMut(&Entry, Written) -> Result<()>,
    ) -> Result<Summary> {
        let name = self.path.display();
        let others = if self.is_new { Others::Named(self.ignored) } else { Others::AsBefore };
        let table =
            Table { columns: COLUMNS, required: &["kind"], amounts: &["quantity", "cash"], others };
        let mut rows = 0;
        let mut total = Sum::default();
        let mut open = OpenGroup::default();
        let mut stated = None;
        let mut unsignable = Vec::new();
        let mut receivers = Receivers::default();
        let mut opens_accounts = false;
        table.read(self.path, source, |cells| {
            if self.is_new {
                doubts::check_ids(cells)?;
            }
            if cells.text("kind").is_some_and(|kind| kind.eq_ignore_ascii_case("file")) {
                ensure!(rows == 0 && stated.is_none(), "kind: only the first row can be `file`");
                stated = Some(file_row(cells)?);
                return Ok(());
            }
            rows += 1;
            // A bad row ends its group, so that those after it are not blamed too.
            let mut group = std::mem::take(&mut open);
            let totals =
                Totals { rows: self.totals.rows.or(stated.map(|(_, count)| count)), ..self.totals };
            let (entry, written) = self.entry(cells, rows as u64, totals, &mut total)?;
            // In a file that an earlier release has begun, this may be a column of the user's own.
            if self.is_new {
                receivers.add(cells, rows, self.assets)?;
            }
            if let Err(flaw) = InSeconds::check(std::slice::from_ref(&entry)) {
                let column =
                    if matches!(flaw, InSeconds::TradeId(_)) { "trade" } else { "settle_on" };
                group.flaw = Some(anyhow!(flaw).context(column));
            }
            if let Some(flaw) = group.flaw.take_if(|_| self.is_new) {
                return Err(flaw);
            }
            opens_accounts |= matches!(entry.transaction, Transaction::OpenAccount { .. });
            group.rules.add(&entry.transaction);
            group.rows += 1;
            group.work += entry.most_work() as usize;
            ensure!(
                group.rows <= ENVELOPE_ENTRIES && group.work <= ENVELOPE_WORK,
                "a linked group may have at most {ENVELOPE_ENTRIES} rows and {ENVELOPE_WORK} work"
            );
            if entry.linked {
                open = group;
            } else if self.is_new {
                group.rules.finish().context("linked")?;
            } else if let Some(flaw) = group.flaw {
                let group = rows - group.rows..rows;
                let error = flaw.context(format!("rows {} to {rows}", group.start + 1));
                unsignable.push(Broken { group, error });
            }
            keep(&entry, written)
        })?;
        ensure!(open.rows == 0, "{name}: {}", Malformed::OpenLink);
        ensure!(rows > 0, "{name} has no rows below its header");
        if let Some((_, count)) = stated {
            ensure!(
                count == rows,
                "{name} has {rows} rows below its `file` row, which says {count}; get the whole file"
            );
        }
        let remedy = if self.is_new {
            "get the whole file, or correct that option"
        } else {
            "this file has begun, so do not replace it: correct that option, or leave it out"
        };
        self.totals.check(rows, total).map_err(|error| anyhow!("{name}: {error}; {remedy}"))?;
        Ok(Summary {
            reference: stated.map(|(reference, _)| reference),
            unsignable,
            receivers,
            opens_accounts,
        })
    }

    fn entry(
        &self,
        cells: &Cells,
        number: u64,
        totals: Totals,
        total: &mut Sum,
    ) -> Result<(Entry, Written)> {
        let assets = self.assets;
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

/// The reference and the number of rows that a row of the kind `file` states.
fn file_row(cells: &Cells) -> Result<(Reference, usize)> {
    let is_stray = |column: &&&str| {
        !["kind", "reference", "quantity"].contains(column) && cells.text(column).is_some()
    };
    if let Some(column) = COLUMNS.iter().find(is_stray) {
        bail!("this kind of row has no `{column}`");
    }
    Ok((cells.required("reference")?, cells.required("quantity")?))
}

#[cfg(test)]
mod tests;
