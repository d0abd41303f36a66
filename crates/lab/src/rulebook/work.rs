//! What an envelope counts against its payer's quota, by the table in docs/ledger.md.

use tallyrun_protocol::{Decision, Envelope, Transaction};

pub(super) fn charged_for(envelope: &Envelope) -> u64 {
    use Transaction::*;
    let signers = envelope.content().signers.len() as u64;
    let time = |transaction: &Transaction| match transaction {
        Transfer { .. } | Sweep { .. } => 16,
        Trade { .. } => 16 + (signers - 1) / 2,
        Instruct(_) => 40,
        Cancel(_) => 48,
        OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } => 32,
        GrantMandate { .. } | RevokeMandate { .. } => 32,
        CreateAsset { .. } | Issue { .. } | Redeem { .. } => 96,
        RotateKey { .. } | SetRecoveryKey { .. } => 224,
        Withdraw { .. } | DeclareProtocol { .. } => 1_024,
        Propose { decision } | Approve { decision, .. } => match **decision {
            Decision::AdmitParty { .. } => 1_216,
            _ => 1_024,
        },
        ReplaceCredentials { .. } => 24_576,
    };
    let entries = envelope.content().entries.iter();
    let time = 96 * signers + entries.map(|entry| time(&entry.transaction)).sum::<u64>();
    let entries = envelope.content().entries.iter();
    let instructions = entries.filter(|entry| matches!(entry.transaction, Instruct(_))).count();
    32 + time.max((envelope.bytes().len() + 16 * instructions) as u64)
}
