//! Verified answers in the shape of Java's records.
//!
//! Each takes its height and time from the checkpoint that the proof is about, so that Java never
//! has to read a proof. It only carries one, as the text that `tallyrun verify` takes.

use serde_json::{Value, json};
use tallyrun_client::Verdict;
use tallyrun_protocol::{
    CertifiedAccount, CertifiedGuard, CertifiedLine, CertifiedNotice, CertifiedPrices, Checkpoint,
    Content, Digest, End, Ending, Envelope, Event, Genesis, Height, Notice, PartyId, PriceList,
    Series, Timestamp, What,
};

pub(crate) fn genesis(genesis: &Genesis) -> Value {
    json!({ "id": genesis.network(), "name": genesis.name, "assets": genesis.assets })
}

pub(crate) fn envelope(envelope: &Envelope) -> Value {
    let Content { network, expiry, signers, entries, .. } = envelope.content();
    let (id, bytes) = (envelope.id(), hex::encode(envelope.bytes()));
    json!({
        "id": id, "network": network, "expiry": expiry, "signers": signers, "entries": entries,
        "bytes": bytes,
    })
}

pub(crate) fn verdict(verdict: Verdict, envelope: Option<&Envelope>) -> Value {
    let proof = || {
        let mut proof = json!(verdict);
        if let Some(envelope) = envelope {
            proof["envelope"] = json!(envelope);
        }
        proof.to_string()
    };
    match &verdict {
        Verdict::Certified(certified) => {
            let Checkpoint { height, time, .. } = certified.proof.checkpoint();
            let mut view = json!(certified.result);
            (view["height"], view["time"]) = (json!(height), json!(time));
            view["proof"] = json!(proof());
            json!({ "certified": view })
        }
        Verdict::Expired(_) => json!({ "expired": { "proof": proof() } }),
        Verdict::Unknown { .. } => json!(verdict),
    }
}

pub(crate) fn account(certified: &CertifiedAccount) -> Value {
    let Checkpoint { height, time, .. } = certified.proof.checkpoint();
    let (id, account) = (certified.state.id, &certified.state.account);
    let proof = json!(certified).to_string();
    json!({ "id": id, "height": height, "time": time, "account": account, "proof": proof })
}

pub(crate) fn series(certified: &CertifiedGuard) -> Value {
    let Checkpoint { height, time, .. } = certified.proof.checkpoint();
    let Series { head, turns, height: last_height } = certified.series();
    json!({ "head": head, "turns": turns, "last_height": last_height, "height": height, "time": time })
}

pub(crate) fn line(certified: &CertifiedLine) -> Value {
    let Checkpoint { height, time, .. } = certified.proof.checkpoint();
    let proof = json!(certified).to_string();
    json!({ "line": certified.line, "height": height, "time": time, "proof": proof })
}

pub(crate) fn prices(certified: &CertifiedPrices) -> Value {
    let Checkpoint { height, time, .. } = certified.proof.checkpoint();
    let PriceList { member, terms, quotes } = &certified.prices;
    let proof = json!(certified).to_string();
    json!({ "member": member, "terms": terms, "quotes": quotes, "height": height, "time": time, "proof": proof })
}

pub(crate) fn notice(certified: &CertifiedNotice) -> Value {
    let Notice { member, number, endings, events } = &certified.notice;
    let Checkpoint { height, time, .. } = *certified.proof.checkpoint();
    let endings = Vec::from_iter(endings.iter().map(|it| ending(it, height, time)));
    let events = Vec::from_iter(events.iter().map(|it| event(*member, it, height, time)));
    json!({ "member": member, "number": number, "endings": endings, "events": events })
}

/// The event that the notice was asked for by.
pub(crate) fn end_in(certified: &CertifiedNotice, id: Digest) -> Value {
    let Notice { member, events, .. } = &certified.notice;
    let end = events.iter().find(|event| event.id_of_end(*member) == Some(id));
    let Checkpoint { height, time, .. } = *certified.proof.checkpoint();
    event(*member, end.expect("the client has checked that"), height, time)
}

pub(crate) fn event(member: PartyId, event: &Event, height: Height, time: Timestamp) -> Value {
    let Event { index, postings, reference, what } = event;
    let (kind, mut view) = match *what {
        What::Obligation { change, obligation } => (
            "obligation_changed",
            json!({ "change": change, "obligation": obligation, "postings": postings }),
        ),
        What::Instruction { end, instruction } => (
            "instruction_ended",
            json!({
                "kind": end.name(), "instruction": instruction,
                "obligation": instruction.obligation(end),
            }),
        ),
    };
    (view["member"], view["reference"]) = (json!(member), json!(reference));
    (view["height"], view["index"], view["time"]) = (json!(height), json!(index), json!(time));
    json!({ kind: view })
}

pub(crate) fn ending(
    Ending { instruction, reference, end }: &Ending,
    height: Height,
    time: Timestamp,
) -> Value {
    let other_account = match end {
        End::Settled { other_account, .. } => Some(other_account),
        End::Cancelled { .. } | End::Expired => None,
    };
    json!({
        "instruction": instruction,
        "reference": reference,
        "kind": end.name(),
        "other_account": other_account,
        "height": height,
        "time": time,
    })
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::Outcome;

    /// So that whoever adds an outcome hears of Java without running Maven.
    #[test]
    fn java_has_a_name_for_every_outcome() {
        let java = include_str!("../../../sdk/java/src/main/java/org/tallyrun/Outcome.java");
        let outcomes = (0..).map_while(|number| tallyrun_protocol::codec::decode(&[number]).ok());
        for name in outcomes.map(|outcome: Outcome| outcome.to_string().to_uppercase()) {
            let is_listed =
                java.lines().any(|line| line.trim().trim_end_matches([',', ';']) == name);
            assert!(is_listed, "add {name} to Outcome.java");
        }
    }
}
