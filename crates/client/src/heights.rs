//! How recent a read must be, and how far the chain has got.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{AccountId, Height, timing::BLOCK_INTERVAL_MS};
use tokio::time::{sleep, timeout};

use crate::{Client, Failure, Memory, ReadError, locks::Mutex, read::patience};

impl Client {
    /// A certified height that is no lower than any which was certified before the call. A validator
    /// may be cut off or lie, so this takes a quorum, or else all of the client's addresses. Unless those are
    /// [by seat](crate::Config::by_seat), it also takes all but f of them. With the addresses of a quorum,
    /// it fails while the chain stands still at a block that may have been certified.
    pub async fn present_height(&self, within: Duration) -> Result<Height, ReadError> {
        let last_failure = Mutex::new(None);
        let ask = async |validator| {
            self.ask_account(validator, AccountId::NONE, Height(0)).await?;
            let status = self.ask_status(validator).await?;
            // A quorum has an honest endorser of each certified block, but that may never have got the
            // certificate. It has seen the block, though. A liar's false height costs only its own voice.
            if self.0.confirmer.voices.len() >= self.committee().quorum() {
                self.await_proof_of(status.proposed, validator).await?;
            }
            Ok(status)
        };
        let persist = async |validator| loop {
            match ask(validator).await {
                Ok(status) => return Ok((validator, status.validator)),
                Err(Failure::Deceived(epoch)) => return Err(ReadError::Deceived(epoch)),
                Err(failure) => *last_failure.lock() = Some(failure),
            }
            sleep(patience(within)).await;
        };
        let hear_a_quorum = async {
            let addresses = self.0.confirmer.voices.iter().copied();
            let mut answers = FuturesUnordered::from_iter(addresses.map(persist));
            let (mut named, mut as_listed) = (BTreeSet::new(), BTreeSet::new());
            while let Some(answer) = answers.next().await {
                let (place, seat) = answer?;
                named.insert(seat);
                if self.0.config.by_seat && seat.index() == place {
                    as_listed.insert(seat);
                }
                let committee = self.committee();
                let is_quorum = |seats: &BTreeSet<_>| {
                    let voting = seats.iter().filter(|&&seat| committee.is_validator(seat));
                    voting.count() >= committee.quorum()
                };
                // A status is not signed, so a host that is listed twice, or an observer, can name any seat.
                let few_are_silent = answers.len() <= committee.max_faulty();
                if is_quorum(&as_listed) || (is_quorum(&named) && few_are_silent) {
                    break;
                }
            }
            Ok(())
        };
        // One that executes slowly cannot itself prove what it has seen.
        let follow = async {
            sleep(patience(within)).await;
            loop {
                let next = self.0.verifier.memory().height() + 1;
                if self.account_from(AccountId::NONE, next, within).await.is_err() {
                    sleep(patience(within)).await;
                }
            }
        };
        let hear_a_quorum = async {
            tokio::select! {
                heard = hear_a_quorum => heard,
                never = follow => never,
            }
        };
        match timeout(within, hear_a_quorum).await {
            // Each of their answers has raised it.
            Ok(heard) => heard.map(|()| self.0.verifier.memory().height()),
            Err(_) => Err(ReadError::after(self.0.explain(last_failure.lock().take()))),
        }
    }

    /// Ends once this validator, or any other, has proven a height that is no lower.
    async fn await_proof_of(&self, height: Height, validator: usize) -> Result<(), Failure> {
        let by_another = async {
            // The end of an epoch proves its height, but not yet whose voices count after it.
            let is_proven =
                |memory: Memory| memory.height() >= height && memory.epochs().closing().is_none();
            while !is_proven(self.0.verifier.memory()) {
                sleep(Duration::from_millis(BLOCK_INTERVAL_MS)).await;
            }
        };
        tokio::select! {
            biased;
            () = by_another => Ok(()),
            read = self.ask_account(validator, AccountId::NONE, height) => read.map(drop),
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
