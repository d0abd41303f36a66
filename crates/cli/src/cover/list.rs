//! `tallyrun cover`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tallyrun_client::Listed;
use tallyrun_protocol::{
    AssetId, CertifiedLine, CertifiedPrices, Line, PartyId, Pledged, PriceList, Quote, Worth,
};

use super::{
    prices_of, require_lines,
    scale::{Scale, show_plain},
};
use crate::{
    assets::Assets,
    instructions::show_time,
    output::{self, Output, table, witnesses},
    parties::{Names, Party},
    session::{Connection, Session},
};

/// List the lines that a member gives or has, with their cover, pledges and margin calls, as one validator says
///
/// The cover is the credit, plus the pledges at the bid, plus what the obligations are worth to the debtor. Below
/// 0 it is a margin call: the debtor can then only pledge, and settle what does not lower its cover.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tallyrun cover alder\n  tallyrun cover house --calls\n  tallyrun cover house --prices"
)]
pub(crate) struct Args {
    /// The member's name or id [default: all members]
    member: Option<Party>,
    /// Only the lines with a margin call
    #[arg(long)]
    calls: bool,
    /// Show the member's prices instead, with proof
    #[arg(long, requires = "member", conflicts_with = "calls")]
    prices: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let session = args.connection.open()?;
    require_lines(&session).await?;
    let (assets, names) = tokio::join!(Assets::current(&session), Names::agreed(&session));
    let assets = assets.with_parties(names);
    let member = args.member.map(|party| assets.party(party)).transpose()?;
    if let Some(member) = member.filter(|_| args.prices) {
        return show_prices(member, &session, &assets, output).await;
    }
    let listed = session.client.lines(member, session.timeout).await;
    let Listed { height, list: mut lines } =
        listed.context("cannot list the lines; see `tallyrun status`")?;
    lines.retain(|line| !args.calls || line.margin_call().is_some());
    let creditors = BTreeSet::from_iter(lines.iter().map(|line| line.creditor));
    let lists = stream::iter(creditors).map(|member| prices_of(member, &session)).buffered(16);
    let lists: BTreeMap<_, _> = lists.map_ok(|list| (list.member, list)).try_collect().await?;

    output::note(format!("at height {height}, as one validator says"));
    let mut text =
        output::count(if args.calls { "margin calls" } else { "lines" }, lines.len(), true);
    for line in &lines {
        let prices = &lists[&line.creditor];
        let is_current = prices.terms.is_current(session.client.now());
        text += &describe(line, Scale::of(prices), is_current, &assets);
    }
    let creditor = |list: &PriceList| {
        let cash_bid = list.price(AssetId::CASH).bid.to_string();
        json!({ "member": list.member, "terms": list.terms, "cash_bid": cash_bid })
    };
    let creditors = Vec::from_iter(lists.values().map(creditor));
    output.print(&json!({ "lines": lines, "creditors": creditors }), text);
    Ok(())
}

fn describe(
    line: &Line,
    scale: Option<Scale>,
    has_current_prices: bool,
    assets: &Assets,
) -> String {
    let show = |worth| scale.map_or_else(|| show_plain(worth), |scale| scale.show(worth, assets));
    let (creditor, debtor) = (assets.member(line.creditor), assets.member(line.debtor));
    let mut text = format!("\n  from {creditor} to {debtor}: ");
    text += &match line.credit {
        None => "removed, so its pledges are free".into(),
        Some(credit) => format!(
            "cover {}\n    credit {}, pledges {}, obligations {}",
            show(line.cover),
            show(Worth::from(credit)),
            show(line.pledged),
            show(line.worth)
        ),
    };
    for &Pledged { asset, account, quantity } in &line.pledges {
        text += &format!("\n    account {account} has pledged {}", assets.show(asset, quantity));
    }
    if line.margin_call().is_some() {
        text += &format!("\n    margin call: {}", show(line.cover).trim_start_matches('-'));
    }
    if let Some(survivor) = line.survivor {
        text += &format!("\n    closed out, and {} is the survivor", assets.member(survivor));
    } else if line.credit.is_some() && !has_current_prices {
        text += "\n    the prices are not current, so no trade enters and no gain leaves";
    }
    text
}

async fn show_prices(
    member: PartyId,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<()> {
    let certified = session.client.prices(member, session.timeout).await;
    let certified = certified.context("cannot read the prices; see `tallyrun status`")?;
    output.print(&certified, describe_prices(&certified, assets));
    Ok(())
}

pub(crate) fn describe_prices(certified: &CertifiedPrices, assets: &Assets) -> String {
    let &PriceList { member, ref terms, ref quotes } = &certified.prices;
    let scale = Scale::of(&certified.prices);
    let mut rows = vec![["ASSET", "BID", "ASK", "PLEDGE LIMIT"].map(String::from)];
    for &Quote { asset, bid, ask, pledge_limit } in quotes {
        let decimals = assets.with_decimals(asset).decimals();
        let [bid, ask] = [bid, ask].map(|price| match scale {
            Some(scale) => scale.show_price(price, decimals, assets),
            None => show_plain(Worth::of(1, price)),
        });
        rows.push([assets.name(asset), bid, ask, assets.show(asset, pledge_limit)]);
    }
    let (height, proof) = (certified.height(), witnesses(&certified.proof));
    let mut lines =
        vec![format!("prices of {} at height {height}, {proof}", assets.member(member))];
    lines.push(match terms.number {
        0 => "it has posted none".into(),
        number => format!("update {number}, current until {}", show_time(terms.good_until)),
    });
    lines.extend(terms.poster.map(|venue| format!("venue {venue} may post them")));
    lines.push(match terms.requires_lines {
        true => "it takes dated trades only from members with its line".into(),
        false => "it takes dated trades from members without its line too".into(),
    });
    lines.push(table(&rows));
    lines.join("\n")
}

/// Its proof has no prices, so its values stay in their unit.
pub(crate) fn describe_proven_line(certified: &CertifiedLine, assets: &Assets) -> String {
    let proof = format!("at height {}, {}", certified.height(), witnesses(&certified.proof));
    let Some(line) = &certified.line else {
        let (creditor, debtor) =
            (assets.member(certified.creditor), assets.member(certified.debtor));
        return format!("there is no line from {creditor} to {debtor} {proof}");
    };
    let is_current = certified.terms().is_current(certified.proof.checkpoint().time);
    format!("a line {proof}{}", describe(line, None, is_current, assets))
}
