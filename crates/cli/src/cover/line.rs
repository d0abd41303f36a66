//! `tallyrun line`.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{LineRule, LineTerms, PartyId, Transaction};

use super::{Sending, into_envelopes, prices_of, require_lines, scale::Scale};
use crate::{
    assets::Assets,
    output::{self, Exit, Output},
    parties::Party,
};

/// Give other members a line, so that the ledger keeps what they owe you covered, or change its credit
///
/// Their cover is the credit, their pledges, and what their obligations with you are worth at your prices.
/// This also declares that you take dated trades only from members with a line, so name all with whom you trade.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tallyrun line --member house --to alder birch --credit 0 --key house.key"
)]
pub(crate) struct Args {
    /// Your own name or id
    #[arg(long)]
    member: Party,
    /// The members that get the line
    #[arg(long, required = true, num_args = 1.., value_name = "MEMBER")]
    to: Vec<Party>,
    /// How much each may owe you without a pledge, in asset 0. It may be negative
    #[arg(long, value_name = "AMOUNT", required_unless_present = "remove")]
    #[arg(allow_negative_numbers = true)]
    credit: Option<String>,
    /// Remove the line. That frees their pledges, and leaves what they owe you unsecured
    #[arg(long, conflicts_with_all = ["credit", "unsecured_too"])]
    remove: bool,
    /// Take dated trades from members without a line too, which gives those unsecured credit
    #[arg(long)]
    unsecured_too: bool,
    #[command(flatten)]
    sending: Sending,
}

pub(super) async fn run(args: Args, output: Output) -> Result<Exit> {
    let session = args.sending.open()?;
    require_lines(&session).await?;
    let resolve = async |assets: &Assets| {
        let debtors = args.to.iter().map(|&party| assets.party(party));
        Ok((assets.party(args.member)?, debtors.collect::<Result<BTreeSet<PartyId>>>()?))
    };
    let (mut assets, (member, debtors)) = Assets::naming(&session, resolve).await?;
    ensure!(!debtors.contains(&member), "a member cannot give itself a line");
    let prices = prices_of(member, &session).await?;
    let mut credit = None;
    if let Some(text) = &args.credit {
        credit = Some(Scale::USUAL.credit(text, &assets).context("--credit")?);
        // None is none in any unit.
        if credit != Some(0) {
            Scale::required(&prices, &assets)?;
        }
        assets.scales.insert(member, Scale::USUAL);
        if !prices.terms.is_current(session.client.now()) {
            output::note(format!(
                "warning: {} has no current prices, so no dated trade enters on its lines until `tallyrun prices` posts them",
                assets.member(member)
            ));
        }
    }

    let lines = session.client.agreed_lines(Some(member), session.timeout).await;
    let lines = lines.context("cannot list the lines; see `tallyrun status`")?;
    let given = lines.iter().filter(|line| line.creditor == member && line.credit.is_some());
    let given = HashSet::<PartyId>::from_iter(given.map(|line| line.debtor));
    let terms = debtors.iter().map(|&other| {
        let existing = credit.is_some() && given.contains(&other);
        Transaction::Line(LineTerms { member, other, credit, existing }.into())
    });
    // It comes last, so that no trade is refused of a member whose line is still to come.
    let rule = LineRule { member, on: !args.unsecured_too };
    let declares = !args.remove && rule.on != prices.terms.requires_lines;
    let transactions = terms.chain(declares.then_some(Transaction::RequireLines(rule)));
    args.sending.send(into_envelopes(transactions), &session, &assets, output).await
}
