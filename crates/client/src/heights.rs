//! How recent a read must be, and how far the chain has got.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyrun_protocol::{AccountId, Height};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Client, Failure, ReadError,
    read::{PATIENCE, patience},
};

impl Client {
    /// A certified height that is no lower than any which was certified before the call. A validator
    /// may be cut off or lie, so this takes a quorum, or all that the client has if those are fewer.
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
            let mut heard = Vec::new();
            while let Some(seat) = answers.next().await {
                heard.push(seat);
                let committee = self.committee();
                let voting = heard.iter().filter(|&&seat| committee.is_validator(seat));
                if voting.count() >= committee.quorum() {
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
        let (started, mut claims) = (Instant::now(), self.0.claims.lock().clone());
        let tip_of = async |validator| {
            // A true claim is usually certified by then, and nobody need be asked.
            sleep_until(started + patience(within)).await;
            loop {
                match self.ask_status(validator).await {
                    // One that has just started may have forgotten a block that it saw.
                    Ok(status)
                        if status.health.healthy
                            && self.committee().is_validator(status.validator) =>
                    {
                        return status.proposed.max(status.committed);
                    }
                    _ => sleep(PATIENCE).await,
                }
            }
        };
        let verified = min_height.max(self.min_height());
        let asked = if claims.highest() > verified { self.0.links.len() } else { 0 };
        let (mut answers, mut tips) = (FuturesUnordered::from_iter((0..asked).map(tip_of)), vec![]);
        loop {
            let floor = verified.max(claims.highest());
            let refutation = async {
                while verified.max(claims.highest()) == floor {
                    tips.push(answers.next().await?);
                    let committee = self.committee();
                    for liar in claims.refuted(&tips, committee.quorum(), committee.max_faulty()) {
                        claims.dismiss(liar);
                        self.0.claims.lock().dismiss(liar);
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
}
