//! `tallyrun instructions`: what is pending, in pages.

use anyhow::{Context, Result};
use serde::Serialize;
use tallyrun_protocol::{
    AssetId, Height, PartyId,
    api::{PendingInstruction, PendingSide, Whose},
};

use super::{describe_kept, id};
use crate::{
    assets::Assets,
    output::{self, Output},
    parties::Party,
    session::{Connection, Session},
};

/// A liar could otherwise send pages without end, in which a filter finds nothing.
const MOST_PAGES: usize = 10_000;

/// The height and the index at which an instruction arrived.
type Place = (Height, u32);

/// List a member's pending instructions and those that wait for it, oldest first, as one validator says
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The member's name or id
    member: Party,
    /// Only those with this other member
    #[arg(long, value_name = "MEMBER")]
    counterparty: Option<Party>,
    /// Only those in this asset
    #[arg(long)]
    asset: Option<String>,
    /// Only those whose trade id begins so
    #[arg(long, value_name = "TEXT")]
    trade: Option<String>,
    /// Only those whose reference begins so
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// How many to list of its own, and of the others'
    #[arg(long, default_value_t = 100_000, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Go on from this place, which the page before has printed
    #[arg(long, value_name = "PLACE", value_parser = place)]
    from: Option<Place>,
    #[command(flatten)]
    connection: Connection,
}

fn place(text: &str) -> Result<Place> {
    let (height, index) = text.split_once('-').context("expected HEIGHT-INDEX")?;
    Ok((height.parse()?, index.parse()?))
}

struct Search<'a> {
    args: &'a Args,
    member: PartyId,
    counterparty: Option<PartyId>,
    asset: Option<AssetId>,
}

struct Found {
    height: Height,
    sides: Vec<PendingSide>,
    next: Option<Place>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let session = args.connection.open()?;
    let resolve = async |assets: &Assets| {
        let unit = args.asset.as_ref().map(|name| assets.unit(name)).transpose()?;
        Ok(Search {
            args: &args,
            member: assets.party(args.member)?,
            counterparty: args.counterparty.map(|party| assets.party(party)).transpose()?,
            asset: unit.map(|unit| unit.asset),
        })
    };
    let (assets, search) = Assets::naming(&session, resolve).await?;
    let (mut own, mut others) =
        tokio::try_join!(search.run(Whose::Own, &session), search.run(Whose::Others, &session))
            .context("cannot list the instructions; see `tallyrun status`")?;
    // Both lists end at one place, so that the next page neither skips nor repeats.
    let next = own.next.into_iter().chain(others.next).min();
    for found in [&mut own, &mut others] {
        found.sides.retain(|side| next.is_none_or(|next| (side.height, side.index) < next));
    }
    let next = next.map(|(height, index)| format!("{height}-{index}"));

    output::note(format!("at height {}, as one validator says", own.height.min(others.height)));
    let is_all = args.from.is_none() && next.is_none();
    let section = |heading: &str, sides: &[PendingSide]| {
        let items = sides.iter().map(|PendingSide { instruction, reference, dated, .. }| {
            let terms = describe_kept(instruction, dated.as_ref(), *reference, &assets);
            format!("\n  {terms}\n    instruction {}", id(instruction, dated.as_ref()))
        });
        let name = format!("{heading} {}", assets.member(search.member));
        output::count(&name, sides.len(), is_all) + &String::from_iter(items)
    };
    let mut text = format!(
        "{}\n{}",
        section("pending instructions of", &own.sides),
        section("instructions that wait for", &others.sides)
    );
    text.extend(next.as_ref().map(|place| format!("\nThere are more: add --from {place}")));
    output.print(&Page { own: own.sides, others: others.sides, next }, text);
    Ok(())
}

#[derive(Serialize)]
struct Page {
    own: Vec<PendingSide>,
    others: Vec<PendingSide>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// Shows `take` one after another, until it declines one. Returns the height of the first page, and the place of
/// the first that was not taken.
pub(crate) async fn visit(
    member: PartyId,
    whose: Whose,
    mut from: Place,
    session: &Session,
    mut take: impl FnMut(&PendingSide) -> bool,
) -> Result<(Height, Option<Place>)> {
    let mut height = Height(u64::MAX);
    for _ in 0..MOST_PAGES {
        let page = session.client.pending_page(member, whose, from, session.timeout).await?;
        height = height.min(page.height);
        if let Some(side) = page.list.iter().find(|side| !take(side)) {
            return Ok((height, Some((side.height, side.index))));
        }
        let Some(last) = page.list.get(PendingInstruction::PAGE - 1) else {
            return Ok((height, None));
        };
        from = (last.height, last.index + 1);
    }
    Ok((height, Some(from)))
}

impl Search<'_> {
    async fn run(&self, whose: Whose, session: &Session) -> Result<Found> {
        let mut sides = Vec::new();
        let take = |side: &PendingSide| {
            let has_room = sides.len() < self.args.limit as usize;
            sides.extend((has_room && self.fits(side)).then_some(*side));
            has_room || !self.fits(side)
        };
        let (height, next) =
            visit(self.member, whose, self.args.from.unwrap_or_default(), session, take).await?;
        Ok(Found { height, sides, next })
    }

    fn fits(&self, PendingSide { instruction, reference, .. }: &PendingSide) -> bool {
        let begins =
            |text: &str, start: &Option<String>| text.starts_with(start.as_deref().unwrap_or(""));
        let members = [instruction.member, instruction.counterparty];
        self.counterparty.is_none_or(|other| members.contains(&other))
            && self.asset.is_none_or(|asset| asset == instruction.asset)
            && begins(instruction.trade.as_str(), &self.args.trade)
            && begins(reference.as_str(), &self.args.reference)
    }
}
