//! Rows that can be read, but may not say what their author meant.
//!
//! These rules only refuse, and never change what a row means. So they are for a new file alone. One whose
//! journal has begun has passed the rules of its day, byte for byte. If it were refused now, its user would
//! mend it, and pay its rows again.

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::Transaction;

use super::totals::Totals;
use crate::{
    assets::{self, Unit},
    table::{Cells, MAY_BE_CUT},
};

/// A row's amounts as they are written, and how they are read.
#[derive(Default)]
pub(super) struct Amounts<'a> {
    pub quantity: Option<(&'a str, Unit)>,
    pub cash: Option<(&'a str, Unit)>,
}

pub(super) fn check_amounts(transaction: &Transaction, amounts: &Amounts) -> Result<()> {
    ensure!(
        amounts.cash.is_some() || !has_cash_leg(transaction),
        "cash: it is empty or missing; give the amount, or `0` or `free` for a delivery free of payment"
    );
    if let Some((text, unit)) = amounts.quantity {
        unit.amount(text).context("quantity")?;
    }
    if let Some((text, unit)) = amounts.cash {
        unit.payment(text).context("cash")?;
    }
    Ok(())
}

/// What spreadsheets write in place of a formula's value that is not available, in several languages.
const SPREADSHEET_ERRORS: &[&str] = &["#N/A", "#NV", "#N/D", "#N/B", "#GETTING_DATA"];

/// A spreadsheet saves a long number in its short form, and a failed formula as its error. Different ids then become one.
pub(super) fn check_ids(cells: &Cells) -> Result<()> {
    for column in ["reference", "to_reference", "trade"] {
        let Some(text) = cells.text(column) else { continue };
        // A trade id may have been joined to its date after the damage.
        let id = text.split('@').next().unwrap_or(text);
        ensure!(
            !is_short_form(id),
            "{column}: `{text}` is a number that a spreadsheet has shortened; format the column as text, and \
             fill it again"
        );
        ensure!(!is_error(id), "{column}: `{text}` is a spreadsheet's error; mend its formula");
    }
    Ok(())
}

/// Such as `2.02701E+13`, `2,02701E+13` or `1E+15`. Without the sign it may well be an id.
fn is_short_form(id: &str) -> bool {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    id.to_ascii_uppercase().split_once("E+").is_some_and(|(mantissa, exponent)| {
        is_digits(exponent) && mantissa.splitn(2, ['.', ',']).all(is_digits)
    })
}

/// Most are a word between `#` and `!` or `?`. LibreOffice also has `Err:502`, and a narrow column only `###`.
fn is_error(id: &str) -> bool {
    id.starts_with('#')
        && (id.ends_with(['!', '?']) || id.len() > 1 && id.bytes().all(|byte| byte == b'#'))
        || SPREADSHEET_ERRORS.contains(&id)
        || id
            .strip_prefix("Err:")
            .is_some_and(|code| code.len() == 3 && code.parse::<u16>().is_ok())
}

/// For the last row of a file that stops in `column`, with no line end. Many programs write files so, but so
/// does a copy that breaks off.
pub(super) fn check_end(
    column: &str,
    transaction: &Transaction,
    amounts: &Amounts,
    totals: Totals,
) -> Result<()> {
    let could_go_on = |amount: Option<(&str, Unit)>| {
        amount.is_some_and(|(text, unit)| !assets::is_free(text) && !unit.has_all_decimals(text))
    };
    let is_open_amount = match column {
        "quantity" => {
            !matches!(transaction, Transaction::Sweep { .. }) && could_go_on(amounts.quantity)
        }
        "cash" => has_cash_leg(transaction) && could_go_on(amounts.cash),
        _ => false,
    };
    // A cut in the last row leaves the number of rows as it was, and one in an id the total too.
    ensure!(
        !is_open_amount || totals.total.is_some(),
        "{column}: {MAY_BE_CUT}, or give --rows and --total"
    );
    let is_cancel = matches!(transaction, Transaction::Cancel(_));
    let is_instruction = transaction.instruction().is_some();
    let is_opening = matches!(transaction, Transaction::OpenAccount { .. });
    let is_id = match column {
        "asset" => !is_cancel && !is_opening,
        "from" | "to" => !is_cancel && !is_instruction && !is_opening,
        "member" if is_opening => true,
        "account" => is_instruction,
        "member" | "counterparty" | "trade" => {
            is_cancel
                || is_instruction
                || matches!(transaction, Transaction::Waive(_) | Transaction::Withhold(_))
        }
        // Without its end each of these says something else.
        "settle_on" | "currency" | "revision" | "net" | "whole" | "obligation" | "mark" => true,
        "reference" | "to_reference" => true,
        _ => false,
    };
    ensure!(!is_id, "{column}: {MAY_BE_CUT}");
    Ok(())
}

/// For a file that stops just after the comma before a flag, where a `true` may have been lost.
pub(super) fn check_missing_flag(
    column: &str,
    transaction: &Transaction,
    totals: Totals,
) -> Result<()> {
    // The rest of a linked group would be missing too, which the number of rows shows.
    ensure!(column != "linked" || totals.rows.is_some(), "linked: {MAY_BE_CUT}, or give --rows");
    let is_instruction = matches!(transaction, Transaction::Instruct(_));
    ensure!(column != "hold" || !is_instruction, "hold: {MAY_BE_CUT}");
    Ok(())
}

fn has_cash_leg(transaction: &Transaction) -> bool {
    matches!(transaction, Transaction::Trade { .. } | Transaction::Book(_))
        || transaction.instruction().is_some()
}
