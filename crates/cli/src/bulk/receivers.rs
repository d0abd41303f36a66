//! The column `to_member`, by which a row says whose account it means to pay.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_client::ReadError;
use tallyrun_protocol::{AccountId, PartyId};

use crate::{assets::Assets, problems::Problems, receiver, session::Session, table::Cells};

const READS_AT_ONCE: usize = 64;

/// Each account with the member that it is said to have, and the first row that says so.
#[derive(Default)]
pub(super) struct Receivers(BTreeMap<(AccountId, PartyId), usize>);

impl Receivers {
    pub(super) fn add(&mut self, cells: &Cells, row: usize, assets: &Assets) -> Result<()> {
        let Some(member) = cells.get("to_member")? else { return Ok(()) };
        let account = cells.get("to")?.context("this kind of row has no `to_member`")?;
        self.0.entry((account, assets.party(member).context("to_member")?)).or_insert(row);
        Ok(())
    }

    pub(super) async fn check(self, session: &Session, assets: &Assets) -> Result<()> {
        let check = async |((account, member), row)| {
            let checked = receiver::check(account, member, session, assets).await;
            checked.with_context(|| format!("row {row}: to_member"))
        };
        let mut checks = stream::iter(self.0).map(&check).buffered(READS_AT_ONCE);
        let mut problems = Problems::default();
        while let Some(checked) = checks.next().await {
            match checked {
                Err(error) if error.is::<ReadError>() => return Err(error),
                Err(error) => problems.add(error),
                Ok(()) => {}
            }
        }
        problems.into_result()
    }
}
