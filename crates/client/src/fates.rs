//! One question to one validator about an envelope, in a plain request or in a group.

use std::time::Duration;

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use tallyrun_protocol::{
    Digest, Envelope, Epoch, Outline, Timestamp,
    api::{Code, Fate, Problem},
};
use tokio::time::timeout;

use crate::{
    Client, Failure, Question,
    exchange::{TRANSFER, WAIT_MS, decode},
    groups::{Awaited, Heard},
    policy::{Attempt, Role},
};

/// How long a refusal is held back for the proofs of epochs that might explain it.
const CLOCK_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) fn path_of_fate(id: Digest, outline: Option<Outline>, wait: &str) -> String {
    let shown = outline.map(|Outline { expiry, body, .. }| format!("&expiry={expiry}&body={body}"));
    format!("/v1/envelopes/{id}?wait={wait}&timeout_ms={WAIT_MS}{}", shown.unwrap_or_default())
}

impl Client {
    /// Makes an attempt's request, not before `earliest_ms`. In a group the next answer may be on its way already.
    /// That is returned too, and is then to be given as `sequel`.
    pub(crate) async fn attempt(
        &self,
        attempt @ Attempt { validator, role, taken, .. }: Attempt,
        envelope: &Envelope,
        earliest_ms: u64,
        sequel: Option<Awaited>,
    ) -> (Result<Fate, Failure>, Option<Awaited>) {
        let grouped = if taken || self.keep_confirmed().is_err() {
            sequel
        } else {
            self.join_group(validator, role, envelope.bytes(), earliest_ms)
        };
        let (heard, sequel) = match OptionFuture::from(grouped).await {
            Some(Ok(Heard { body, sequel })) => (Some(body), sequel),
            _ => (None, None),
        };
        let id = envelope.id();
        let outline = envelope.outline();
        let path = if taken { path_of_fate(id, Some(outline), "certified") } else { String::new() };
        let question = match role {
            _ if taken => Question::Get(&path),
            Role::Lead => Question::Submit(envelope),
            Role::Standby => Question::Hold(envelope),
        };
        let fate = self.ask_fate(validator, question, heard, id, Some(outline.expiry)).await;
        if let (false, Err(Failure::Refused(problem))) = (taken, &fate) {
            self.note_refusal(attempt, problem);
        }
        (fate, sequel)
    }

    /// It makes no request if a group has `heard` the answer. It is boxed, so that an envelope that waits in a
    /// group takes little room.
    pub(crate) fn ask_fate<'a>(
        &'a self,
        validator: usize,
        question: Question<'a>,
        heard: Option<Result<Bytes, Failure>>,
        envelope: Digest,
        expiry: Option<Timestamp>,
    ) -> BoxFuture<'a, Result<Fate, Failure>> {
        let is_about = move |fate: &Fate| match fate {
            Fate::Certified(certified) => certified.result.envelope == envelope,
            Fate::Expired(stated) => (stated.envelope, Some(stated.expiry)) == (envelope, expiry),
            Fate::Unknown | Fate::Pending | Fate::Committed(_) => true,
        };
        async move {
            let fate =
                self.ask_within(TRANSFER, validator, question, heard, decode, is_about).await;
            if let Err(Failure::Refused(Problem { code, .. })) = &fate
                && (*code == Code::ExpiryTooFar
                    || *code == Code::Expired && expiry > Some(self.now()))
                && self.0.learning[validator].try_lock().is_ok()
            {
                // The governors may have set the clock, and the next envelope should be dated by that.
                // A backlog that has truly expired asks nothing, and no refusal waits behind another's question.
                timeout(CLOCK_PATIENCE, self.learn_epochs(validator, Epoch(u64::MAX))).await.ok();
            }
            fate
        }
        .boxed()
    }
}
