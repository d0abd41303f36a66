//! Restricts reads to those who show a read pass.

use std::{collections::HashSet, sync::Arc};

use axum::{
    extract::{Request, State},
    http::{HeaderMap, header},
    middleware::Next,
};
use parking_lot::Mutex;
use tallyrun_protocol::{
    ReadPass,
    api::{Code, Problem},
};

use super::reply::Reply;
use crate::{
    api::{problem::refuse, shared::Shared},
    runtime::clock,
};

const REMEMBERED_PASSES: usize = 4_096;

pub(crate) struct Gate {
    shared: Arc<Shared>,
    /// A client shows the same pass thousands of times, and its signature is checked once.
    authentic: Mutex<HashSet<ReadPass>>,
}

pub(crate) async fn restrict(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Reply {
    gate.check(request.headers())?;
    Ok(next.run(request).await)
}

impl Gate {
    pub(crate) fn new(shared: Arc<Shared>) -> Arc<Self> {
        Arc::new(Self { shared, authentic: Mutex::default() })
    }

    fn check(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let registry = &self.shared.registry;
        let forbidden = |reason| Err(refuse(Code::Forbidden, reason));
        let Some(pass) = pass_in(headers) else {
            return forbidden("only admitted parties may read here; send a read pass");
        };
        if !pass.is_live_at(clock::wall()) {
            return forbidden("the read pass has expired, or lasts for more than a day");
        }
        // Until it has caught up, this validator does not know who is a party.
        self.shared.answering()?;

        if !registry.lock().knows(&pass.key) {
            return forbidden("the read pass is not a party's, a governor's or a validator's");
        }
        if self.authentic.lock().contains(&pass) {
            return Ok(());
        }
        if !pass.is_authentic(self.shared.committee().network()) {
            return forbidden("the read pass's signature does not verify for this network");
        }
        let mut authentic = self.authentic.lock();
        if authentic.len() == REMEMBERED_PASSES {
            authentic.clear();
        }
        authentic.insert(pass);
        Ok(())
    }
}

fn pass_in(headers: &HeaderMap) -> Option<ReadPass> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    token.parse().ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}
