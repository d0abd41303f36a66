//! How recent a read must be, and how far the chain has got.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{AccountId, Height};
use tokio::time::{sleep, timeout};

use crate::{Client, Failure, ReadError, locks::Mutex, read::patience};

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
                Ok(status) => return Ok(status.validator),
                Err(Failure::Deceived(epoch)) => return Err(ReadError::Deceived(epoch)),
                Err(failure) => *last_failure.lock() = Some(failure),
            }
            sleep(patience(within)).await;
        };
        let hear_a_quorum = async {
            let mut answers = FuturesUnordered::from_iter((0..self.0.links.len()).map(persist));
            let mut seats = BTreeSet::new();
            while let Some(seat) = answers.next().await {
                seats.insert(seat?);
                let committee = self.committee();
                let voting = seats.iter().filter(|&&seat| committee.is_validator(seat));
                // A status is not signed, so a host that is listed twice, or an observer, can name any seat.
                if voting.count() >= committee.quorum() && answers.len() <= committee.max_faulty() {
                    break;
                }
            }
            Ok(())
        };
        match timeout(within, hear_a_quorum).await {
            // Each of their answers has raised it.
            Ok(heard) => heard.map(|()| self.0.verifier.memory().height()),
            Err(_) => Err(ReadError::after(self.0.explain(last_failure.lock().take()))),
        }
    }

    /// Every read of the state is made this way. `ask` is given a validator and the least height to accept.
    /// Only a proof raises that, or a liar could name a height that never comes. So no other height may be
    /// handed to the caller either, and a receipt is not.
    pub(crate) async fn read_state<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        min_height: Height,
        most_open: usize,
        within: Duration,
        ask: impl Fn(usize, Height) -> F,
    ) -> Result<T, ReadError> {
        let seen = self.min_height();
        // A height that retired keys had signed goes when asking around shows the end of their epoch.
        let floor = || min_height.max(seen.min(self.min_height()));
        self.read(false, most_open, within, |validator| ask(validator, floor())).await
    }
}
