//! The API's description in OpenAPI 3.1. `tests/test_openapi.py` holds a live validator to it.

mod schemas;

use std::sync::LazyLock;

use axum::{http::header, response::IntoResponse};
use serde_json::{Value, json};
use tallyrun_protocol::api::BINARY;

use self::schemas::{hex, integer, list, named};

const INTRODUCTION: &str = "\
Submit envelopes to a Tallyrun validator, and read the ledger with proofs.

Any one validator may lie. Believe a certified result, an account or a block only after checking \
it against the genesis, and an expiry only from f+1 validators. Everything else is this \
validator's word. `docs/wire.md` says how to sign and how to verify.

Bodies are JSON, or canonical bytes under `application/octet-stream`. Errors are always JSON. \
Integers can exceed 2^53.";

/// Each status of a refusal, with the codes that it stands for.
const REFUSALS: [(&str, &str); 8] = [
    (
        "400",
        "`malformed`, `bad_signature`, `wrong_network`, `expired`, `expiry_too_far` or `bad_request`",
    ),
    ("403", "`unknown_signer`, or `forbidden` for a read without a good pass"),
    ("404", "`not_found`: there is no such path"),
    ("409", "`behind`: the validator did not reach the height in time"),
    ("410", "`pruned`: the validator no longer holds that part of history"),
    ("413", "`oversized`"),
    ("429", "`rate_limited` or `queue_full`"),
    ("503", "`backlog`, `no_quorum`, `catching_up`, `disk_full` or `diverged`"),
];

pub async fn serve() -> impl IntoResponse {
    static TEXT: LazyLock<String> = LazyLock::new(|| format!("{:#}", document()));
    ([(header::CONTENT_TYPE, "application/json")], TEXT.as_str())
}

fn document() -> Value {
    let refusal = |description| {
        let retry = json!({ "description": "`retry_after_ms`, in seconds", "schema": integer(64) });
        json!({
            "description": description,
            "headers": { "Retry-After": retry },
            "content": { "application/json": { "schema": named("Problem") } },
        })
    };
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Tallyrun",
            "version": env!("CARGO_PKG_VERSION"),
            "description": INTRODUCTION,
            "license": { "name": "Apache-2.0", "identifier": "Apache-2.0" },
        },
        "paths": {
            "/v1/envelopes": { "post": submit() },
            "/v1/envelopes/{id}": { "get": fate() },
            "/v1/accounts/{id}": { "get": account() },
            "/v1/blocks": { "get": blocks() },
            "/v1/blocks/stream": { "get": stream() },
            "/v1/latest": { "get": read("latest", "The last few transactions executed, newest first", list(named("LatestTransaction"))) },
            "/v1/genesis": { "get": read("genesis", "This validator's copy of the genesis", named("Genesis")) },
            "/v1/parties": { "get": read("parties", "The parties, by id", list(named("Party"))) },
            "/v1/assets": { "get": read("assets", "The assets, by id", list(named("Asset"))) },
            "/v1/evidence": { "get": read("evidence", "Proof of equivocation", list(named("Evidence"))) },
            "/v1/status": { "get": operation("status", "How far this validator has got", named("Status")) },
            "/v1/validators": { "get": operation("validators", "How each validator looks from here", list(named("ValidatorStatus"))) },
            "/v1/health": { "get": health() },
            "/metrics": { "get": metrics() },
        },
        "components": {
            "schemas": schemas::all(),
            "responses": Value::from_iter(REFUSALS.map(|(status, codes)| (status, refusal(codes)))),
            "securitySchemes": { "readPass": {
                "type": "http",
                "scheme": "bearer",
                "description": "Needed only where reads are restricted to admitted parties.",
            } },
        },
    })
}

fn submit() -> Value {
    let mut submit =
        operation("submit", "Submit an envelope, and wait for its fate", named("Fate"));
    submit["description"] = json!(
        "Sending the same envelope again, to any validator, is safe and returns the first result. \
         A refusal is no proof that the envelope will not commit."
    );
    submit["parameters"] = json!([wait(), timeout()]);
    submit["requestBody"] = json!({ "required": true, "content": both_forms(named("Envelope")) });
    refusing(submit, &["400", "403", "410", "413", "503"])
}

fn fate() -> Value {
    let mut fate = read("fate", "What became of an envelope", named("Fate"));
    let expiry = "Without it the validator cannot state that the envelope has expired. Take it \
        from the envelope itself: a statement about any other expiry proves nothing, and can be \
        had for an envelope that has settled.";
    fate["parameters"] =
        json!([id(hex(32)), wait(), timeout(), query("expiry", integer(64), expiry)]);
    refusing(fate, &["400", "404", "410"])
}

fn account() -> Value {
    let summary = "An account, or proof that there is none";
    let mut account = read("account", summary, named("CertifiedAccount"));
    let min_height = query("min_height", integer(64), "The answer is from this height or above.");
    account["parameters"] = json!([id(integer(64)), min_height, timeout()]);
    refusing(account, &["400", "404", "409"])
}

fn blocks() -> Value {
    let summary = "Consecutive certified blocks; none if the first is not certified in time";
    let mut blocks = read("blocks", summary, list(named("CertifiedBlock")));
    let limit = query("limit", from_one(64), "At most so many blocks. A page may end sooner.");
    blocks["parameters"] = json!([height(), index(), limit, timeout()]);
    refusing(blocks, &["400", "410"])
}

fn stream() -> Value {
    let mut stream = read("stream", "Certified blocks without end", Value::Null);
    stream["description"] = json!(
        "A line of JSON for each block or, in binary, its length in four little-endian bytes and \
         its canonical bytes. The stream breaks off rather than skip a block."
    );
    stream["parameters"] = json!([height(), index()]);
    stream["responses"]["200"]["content"] =
        json!({ "application/x-ndjson": { "schema": named("CertifiedBlock") }, BINARY: {} });
    refusing(stream, &["400", "410"])
}

fn health() -> Value {
    let summary = "Whether this validator is connected, current and voting";
    let mut health = operation("health", summary, named("Health"));
    health["responses"]["503"] =
        json!({ "description": "It is not, and why", "content": both_forms(named("Health")) });
    health
}

fn metrics() -> Value {
    let mut metrics = operation("metrics", "Metrics for Prometheus", Value::Null);
    metrics["responses"]["200"]["content"] =
        json!({ "application/openmetrics-text": { "schema": { "type": "string" } } });
    metrics
}

fn operation(id: &str, summary: &str, answer: Value) -> Value {
    let responses = json!({ "200": { "description": summary, "content": both_forms(answer) } });
    refusing(json!({ "operationId": id, "summary": summary, "responses": responses }), &["429"])
}

/// An operation that the operator can restrict to admitted parties.
fn read(id: &str, summary: &str, answer: Value) -> Value {
    let mut read = operation(id, summary, answer);
    read["security"] = json!([{}, { "readPass": [] }]);
    refusing(read, &["403", "503"])
}

fn refusing(mut operation: Value, statuses: &[&str]) -> Value {
    for status in statuses {
        operation["responses"][status] =
            json!({ "$ref": format!("#/components/responses/{status}") });
    }
    operation
}

fn both_forms(schema: Value) -> Value {
    json!({ "application/json": { "schema": schema }, BINARY: {} })
}

fn id(schema: Value) -> Value {
    json!({ "name": "id", "in": "path", "required": true, "schema": schema })
}

fn query(name: &str, schema: Value, description: &str) -> Value {
    json!({ "name": name, "in": "query", "description": description, "schema": schema })
}

fn wait() -> Value {
    let schema = json!({ "type": "string", "enum": ["none", "committed", "certified"], "default": "certified" });
    query("wait", schema, "How far the envelope is to get before the validator answers.")
}

fn timeout() -> Value {
    let mut schema = integer(64);
    schema["default"] = 10_000.into();
    query(
        "timeout_ms",
        schema,
        "How long the validator may wait, up to a minute. One that takes an envelope just after \
         it has started waits until it has caught up, however long that is.",
    )
}

fn height() -> Value {
    query("height", from_one(1), "The first block.")
}

fn index() -> Value {
    query(
        "index",
        integer(32),
        "Envelopes that end before this index of the first block are left out.",
    )
}

fn from_one(default: u64) -> Value {
    json!({ "type": "integer", "minimum": 1, "maximum": u64::MAX, "default": default })
}
