//! Which trades carry a dividend or a split to their buyers. `tests/dividend-cases.md` has the cases and their sources.

use anyhow::{Context, Result, ensure};
use tallyrun_export::Debt;
use tallyrun_protocol::Timestamp;

use super::claims;
use crate::dates::SettlementDate;

#[derive(clap::Args)]
pub(super) struct Carrying {
    /// Trades that matched before this carry it too, however much later they settle. A bare date is the beginning
    /// of that day, UTC
    #[arg(long, value_name = "TIME", value_parser = beginning)]
    pub ex_date: Option<Timestamp>,
    /// This trade carries it although it settles later, as a repo's far leg does. Give the trade's id or the
    /// obligation's, and repeat the option for each
    #[arg(long, value_name = "TRADE")]
    cum: Vec<String>,
    /// This trade does not carry it. Its buyer gives back what it got for any part that had settled
    #[arg(long, value_name = "TRADE")]
    ex: Vec<String>,
}

fn beginning(text: &str) -> Result<Timestamp> {
    let (SettlementDate::Day(time) | SettlementDate::Exactly(time)) = text.parse()?;
    Ok(time)
}

fn is_among(debt: &Debt, names: &[String]) -> bool {
    let is_its_name = |name: &String| {
        debt.trade.as_ref() == Some(name) || name.parse().is_ok_and(|id| debt.obligation == id)
    };
    names.iter().any(is_its_name)
}

impl Carrying {
    pub(super) fn named(&self) -> Vec<String> {
        [&self.cum[..], &self.ex].concat()
    }

    pub(super) fn check_ex_date(&self, record_time: Timestamp) -> Result<()> {
        ensure!(
            self.ex_date.is_none_or(|ex_date| ex_date <= record_time + 1),
            "the ex-date is after the record time, so shares that change hands between the two carry it too. \
             Give as --at the day on which the last trades from before the ex-date are to settle"
        );
        Ok(())
    }

    /// Each name must stand for one obligation, since two pairs of members may use the same trade id.
    pub(super) fn check_names(&self, debts: &[Debt]) -> Result<()> {
        let all_names = self.named();
        let named = Vec::from_iter(debts.iter().filter(|debt| is_among(debt, &all_names)));
        for name in &all_names {
            let found = named.iter().filter(|debt| is_among(debt, std::slice::from_ref(name)));
            let ids = Vec::from_iter(found.map(|debt| debt.obligation.to_string()));
            ensure!(
                !ids.is_empty(),
                "the export has no obligation `{name}` in this asset; give a whole trade id with its date, or \
                 for a netted trade the id of its net, as `tallyrun obligations` shows them"
            );
            ensure!(
                ids.len() == 1,
                "several pairs of members have a trade `{name}`; give one of the obligations {}",
                ids.join(", ")
            );
        }
        for debt in named {
            ensure!(
                !(is_among(debt, &self.cum) && is_among(debt, &self.ex)),
                "the obligation {} is given both as --cum and as --ex",
                debt.obligation
            );
        }
        Ok(())
    }

    /// For how many units the account `low` was paid in place of `high`. It is negative for the other way.
    pub(super) fn units(&self, debt: &Debt, record_time: Timestamp) -> Result<i128> {
        if is_among(debt, &self.ex) {
            let delivered = debt.delivered.with_context(|| {
                format!(
                    "the export begins after the obligation {} was agreed, so it cannot tell how much had \
                     settled; export from the genesis, or from an earlier snapshot",
                    debt.obligation
                )
            })?;
            return Ok(-delivered);
        }
        // What a split's claim delivers did not exist at its record time, and earns nothing there.
        if debt.settle_at == record_time && debt.trade.as_deref().is_some_and(claims::is_a_claim) {
            return Ok(0);
        }
        let is_cum = is_among(debt, &self.cum);
        Ok(if debt.settle_at <= record_time || is_cum && debt.trade.is_some() {
            debt.undelivered
        } else if is_cum {
            // A net that is still open grows, and a claim must not change once it is written.
            debt.at_record_time
        } else if self.ex_date.is_some() {
            debt.before_ex_date
        } else {
            0
        })
    }
}
