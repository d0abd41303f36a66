//! What a wait for an end cannot rule out.
//!
//! A validator searches the history that it holds, and then waits. So an end that it has pruned looks like
//! one that is still to come, and only its status tells whether it has searched everything.

use std::{collections::BTreeMap, future::pending, time::Duration};

use tallyrun_protocol::{
    Height,
    api::{Code, Problem},
};
use tokio::time::sleep;

use crate::{Client, Failure, locks::Mutex};

/// For each validator that has searched, the height from which it says that its history is whole.
#[derive(Default)]
pub(crate) struct Unsearched(Mutex<BTreeMap<usize, Height>>);

impl Unsearched {
    /// Awaits one validator's search. If that takes longer than `delay`, it also asks for the status.
    pub(crate) async fn beside<T>(
        &self,
        client: &Client,
        validator: usize,
        delay: Duration,
        search: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let note = async {
            sleep(delay).await;
            // Whatever it prunes later, it has searched by then.
            let is_known = self.0.lock().contains_key(&validator);
            if !is_known && let Ok(status) = client.ask_status(validator).await {
                self.0.lock().insert(validator, status.oldest);
            }
            pending().await
        };
        let answer = tokio::select! {
            answer = search => answer,
            never = note => never,
        };
        if answer.is_err() {
            self.0.lock().remove(&validator);
        }
        answer
    }

    /// There is none unless over a third of those that have searched lack some history.
    pub(crate) fn problem(&self) -> Option<Problem> {
        let mut oldest = Vec::from_iter(self.0.lock().values().copied());
        oldest.sort_unstable();
        let height = oldest.iter().rev().nth(oldest.len() / 3).filter(|&&it| it > Height(1))?;
        let message = format!(
            "validators have pruned or lack history below height {height}, so an end from before it \
             may never be found; look for that in your export"
        );
        Some(Problem { code: Code::Pruned, message, retry_after_ms: None })
    }
}
