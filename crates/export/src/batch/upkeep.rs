//! What a run of blocks does to the tables of accounts, assets, parties and keys.
//!
//! A member can put tens of thousands of such transactions into one envelope, and a statement for
//! each would hold up every export. Updates of one row within one database transaction even take
//! longer each time. So the run is first reduced to the new rows and the last value of each changed
//! cell, and then takes a statement for each table and column, however long it is.

use std::{collections::BTreeMap, fmt::Write};

use tallyrun_protocol::{Decision, Transaction};

use super::row::Row;
use crate::{
    Error,
    cells::quota_columns,
    database::{self, bigint, copy},
};

#[derive(Default)]
pub(crate) struct Upkeep {
    /// For each table with its columns, lines in `COPY`'s text format. No value needs escaping.
    new_rows: BTreeMap<&'static str, Vec<String>>,
    /// For each column, the new values by their rows' ids.
    changes: BTreeMap<Column, BTreeMap<i64, String>>,
}

/// Its table, its name and its type.
type Column = (&'static str, &'static str, &'static str);

impl Upkeep {
    /// Takes each settled transaction in turn.
    pub(crate) fn add(&mut self, row: &Row) {
        let id = row.created.unwrap_or_default();
        if let Some((key, party, purpose)) = row.new_key() {
            self.insert(
                "keys",
                format!("{key}\t{party}\t{purpose}\t{}\t{}", row.height, row.index),
            );
        }
        match row.entry.transaction {
            Transaction::OpenAccount { member } => {
                self.insert("accounts (id, member)", format!("{id}\t{member}"));
            }
            Transaction::Freeze { account } | Transaction::Unfreeze { account } => {
                let frozen = matches!(row.entry.transaction, Transaction::Freeze { .. });
                self.set(("accounts", "frozen", "boolean"), account.0, frozen);
            }
            Transaction::RequireConsent(rule) => {
                self.set(("accounts", "needs_consent", "boolean"), rule.account.0, rule.on);
            }
            Transaction::CreateAsset { issuer, symbol, decimals } => {
                self.insert("assets", format!("{id}\t{symbol}\t{decimals}\t{issuer}"));
            }
            Transaction::RotateKey { party, ref key } => {
                self.set(("parties", "key", "text"), party.0, key.key);
            }
            Transaction::SetRecoveryKey { party, ref key } => {
                self.set(("parties", "recovery_key", "text"), party.0, key.key);
            }
            // These settle when they carry the decision out, and are pending before.
            Transaction::Propose { ref decision } | Transaction::Approve { ref decision, .. } => {
                self.decide(decision, id);
            }
            // The tables of transactions, instructions, obligations and cover have all that these do.
            Transaction::Transfer { .. }
            | Transaction::Trade { .. }
            | Transaction::Sweep { .. }
            | Transaction::Instruct(_)
            | Transaction::Cancel(_)
            | Transaction::Issue { .. }
            | Transaction::Redeem { .. }
            | Transaction::GrantMandate { .. }
            | Transaction::RevokeMandate { .. }
            | Transaction::Withdraw { .. }
            | Transaction::ReplaceCredentials { .. }
            | Transaction::DeclareProtocol { .. }
            | Transaction::Book(_)
            | Transaction::Settle(_)
            | Transaction::Waive(_)
            | Transaction::Appoint(_)
            | Transaction::Turn(_)
            | Transaction::Once(_)
            | Transaction::Withhold(_)
            | Transaction::Line(_)
            | Transaction::RequireLines(_)
            | Transaction::AppointPoster(_)
            | Transaction::Prices(_)
            | Transaction::Pledge(_)
            | Transaction::Release(_)
            | Transaction::InstructDated(_) => {}
        }
    }

    fn decide(&mut self, decision: &Decision, created: u64) {
        match *decision {
            Decision::AdmitParty { name, role, key } => {
                let line = format!("{created}\t{name}\t{role}\t{}", key.key);
                self.insert("parties (id, name, role, key)", line);
            }
            Decision::Suspend { party } | Decision::Reinstate { party } => {
                let suspended = matches!(decision, Decision::Suspend { .. });
                self.set(("parties", "suspended", "boolean"), party.0, suspended);
            }
            // The view `governance` shows these.
            Decision::Reconfigure { .. }
            | Decision::ChangeGovernors { .. }
            | Decision::CloseOut { .. } => {}
            Decision::SetQuotas { party, quotas } => {
                for (column, quota) in quota_columns(quotas) {
                    self.set(("parties", column, "numeric"), party.0, quota);
                }
            }
        }
    }

    fn insert(&mut self, target: &'static str, line: String) {
        self.new_rows.entry(target).or_default().push(line);
    }

    fn set(&mut self, column: Column, id: u64, value: impl ToString) {
        self.changes.entry(column).or_default().insert(bigint(id), value.to_string());
    }

    /// New rows go first, because a change may be to one of them.
    pub(crate) async fn write(self, sql: &database::Transaction<'_>) -> Result<(), Error> {
        for (target, lines) in self.new_rows {
            copy(sql, target, lines, |out, line| writeln!(out, "{line}")).await?;
        }
        for ((table, column, kind), changes) in self.changes {
            let (ids, values): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
            let update = format!(
                "UPDATE {table} SET {column} = changed.value::{kind}
                 FROM unnest($1::bigint[], $2::text[]) AS changed (id, value)
                 WHERE {table}.id = changed.id"
            );
            sql.execute(&update, &[&ids, &values]).await?;
        }
        Ok(())
    }
}
