//! What a signer reads before signing a draft that somebody else wrote.
//!
//! Whatever is signed must be shown, also after somebody adds a field or a kind of transaction. So
//! the content is taken apart without `..`, and a new field of it does not compile until it is
//! shown. Each entry is shown twice: as a sentence, and whole as it is serialised, which no field
//! can miss, because the same serialisation is what gets signed.

use tallyrun_protocol::{Content, NewMark, Signature, Timestamp, Transaction, printable};

use crate::{assets::Assets, report::describe};

pub(crate) fn review(
    content: &Content,
    signatures: &[Option<Signature>],
    assets: &Assets,
    now: Timestamp,
) -> String {
    let Content { network, expiry, nonce, signers, entries } = content;
    let mut lines = Vec::new();
    let groups = Vec::from_iter(entries.split_inclusive(|entry| !entry.linked));
    for (group, number) in groups.iter().zip(1..) {
        lines.push(match group.len() {
            1 => format!("Part {number} settles or fails on its own:"),
            size => format!("Part {number} is {size} linked transactions; all settle, or none:"),
        });
        for entry in *group {
            let exactly = serde_json::to_string(entry).expect("an entry has a JSON form");
            lines.push(format!("  {}", describe(&entry.transaction, assets)));
            lines.push(format!("    exactly {exactly}"));
            let caveat = caveat(&entry.transaction).filter(|_| group.len() > 1);
            lines.extend(
                caveat.map(|it| format!("    WARNING: {it}, and the others still settle.")),
            );
        }
    }
    if groups.len() > 1 {
        lines.push(format!(
            "WARNING: these {} parts are NOT linked. Any of them can settle while the others fail.",
            groups.len()
        ));
    }
    for (signer, signature) in signers.iter().zip(signatures) {
        let state = if signature.is_some() { "has signed" } else { "has not signed" };
        lines.push(format!("signer {signer} {state}"));
    }
    lines.push(match expiry.since(now) {
        0 => format!("has expired (at {expiry} ms since 1970)"),
        left_ms => format!(
            "can settle at any moment in the next {} s (until {expiry} ms since 1970)",
            left_ms.div_ceil(1_000)
        ),
    });
    lines.push(format!("network {network}, nonce {nonce}"));
    // The draft's author must not be able to move the cursor, begin a line or turn text around.
    Vec::from_iter(lines.iter().map(|line| printable(line))).join("\n")
}

/// A link only promises that no transaction of its group *fails*. These can succeed and yet give
/// nothing, so a signer must not take them for the other side of a bargain. There is no `_` here, so
/// that whoever adds a kind of transaction has to decide.
fn caveat(transaction: &Transaction) -> Option<&'static str> {
    use Transaction::*;
    match transaction {
        Instruct(_) => Some("this instruction may only become pending, and then be cancelled"),
        InstructDated(_) => Some(
            "this instruction may only become pending, and even if it is matched nothing moves now",
        ),
        Book(_) => {
            Some("this trade is only matched, so nothing moves now, and it may fail on its date")
        }
        Waive(waiver) if matches!(waiver.mark, NewMark::Waived { last: true, .. }) => None,
        Waive(_) => Some("this mark ends the obligation only together with the other member's"),
        Settle(_) => Some("this moves what remains of its obligations, which may be less by then"),
        Withhold(_) => Some("the member can change this flag again at any time"),
        Appoint(_) | Turn(_) | Once(_) | RequireConsent(_) => None,
        Line(_) | Prices(_) => Some("the creditor can change these terms again at any time"),
        Pledge(_) => Some("the debtor can release this again as far as its cover allows"),
        RequireLines(_) | AppointPoster(_) | Release(_) => None,
        Sweep { .. } => Some("this sweep moves nothing if its account has been emptied first"),
        Propose { .. } | Approve { .. } => Some("this motion may only stay open, and never pass"),
        Transfer { .. } | Trade { .. } | Cancel(_) | Issue { .. } | Redeem { .. } => None,
        OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } | CreateAsset { .. } => None,
        RotateKey { .. } | SetRecoveryKey { .. } | GrantMandate { .. } | RevokeMandate { .. } => {
            None
        }
        Withdraw { .. } | ReplaceCredentials { .. } | DeclareProtocol { .. } => None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tallyrun_protocol::development;

    use super::*;

    /// Copies of `value` that each differ from it in one place.
    fn alterations(value: &Value) -> Vec<Value> {
        let with = |place: &dyn serde_json::value::Index, altered| {
            let mut whole = value.clone();
            whole[place] = altered;
            whole
        };
        let within = |place: &dyn serde_json::value::Index| {
            Vec::from_iter(alterations(&value[place]).into_iter().map(|it| with(place, it)))
        };
        match value {
            Value::Null => Vec::new(),
            Value::Bool(flag) => vec![json!(!flag)],
            Value::Number(number) => vec![json!(number.as_u64().unwrap() ^ 1)],
            Value::String(text) => {
                let last = if text.ends_with('1') { '2' } else { '1' };
                vec![json!(format!("{}{last}", &text[..text.len().saturating_sub(1)]))]
            }
            Value::Array(items) => (0..items.len()).flat_map(|at| within(&at)).collect(),
            Value::Object(fields) => fields.keys().flat_map(|name| within(name)).collect(),
        }
    }

    #[test]
    fn no_change_to_any_kind_of_transaction_goes_unshown() {
        let vectors = include_str!("../../protocol/tests/vectors.json");
        let vectors: Value = serde_json::from_str(vectors).unwrap();
        let every_kind = &vectors["envelopes"][1]["json"]["content"];
        let assets = Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)));
        let shown = |content: &Value| {
            let content: Content = serde_json::from_value(content.clone()).ok()?;
            Some(review(&content, &vec![None; content.signers.len()], &assets, Timestamp(0)))
        };
        let original = shown(every_kind).unwrap();
        let altered = Vec::from_iter(alterations(every_kind).iter().filter_map(shown));
        assert!(altered.len() > 50 && !altered.contains(&original));
    }

    #[test]
    fn a_linked_transaction_that_can_succeed_and_give_nothing_is_pointed_out() {
        let genesis = development::genesis(1, 100, Timestamp(0));
        let warns = |other_side: Value| {
            let payment =
                json!({ "transfer": { "from": 1, "to": 2, "asset": 0, "quantity": "9" } });
            let entries = [(payment, true), (other_side, false)].map(
                |(it, linked)| json!({ "reference": "", "linked": linked, "transaction": it }),
            );
            let entries = serde_json::from_value(json!(entries)).unwrap();
            let (network, expiry) = (genesis.network(), Timestamp(1));
            let content = Content { network, expiry, nonce: 0, signers: Vec::new(), entries };
            review(&content, &[], &Assets::of_genesis(&genesis), Timestamp(0)).contains("WARNING")
        };
        assert!(!warns(json!({ "transfer": { "from": 2, "to": 1, "asset": 1, "quantity": "5" } })));
        assert!(warns(json!({ "sweep": { "from": 2, "to": 1, "asset": 1 } })));
        assert!(warns(json!({ "instruct": {
            "member": 2, "side": "deliver", "account": 2, "counterparty": 1, "asset": 1,
            "quantity": "5", "cash": "0", "trade": "T", "valid_until": 9, "hold": true,
        } })));
    }
}
