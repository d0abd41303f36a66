//! The failed rows that `--again` must leave alone.
//!
//! A row that is sent again comes after all that have succeeded. If a later one of those is about the same
//! thing, that order would undo what the file's author meant: `cancel` and then `deliver` would end cancelled.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use tallyrun_protocol::{
    AccountId, Cancellation, Digest, Entry, Legs, Obligation, Outcome, Transaction,
};
use tallyrun_sender::Fate;

#[derive(PartialEq, Eq, Hash)]
enum Subject {
    /// Also the trade that would become it.
    Obligation(Digest),
    /// Whatever an account has.
    Balance(AccountId),
    /// That of any account that is swept.
    AnyBalance,
}

/// Their places in the file, from 0. A linked group is left or sent as a whole.
pub(super) fn rows(rows: impl Iterator<Item = (Result<Entry>, Fate)>) -> Result<BTreeSet<usize>> {
    // The groups that have failed, as their first rows and their ends.
    let mut ends = HashMap::new();
    let mut failed = HashMap::<Subject, Vec<usize>>::new();
    let mut overtaken = BTreeSet::new();
    let mut group = 0;
    for (row, (entry, fate)) in rows.enumerate() {
        let Entry { transaction, linked, .. } = entry?;
        if fate.has_failed() {
            ends.insert(group, row + 1);
            let any =
                matches!(transaction, Transaction::Sweep { .. }).then_some(Subject::AnyBalance);
            for subject in subjects(&transaction).into_iter().chain(any) {
                failed.entry(subject).or_default().push(group);
            }
        } else {
            let accounts = transaction.legs().into_iter().flat_map(Legs::accounts);
            let any = moves_unnamed_accounts(&transaction, fate).then_some(Subject::AnyBalance);
            for subject in accounts.map(Subject::Balance).chain(subjects(&transaction)).chain(any) {
                for first in failed.remove(&subject).unwrap_or_default() {
                    overtaken.extend(first..ends.remove(&first).unwrap_or(first));
                }
            }
        }
        if !linked {
            group = row + 1;
        }
    }
    Ok(overtaken)
}

/// A `settle` names no account, and an instruction that settles at once does not name the counterparty's.
fn moves_unnamed_accounts(transaction: &Transaction, fate: Fate) -> bool {
    matches!(transaction, Transaction::Settle(_) | Transaction::Instruct(_))
        && fate.outcome().is_none_or(|outcome| outcome == Outcome::Settled)
}

/// A payment of a stated amount has none, since it means the same at any time.
fn subjects(transaction: &Transaction) -> Vec<Subject> {
    let trade = |Cancellation { member, counterparty, trade }| {
        Subject::Obligation(Obligation::id_of_trade([member, counterparty], trade))
    };
    match transaction {
        Transaction::Sweep { from, .. } => vec![Subject::Balance(*from)],
        Transaction::Cancel(cancellation) => vec![trade(**cancellation)],
        Transaction::Waive(waiver) => vec![Subject::Obligation(waiver.obligation)],
        Transaction::Withhold(side) => vec![Subject::Obligation(side.obligation)],
        Transaction::Settle(set) => {
            set.legs.iter().map(|leg| Subject::Obligation(leg.obligation)).collect()
        }
        other => other
            .instruction()
            .map(|(instruction, _)| trade(instruction.cancellation()))
            .into_iter()
            .collect(),
    }
}
