//! `tallyrun obligations`: what is owed, why it has not settled, and what it takes to fund it.

mod funding;
mod reasons;
mod unsecured;

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use tallyrun_client::{Fail, Listed};
use tallyrun_protocol::{
    Account, AccountId, CertifiedAccount, Digest, DuePlace, Height, Mark, Obligation,
    api::{ListedObligation, ObligationFilter},
};

use self::{reasons::Reason, unsecured::Unsecured};
use crate::{
    assets::Assets,
    dates::SettlementDate,
    instructions::show_exact_time,
    output::{self, Output},
    parties::Party,
    session::{Connection, Session},
};

/// While a settler is at work, all of a page can end as it is read.
const MOST_REREADS: usize = 3;

/// List the obligations that have not ended, as one validator says, with the likely reason for each fail
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun obligations member-1 --due
  tallyrun obligations member-1 --funding --until 2027-03-01")]
pub(crate) struct Args {
    /// The member's name or id [default: all members]
    member: Option<Party>,
    /// Only those that have fallen due
    #[arg(long)]
    due: bool,
    /// Only those that have not
    #[arg(long, conflicts_with = "due")]
    open: bool,
    /// How many to list
    #[arg(long, default_value_t = 100, value_name = "N", conflicts_with = "funding")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Go on after this place, which the page before has printed
    #[arg(long, value_name = "PLACE", conflicts_with = "funding")]
    after: Option<DuePlace>,
    /// Sum them by account and asset, and say what each account lacks if all of them settle
    #[arg(long, requires = "member")]
    funding: bool,
    /// Sum those that are due by this date [default: by the end of today, UTC]
    #[arg(long, value_name = "DATE", requires = "funding")]
    until: Option<SettlementDate>,
    /// Sum what members owe each other on nets without a line, which is unsecured credit
    #[arg(long, conflicts_with_all = ["funding", "limit", "after"])]
    unsecured: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    listed: ListedObligation,
    /// Only of one that is due.
    reasons: Vec<Reason>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let session = args.connection.open()?;
    let member = Party::id_if_given(args.member, &session).await?;
    let assets = Assets::current(&session).await;
    let due = (args.due || args.open).then_some(args.due);
    let filter = ObligationFilter { id: None, member, due, after: args.after };
    if args.funding {
        let until = args.until.map(SettlementDate::end);
        return funding::show(filter, until, &session, &assets, output).await;
    }
    if args.unsecured {
        return unsecured::show(filter, &session, &assets, output).await;
    }
    let mut page = Page::read(filter, args.limit as usize, &session).await?;
    for _ in 0..MOST_REREADS {
        if page.is_overtaken {
            page = Page::read(filter, args.limit as usize, &session).await?;
        }
    }
    let Page { lines, next, heights, is_overtaken } = page;
    let when = match &Vec::from_iter(heights)[..] {
        [first, .., last] => format!("each at a height from {first} to {last}"),
        heights => format!("at height {}", heights[0]),
    };
    output::note(format!("{when}, as one validator says"));
    let is_all = args.after.is_none() && next.is_none() && !is_overtaken;
    let mut text = output::count("obligations", lines.len(), is_all);
    let mut unsecured = Unsecured::of(member, &session).await?;
    text.extend(lines.iter().map(|line| line.text(&unsecured, &assets)));
    lines.iter().for_each(|line| unsecured.add(&line.listed.obligation));
    if !unsecured.is_empty() {
        text += "\nUnsecured credit on these nets, which have no line (--unsecured sums all):";
        text += &unsecured.text(&assets);
    }
    text.extend(next.map(|place| format!("\nThere are more: add --after {place}")));
    let next = next.map(|place| place.to_string());
    output.print(&json!({ "obligations": lines, "next": next, "all": is_all }), text);
    Ok(())
}

struct Page {
    lines: Vec<Line>,
    /// The place to go on after, if there are more.
    next: Option<DuePlace>,
    /// Of its reads.
    heights: BTreeSet<Height>,
    /// All that it listed ended before their reasons were read. That does not mean that none is left.
    is_overtaken: bool,
}

impl Page {
    async fn read(filter: ObligationFilter, limit: usize, session: &Session) -> Result<Self> {
        let mut listed = Vec::<ListedObligation>::new();
        let mut heights = BTreeSet::new();
        loop {
            let after = listed.last().map(|last| last.place).or(filter.after);
            let Listed { height, list } =
                page(ObligationFilter { after, ..filter }, session).await?;
            heights.insert(height);
            listed.extend(&list);
            if list.len() < ListedObligation::PAGE || listed.len() > limit {
                break;
            }
        }
        let has_more = listed.len() > limit;
        listed.truncate(limit);
        let next = listed.last().filter(|_| has_more).map(|last| last.place);

        let due = listed.iter().filter(|listed| listed.obligation.due_since.is_some());
        let mut fails = HashMap::new();
        if let Some(last) = due.clone().next_back() {
            let sides = due.flat_map(|listed| listed.obligation.sides());
            let accounts = sides.map(|side| side.account).collect();
            let read = session.client.fails(accounts, filter, Some(last.place), session.timeout);
            let read =
                read.await.context("cannot find out why they fail; see `tallyrun status`")?;
            heights.insert(read.height);
            fails = read.list;
        }
        let line = |&listed: &ListedObligation| {
            if listed.obligation.due_since.is_none() {
                return Some(Line { listed, reasons: Vec::new() });
            }
            let Fail { obligation, reasons } = fails.remove(&listed.obligation.id)?;
            let words = |(side, reason)| Reason::new(side, reason, filter.member);
            let reasons = reasons.into_iter().map(words).collect();
            Some(Line { listed: ListedObligation { obligation, ..listed }, reasons })
        };
        let lines = Vec::from_iter(listed.iter().filter_map(line));
        let is_overtaken = lines.is_empty() && !listed.is_empty();
        Ok(Self { lines, next, heights, is_overtaken })
    }
}

impl Line {
    fn text(&self, unsecured: &Unsecured, assets: &Assets) -> String {
        let obligation = &self.listed.obligation;
        let date = show_exact_time(obligation.settle_at);
        let reasons =
            Vec::from_iter(self.reasons.iter().map(|reason| reason.text.as_str())).join(", ");
        let state = match obligation.due_since {
            None => format!("to settle at {date}"),
            Some(_) if reasons.is_empty() && unsecured.is_tied(obligation) => {
                format!(
                    "due at {date}: funded, and waits for a settler or for the two members' other nets"
                )
            }
            Some(_) if reasons.is_empty() => {
                format!("due at {date}: funded, and waits for a settler")
            }
            Some(_) => format!("due at {date}: {reasons}"),
        };
        format!(
            "\n  {}; {}\n    {state}\n    obligation {}",
            name(obligation, assets),
            describe(obligation, assets),
            obligation.id
        )
    }
}

async fn page(
    filter: ObligationFilter,
    session: &Session,
) -> Result<Listed<Vec<ListedObligation>>> {
    let page = session.client.obligations(filter, session.timeout).await;
    page.context("cannot list the obligations; see `tallyrun status`")
}

/// On one validator's word.
pub(crate) async fn find(id: Digest, session: &Session) -> Result<Obligation> {
    let mut found =
        page(ObligationFilter { id: Some(id), ..ObligationFilter::default() }, session).await?.list;
    Ok(found
        .pop()
        .with_context(|| format!("there is no obligation {id}; it may have ended"))?
        .obligation)
}

/// These are proven.
pub(crate) async fn accounts(
    ids: impl Iterator<Item = AccountId>,
    session: &Session,
) -> Result<HashMap<AccountId, Account>> {
    read_accounts(ids, session).await.map(by_id)
}

async fn read_accounts(
    ids: impl Iterator<Item = AccountId>,
    session: &Session,
) -> Result<Vec<CertifiedAccount>> {
    let reads =
        stream::iter(BTreeSet::from_iter(ids)).map(|id| session.account(id)).buffer_unordered(64);
    reads.try_collect().await
}

fn by_id(reads: Vec<CertifiedAccount>) -> HashMap<AccountId, Account> {
    reads.into_iter().filter_map(|read| Some((read.state.id, read.state.account?))).collect()
}

pub(crate) fn name(obligation: &Obligation, assets: &Assets) -> String {
    let members = format!(
        "between {} and {}",
        assets.member(obligation.low.member),
        assets.member(obligation.high.member)
    );
    match (obligation.trade, obligation.trades) {
        (Some(trade), _) => format!("trade {trade:?} {members}"),
        (None, 1) => format!("the net of 1 trade {members}"),
        (None, trades) => format!("the net of {trades} trades {members}"),
    }
}

/// Who still owes what.
pub(crate) fn describe(obligation: &Obligation, assets: &Assets) -> String {
    let mut debts =
        Vec::from_iter(obligation.gains(obligation.remaining()).filter(|&(.., gain)| gain < 0));
    debts.sort_by_key(|&(_, asset, _)| asset != obligation.asset);
    let mut parts = Vec::from_iter(debts.into_iter().map(|(debtor, asset, gain)| {
        let creditor = if debtor == obligation.low { obligation.high } else { obligation.low };
        let amount = assets.show_wide(asset, gain.unsigned_abs());
        format!("account {} owes {amount} to {}", debtor.account, creditor.account)
    }));
    parts.extend(parts.is_empty().then(|| "nothing is owed".into()));
    parts.extend(obligation.whole.then(|| "not in parts".into()));
    let marked = obligation.sides().into_iter().filter(|side| side.mark != Mark::None);
    parts.extend(marked.map(|side| format!("{} by {}", side.mark, assets.member(side.member))));
    let withheld = obligation.sides().into_iter().filter(|side| side.withheld);
    parts.extend(withheld.map(|side| format!("withheld by {}", assets.member(side.member))));
    parts.join(", ")
}
