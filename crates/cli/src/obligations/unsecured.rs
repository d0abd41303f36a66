//! The credit that members give each other by netting without a line.
//!
//! A net can be a bare payment, so its debtor may fail it and still collect on the others. Without prices, all
//! that it owes is at stake. A trade's own obligation is an exchange, and is left out.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tallyrun_protocol::{
    AssetId, Obligation, PartyId,
    api::{ListedObligation, ObligationFilter},
};

use crate::{
    assets::Assets,
    cover,
    output::{self, Output},
    session::Session,
};

/// A creditor and a debtor.
type Members = (PartyId, PartyId);

pub(super) struct Unsecured {
    lines: HashSet<Members>,
    owed: BTreeMap<Members, BTreeMap<AssetId, u128>>,
}

impl Unsecured {
    /// It has read the member's lines, and no obligation yet.
    pub(super) async fn of(member: Option<PartyId>, session: &Session) -> Result<Self> {
        let lines = cover::lines_of(member, session).await?;
        let given = lines.iter().filter(|line| line.credit.is_some());
        let lines = given.map(|line| (line.creditor, line.debtor)).collect();
        Ok(Self { lines, owed: BTreeMap::new() })
    }

    pub(super) fn add(&mut self, net: &Obligation) {
        let debts =
            net.gains(net.remaining()).filter(|&(.., gain)| gain < 0 && net.trade.is_none());
        for (debtor, asset, gain) in debts {
            let creditor = if debtor == net.low { net.high } else { net.low };
            let members = (creditor.member, debtor.member);
            if creditor.member != debtor.member && !self.lines.contains(&members) {
                let sum = self.owed.entry(members).or_default().entry(asset).or_default();
                *sum = sum.saturating_add(gain.unsigned_abs());
            }
        }
    }

    /// Whether it is a net of two members without any line. Unless both are trusted, all of those settle at once.
    pub(super) fn is_tied(&self, net: &Obligation) -> bool {
        let (one, other) = (net.low.member, net.high.member);
        let has_a_line = self.lines.contains(&(one, other)) || self.lines.contains(&(other, one));
        net.trade.is_none() && one != other && !has_a_line
    }

    pub(super) fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    /// A line of text for each creditor and debtor.
    pub(super) fn text(&self, assets: &Assets) -> String {
        String::from_iter(self.owed.iter().map(|(&(creditor, debtor), amounts)| {
            let amounts = amounts.iter().map(|(&asset, &amount)| assets.show_wide(asset, amount));
            let (creditor, debtor) = (assets.member(creditor), assets.member(debtor));
            format!("\n  {creditor} gives {debtor} {}", Vec::from_iter(amounts).join(", "))
        }))
    }

    pub(super) fn json(&self) -> Vec<Value> {
        let rows = self.owed.iter().flat_map(|((creditor, debtor), amounts)| {
            amounts.iter().map(move |(asset, amount)| {
                json!({ "creditor": creditor, "debtor": debtor, "asset": asset, "amount": amount.to_string() })
            })
        });
        rows.collect()
    }
}

/// Of all nets that the filter admits.
pub(super) async fn show(
    filter: ObligationFilter,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<()> {
    let mut unsecured = Unsecured::of(filter.member, session).await?;
    let take = |page: Vec<ListedObligation>| {
        page.iter().for_each(|listed| unsecured.add(&listed.obligation));
    };
    let read = session.client.page_through_obligations(filter, |_| false, take, session.timeout);
    let height = read.await.context("cannot list the obligations; see `tallyrun status`")?;
    output::note(format!("at height {height}, as one validator says"));
    let listed = if unsecured.is_empty() { " none".into() } else { unsecured.text(assets) };
    output.print(&json!({ "unsecured": unsecured.json() }), format!("unsecured credit:{listed}"));
    Ok(())
}
