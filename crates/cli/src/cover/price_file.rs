//! Reads a file of prices.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{AssetId, PriceList, Quote};

use super::scale::Scale;
use crate::{
    assets::Assets,
    table::{Cells, MAY_BE_CUT, Others, Table},
};

/// Each row's quote. One without a `pledge_limit` keeps the limit that it has in `present`.
pub(super) fn read(
    path: &Path,
    bytes: &[u8],
    ignored: &[String],
    present: &PriceList,
    assets: &Assets,
) -> Result<BTreeMap<AssetId, Quote>> {
    let table = Table {
        columns: &["asset", "bid", "ask", "pledge_limit"],
        required: &["asset", "bid", "ask"],
        amounts: &["bid", "ask", "pledge_limit"],
        others: Others::Named(ignored),
    };
    let scale = Scale::required(present, assets)?;
    let mut quotes = BTreeMap::new();
    table.read(path, bytes, |cells| {
        let quote = quote(cells, scale, present, assets)?;
        let is_first = quotes.insert(quote.asset, quote).is_none();
        ensure!(
            is_first,
            "asset: a row above has {} too; keep one of them",
            assets.name(quote.asset)
        );
        Ok(())
    })?;
    ensure!(!quotes.is_empty(), "{} has no prices; get the whole file", path.display());
    Ok(quotes)
}

fn quote(cells: &Cells<'_>, scale: Scale, present: &PriceList, assets: &Assets) -> Result<Quote> {
    let unit = assets.unit(&cells.required::<String>("asset")?).context("asset")?;
    let asset = unit.asset;
    if assets.get(asset).is_none() {
        assets.require_whole()?;
        bail!("asset: there is no asset {asset}; see `tallyrun assets`");
    }
    let limit = cells.amount("pledge_limit")?;
    let is_limit_whole = limit.as_ref().is_some_and(|text| unit.has_all_decimals(text));
    if let Some(column) = cells.unended.filter(|&last| last != "pledge_limit" || !is_limit_whole) {
        bail!("{column}: {MAY_BE_CUT}");
    }
    let price = |column: &'static str| {
        let text = cells.amount(column)?.with_context(|| format!("{column}: it is empty"))?;
        scale.price(&text, unit.decimals(), assets).context(column)
    };
    // Whatever is rounded widens the band.
    let [bid, _] = price("bid")?;
    let [_, ask] = price("ask")?;
    ensure!(bid <= ask, "bid: it is above the ask");
    ensure!(ask > 0, "ask: at 0 a member could sell any amount without cover");
    ensure!(
        asset != AssetId::CASH || [bid, ask] == [scale.cash_price(); 2],
        "{}: all prices are in {}, so its own bid and ask are 1",
        if bid == scale.cash_price() { "ask" } else { "bid" },
        assets.name(asset)
    );
    let pledge_limit = match limit {
        Some(text) => unit.amount(&text).context("pledge_limit")?,
        None => present.price(asset).pledge_limit,
    };
    Ok(Quote { asset, bid, ask, pledge_limit })
}
