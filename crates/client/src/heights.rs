//! How recent a read must be, and how far the chain has got.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyrun_protocol::{AccountId, Height};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Client, Failure, Question, ReadError,
    policy::Claim,
    read::{PATIENCE, patience},
};

impl Client {
    /// A certified height that is no lower than any which was certified before the call. A validator
    /// may be cut off or lie, so this takes a quorum and all but f of the client's addresses, or else all of them.
    pub async fn present_height(&self, within: Duration) -> Result<Height, ReadError> {
        let last_failure = Mutex::new(None);
        let ask = async |validator| {
            self.ask_account(validator, AccountId(0), Height(0)).await?;
            self.ask_status(validator).await
        };
        let persist = async |validator| loop {
            match ask(validator).await {
                Ok(status) => return status.validator,
                Err(failure) => *last_failure.lock() = Some(failure),
            }
            sleep(patience(within)).await;
        };
        let hear_a_quorum = async {
            let mut answers = FuturesUnordered::from_iter((0..self.0.links.len()).map(persist));
            let mut seats = BTreeSet::new();
            while let Some(seat) = answers.next().await {
                seats.insert(seat);
                let committee = self.committee();
                let voting = seats.iter().filter(|&&seat| committee.is_validator(seat));
                // A status is not signed, so a host that is listed twice, or an observer, can name any seat.
                if voting.count() >= committee.quorum() && answers.len() <= committee.max_faulty() {
                    break;
                }
            }
        };
        match timeout(within, hear_a_quorum).await {
            // Each of their answers has raised it.
            Ok(()) => Ok(self.0.verifier.memory().height()),
            Err(_) => Err(ReadError::TimedOut(last_failure.lock().take())),
        }
    }

    /// Every read of the state is made this way. `ask` is given a validator and the least height to accept,
    /// which counts the [claims](crate::policy::Claims) of receipts until they are shown to be false.
    pub(crate) async fn read_state<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        min_height: Height,
        most_open: usize,
        within: Duration,
        ask: impl Fn(usize, Height) -> F,
    ) -> Result<T, ReadError> {
        let (started, mut claims) = (Instant::now(), self.0.claims.lock().open());
        let verified = min_height.max(self.min_height());
        claims.sort_by_key(|claim| claim.height);
        loop {
            claims.retain(|it| it.height > verified && !self.is_liar(it.validator));
            let floor = claims.last().map_or(verified, |claim| claim.height);
            let refutation = async {
                let suspect = claims.last()?.validator;
                let its = Vec::from_iter(claims.iter().filter(|it| it.validator == suspect));
                let validators = self.0.links.len();
                // A true claim is usually certified by then, and nobody need be asked.
                let mut next_question = started + patience(within);
                for witness in (0..validators).cycle().skip(rand::random_range(0..validators)) {
                    sleep_until(next_question).await;
                    next_question = Instant::now() + patience(within);
                    if !self.is_liar(suspect) {
                        let _ = timeout(PATIENCE, Box::pin(self.ask_about(&its, witness))).await;
                    }
                    if self.is_liar(suspect) {
                        break;
                    }
                }
                Some(())
            };
            let left = within.saturating_sub(started.elapsed());
            tokio::select! {
                read = self.read(false, most_open, left, |it| ask(it, floor)) => return read,
                Some(()) = refutation => {}
            }
        }
    }

    /// Asks for what could refute the claims: the latest block, and their envelopes' results.
    async fn ask_about(&self, claims: &[&Claim], witness: usize) {
        let result = |&&Claim { envelope, expiry, .. }| async move {
            let path = format!("/v1/envelopes/{envelope}?wait=none&expiry={expiry}");
            self.ask_fate(witness, Some(Question::Get(&path)), envelope, None).await
        };
        let latest = self.ask_account(witness, AccountId(0), Height(0));
        let _ = tokio::join!(latest, join_all(claims.iter().map(result)));
    }

    pub(crate) fn is_liar(&self, validator: usize) -> bool {
        self.0.claims.lock().is_liar(validator)
    }
}
