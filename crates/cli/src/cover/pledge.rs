//! The terms of `tallyrun pledge` and `tallyrun release`.

use anyhow::Result;
use tallyrun_protocol::{AccountId, Pledge};

use crate::{
    assets::{Amount, Assets},
    parties::Party,
};

#[derive(clap::Args)]
pub(crate) struct Terms {
    #[command(flatten)]
    amount: Amount,
    /// Your own account, in which the pledge lies
    #[arg(long)]
    account: AccountId,
    /// The member that has given you the line
    #[arg(long, value_name = "MEMBER")]
    creditor: Party,
}

impl Terms {
    pub(crate) fn pledge(&self, assets: &Assets) -> Result<Pledge> {
        let (asset, quantity) = self.amount.resolve(assets)?;
        Ok(Pledge {
            account: self.account,
            creditor: assets.party(self.creditor)?,
            asset,
            quantity,
        })
    }
}
