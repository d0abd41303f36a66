//! How messages name the ledger's assets, accounts and parties, and write its amounts.

use std::collections::HashMap;

use iso_currency::Currency;
use serde::Deserialize;
use tallyrun_protocol::{AccountId, AssetId, PartyId, Side, Timestamp};

use super::{
    Source,
    xml::{Xml, show},
};
use crate::{
    Error, Names,
    identifiers::{is_isin, is_lei},
};

/// What the schemas allow a quantity or an amount.
const MOST_DIGITS: usize = 18;
const MOST_DECIMALS_OF_AN_AMOUNT: usize = 5;

pub(super) struct Directory<'a> {
    member: PartyId,
    names: &'a Names,
    settlement_time_ms: u64,
    assets: HashMap<AssetId, Listing>,
    parties: HashMap<PartyId, String>,
}

#[derive(Clone, Deserialize)]
struct Listing {
    id: AssetId,
    symbol: String,
    decimals: usize,
}

#[derive(Deserialize)]
struct Party {
    id: PartyId,
    name: String,
}

/// The digits of an amount, with all of its asset's decimals.
struct Decimal {
    whole: String,
    fraction: String,
}

impl Decimal {
    fn fits(&self, most_decimals: usize) -> bool {
        let decimals = self.fraction.trim_end_matches('0').len();
        decimals <= most_decimals && self.whole.len() + decimals <= MOST_DIGITS
    }

    /// Zeros at the end stay as far as the schemas have room for them.
    fn text(&self) -> String {
        let room = MOST_DIGITS.saturating_sub(self.whole.len()).min(MOST_DECIMALS_OF_AN_AMOUNT);
        let needed = self.fraction.trim_end_matches('0').len();
        match &self.fraction[..self.fraction.len().min(room.max(needed))] {
            "" => self.whole.clone(),
            fraction => format!("{}.{fraction}", self.whole),
        }
    }
}

impl<'a> Directory<'a> {
    pub(super) async fn load(source: &Source<'a>) -> Result<Self, Error> {
        let assets: Vec<Listing> =
            source.export.rows("SELECT id, symbol, decimals FROM assets").await?;
        let parties: Vec<Party> = source.export.rows("SELECT id, name FROM parties").await?;
        Ok(Self {
            member: source.member,
            names: source.names,
            settlement_time_ms: source.settlement_time_ms,
            assets: assets.into_iter().map(|asset| (asset.id, asset)).collect(),
            parties: parties.into_iter().map(|party| (party.id, party.name)).collect(),
        })
    }

    /// An instruction that was refused may name an asset that does not exist.
    fn listing(&self, id: AssetId) -> Listing {
        self.assets.get(&id).cloned().unwrap_or_else(|| Listing {
            id,
            symbol: format!("id:{id}"),
            decimals: 0,
        })
    }

    fn decimal(&self, asset: AssetId, amount: i128) -> Decimal {
        let decimals = self.listing(asset).decimals;
        let mut whole = format!("{:01$}", amount.unsigned_abs(), decimals + 1);
        let fraction = whole.split_off(whole.len() - decimals);
        Decimal { whole, fraction }
    }

    pub(super) fn is_security(&self, asset: AssetId) -> bool {
        let is_currency = asset == AssetId::CASH || self.names.currencies.contains(&asset);
        !is_currency || self.names.securities.name(asset).is_some()
    }

    /// The ledger does not say what an asset is, and a ticker such as `AMD` can be a currency's code. If it has that
    /// one's decimals too, the member must say which it is.
    pub(super) fn check_kind(&self, asset: AssetId) -> Result<(), Error> {
        let Listing { symbol, decimals, .. } = self.listing(asset);
        let usual_decimals = Currency::from_code(&symbol).and_then(|currency| currency.exponent());
        let is_declared = !self.is_security(asset) || self.names.securities.name(asset).is_some();
        match is_declared || usual_decimals.map(usize::from) != Some(decimals) {
            true => Ok(()),
            false => Err(Error::MayBeCash(symbol)),
        }
    }

    /// A bare date means the network's time on it. Any other time may be on another day where the member is.
    pub(super) fn settlement_date(&self, xml: &mut Xml, time: Timestamp) {
        if time.0 % Timestamp::DAY_MS == self.settlement_time_ms {
            xml.text("SttlmDt/Dt/Dt", &show(time)[..10]);
        } else {
            xml.text("SttlmDt/Dt/DtTm", show(time));
        }
    }

    pub(super) fn security(&self, xml: &mut Xml, asset: AssetId) {
        let symbol = self.listing(asset).symbol;
        let name = self.names.securities.name(asset).unwrap_or(&symbol);
        if is_isin(name) {
            return xml.text("FinInstrmId/ISIN", name);
        }
        xml.within("FinInstrmId/OthrId", |xml| {
            xml.text("Id", name);
            xml.text("Tp/Prtry", "TALLYRUN");
        });
    }

    /// Without its sign. One with too many digits for the usual elements goes into that for tokens.
    pub(super) fn quantity(&self, xml: &mut Xml, path: &str, asset: AssetId, quantity: i128) {
        let decimal = self.decimal(asset, quantity);
        let form = match self.names.bonds.name(asset) {
            Some(_) if decimal.fits(MOST_DECIMALS_OF_AN_AMOUNT) => "FaceAmt",
            None if decimal.fits(MOST_DIGITS) => "Unit",
            _ => "DgtlTknUnit",
        };
        xml.within(path, |xml| xml.text(form, decimal.text()));
    }

    /// What the member gains. Nothing is written if it is zero, or is one for [`Self::cash_in_words`].
    pub(super) fn cash(
        &self,
        xml: &mut Xml,
        [path, direction]: [&str; 2],
        currency: AssetId,
        gain: i128,
    ) {
        if gain != 0 && self.cash_in_words(currency, gain).is_none() {
            xml.within(path, |xml| {
                xml.amount(&self.listing(currency).symbol, &self.decimal(currency, gain).text());
                xml.text(direction, credit_or_debit(gain));
            });
        }
    }

    /// Only if the schemas have no room for the amount or its currency. Nothing is ever rounded.
    pub(super) fn cash_in_words(&self, currency: AssetId, gain: i128) -> Option<String> {
        let symbol = self.listing(currency).symbol;
        let decimal = self.decimal(currency, gain);
        let is_code = symbol.len() == 3 && symbol.bytes().all(|byte| byte.is_ascii_uppercase());
        let fits = is_code && decimal.fits(MOST_DECIMALS_OF_AN_AMOUNT);
        (gain != 0 && !fits)
            .then(|| format!("{} {} {symbol}", credit_or_debit(gain), decimal.text()))
    }

    pub(super) fn account(&self, xml: &mut Xml, account: AccountId) {
        match self.names.accounts.name(account) {
            Some(name) => xml.text("SfkpgAcct/Id", name),
            // The bare number could be the member's name for another account.
            None if self.names.account(&account.to_string()) != Some(account) => {
                xml.text("SfkpgAcct/Id", format!("id:{account}"));
            }
            None => xml.text("SfkpgAcct/Id", account),
        }
    }

    /// The chain of one side of a trade, in which the member has the side `own`.
    pub(super) fn chain(&self, xml: &mut Xml, side: Side, own: Side, counterparty: PartyId) {
        let party = if side == own { self.member } else { counterparty };
        let Some(name) = self.parties.get(&party) else { return };
        let alias = self.names.parties.name(party);
        let path =
            if side == Side::Deliver { "DlvrgSttlmPties/Pty1" } else { "RcvgSttlmPties/Pty1" };
        xml.within(path, |xml| {
            match alias {
                Some(bic) if is_bic(bic) => xml.text("Id/AnyBIC", bic),
                Some(alias) if !is_lei(alias) => xml.text("Id/NmAndAdr/Nm", alias),
                _ => xml.text("Id/NmAndAdr/Nm", name),
            }
            xml.optional("LEI", alias.into_iter().chain([&**name]).find(|name| is_lei(name)));
        });
    }
}

fn credit_or_debit(gain: i128) -> &'static str {
    if gain < 0 { "DBIT" } else { "CRDT" }
}

fn is_bic(text: &str) -> bool {
    matches!(text.len(), 8 | 11)
        && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        && text.as_bytes()[4..6].iter().all(u8::is_ascii_uppercase)
}
