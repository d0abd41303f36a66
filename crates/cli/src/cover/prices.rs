//! `tallyrun prices`.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{
    AssetId, Entry, LineTerms, PriceList, PriceUpdate, Quote, Timestamp, Transaction,
};

use super::{MOST_WORK, Sending, price_file, prices_of, require_lines, scale::Scale};
use crate::{
    assets::Assets,
    output::{Exit, Output},
    parties::Party,
};

/// An error names so many assets.
const MOST_NAMED: usize = 5;

/// Post the prices at which your lines are valued. The band between bid and ask is your margin
///
/// The file has the columns `asset`, `bid` and `ask`, which are what one whole unit counts for in asset 0. The
/// column `pledge_limit` says how much of the asset one member may pledge. It is 0 at first, and an empty cell
/// keeps it. The member signs, or the venue that it has appointed to post its prices.
#[derive(clap::Args)]
#[command(after_help = "Example:
  printf 'asset,bid,ask,pledge_limit\\nUSD,1,1,5000000.00\\nACME,49.50,54.70,\\n' > bands.csv
  tallyrun prices bands.csv --member house --good-for 15m --key risk.key")]
pub(crate) struct Args {
    /// A CSV file
    file: PathBuf,
    /// The member whose prices they are
    #[arg(long)]
    member: Party,
    /// How long all of its prices are current. After that no dated trade enters, and no gain leaves
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    good_for: Duration,
    /// The file has only some of the assets. The others keep their prices, and are current for as long
    #[arg(long)]
    partial: bool,
    /// Keep nothing of the present list, as after false prices: no other asset, and no asset's `pledge_limit`
    #[arg(long, conflicts_with_all = ["partial", "remove"])]
    afresh: bool,
    /// An asset that is to have no price any more; repeat it for several
    #[arg(long, value_name = "ASSET")]
    remove: Vec<String>,
    /// Give this member's line this credit at the same moment, as for a split; repeat it for several
    #[arg(long, value_name = "MEMBER=AMOUNT", value_parser = member_and_amount)]
    credit: Vec<(Party, String)>,
    /// How many rows the file must have below its header
    #[arg(long, value_name = "N")]
    rows: Option<usize>,
    /// A column of the file that means nothing here; repeat it for several
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
    #[command(flatten)]
    sending: Sending,
}

fn member_and_amount(text: &str) -> Result<(Party, String)> {
    let (member, amount) = text.split_once('=').context("expected MEMBER=AMOUNT")?;
    Ok((member.parse()?, amount.into()))
}

pub(super) async fn run(args: Args, output: Output) -> Result<Exit> {
    ensure!(!args.good_for.is_zero(), "--good-for must be above zero");
    let bytes =
        fs::read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let session = args.sending.open()?;
    require_lines(&session).await?;
    let present = prices_of(args.member.id(&session).await?, &session).await?;
    let good_for_ms = u64::try_from(args.good_for.as_millis()).unwrap_or(u64::MAX);
    let good_until = Timestamp(session.client.now().0.saturating_add(good_for_ms));
    let resolve = async |assets: &Assets| args.envelopes(&bytes, &present, good_until, assets);
    let (mut assets, envelopes) = Assets::naming(&session, resolve).await?;
    assets.scales.insert(present.member, Scale::USUAL);
    args.sending.send(envelopes, &session, &assets, output).await
}

impl Args {
    fn envelopes(
        &self,
        bytes: &[u8],
        present: &PriceList,
        good_until: Timestamp,
        assets: &Assets,
    ) -> Result<Vec<Vec<Entry>>> {
        let kept = if self.afresh { &PriceList::default() } else { present };
        let scale = Scale::required(kept, assets)?;
        let quotes = price_file::read(&self.file, bytes, &self.ignore, kept, assets)?;
        if let Some(rows) = self.rows.filter(|&rows| rows != quotes.len()) {
            bail!("{} has {} rows, and --rows says {rows}", self.file.display(), quotes.len());
        }
        let mut changes =
            BTreeMap::from_iter(quotes.into_iter().map(|(id, quote)| (id, Some(quote))));
        for name in &self.remove {
            let asset = assets.unit(name)?.asset;
            ensure!(asset != AssetId::CASH, "all prices are in {name}, so it keeps its own");
            ensure!(
                changes.insert(asset, None).flatten().is_none(),
                "the file has {name}, which --remove names"
            );
        }
        if kept.quotes.is_empty() {
            let price = scale.cash_price();
            let cash = Quote { asset: AssetId::CASH, bid: price, ask: price, pledge_limit: 0 };
            changes.entry(AssetId::CASH).or_insert(Some(cash));
        }
        for quote in present.quotes.iter().filter(|_| self.afresh) {
            changes.entry(quote.asset).or_insert(None);
        }
        self.check_that_none_is_missing(&changes, present, assets)?;

        let mut envelopes = updates(&changes, present, good_until);
        let mut debtors = Vec::new();
        for (party, amount) in &self.credit {
            let other = assets.party(*party)?;
            ensure!(!debtors.contains(&other), "--credit names {} twice", assets.member(other));
            debtors.push(other);
            let credit = Some(scale.credit(amount, assets).context("--credit")?);
            let terms = LineTerms { member: present.member, other, credit, existing: true };
            let group = &mut envelopes[0];
            group.last_mut().expect("it begins with the update").linked = true;
            group.push(Entry::new(Transaction::Line(terms.into())));
        }
        let fits = envelopes.len() == 1
            && envelopes[0].iter().map(Entry::most_work).sum::<u64>() <= MOST_WORK;
        ensure!(
            fits || self.credit.is_empty(),
            "these prices and credits do not fit into one envelope; post only the prices that go with the credits, with --partial"
        );
        Ok(envelopes)
    }

    /// An update renews the whole list, so a file that was cut between two rows would pass old prices off as new.
    fn check_that_none_is_missing(
        &self,
        changes: &BTreeMap<AssetId, Option<Quote>>,
        present: &PriceList,
        assets: &Assets,
    ) -> Result<()> {
        let priced = present.quotes.iter().map(|quote| quote.asset);
        let missing = Vec::from_iter(
            priced.filter(|&asset| asset != AssetId::CASH && !changes.contains_key(&asset)),
        );
        if self.partial || missing.is_empty() {
            return Ok(());
        }
        let mut named =
            Vec::from_iter(missing.iter().take(MOST_NAMED).map(|&id| assets.name(id))).join(", ");
        named.extend(
            (missing.len() > MOST_NAMED)
                .then(|| format!(" and {} more", missing.len() - MOST_NAMED)),
        );
        bail!(
            "{} lacks {named}, whose old prices would count as current; get the whole file, or if that is \
             meant, add --partial or --remove",
            self.file.display()
        )
    }
}

/// Only the last renews the list, so that none does unless all have been taken.
fn updates(
    changes: &BTreeMap<AssetId, Option<Quote>>,
    present: &PriceList,
    good_until: Timestamp,
) -> Vec<Vec<Entry>> {
    // Removals come first, to make room in a full list.
    let mut changes = Vec::from_iter(changes);
    changes.sort_by_key(|(_, quote)| quote.is_some());
    let parts = changes.chunks(PriceUpdate::MAX_ASSETS);
    let last = present.terms.number + parts.len() as u64;
    let update = |(part, number): (&[(&AssetId, &Option<Quote>)], u64)| {
        let update = PriceUpdate {
            member: present.member,
            number,
            good_until: if number == last { good_until } else { present.terms.good_until },
            quotes: part.iter().filter_map(|&(_, &quote)| quote).collect(),
            remove: part.iter().filter(|(_, quote)| quote.is_none()).map(|&(&id, _)| id).collect(),
        };
        vec![Entry::new(Transaction::Prices(update.into()))]
    };
    parts.zip(present.terms.number + 1..).map(update).collect()
}
