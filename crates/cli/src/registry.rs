//! Lists the parties, their mandates, the governors and their motions, on the word of one validator.

use std::collections::HashMap;

use anyhow::{Context, Error, Result};
use serde::de::DeserializeOwned;
use serde_json::json;
use tallyrun_client::{Listed, ReadError};
use tallyrun_protocol::{
    Appointment, AssetId, Governors, Motion, Party,
    api::{Code, MandateStatus, PartyStatus},
};

use crate::{
    assets::Assets,
    clearing::describe_powers,
    govern,
    instructions::show_time,
    output::{self, Output, table},
    session::Session,
};

pub(crate) async fn parties(session: &Session, output: Output) -> Result<()> {
    let parties: Vec<PartyStatus> = match announce(session, "parties").await {
        Err(error) if is_forbidden(&error) => {
            return directory(session, output).await.map_err(|_| error);
        }
        listed => listed?,
    };
    let header = [
        "ID",
        "NAME",
        "ROLE",
        "KEY",
        "ACCOUNTS",
        "HOLDINGS",
        "ASSETS",
        "INSTRUCTIONS",
        "WORK TODAY",
        "NOTES",
    ];
    let mut rows = vec![header.map(String::from)];
    rows.extend(parties.iter().enumerate().map(|(id, party)| {
        let PartyStatus { name, role, key, recovery_key, suspended, quotas, used, .. } = party;
        let notes = [suspended.then_some("suspended"), recovery_key.map(|_| "has a recovery key")];
        [
            id.to_string(),
            name.to_string(),
            role.to_string(),
            key.to_string(),
            format!("{}/{}", used.accounts, quotas.accounts),
            format!("{}/{}", used.holdings, quotas.holdings),
            format!("{}/{}", used.assets, quotas.assets),
            format!("{}/{}", used.instructions, quotas.instructions),
            format!("{}/{}", used.work_per_day, quotas.work_per_day),
            Vec::from_iter(notes.into_iter().flatten()).join(", "),
        ]
    }));
    output.print(&parties, table(&rows));
    Ok(())
}

fn is_forbidden(error: &Error) -> bool {
    matches!(error.downcast_ref(), Some(ReadError::Refused(it)) if it.code == Code::Forbidden)
}

/// All that an issuer or a venue is told where only members may read.
async fn directory(session: &Session, output: Output) -> Result<()> {
    let parties: Vec<Party> = announce(session, "directory").await?;
    output::note("only members and overseers see the parties' quotas here");
    let mut rows = vec![["ID", "NAME", "ROLE", "KEY"].map(String::from)];
    rows.extend(parties.iter().enumerate().map(|(id, Party { name, role, key })| {
        [id.to_string(), name.to_string(), role.to_string(), key.to_string()]
    }));
    output.print(&parties, table(&rows));
    Ok(())
}

pub(crate) async fn mandates(session: &Session, output: Output) -> Result<()> {
    let parties: Vec<PartyStatus> = announce(session, "parties").await?;
    let appointments: Vec<Appointment> = listed(session, "appointments").await?.list;
    let appointments = HashMap::<_, _>::from_iter(
        appointments.into_iter().map(|given| ((given.member.0 as usize, given.venue), given)),
    );
    let assets = Assets::of_genesis(&session.genesis);
    let mut rows = vec![
        ["MEMBER", "VENUE", "CASH TODAY", "UNITS TODAY", "UNTIL", "APPOINTED TO"].map(String::from),
    ];
    let named =
        |id: usize| parties.get(id).map_or(id.to_string(), |party| format!("{id} {}", party.name));
    let mut all = Vec::new();
    for (member, party) in parties.iter().enumerate() {
        for mandate @ &MandateStatus { venue, limits, cash_today, units_today } in &party.mandates {
            let show = |amount| assets.show(AssetId::CASH, amount);
            let cash =
                limits.cash_per_day.map(|it| format!("{} of {}", show(cash_today), show(it)));
            let units = limits.units_per_day.map(|it| format!("{units_today} of {it}"));
            let [cash, units] = [cash, units].map(|it| it.unwrap_or("unlimited".into()));
            let until = limits.until.map_or("revoked".into(), show_time);
            let appointment = appointments.get(&(member, venue));
            let powers =
                appointment.map(|&given| describe_powers(given, &assets)).unwrap_or_default();
            rows.push([named(member), named(venue.0 as usize), cash, units, until, powers]);
            all.push(json!({ "member": member, "mandate": mandate, "appointment": appointment }));
        }
    }
    output.print(&all, table(&rows));
    Ok(())
}

pub(crate) async fn governors(session: &Session, output: Output) -> Result<()> {
    let governors: Governors = announce(session, "governors").await?;
    let Governors { keys, threshold } = &governors;
    let listed = String::from_iter(keys.iter().map(|key| format!("\n{key}")));
    output.print(&governors, format!("any {threshold} of these {} decide:{listed}", keys.len()));
    Ok(())
}

pub(crate) async fn motions(session: &Session, output: Output) -> Result<()> {
    let motions: Vec<Motion> = announce(session, "motions").await?;
    let Governors { threshold, .. } = listed(session, "governors").await?.list;
    let assets = Assets::current(session).await;
    let mut rows = vec![["ID", "APPROVALS", "OPEN FOR", "DECISION"].map(String::from)];
    rows.extend(motions.iter().map(|motion| {
        let hours = motion.expiry.since(session.client.now()) / 3_600_000;
        [
            motion.id.to_string(),
            format!("{} of {threshold}", motion.approvals.len()),
            format!("{} d {} h", hours / 24, hours % 24),
            govern::describe(&motion.decision, &assets),
        ]
    }));
    output.print(&motions, table(&rows));
    Ok(())
}

/// Asks for the list that the command prints, and says how recent it is.
async fn announce<T: DeserializeOwned>(session: &Session, what: &str) -> Result<T> {
    let Listed { height, list } = listed(session, what).await?;
    output::note(format!("at height {height}, as one validator says"));
    Ok(list)
}

async fn listed<T: DeserializeOwned>(session: &Session, what: &str) -> Result<Listed<T>> {
    let listed = session.client.list(&format!("/v1/{what}"), session.timeout).await;
    listed.with_context(|| format!("cannot list the {what}; see `tallyrun status`"))
}
