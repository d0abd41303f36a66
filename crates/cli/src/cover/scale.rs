//! Turns the values of a member's prices into cash and back.
//!
//! The ledger leaves their unit to the member. Commands show them in asset 0, by the bid of that asset in the
//! member's own list. They sign only in the [usual](Scale::USUAL) unit, since a poster can falsify that bid.

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{AssetId, PriceList, Worth};

use crate::assets::{Assets, digits};

/// More decimals than a price in the ledger can tell apart. A spreadsheet writes up to 17 digits.
const MOST_DIGITS: usize = 20;

/// What the smallest unit of asset 0 is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Scale(u64);

impl Scale {
    /// With cents, a share can then cost 184 million, and a coin with eight decimals has a price to a thousandth.
    pub(crate) const USUAL: Self = Self(1_000_000_000);

    /// Nothing if a program has posted prices without a bid for asset 0.
    pub(crate) fn of(prices: &PriceList) -> Option<Self> {
        match prices.price(AssetId::CASH).bid {
            0 => prices.quotes.is_empty().then_some(Self::USUAL),
            bid => Some(Self(bid)),
        }
    }

    /// The one in which commands sign, unless the list has another.
    pub(super) fn required(prices: &PriceList, assets: &Assets) -> Result<Self> {
        ensure!(
            Self::of(prices) == Some(Self::USUAL),
            "the prices of {} are not in the command line's unit, in which the bid of {} is {}. Either a \
             program keeps them, or they are false; `tallyrun prices --afresh` replaces all of them",
            assets.member(prices.member),
            assets.name(AssetId::CASH),
            Self::USUAL.0
        );
        Ok(Self::USUAL)
    }

    pub(crate) fn cash_price(self) -> u64 {
        self.0
    }

    /// From an amount of asset 0, which may be negative.
    pub(super) fn credit(self, text: &str, assets: &Assets) -> Result<i128> {
        let (sign, amount) = text.strip_prefix('-').map_or((1, text), |amount| (-1, amount));
        let cash = i128::from(assets.with_decimals(AssetId::CASH).amount(amount)?);
        (sign * cash).checked_mul(self.0.into()).with_context(|| format!("`{text}` is too large"))
    }

    /// From what a whole unit costs in asset 0. Gives the price of the smallest unit, rounded down and up.
    pub(super) fn price(self, text: &str, decimals: u8, assets: &Assets) -> Result<[u64; 2]> {
        let (whole, fraction) = digits(text)?;
        let fraction = fraction.trim_end_matches('0');
        ensure!(fraction.len() <= MOST_DIGITS, "`{text}` has more than {MOST_DIGITS} decimals");
        let cash_decimals = assets.with_decimals(AssetId::CASH).decimals();
        let exponent = i32::from(cash_decimals) - i32::from(decimals) - fraction.len() as i32;
        let power = 10_u128.pow(exponent.unsigned_abs());
        let (factor, divisor) = if exponent < 0 { (1, power) } else { (power, 1) };
        let rounded = || {
            let written: u128 = format!("{whole}{fraction}").parse().ok()?;
            let exact = written.checked_mul(self.0.into())?.checked_mul(factor)?;
            Some([(exact / divisor).try_into().ok()?, exact.div_ceil(divisor).try_into().ok()?])
        };
        rounded().with_context(|| format!("`{text}` is too high a price"))
    }

    /// Rounded down, so that a margin call is never shown as less than it is.
    pub(crate) fn show(self, worth: Worth, assets: &Assets) -> String {
        let Some(value) = worth.to_i128() else { return show_plain(worth) };
        let cash = value.div_euclid(self.0.into());
        let sign = if cash < 0 { "-" } else { "" };
        format!("{sign}{}", assets.show_wide(AssetId::CASH, cash.unsigned_abs()))
    }

    /// That of a whole unit, with as many decimals as it needs.
    pub(super) fn show_price(self, price: u64, decimals: u8, assets: &Assets) -> String {
        let cash_decimals = assets.with_decimals(AssetId::CASH).decimals();
        let divisor = u128::from(self.0) * 10_u128.pow(cash_decimals.into());
        let value = u128::from(price) * 10_u128.pow(decimals.into());
        let mut text = format!("{}.", value / divisor);
        let mut rest = value % divisor;
        for place in 0..MOST_DIGITS {
            if rest == 0 && place >= cash_decimals.into() {
                break;
            }
            text += &(rest * 10 / divisor).to_string();
            rest = rest * 10 % divisor;
        }
        text.trim_end_matches('.').into()
    }
}

/// Where the scale is not known.
pub(crate) fn show_plain(worth: Worth) -> String {
    format!("{worth} price units")
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    fn assets() -> Assets {
        Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)))
    }

    #[test]
    fn a_price_is_of_a_whole_unit_and_what_does_not_fit_is_rounded_both_ways() {
        let price = |text, decimals| Scale::USUAL.price(text, decimals, &assets()).ok();
        assert_eq!(price("1", 2), Some([1_000_000_000; 2]));
        assert_eq!(price("52.305", 0), Some([5_230_500_000_000; 2]));
        assert_eq!(price("49.684999999999995", 0), Some([4_968_499_999_999, 4_968_500_000_000]));
        assert_eq!(price("0.0004", 8), Some([0, 1]));
        for wrong in ["200000000", "1.2E+05", "#N/A", "-1", ""] {
            assert_eq!(price(wrong, 0), None, "{wrong}");
        }
        assert_eq!(Scale::USUAL.show_price(5_230_500_000_000, 0, &assets()), "52.305");
        assert_eq!(Scale::USUAL.show_price(1_000_000_000, 2, &assets()), "1.00");
    }

    #[test]
    fn a_margin_call_is_never_shown_as_less_than_it_is() {
        let (scale, assets) = (Scale::USUAL, assets());
        let credit = Worth::from(scale.credit("-12.50", &assets).unwrap());
        assert_eq!(scale.show(credit, &assets), "-12.50 USD");
        assert_eq!(scale.show(credit - Worth::from(1), &assets), "-12.51 USD");
        assert_eq!(scale.show(Worth::from(1), &assets), "0.00 USD");
    }
}
