//! Two systems round one price differently. The second side may take the amount that is already pending.
//!
//! That amount has no proof, so f+1 validators must agree on it.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tallyrun_iso20022::trade_id;
use tallyrun_protocol::{
    AssetId, DatedInstruction, Digest,
    api::{PendingSide, Whose},
};

use super::{
    book::{Slot, slot},
    terms::Terms,
};
use crate::{assets::Assets, session::Session};

/// From words such as `USD=0.05`.
pub(super) fn parse(words: &[String], assets: &Assets) -> Result<HashMap<AssetId, u64>> {
    let parse = |word: &String| {
        let (currency, amount) = word.split_once('=').context("write it as USD=0.05")?;
        let unit = assets.unit(currency)?;
        anyhow::Ok((unit.asset, unit.amount(amount)?))
    };
    words.iter().map(|word| parse(word).context("--tolerance")).collect()
}

/// The counterparties' amounts that these instructions are to take, by the ids that they have as they are written.
pub(super) async fn amounts(
    terms: &[Terms],
    tolerances: &HashMap<AssetId, u64>,
    session: &Session,
) -> Result<HashMap<Digest, u64>> {
    let mut by_member = HashMap::<_, HashMap<Slot, Vec<&DatedInstruction>>>::new();
    for side in terms.iter().flatten().filter(|side| side.instruction.cash > 0) {
        if tolerances.contains_key(&side.dated.currency)
            && trade_id::common_id(&side.instruction.trade).is_some()
        {
            by_member
                .entry(side.instruction.member)
                .or_default()
                .entry(slot(side))
                .or_default()
                .push(side);
        }
    }
    let mut amounts = HashMap::new();
    for (member, own) in by_member {
        let own_sides = |other: &PendingSide| {
            let other = other.instruction;
            own.get(&(member, other.member, other.trade)).into_iter().flatten().filter(move |own| {
                let tolerance = tolerances[&own.dated.currency];
                other.cash > 0 && own.instruction.cash.abs_diff(other.cash) <= tolerance
            })
        };
        let (client, is_near) = (&session.client, |other: &_| own_sides(other).next().is_some());
        let near = client.agreed_pending_sides(member, Whose::Others, is_near, session.timeout);
        for other in near.await.context("cannot list the counterparties' amounts")? {
            amounts.extend(own_sides(&other).map(|own| (own.id(), other.instruction.cash)));
        }
    }
    Ok(amounts)
}
