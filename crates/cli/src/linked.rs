//! Linked groups that could settle by half.
//!
//! A link only promises that no transaction of its group fails. One that becomes `pending` has not failed, so the
//! others settle without it. A group that has both sides of a dated trade, or both members' waivers, leaves nothing
//! pending: that is how a repo and a close-out are written.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use tallyrun_protocol::{Digest, Entry, NewMark, Obligation, PartyId, Transaction};

pub(crate) fn check(entries: &[Entry]) -> Result<()> {
    for entries in entries.split_inclusive(|entry| !entry.linked) {
        let mut group = Group::default();
        entries.iter().try_for_each(|entry| group.add(&entry.transaction))?;
        group.finish()?;
    }
    Ok(())
}

/// The transactions of one linked group, as far as they have been seen.
#[derive(Default)]
pub(crate) struct Group {
    has_waiter: bool,
    has_mover: bool,
    /// How many transactions move assets, or bind somebody to.
    bindings: usize,
    /// For each obligation that is to begin or to end, the member whose half is alone so far.
    halves: HashMap<(Digest, bool), Option<PartyId>>,
}

impl Group {
    pub(crate) fn add(&mut self, transaction: &Transaction) -> Result<()> {
        let may_wait = may_wait(transaction);
        let half = half_of(transaction);
        let moves = transaction.legs().is_some()
            || half.is_some()
            || matches!(
                transaction,
                Transaction::Book(_) | Transaction::Settle(_) | Transaction::Waive(_)
            );
        ensure!(
            !(may_wait && self.has_mover || moves && self.has_waiter),
            "a linked group ties an instruction or a motion, which may stay pending, to something else that \
             moves assets, so it could settle by half; link only trades and transfers, or leave them unlinked"
        );
        self.has_waiter |= may_wait;
        self.has_mover |= moves;
        self.bindings += usize::from(moves);
        if let Some((subject, member)) = half {
            self.halves.entry(subject).or_insert(Some(member)).take_if(|first| *first != member);
        }
        Ok(())
    }

    /// After its last transaction.
    pub(crate) fn finish(&self) -> Result<()> {
        ensure!(
            self.bindings < 2 || self.halves.values().all(Option::is_none),
            "a linked group ties one member's dated instruction or waiver, which may stay pending, to something \
             else, so it could take effect by half; add the other member's to the group, or leave them unlinked"
        );
        Ok(())
    }
}

/// The obligation, whether this is to begin it, and the member.
fn half_of(transaction: &Transaction) -> Option<((Digest, bool), PartyId)> {
    match transaction {
        Transaction::InstructDated(side) => {
            let own = &side.instruction;
            Some((
                (Obligation::id_of_trade([own.member, own.counterparty], own.trade), true),
                own.member,
            ))
        }
        Transaction::Waive(waiver) => match waiver.mark {
            NewMark::None | NewMark::Waived { last: true, .. } => None,
            NewMark::Stopped | NewMark::Waived { last: false, .. } => {
                Some(((waiver.obligation, false), waiver.member))
            }
        },
        _ => None,
    }
}

/// There is no `_` here, so that whoever adds a kind of transaction has to decide.
fn may_wait(transaction: &Transaction) -> bool {
    use Transaction::*;
    match transaction {
        Instruct(_) | Propose { .. } | Approve { .. } => true,
        Transfer { .. } | Trade { .. } | Sweep { .. } | Issue { .. } | Redeem { .. } => false,
        // Whether the first two wait depends on the rest of the group.
        InstructDated(_) | Waive(_) | Book(_) | Settle(_) | Appoint(_) => false,
        Cancel(_) | OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } => false,
        CreateAsset { .. } | RotateKey { .. } | SetRecoveryKey { .. } => false,
        GrantMandate { .. } | RevokeMandate { .. } | Withdraw { .. } => false,
        ReplaceCredentials { .. } | DeclareProtocol { .. } => false,
    }
}
