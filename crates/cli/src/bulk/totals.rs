//! What a file's author says that it holds. Only this can show that whole rows are missing.

use std::{fmt, str::FromStr};

use anyhow::{Context, Error, Result, ensure};

use crate::assets;

/// The most that an asset can have.
const DECIMALS: usize = 18;
const ONE: u64 = 10u64.pow(DECIMALS as u32);

#[derive(Clone, Copy, Default, clap::Args)]
pub(crate) struct Totals {
    /// How many rows the file must have below its header
    #[arg(long, value_name = "N")]
    pub rows: Option<usize>,
    /// What all numbers in `quantity` and `cash` must add up to, as they are written and whatever their assets
    #[arg(long, value_name = "SUM")]
    pub total: Option<Sum>,
}

impl Totals {
    pub(crate) fn check(self, rows: usize, total: Sum) -> Result<()> {
        if let Some(given) = self.rows {
            ensure!(given == rows, "it has {rows} rows, and --rows says {given}");
        }
        if let Some(given) = self.total {
            ensure!(
                given == total,
                "`quantity` and `cash` add up to {total}, and --total says {given}"
            );
        }
        Ok(())
    }
}

/// An exact sum of amounts, which may differ in their decimals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sum {
    whole: u128,
    fraction: u64,
}

impl Sum {
    /// No file has the 2^64 rows that it would take to overflow.
    pub(crate) fn add(&mut self, amount: Self) {
        let fraction = self.fraction + amount.fraction;
        self.whole += amount.whole + u128::from(fraction / ONE);
        self.fraction = fraction % ONE;
    }
}

impl FromStr for Sum {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (whole, fraction) = assets::digits(text)?;
        let fraction = fraction.trim_end_matches('0');
        ensure!(fraction.len() <= DECIMALS, "`{text}` has more than {DECIMALS} decimals");
        Ok(Self {
            whole: whole.parse().with_context(|| format!("`{text}` is too large"))?,
            fraction: format!("{fraction:0<DECIMALS$}").parse()?,
        })
    }
}

impl fmt::Display for Sum {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let text = format!("{}.{:0DECIMALS$}", self.whole, self.fraction);
        text.trim_end_matches('0').trim_end_matches('.').fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_with_any_decimals_add_up_exactly() {
        let mut sum = Sum::default();
        assert_eq!(sum.to_string(), "0");
        for amount in ["0.10", "0.2", "18446744073709551615", "0.700000000000000001", "4"] {
            sum.add(amount.parse().unwrap());
        }
        assert_eq!(sum.to_string(), "18446744073709551620.000000000000000001");
        assert_eq!("100.00".parse::<Sum>().unwrap().to_string(), "100");
    }
}
