//! What a member's accounts must have for all of its obligations up to a date to settle.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;
use tallyrun_client::Listed;
use tallyrun_protocol::{
    AccountId, AssetId, Timestamp,
    api::{ListedObligation, ObligationFilter},
};

use crate::{
    assets::Assets,
    instructions::show_time,
    output::{self, Output, table},
    session::Session,
};

#[derive(Default)]
struct Sums {
    gives: u128,
    gets: u128,
}

pub(super) async fn show(
    mut filter: ObligationFilter,
    until: Option<Timestamp>,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<()> {
    let now = session.client.now();
    let until = until.unwrap_or(Timestamp((now.day() + 1) * Timestamp::DAY_MS - 1));
    let mut sums = BTreeMap::<(AccountId, AssetId), Sums>::new();
    let mut count = 0_u64;
    let height = loop {
        let Listed { height, list } = super::page(filter, session).await?;
        for obligation in
            list.iter().map(|listed| &listed.obligation).filter(|owed| owed.settle_at <= until)
        {
            count += 1;
            let own = obligation
                .gains(obligation.remaining())
                .filter(|(side, ..)| Some(side.member) == filter.member);
            for (side, asset, gain) in own {
                let Sums { gives, gets } = sums.entry((side.account, asset)).or_default();
                let sum = if gain < 0 { gives } else { gets };
                *sum = sum.saturating_add(gain.unsigned_abs());
            }
        }
        filter.after = list.last().map(|last| last.place);
        // A place is later than its date only if the trade matched late, which cannot be in the future.
        let is_past =
            filter.after.is_some_and(|place| place.time > until.max(now + Timestamp::DAY_MS));
        if list.len() < ListedObligation::PAGE || is_past {
            break height;
        }
    };

    let accounts = super::accounts(sums.keys().map(|&(account, _)| account), session).await?;
    let mut rows = vec![["ACCOUNT", "GIVES", "GETS", "HAS", "NEEDS"].map(String::from)];
    let mut all = Vec::new();
    for ((account, asset), Sums { gives, gets }) in sums {
        let has = u128::from(accounts.get(&account).map_or(0, |read| read.available(asset)));
        let amounts = [gives, gets, has, gives.saturating_sub(gets).saturating_sub(has)];
        let [gives, gets, has, needs] = amounts.map(|amount| assets.show_wide(asset, amount));
        rows.push([account.to_string(), gives, gets, has, needs]);
        let [gives, gets, has, needs] = amounts.map(|amount| amount.to_string());
        all.push(json!({ "account": account, "asset": asset, "gives": gives, "gets": gets, "has": has, "needs": needs }));
    }
    output::note(format!("at height {height}, as one validator says"));
    let text =
        format!("obligations that are due by {}: {count}\n{}", show_time(until), table(&rows));
    output.print(&json!({ "until": until, "obligations": count, "funding": all }), text);
    Ok(())
}
