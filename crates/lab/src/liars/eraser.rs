//! One liar of four that alone gets a block's state certificate, and offers its true snapshot of that height.
//!
//! One honest validator is cut off. If the other two skipped that block for the snapshot, no honest disk
//! would have it, and the liar gives it to nobody.

use axum::{Router, extract::Request, http::StatusCode, middleware, response::IntoResponse};
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::Digest;

use super::{Lie, Rogue, Severance};

/// As the scenario sets it. The liar can offer the state after each block that begins such a period.
const DELTA_PERIOD_MS: u64 = 1_000;
const REST_MS: u64 = 1_500;
/// It gives up if no such block with payments comes in this time.
const LURK_MS: u64 = 4_000;
/// Validators that stand still hear an offer within three seconds.
const SILENCE_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct Eraser {
    phase: Phase,
    until_ms: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Resting,
    Lurking,
    Silent,
}

impl Lie for Eraser {
    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        if rogue.now.ms >= self.until_ms {
            self.move_on(rogue);
        }
        match (self.phase, &honest.message) {
            (Phase::Silent, _) | (Phase::Lurking, Message::Endorsement(_)) => return,
            (Phase::Lurking, Message::Vote(vote)) if is_worth_erasing(rogue, vote.block) => {
                self.enter(Phase::Silent, rogue.now.ms + SILENCE_MS);
            }
            _ => {}
        }
        honest.to.retain(|&to| self.phase == Phase::Resting || to != rogue.honest[0]);
        rogue.pass(honest);
    }

    fn serves_peers(&self) -> bool {
        false
    }

    fn drags_feet(&self) -> bool {
        false
    }
}

impl Eraser {
    fn enter(&mut self, phase: Phase, until_ms: u64) {
        self.phase = phase;
        self.until_ms = until_ms;
    }

    fn move_on(&mut self, rogue: &mut Rogue) {
        if self.phase != Phase::Resting {
            rogue.tell_honest(Severance::cut(&[]));
            self.enter(Phase::Resting, rogue.now.ms + REST_MS);
        } else if rogue.sees_load_go_on() {
            let honest = rogue.honest.clone();
            let (away, others) = honest.split_at(1);
            rogue.tell(away, Severance::cut(others));
            rogue.tell(others, Severance::cut(away));
            self.enter(Phase::Lurking, rogue.now.ms + LURK_MS);
        }
    }
}

fn is_worth_erasing(rogue: &Rogue, id: Digest) -> bool {
    let Some(block) = rogue.block(id) else { return false };
    let Some(parent) = rogue.block(block.parent) else { return false };
    let has_delta = block.time.0 / DELTA_PERIOD_MS > parent.time.0 / DELTA_PERIOD_MS;
    has_delta && block.work > parent.work
}

/// The checker must find every block with an honest validator.
pub(super) fn wrap(router: Router) -> Router {
    router.layer(middleware::from_fn(
        async |request: Request, next: middleware::Next| match request.uri().path() {
            "/v1/blocks" => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            _ => next.run(request).await,
        },
    ))
}
