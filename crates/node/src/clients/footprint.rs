//! The memory that an envelope takes once it is parsed, which can be a hundred times its bytes.

use tallyrun_protocol::{
    Content, Credentials, Decision, Digest, Entry, Envelope, PublicKey, Reconfiguration, Signature,
    Transaction,
};

/// Apart from its bytes.
pub(crate) fn of(envelope: &Envelope) -> usize {
    let entries = &envelope.content().entries;
    let claims = envelope.claims().count() * size_of::<(PublicKey, Digest, Signature)>();
    size_of::<Content>() + claims + of_list(entries) + entries.iter().map(of_entry).sum::<usize>()
}

/// There is no `_` here, so that whoever adds a kind of transaction has to decide.
fn of_entry(entry: &Entry) -> usize {
    use Transaction::*;
    let boxed = match &entry.transaction {
        Instruct(instruction) => size_of_val(&**instruction),
        InstructDated(instruction) => size_of_val(&**instruction),
        Cancel(cancellation) => size_of_val(&**cancellation),
        Book(booking) => size_of_val(&**booking),
        Waive(waiver) => size_of_val(&**waiver),
        Withhold(withholding) => size_of_val(&**withholding),
        Turn(turn) => size_of_val(&**turn) + of_list(&turn.note.0),
        Once(once) => size_of_val(&**once),
        RequireConsent(_) | RequireLines(_) | AppointPoster(_) => 0,
        Line(terms) => size_of_val(&**terms),
        Prices(update) => {
            size_of_val(&**update) + of_list(&update.quotes) + of_list(&update.remove)
        }
        Pledge(pledge) => size_of_val(&**pledge),
        Release(release) => size_of_val(&**release),
        Settle(set) => of_list(&set.legs),
        RotateKey { key, .. } | SetRecoveryKey { key, .. } => size_of_val(&**key),
        GrantMandate { limits, .. } => size_of_val(&**limits),
        Propose { decision } | Approve { decision, .. } => of_decision(decision),
        ReplaceCredentials { credentials, .. } => of_credentials(credentials),
        Transfer { .. } | Trade { .. } | Sweep { .. } | Issue { .. } | Redeem { .. } => 0,
        OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } | CreateAsset { .. } => 0,
        RevokeMandate { .. } | Withdraw { .. } | DeclareProtocol { .. } | Appoint(_) => 0,
    };
    boxed + entry.to_reference.as_deref().map_or(0, size_of_val)
}

fn of_decision(decision: &Decision) -> usize {
    use Decision::*;
    use Reconfiguration::*;
    let lists = match decision {
        ChangeGovernors { add, remove, .. } => of_list(add) + of_list(remove),
        Reconfigure { change } => match change {
            AdmitObserver { name, credentials } => name.capacity() + of_credentials(credentials),
            ExpelLoweringF { .. } => 0,
            ChangeValidators { add, remove } | ChangeValidatorsLoweringF { add, remove, .. } => {
                of_list(add) + of_list(remove)
            }
            Expel { .. } | SetParameters { .. } | RaiseProtocol { .. } | SetClock { .. } => 0,
        },
        AdmitParty { .. }
        | SetQuotas { .. }
        | Suspend { .. }
        | Reinstate { .. }
        | CloseOut { .. } => 0,
    };
    size_of::<Decision>() + lists
}

fn of_credentials(credentials: &Credentials) -> usize {
    size_of::<Credentials>() + credentials.address.as_ref().map_or(0, String::capacity)
}

fn of_list<T>(list: &Vec<T>) -> usize {
    list.capacity() * size_of::<T>()
}
