//! On whose behalf an entry acts, which is whose series or id guards it.

use anyhow::{Context, Result};
use tallyrun_protocol::{Entry, PartyId, PublicKey, Role, Transaction};

use crate::session::Session;

/// One of the parties that have these keys. The order of the keys makes no difference.
pub(crate) async fn among(keys: &[PublicKey], entry: &Entry, session: &Session) -> Result<PartyId> {
    let is_given = |key| keys.contains(&key);
    let founders = (0..).map(PartyId).zip(&session.genesis.parties);
    let mut parties = Vec::from_iter(
        founders.filter(|(_, party)| is_given(party.key)).map(|(id, party)| (id, party.role)),
    );
    if parties.len() < keys.len() {
        let listed = session.client.agreed_holders(keys, session.timeout).await;
        parties = listed.context("cannot tell whose keys these are")?;
    }
    let (lowest, _) = *parties.first().context("no party has this key; see `tallyrun parties`")?;
    if parties.len() == 1 {
        return Ok(lowest);
    }
    // It needs the key of the account's member, and the issuer's pass may not let it read the account.
    let members = Vec::from_iter(parties.iter().filter(|(_, role)| *role == Role::Member));
    if let (Transaction::Redeem { .. }, [(member, _)]) = (&entry.transaction, &members[..]) {
        return Ok(*member);
    }
    let venue = parties.iter().find(|(_, role)| *role == Role::Venue).map(|&(id, _)| id);
    let principal = of(entry, venue, session).await?;
    Ok(principal.filter(|id| parties.iter().any(|(given, _)| given == id)).unwrap_or(lowest))
}

async fn of(entry: &Entry, venue: Option<PartyId>, session: &Session) -> Result<Option<PartyId>> {
    Ok(match &entry.transaction {
        Transaction::Transfer { from, .. }
        | Transaction::Sweep { from, .. }
        | Transaction::Redeem { from, .. } => {
            session.account(*from).await?.state.account.map(|account| account.member)
        }
        Transaction::OpenAccount { member } => Some(*member),
        Transaction::Issue { asset, .. } => {
            let listings = session.client.assets(session.timeout).await?.listings;
            listings.get(asset.0 as usize).map(|listing| listing.asset.issuer)
        }
        Transaction::Cancel(cancellation) => Some(cancellation.member),
        Transaction::Waive(waiver) => Some(waiver.member),
        Transaction::Withhold(side) => Some(side.member),
        other => other.instruction().map(|(instruction, _)| instruction.member).or(venue),
    })
}
