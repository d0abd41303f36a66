//! Assets by symbol, and amounts with decimals.
//!
//! One rule holds everywhere: with a symbol an amount has the asset's decimals (`12.50 USD`), and
//! with an id it counts the smallest units (`1250 id:0`). An id always has that prefix, because
//! many real symbols are all digits, and any issuer can create one.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{Asset, AssetId, Genesis, Symbol};

use crate::session::Session;

const LISTING_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Assets {
    by_id: Vec<Asset>,
    by_symbol: HashMap<Symbol, AssetId>,
    /// Whether enough validators were heard to add any asset to the genesis's.
    is_current: bool,
}

/// An asset as the user named it, which decides how its amounts are read.
#[derive(Clone, Copy)]
pub(crate) struct Unit {
    pub asset: AssetId,
    decimals: Option<u8>,
}

impl Assets {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        Self::new(genesis.assets.clone(), false)
    }

    /// Adds the assets created since the genesis. Their list comes without a proof, and a false
    /// one would make a user pay the wrong amount, so an entry needs f+1 validators behind it.
    pub(crate) async fn current(session: &Session) -> Self {
        let ask = async |validator| {
            let body = session.client.unverified(validator, "/v1/assets", LISTING_TIMEOUT).await;
            serde_json::from_slice::<Vec<Asset>>(&body.ok()?).ok()
        };
        let committee = session.client.committee();
        let listed = committee
            .validators()
            .map(|id| id.index())
            .filter(|&place| place < session.network.validators.len());
        let answers = FuturesUnordered::from_iter(listed.map(ask));
        let mut answers = answers.filter_map(std::future::ready);
        let (mut lists, mut assets) = (Vec::new(), session.genesis.assets.clone());
        while let Some(list) = answers.next().await {
            lists.push(list);
            extend_by_agreement(&mut assets, &lists, committee.max_faulty() + 1);
            let nothing_more = lists.iter().all(|list| list.len() <= assets.len());
            if lists.len() >= committee.quorum() && nothing_more {
                break;
            }
        }
        Self::new(assets, lists.len() > committee.max_faulty())
    }

    fn new(by_id: Vec<Asset>, is_current: bool) -> Self {
        let by_symbol = by_id.iter().zip(0..).map(|(asset, id)| (asset.symbol, AssetId(id)));
        Self { by_symbol: by_symbol.collect(), by_id, is_current }
    }

    pub(crate) fn all(&self) -> Result<&[Asset]> {
        ensure!(self.is_current, "too few validators list the assets; see `tallyrun status`");
        Ok(&self.by_id)
    }

    pub(crate) fn get(&self, id: AssetId) -> Option<&Asset> {
        self.by_id.get(usize::try_from(id.0).ok()?)
    }

    pub(crate) fn unit(&self, name: &str) -> Result<Unit> {
        if let Some(id) = name.strip_prefix("id:") {
            let asset = id.parse().ok().with_context(|| format!("`{id}` is not an asset's id"))?;
            return Ok(Unit { asset, decimals: None });
        }
        let id = name.to_uppercase().parse().ok().and_then(|symbol| self.by_symbol.get(&symbol));
        let &asset = id.with_context(|| match name.parse::<AssetId>() {
            Ok(id) => format!("no asset has the symbol `{name}`; an id is written as `id:{id}`"),
            Err(_) => format!("no asset is `{name}`; see `tallyrun assets`"),
        })?;
        Ok(self.with_decimals(asset))
    }

    /// The cash leg of a trade is written in the same way as its security.
    pub(crate) fn cash_for(&self, security: Unit) -> Unit {
        match security.decimals {
            Some(_) => self.with_decimals(AssetId::CASH),
            None => Unit { asset: AssetId::CASH, decimals: None },
        }
    }

    pub(crate) fn with_decimals(&self, asset: AssetId) -> Unit {
        Unit { asset, decimals: self.get(asset).map(|asset| asset.decimals) }
    }

    pub(crate) fn name(&self, id: AssetId) -> String {
        self.get(id).map_or_else(|| format!("asset {id}"), |asset| asset.symbol.to_string())
    }

    pub(crate) fn show(&self, id: AssetId, amount: u64) -> String {
        match self.get(id) {
            Some(Asset { symbol, decimals: 0, .. }) => format!("{amount} {symbol}"),
            Some(&Asset { symbol, decimals, .. }) => {
                let digits = format!("{amount:00$}", usize::from(decimals) + 1);
                let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
                format!("{whole}.{fraction} {symbol}")
            }
            None => format!("{amount} units of asset {id}"),
        }
    }
}

fn extend_by_agreement(assets: &mut Vec<Asset>, lists: &[Vec<Asset>], enough: usize) {
    loop {
        let id = assets.len();
        let claims = lists.iter().filter_map(|list| list.get(id));
        let backers = |claim| claims.clone().filter(|&other| other == claim).count();
        match claims.clone().find(|&claim| backers(claim) >= enough) {
            Some(agreed) => assets.push(agreed.clone()),
            None => return,
        }
    }
}

impl Unit {
    /// Never rounds.
    pub(crate) fn amount(self, text: &str) -> Result<u64> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_number = whole.chars().chain(fraction.chars()).all(|digit| digit.is_ascii_digit());
        ensure!(is_number && !whole.is_empty(), "`{text}` is not an amount such as 12 or 12.50");
        ensure!(
            self.decimals.is_some() || fraction.is_empty(),
            "`{text}` has decimals, so name the asset by its symbol; an id takes the smallest units"
        );
        let (fraction, decimals) = (fraction.trim_end_matches('0'), self.decimals.unwrap_or(0));
        ensure!(
            fraction.len() <= decimals.into(),
            "`{text}` has more than the asset's {decimals} decimals"
        );
        let units = format!("{whole}{fraction:0<0$}", usize::from(decimals)).parse();
        units.ok().with_context(|| format!("`{text}` is more than any account can hold"))
    }
}

#[derive(clap::Args)]
pub(crate) struct Amount {
    /// With decimals if the asset is given by symbol; in the smallest units if by id
    amount: String,
    /// A symbol, or an id such as id:7
    pub asset: String,
}

impl Amount {
    pub(crate) fn resolve(&self, assets: &Assets) -> Result<(AssetId, u64)> {
        let unit = assets.unit(&self.asset)?;
        Ok((unit.asset, unit.amount(&self.amount)?))
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    fn assets() -> Assets {
        Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)))
    }

    #[test]
    fn a_symbol_takes_decimals_and_an_id_the_smallest_units() {
        let assets = assets();
        let amount = |text, name| assets.unit(name).unwrap().amount(text).ok();
        assert_eq!(amount("12.5", "USD"), Some(1250));
        assert_eq!(amount("12", "usd"), Some(1200));
        assert_eq!(amount("0.010", "USD"), Some(1));
        assert_eq!(amount("12", "id:0"), Some(12));
        assert_eq!(amount("184467440737095516.15", "USD"), Some(u64::MAX));
        for wrong in ["184467440737095516.16", "0.001", "-1", "+1", "1e3", "1,5", "1.2.3", ""] {
            assert_eq!(amount(wrong, "USD"), None, "{wrong}");
        }
        assert_eq!(amount("12.00", "id:0"), None);
    }

    #[test]
    fn amounts_are_shown_with_symbol_and_decimals() {
        let assets = assets();
        assert_eq!(assets.show(AssetId::CASH, 5), "0.05 USD");
        assert_eq!(assets.show(AssetId(7), 30), "30 S7");
        assert_eq!(assets.show(AssetId(5000), 30), "30 units of asset 5000");
    }

    #[test]
    fn one_validator_cannot_define_an_asset() {
        let honest = assets().by_id[..2].to_vec();
        let mut forged = assets().by_id[..3].to_vec();
        forged[1].decimals = 6;
        let mut known = honest[..1].to_vec();
        extend_by_agreement(&mut known, &[forged, honest.clone(), honest.clone()], 2);
        assert_eq!(known, honest);
    }
}
