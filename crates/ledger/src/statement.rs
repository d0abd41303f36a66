//! Whether proven positions are all that their holder had.

use tallyrun_protocol::{CertifiedPositions, PartyName, positions::Holder};

use crate::Registry;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incomplete {
    #[error("it lacks the list of parties")]
    Parties,
    #[error("it lists {listed} accounts, and the member had {counted}")]
    Accounts { listed: u64, counted: u64 },
    #[error("it does not name all of its assets")]
    Assets,
}

/// For positions that have been verified. Returns the member's name, unless they are of one account, or
/// there was no such party.
pub fn check(positions: &CertifiedPositions) -> Result<Option<PartyName>, Incomplete> {
    let mut holdings = positions.accounts().flat_map(|(_, account)| &account.holdings);
    if holdings.any(|holding| positions.asset(holding.asset).is_none()) {
        return Err(Incomplete::Assets);
    }
    let Holder::Member(member) = positions.of else { return Ok(None) };
    let content = positions.parties.as_ref().ok_or(Incomplete::Parties)?;
    let parties = Registry::parties_in(&content.0).ok_or(Incomplete::Parties)?;
    let record = usize::try_from(member.0).ok().and_then(|member| parties.get(member));
    let listed = positions.accounts().count() as u64;
    let counted = record.map_or(0, |record| record.accounts);
    if listed != counted {
        return Err(Incomplete::Accounts { listed, counted });
    }
    Ok(record.map(|record| record.name))
}
