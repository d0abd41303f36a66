//! The governors' motions, and what their decisions do.

use std::collections::BTreeSet;

use tallyrun_protocol::{
    Decision, Governors, Motion, MotionId, Outcome, Party, ProvenKey, PublicKey, Subject, Timestamp,
};

use crate::changes::{Changes, Done, next_id};
use crate::meter::Meter;
use crate::movement::require;
use crate::party::PartyRecord;
use crate::{Holder, MAX_IDS, Registry, cover, reconfiguration};

/// Opens a motion, or with `motion` adds to an open one. At the threshold, carries it out.
pub(crate) fn approve(
    registry: &mut Registry,
    changes: &mut Changes,
    motion: Option<MotionId>,
    decision: &Decision,
    signers: &[PublicKey],
    now: Timestamp,
) -> Result<Done, Outcome> {
    let governors = governors_among(registry, signers)?;
    let is_new = motion.is_none();
    let mut motion = match motion {
        Some(id) => (registry.motion(id).filter(|open| open.decision == *decision).cloned())
            .ok_or(Outcome::UnknownMotion)?,
        None => Motion {
            id: registry.next_motion,
            decision: decision.clone(),
            approvals: Vec::new(),
            expiry: now + Motion::LIFETIME_MS,
        },
    };
    check(registry, decision, now)?;
    let added = Vec::from_iter(governors.into_iter().filter(|key| !motion.approvals.contains(key)));
    motion.approvals.extend(&added);

    if motion.approvals.len() >= usize::from(registry.governors.threshold) {
        close_overtaken_motions(registry, changes, decision);
        return carry_out(registry, changes, decision, now);
    }
    let standing = |key| registry.motions().filter(|open| open.approvals.contains(key)).count();
    let has_room = added.iter().all(|key| standing(key) < Motion::MAX_PER_GOVERNOR);
    require(has_room, Outcome::MotionsQuota)?;
    let created = is_new.then_some(motion.id.0);
    changes.set_motion(registry, motion.id, Some(motion));
    Ok(Done { outcome: Outcome::Pending, created })
}

/// A motion that nobody approves any more is closed.
pub(crate) fn withdraw(
    registry: &mut Registry,
    changes: &mut Changes,
    id: MotionId,
    signers: &[PublicKey],
) -> Result<Done, Outcome> {
    let governors = governors_among(registry, signers)?;
    let mut motion = registry.motion(id).ok_or(Outcome::UnknownMotion)?.clone();
    motion.approvals.retain(|key| !governors.contains(key));
    changes.set_motion(registry, id, Some(motion).filter(|it| !it.approvals.is_empty()));
    Ok(Done::SETTLED)
}

/// Closes the motions that share a subject with `decision`, among them its own. Every approval was
/// given by and among the present governors, so a change of those closes all.
fn close_overtaken_motions(registry: &mut Registry, changes: &mut Changes, decision: &Decision) {
    let decided = BTreeSet::from_iter(decision.subjects());
    let is_overtaken = |motion: &&Motion| {
        decided.contains(&Subject::Governors)
            || motion.decision.subjects().iter().any(|subject| decided.contains(subject))
    };
    for id in Vec::from_iter(registry.motions().filter(is_overtaken).map(|motion| motion.id)) {
        changes.set_motion(registry, id, None);
    }
}

/// Who the governors would be. It changes nothing.
fn next_governors(
    registry: &Registry,
    add: &[ProvenKey],
    remove: &[PublicKey],
    threshold: u16,
) -> Result<Governors, Outcome> {
    require(add.iter().all(|new| !registry.knows(&new.key)), Outcome::KeyInUse)?;
    let mut keys = registry.governors.keys.clone();
    for leaving in remove {
        keys.remove(keys.iter().position(|key| key == leaving).ok_or(Outcome::UnsoundGovernors)?);
    }
    keys.extend(add.iter().map(|new| new.key));
    let next = Governors { keys, threshold };
    require(next.is_sound(), Outcome::UnsoundGovernors).map(|()| next)
}

fn governors_among(registry: &Registry, signers: &[PublicKey]) -> Result<Vec<PublicKey>, Outcome> {
    let is_governor =
        |key: &&PublicKey| matches!(registry.registered(key), Some(Holder::Governor(_)));
    let governors = Vec::from_iter(signers.iter().filter(is_governor).copied());
    require(!governors.is_empty(), Outcome::Unauthorized).map(|()| governors)
}

/// Every approval checks this, so that a governor learns at once of a decision that cannot be.
fn check(registry: &Registry, decision: &Decision, now: Timestamp) -> Result<(), Outcome> {
    match *decision {
        Decision::AdmitParty { name, key, .. } => {
            require(!registry.knows(&key.key), Outcome::KeyInUse)?;
            require(!registry.has_party_named(name), Outcome::NameInUse)?;
            require(!name.is_numeric() || registry.epoch().protocol < 3, Outcome::NumericName)
        }
        Decision::Reconfigure { ref change } => {
            reconfiguration::reconfigured(registry, change, now).map(drop)
        }
        Decision::ChangeGovernors { ref add, ref remove, threshold } => {
            next_governors(registry, add, remove, threshold).map(drop)
        }
        Decision::CloseOut { defaulter, survivor } => {
            cover::rules::check_close_out(registry, [defaulter, survivor])
        }
        Decision::SetQuotas { party, .. }
        | Decision::Suspend { party }
        | Decision::Reinstate { party } => {
            require(registry.has_party(party), Outcome::UnknownParty)
        }
    }
}

fn carry_out(
    registry: &mut Registry,
    changes: &mut Changes,
    decision: &Decision,
    now: Timestamp,
) -> Result<Done, Outcome> {
    match *decision {
        Decision::AdmitParty { name, role, key } => {
            let id = next_id(registry.party_count() as u64, MAX_IDS)?;
            let record =
                PartyRecord::new(&Party { name, role, key: key.key }, registry.default_quotas);
            changes.push_party(registry, record);
            return Ok(Done::created(id));
        }
        Decision::Reconfigure { ref change } => {
            let (succession, done) = reconfiguration::reconfigured(registry, change, now)?;
            changes.set_succession(registry, succession);
            return Ok(done);
        }
        Decision::ChangeGovernors { ref add, ref remove, threshold } => {
            changes.set_governors(registry, next_governors(registry, add, remove, threshold)?);
        }
        Decision::SetQuotas { party, quotas } => changes.edit_party(registry, party, |record| {
            // What was sent under a larger quota is no debt under a smaller one.
            let used = record.meter.used(now, record.quotas.work_per_day);
            (record.quotas, record.meter) =
                (quotas, Meter::new(now, used.min(quotas.work_per_day)));
        }),
        Decision::CloseOut { defaulter, survivor } => {
            cover::rules::close_out(registry, changes, [defaulter, survivor])
        }
        Decision::Suspend { party } => {
            changes.edit_party(registry, party, |record| record.suspended = true)
        }
        Decision::Reinstate { party } => {
            changes.edit_party(registry, party, |record| record.suspended = false)
        }
    }
    Ok(Done::SETTLED)
}
