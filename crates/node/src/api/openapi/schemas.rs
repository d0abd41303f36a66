//! The JSON forms of the protocol's types.

use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tallyrun_protocol::{Envelope, Outcome, Role, Transaction, api::Code, codec};

/// An object that has exactly these fields.
macro_rules! object {
    ($($name:ident: $schema:expr),* $(,)?) => {
        json!({
            "type": "object",
            "properties": { $(stringify!($name): $schema),* },
            "required": [$(stringify!($name)),*],
            "additionalProperties": false,
        })
    };
}

pub fn all() -> Value {
    let groups = [envelopes(), results(), accounts(), genesis(), validators()];
    Value::from_iter(groups.into_iter().flatten())
}

pub fn named(name: &str) -> Value {
    json!({ "$ref": format!("#/components/schemas/{name}") })
}

pub fn integer(bits: u32) -> Value {
    json!({ "type": "integer", "minimum": 0, "maximum": u64::MAX >> (64 - bits) })
}

pub fn hex(bytes: usize) -> Value {
    let digits = 2 * bytes;
    json!({ "type": "string", "pattern": "^[0-9a-fA-F]*$", "minLength": digits, "maxLength": digits })
}

pub fn list(items: Value) -> Value {
    json!({ "type": "array", "items": items })
}

fn bounded_list(items: Value, min: usize, max: usize) -> Value {
    json!({ "type": "array", "items": items, "minItems": min, "maxItems": max })
}

fn of_type(name: &str) -> Value {
    json!({ "type": name })
}

fn one_of<const N: usize>(variants: [Value; N]) -> Value {
    json!({ "oneOf": variants.as_slice() })
}

fn optional(schema: Value) -> Value {
    one_of([schema, of_type("null")])
}

/// The names of an enum without fields, found by decoding each number in turn.
fn names<T: Serialize + DeserializeOwned>() -> Value {
    let all: Vec<T> = (0..).map_while(|number| codec::decode(&[number]).ok()).collect();
    json!({ "type": "string", "enum": all })
}

fn symbol() -> Value {
    json!({ "type": "string", "pattern": "^[A-Z0-9.-]{1,12}$" })
}

fn envelopes() -> Vec<(&'static str, Value)> {
    let id = || integer(64);
    let amount = || json!({ "type": "integer", "minimum": 1, "maximum": u64::MAX });
    let decimals = json!({ "type": "integer", "minimum": 0, "maximum": Transaction::MAX_DECIMALS });
    let per_signer = |items| bounded_list(items, 1, Envelope::MAX_SIGNERS);
    let transaction = one_of([
        object! { transfer: object! { from: id(), to: id(), asset: id(), quantity: amount() } },
        object! {
            trade: object! { from: id(), to: id(), asset: id(), quantity: amount(), cash: amount() },
        },
        object! { sweep: object! { from: id(), to: id(), asset: id() } },
        object! { open_account: object! { member: id() } },
        object! { freeze: object! { account: id() } },
        object! { unfreeze: object! { account: id() } },
        object! { create_asset: object! { issuer: id(), symbol: symbol(), decimals: decimals } },
        object! { issue: object! { to: id(), asset: id(), quantity: amount() } },
        object! { redeem: object! { from: id(), asset: id(), quantity: amount() } },
        object! { admit_party: named("Party") },
        object! { rotate_key: object! { party: id(), key: hex(32) } },
        object! { grant_mandate: named("Mandate") },
        object! { revoke_mandate: named("Mandate") },
    ]);
    let entry = object! {
        reference: integer(64), linked: of_type("boolean"), transaction: named("Transaction"),
    };
    let content = object! {
        network: hex(32), expiry: integer(64), nonce: integer(64), signers: per_signer(hex(32)),
        entries: json!({ "type": "array", "items": named("Entry"), "minItems": 1 }),
    };
    vec![
        ("Transaction", transaction),
        ("Entry", entry),
        ("Envelope", object! { content: content, signatures: per_signer(hex(64)) }),
    ]
}

fn results() -> Vec<(&'static str, Value)> {
    let checkpoint = object! {
        height: integer(64), block: hex(32), time: integer(64), work: integer(64),
        results_root: hex(32), state_root: hex(32), previous: hex(32),
    };
    let quorum = object! { signers: list(integer(8)), signature: hex(96) };
    let proof = object! {
        links: list(named("Checkpoint")),
        certificate: object! { checkpoint: named("Checkpoint"), quorum: quorum },
    };
    let result = object! {
        envelope: hex(32), first_index: integer(32), outcomes: list(named("Outcome")),
        created: list(integer(64)),
    };
    let certified = object! {
        result: named("EnvelopeResult"), path: named("Path"), proof: named("CheckpointProof"),
    };
    let expiry = object! {
        validator: integer(16), envelope: hex(32), expiry: integer(64), signature: hex(64),
    };
    let fate = one_of([
        json!({ "type": "string", "enum": ["unknown", "pending"] }),
        object! { committed: object! { height: integer(64), first_index: integer(32) } },
        object! { certified: named("CertifiedResult") },
        object! { expired: named("ExpiryStatement") },
    ]);
    let block = object! {
        results: list(named("EnvelopeResult")), envelopes: list(named("Envelope")),
        proof: named("CheckpointProof"),
    };
    let latest = object! {
        height: integer(64), index: integer(32), envelope: hex(32),
        transaction: named("Transaction"), outcome: named("Outcome"),
    };
    vec![
        ("Checkpoint", checkpoint),
        ("CheckpointProof", proof),
        ("Path", object! { index: integer(64), siblings: list(bounded_list(hex(32), 3, 3)) }),
        ("Outcome", names::<Outcome>()),
        ("EnvelopeResult", result),
        ("CertifiedResult", certified),
        ("ExpiryStatement", expiry),
        ("Fate", fate),
        ("CertifiedBlock", block),
        ("LatestTransaction", latest),
    ]
}

fn accounts() -> Vec<(&'static str, Value)> {
    let account = object! {
        member: integer(64), frozen: of_type("boolean"),
        holdings: list(object! { asset: integer(64), amount: integer(64) }),
    };
    let summary = object! {
        accounts: integer(64), accounts_root: hex(32), registry: hex(32), seen: hex(32),
    };
    let state = object! {
        id: integer(64), account: optional(named("Account")), neighbours: list(hex(64)),
        path: named("Path"), summary: summary,
    };
    vec![
        ("Account", account),
        ("CertifiedAccount", object! { state: state, proof: named("CheckpointProof") }),
    ]
}

fn genesis() -> Vec<(&'static str, Value)> {
    let parameters = object! {
        horizon_ms: integer(64), max_skew_ms: integer(64), max_block_work: integer(64),
        max_lane_work: integer(64), max_uncertified_work: integer(64),
    };
    let validator = object! {
        name: of_type("string"), identity_key: hex(32), voting_key: hex(96), possession: hex(96),
    };
    let opening = one_of([
        object! { file: object! { digest: hex(32) } },
        object! { development: object! { accounts: integer(64) } },
    ]);
    let genesis = object! {
        name: of_type("string"), time: integer(64), epoch: integer(64), parameters: parameters,
        validators: list(validator),
        governors: object! { keys: list(hex(32)), threshold: integer(16) },
        parties: list(named("Party")), mandates: list(named("Mandate")),
        assets: list(named("Asset")), opening: opening,
    };
    vec![
        ("Party", object! { role: names::<Role>(), key: hex(32) }),
        ("Mandate", object! { member: integer(64), venue: integer(64) }),
        ("Asset", object! { symbol: symbol(), decimals: integer(8), issuer: integer(64) }),
        ("Genesis", genesis),
    ]
}

fn validators() -> Vec<(&'static str, Value)> {
    let (flag, count) = (|| of_type("boolean"), || integer(64));
    let status = object! {
        network: hex(32), validator: integer(16), health: named("Health"), view: count(),
        leaders: list(integer(16)), timeouts: count(), proposed: count(), committed: count(),
        executed: count(), certified: count(), oldest: count(), time: count(), lag_work: count(),
    };
    let validator = object! {
        id: integer(16), name: of_type("string"), connected: flag(), active: flag(),
        benched: flag(), shunned: flag(), turns_led: count(), turns_missed: count(),
    };
    let vote = object! { view: count(), block: hex(32), signature: hex(96) };
    let signed_block = json!({ "type": "array", "prefixItems": [of_type("object"), hex(64)] });
    let pair = |items| bounded_list(items, 2, 2);
    let evidence = one_of([
        object! { double_vote: object! { culprit: integer(16), votes: pair(vote) } },
        object! { double_proposal: object! { culprit: integer(16), blocks: pair(signed_block) } },
    ]);
    let problem = object! {
        code: names::<Code>(), message: of_type("string"), retry_after_ms: optional(count()),
    };
    vec![
        ("Health", object! { healthy: flag(), reason: optional(of_type("string")) }),
        ("Status", status),
        ("ValidatorStatus", validator),
        ("Evidence", evidence),
        ("Problem", problem),
    ]
}
