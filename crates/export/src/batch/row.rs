//! A transaction as a row of the `transactions` table.

use std::{
    fmt::{self, Display, Write},
    time::{Duration, SystemTime},
};

use tallyrun_protocol::{CertifiedBlock, Checkpoint, Digest, Entry, Outcome, Transaction};

pub struct Row<'a> {
    checkpoint: &'a Checkpoint,
    index: u32,
    envelope: Digest,
    pub entry: &'a Entry,
    outcome: Outcome,
    pub created: Option<u64>,
}

pub fn rows(blocks: &[CertifiedBlock]) -> impl Iterator<Item = Row<'_>> {
    blocks.iter().flat_map(|block| {
        block.executed().flat_map(|(envelope, result)| {
            let (checkpoint, mut ids) = (block.proof.checkpoint(), result.created.iter().copied());
            let entries = envelope.content().entries.iter().zip(&result.outcomes);
            entries.zip(result.first_index..).map(move |((entry, &outcome), index)| {
                let creates = entry.transaction.creates_an_id(outcome);
                let created = if creates { ids.next() } else { None };
                Row { checkpoint, index, envelope: result.envelope, entry, outcome, created }
            })
        })
    })
}

impl Row<'_> {
    pub fn is_settled(&self) -> bool {
        self.outcome == Outcome::Settled
    }

    /// Texts are printable, so of all that `COPY`'s text format escapes they can hold only backslashes.
    pub fn write(&self, out: &mut String, swept: Option<i128>) -> fmt::Result {
        use Transaction::*;
        let Self { checkpoint, index, envelope, entry, outcome, created } = self;
        let Entry { reference, linked, transaction, .. } = entry;
        let escaped = |text: &str| text.replace('\\', "\\\\");
        let reference = escaped(reference.as_str());
        let (ids, quantity, cash) = match *transaction {
            Transfer { from, to, asset, quantity } => {
                ([Some(from.0), Some(to.0), Some(asset.0)], Some(quantity), None)
            }
            Trade { from, to, asset, quantity, cash } => {
                ([Some(from.0), Some(to.0), Some(asset.0)], Some(quantity), Some(cash))
            }
            Sweep { from, to, asset } => ([Some(from.0), Some(to.0), Some(asset.0)], None, None),
            Issue { to, asset, quantity } => {
                ([None, Some(to.0), Some(asset.0)], Some(quantity), None)
            }
            Redeem { from, asset, quantity } => {
                ([Some(from.0), None, Some(asset.0)], Some(quantity), None)
            }
            _ => ([None; 3], None, None),
        };
        let ids = ids.map(|id| i64::try_from(id?).ok());
        let detail =
            ids.contains(&None).then(|| escaped(&serde_json::json!(transaction).to_string()));
        let [from, to, asset] = ids.map(Nullable);
        let (quantity, cash) = (Nullable(quantity.map(i128::from).or(swept)), Nullable(cash));
        let (kind, created, detail) = (kind(transaction), Nullable(*created), Nullable(detail));
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(checkpoint.time.0);
        let (height, time) = (checkpoint.height, humantime::format_rfc3339_millis(time));
        writeln!(
            out,
            "{height}\t{time}\t{from}\t{to}\t{asset}\t{index}\t{quantity}\t{cash}\t{reference}\t\
             {linked}\t{kind}\t{outcome}\t\\\\x{envelope}\t{created}\t{detail}"
        )
    }
}

fn kind(transaction: &Transaction) -> &'static str {
    match transaction {
        Transaction::Transfer { .. } => "transfer",
        Transaction::Trade { .. } => "trade",
        Transaction::Sweep { .. } => "sweep",
        Transaction::Instruct(_) => "instruct",
        Transaction::Cancel(_) => "cancel",
        Transaction::OpenAccount { .. } => "open_account",
        Transaction::Freeze { .. } => "freeze",
        Transaction::Unfreeze { .. } => "unfreeze",
        Transaction::CreateAsset { .. } => "create_asset",
        Transaction::Issue { .. } => "issue",
        Transaction::Redeem { .. } => "redeem",
        Transaction::Propose { .. } => "propose",
        Transaction::Approve { .. } => "approve",
        Transaction::Withdraw { .. } => "withdraw",
        Transaction::SetRecoveryKey { .. } => "set_recovery_key",
        Transaction::RotateKey { .. } => "rotate_key",
        Transaction::GrantMandate { .. } => "grant_mandate",
        Transaction::RevokeMandate { .. } => "revoke_mandate",
    }
}

struct Nullable<T>(Option<T>);

impl<T: Display> Display for Nullable<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(value) => value.fmt(f),
            None => f.write_str("\\N"),
        }
    }
}
