//! Linked groups that could settle by half.
//!
//! A link only promises that no transaction of its group fails. One that becomes `pending` has not failed, so the
//! others settle without it.

use anyhow::{Result, ensure};
use tallyrun_protocol::{Entry, Transaction};

pub(crate) fn check(entries: &[Entry]) -> Result<()> {
    for entries in entries.split_inclusive(|entry| !entry.linked) {
        let mut group = Group::default();
        entries.iter().try_for_each(|entry| group.add(&entry.transaction))?;
    }
    Ok(())
}

/// The transactions of one linked group, as far as they have been seen.
#[derive(Default)]
pub(crate) struct Group {
    has_waiter: bool,
    has_mover: bool,
}

impl Group {
    pub(crate) fn add(&mut self, transaction: &Transaction) -> Result<()> {
        let may_wait = may_wait(transaction);
        let moves = transaction.legs().is_some();
        ensure!(
            !(may_wait && self.has_mover || moves && self.has_waiter),
            "a linked group ties an instruction or a motion, which may stay pending, to something else that \
             moves assets, so it could settle by half; link only trades and transfers, or leave them unlinked"
        );
        self.has_waiter |= may_wait;
        self.has_mover |= moves;
        Ok(())
    }
}

/// There is no `_` here, so that whoever adds a kind of transaction has to decide.
fn may_wait(transaction: &Transaction) -> bool {
    use Transaction::*;
    match transaction {
        Instruct(_) | Propose { .. } | Approve { .. } => true,
        Transfer { .. } | Trade { .. } | Sweep { .. } | Issue { .. } | Redeem { .. } => false,
        Cancel(_) | OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } => false,
        CreateAsset { .. } | RotateKey { .. } | SetRecoveryKey { .. } => false,
        GrantMandate { .. } | RevokeMandate { .. } | Withdraw { .. } => false,
        ReplaceCredentials { .. } | DeclareProtocol { .. } => false,
    }
}
