//! The HTTP API, over HTTP/1.1 and HTTP/2. Its bodies are described in [`tallyrun_protocol::api`].

mod accounts;
mod blocks;
mod envelopes;
mod extract;
mod network;
mod reply;
mod server;

use std::sync::Arc;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    routing::{get, post},
};
use tallyrun_protocol::{Envelope, api::Code};

use self::reply::Refusal;
pub use self::server::{bind, serve};
use crate::{door::Door, problem::refuse, shared::Shared};

/// JSON takes about ten times the room of the canonical bytes.
const MAX_BODY_BYTES: usize = 16 * Envelope::MAX_BYTES;

fn router(shared: Arc<Shared>) -> Router {
    let door = Door::open(shared.clone());
    let unknown = async || Refusal(refuse(Code::NotFound, "there is no such path"));
    Router::new()
        .route("/v1/envelopes", post(envelopes::submit).with_state((shared.clone(), door)))
        .route("/v1/envelopes/{id}", get(envelopes::fate))
        .route("/v1/accounts/{id}", get(accounts::read))
        .route("/v1/blocks", get(blocks::page))
        .route("/v1/blocks/stream", get(blocks::stream))
        .route("/v1/status", get(network::status))
        .route("/v1/health", get(network::health))
        .route("/v1/genesis", get(network::genesis))
        .route("/v1/parties", get(network::parties))
        .route("/v1/assets", get(network::assets))
        .route("/v1/validators", get(network::validators))
        .route("/v1/evidence", get(network::evidence))
        .route("/metrics", get(network::metrics))
        .fallback(unknown)
        .method_not_allowed_fallback(reply::wrong_method)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(shared)
}
