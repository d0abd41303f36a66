//! Picks one member's part out of the chain.
//!
//! A block proves all its transactions together, and nothing proves that a given selection of them
//! is complete. So the exporter fetches and verifies whole blocks, and selects for itself.

use std::collections::HashSet;

use tallyrun_protocol::{AccountId, CertifiedBlock, PartyId, PublicKey, Transaction};
use tokio_postgres::Client;

use crate::{
    Error,
    batch::{Kept, Row},
    database::bigint,
};

/// What is known to be the member's, after the blocks that were selected from so far.
pub(crate) struct Part {
    member: PartyId,
    accounts: HashSet<AccountId>,
    /// Every key that it has had.
    keys: HashSet<PublicKey>,
}

impl Part {
    /// Reads what the database holds at `progress.height`. If another exporter has moved that on
    /// since this one looked, this one finds out before it writes.
    pub(crate) async fn load(sql: &Client, member: PartyId) -> Result<Self, Error> {
        let accounts = sql.query("SELECT id FROM accounts", &[]).await?;
        let accounts = accounts.iter().map(|row| AccountId(row.get::<_, i64>(0).cast_unsigned()));
        let keys = sql.query("SELECT key FROM keys WHERE party = $1", &[&bigint(member.0)]).await?;
        let keys = keys.iter().filter_map(|row| row.get::<_, &str>(0).parse().ok());
        Ok(Self { member, accounts: accounts.collect(), keys: keys.collect() })
    }

    /// Takes each block in turn.
    pub(crate) fn select(&mut self, block: CertifiedBlock) -> Kept {
        let (whole, mut flags) = (Kept { block, part: None }, Vec::new());
        for (envelope, result) in whole.block.executed() {
            let signed = envelope.content().signers.iter().any(|key| self.keys.contains(key));
            flags.extend(whole.rows_of(envelope, result).map(|row| self.keeps(&row, signed)));
        }
        Kept { part: Some((self.member, flags)), ..whole }
    }

    /// The part is what names the member or its accounts, what it signed that failed, and what
    /// concerns everybody. What it signed and settled for others alone is theirs.
    fn keeps(&mut self, row: &Row, signed: bool) -> bool {
        use Transaction::*;
        if row.is_settled() {
            self.learn(row);
        }
        let own = |account: &AccountId| self.accounts.contains(account);
        let named = match &row.entry.transaction {
            Transfer { .. } | Trade { .. } | Sweep { .. } | Issue { .. } | Redeem { .. } => {
                row.accounts().iter().flatten().any(own)
            }
            Instruct(it) => [it.member, it.counterparty].contains(&self.member),
            Cancel(it) => [it.member, it.counterparty].contains(&self.member),
            Freeze { account } | Unfreeze { account } => own(account),
            OpenAccount { member } | GrantMandate { member, .. } | RevokeMandate { member, .. } => {
                *member == self.member
            }
            // Assets, keys and governance.
            _ => !row.outcome.is_failure(),
        };
        named || signed && row.outcome.is_failure()
    }

    fn learn(&mut self, row: &Row) {
        if matches!(row.entry.transaction, Transaction::OpenAccount { member } if member == self.member)
        {
            self.accounts.extend(row.created.map(AccountId));
        }
        if let Some((key, party, _)) = row.new_key()
            && party == self.member
        {
            self.keys.insert(key);
        }
    }
}
