//! Assets by symbol, amounts with decimals, and whatever else it takes to put a transaction in words.
//!
//! One rule holds everywhere: with a symbol an amount has the asset's decimals (`12.50 USD`), and
//! with an id it counts the smallest units (`1250 id:0`). An id always has that prefix, because
//! many real symbols are all digits, and any issuer can create one.

use std::{collections::HashMap, fmt, time::Duration};

use anyhow::{Context, Error, Result, ensure};
use tallyrun_protocol::{Asset, AssetId, CertifiedAssets, Genesis, PartyId, Symbol, ValidatorId};

use crate::{
    cover::scale::Scale,
    parties::{Names, Party},
    problems::Problems,
    session::Session,
};

/// How long a command waits for a list that it can do without.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Assets {
    by_id: Vec<Asset>,
    by_symbol: HashMap<Symbol, AssetId>,
    /// Whether the list is proven to be the ledger's. Otherwise it has only the genesis' assets.
    is_whole: bool,
    /// The names of the validators' seats.
    seats: Vec<String>,
    parties: Names,
    /// What a date of settlement without a time means, in milliseconds after midnight UTC.
    pub settlement_time_ms: u64,
    /// Of the members whose prices the command has read.
    pub scales: HashMap<PartyId, Scale>,
}

/// The error for a symbol or a name that the proven list might have had.
#[derive(Debug)]
pub(crate) struct Unproven(pub String);

impl fmt::Display for Unproven {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An asset as the user named it, which decides how its amounts are read.
#[derive(Clone, Copy)]
pub(crate) struct Unit {
    pub asset: AssetId,
    decimals: Option<u8>,
}

impl Assets {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        let seats = genesis.validators.iter().map(|validator| validator.name.clone());
        Self::new(genesis, genesis.assets.clone(), seats.collect())
    }

    /// With the assets created since the genesis, if their list is proven in time. If it is not, they
    /// can be named only by their ids.
    pub(crate) async fn current(session: &Session) -> Self {
        Self::within(session, LISTING_TIMEOUT).await
    }

    /// The assets, and what `resolve` makes of the user's words with them. If those name a symbol or a party
    /// that the genesis lacks, it waits for the lists as long as for any other answer.
    pub(crate) async fn naming<T>(
        session: &Session,
        mut resolve: impl AsyncFnMut(&Self) -> Result<T>,
    ) -> Result<(Self, T)> {
        let mut assets = Self::current(session).await;
        let mut resolved = resolve(&assets).await;
        let is_unproven = |error: &Error| {
            Problems::within(error).iter().chain([error]).any(Error::is::<Unproven>)
        };
        if resolved.as_ref().is_err_and(is_unproven) {
            let (listed, parties) =
                tokio::join!(Self::within(session, session.timeout), Names::agreed(session));
            assets = listed.with_parties(parties);
            resolved = resolve(&assets).await;
        }
        Ok((assets, resolved?))
    }

    async fn within(session: &Session, timeout: Duration) -> Self {
        let listed = session.client.assets(timeout).await;
        let is_whole = listed.is_ok();
        let assets =
            listed.map_or_else(|_| session.genesis.assets.clone(), CertifiedAssets::assets);
        let committee = session.client.committee();
        let seats = committee.record().seats.iter().map(|seat| seat.name.clone());
        let settlement_time_ms = session.network.settlement_time.map_or(0, |time| time.ms);
        Self {
            is_whole,
            settlement_time_ms,
            ..Self::new(&session.genesis, assets, seats.collect())
        }
    }

    fn new(genesis: &Genesis, by_id: Vec<Asset>, seats: Vec<String>) -> Self {
        let by_symbol = by_id.iter().zip(0..).map(|(asset, id)| (asset.symbol, AssetId(id)));
        Self {
            by_symbol: by_symbol.collect(),
            by_id,
            is_whole: false,
            seats,
            parties: Names::of_genesis(genesis),
            settlement_time_ms: 0,
            scales: HashMap::new(),
        }
    }

    /// For [`Self::naming`], where an asset is known only by its id, and its decimals matter.
    pub(crate) fn require_whole(&self) -> Result<()> {
        let message = "the list of assets could not be proven; see `tallyrun status`";
        if self.is_whole { Ok(()) } else { Err(Error::msg(Unproven(message.into()))) }
    }

    pub(crate) fn with_parties(self, parties: Names) -> Self {
        Self { parties, ..self }
    }

    pub(crate) fn party(&self, party: Party) -> Result<PartyId> {
        self.parties.id(party)
    }

    /// With its name, if that is known.
    pub(crate) fn member(&self, id: PartyId) -> String {
        match self.parties.name(id) {
            Some(name) if name.as_str() != format!("member-{id}") => {
                format!("member {id} ({name})")
            }
            _ => format!("member {id}"),
        }
    }

    pub(crate) fn seat(&self, id: ValidatorId) -> String {
        self.seats.get(id.index()).map_or(id.to_string(), |name| format!("{id} ({name})"))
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
        let &asset = id.ok_or_else(|| {
            let message = match name.parse::<AssetId>() {
                Ok(id) => format!("`{name}` is no known symbol; an id is written as `id:{id}`"),
                Err(_) if self.is_whole => format!("no asset is `{name}`; see `tallyrun assets`"),
                Err(_) => {
                    format!("the genesis has no asset `{name}`, and no later one could be proven")
                }
            };
            if self.is_whole { Error::msg(message) } else { Error::msg(Unproven(message)) }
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

    /// The same, unless a currency is named.
    pub(crate) fn currency_for(&self, security: Unit, currency: Option<&str>) -> Result<Unit> {
        currency.map_or(Ok(self.cash_for(security)), |name| self.unit(name))
    }

    pub(crate) fn with_decimals(&self, asset: AssetId) -> Unit {
        Unit { asset, decimals: self.get(asset).map(|asset| asset.decimals) }
    }

    pub(crate) fn name(&self, id: AssetId) -> String {
        self.get(id).map_or_else(|| format!("asset {id}"), |asset| asset.symbol.to_string())
    }

    pub(crate) fn show(&self, id: AssetId, amount: u64) -> String {
        self.show_wide(id, amount.into())
    }

    /// What is owed can be more than any account holds.
    pub(crate) fn show_wide(&self, id: AssetId, amount: u128) -> String {
        match self.get(id) {
            Some(asset) => format!("{} {}", in_whole_units(amount, asset.decimals), asset.symbol),
            None => format!("{amount} units of asset {id}"),
        }
    }
}

pub(crate) fn in_whole_units(amount: u128, decimals: u8) -> String {
    let digits = format!("{amount:00$}", usize::from(decimals) + 1);
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    if fraction.is_empty() { whole.into() } else { format!("{whole}.{fraction}") }
}

/// What stands before and after the point.
pub(crate) fn digits(text: &str) -> Result<(&str, &str)> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_number = whole.chars().chain(fraction.chars()).all(|digit| digit.is_ascii_digit());
    ensure!(is_number && !whole.is_empty(), "`{text}` is not an amount such as 12 or 12.50");
    Ok((whole, fraction))
}

pub(crate) fn is_free(cash: &str) -> bool {
    cash.eq_ignore_ascii_case("free")
}

impl Unit {
    pub(crate) fn decimals(self) -> u8 {
        self.decimals.unwrap_or(0)
    }

    /// Never rounds. Even zeros beyond the asset's decimals are refused, since `1.000` is a thousand to many.
    pub(crate) fn amount(self, text: &str) -> Result<u64> {
        let value = self.value(text)?;
        self.check_decimals(text, digits(text)?.1)?;
        Ok(value)
    }

    /// The cash of an instruction, which can be `free`.
    pub(crate) fn payment(self, text: &str) -> Result<u64> {
        if is_free(text) { Ok(0) } else { self.amount(text) }
    }

    /// Whether no longer amount begins with this one.
    pub(crate) fn has_all_decimals(self, text: &str) -> bool {
        let written = digits(text).map_or(0, |(_, fraction)| fraction.len());
        written > 0 && self.decimals.map(usize::from) == Some(written)
    }

    fn check_decimals(self, text: &str, fraction: &str) -> Result<()> {
        let decimals = self.decimals.unwrap_or(0);
        ensure!(
            fraction.len() <= decimals.into(),
            "`{text}` has more than the asset's {decimals} decimals; write no more than those, and \
             nothing between thousands"
        );
        Ok(())
    }

    /// Like [`Self::amount`], but it takes any number of zeros at the end.
    pub(crate) fn value(self, text: &str) -> Result<u64> {
        let (whole, fraction) = digits(text)?;
        ensure!(
            self.decimals.is_some() || fraction.is_empty(),
            "`{text}` has decimals, so name the asset by its symbol; an id takes the smallest units"
        );
        let (fraction, decimals) = (fraction.trim_end_matches('0'), self.decimals.unwrap_or(0));
        self.check_decimals(text, fraction)?;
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
        assert_eq!(amount("0.01", "USD"), Some(1));
        assert_eq!(amount("1.200", "USD"), None);
        assert_eq!(amount("1.000", "S1"), None);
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
}
