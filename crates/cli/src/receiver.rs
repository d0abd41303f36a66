//! Whether an account is that of the member whom the sender means to pay.
//!
//! An account's member never changes, and has a proof. So this needs no rule of the ledger.

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{AccountId, PartyId};

use crate::{assets::Assets, session::Session};

pub(crate) async fn check(
    account: AccountId,
    member: PartyId,
    session: &Session,
    assets: &Assets,
) -> Result<()> {
    let read = session.account(account).await?.state.account;
    let owner = read.with_context(|| format!("there is no account {account}"))?.member;
    ensure!(
        owner == member,
        "account {account} belongs to {}, not to {}",
        assets.member(owner),
        assets.member(member)
    );
    Ok(())
}
