//! The engine without a journal, for a program that signs and keeps its own envelopes.

use std::sync::Arc;

use tallyrun_client::{Client, Signer};
use tallyrun_protocol::{Entry, Envelope};

use crate::{ENVELOPE_WORK, Patience, TurnedBack, queue::Queue};

/// A lead sends an envelope to every other validator, and all its other envelopes wait meanwhile. So a heavy member's
/// are cut to this in all, which also lets the client spread them evenly, and within each lane's first credit.
const MOST_WORK_FOR_ALL: u64 = 1_600_000;
/// Below this, signatures and requests would cost more than the cut saves. It fits into TCP's first round trip.
const LEAST_CUT: u64 = 16 << 10;

/// Says which entries go into the next envelope, and when: it keeps to the client's [window](Client::window).
///
/// Each item is a group of entries that share an envelope. While any wait, the program calls [`Self::take`] and
/// [`Self::turned_back`] as often as it likes to sign, and at least ten times a second. It submits through the same client.
pub struct Batcher<T> {
    queue: Queue<T>,
    most_work: u64,
}

/// What an envelope may have, besides what the protocol allows.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub most_entries: usize,
    /// How many sign it.
    pub signers: usize,
}

impl<T: AsRef<[Entry]>> Batcher<T> {
    pub fn new(client: Client, patience: Patience) -> Self {
        let most_work = most_work(client.committee().size());
        Self { queue: Queue::new(client, patience), most_work }
    }

    /// Run it for as long as the batcher is used. It tells counterparties which trades this member signs in a lasting
    /// overload, if the `signer` or else the client's reader has the member's key, and hears which they do.
    pub fn exchange_shares(
        &self,
        signer: Option<Arc<dyn Signer>>,
    ) -> impl Future<Output = ()> + Send + use<T> {
        self.queue.exchange_shares(signer)
    }

    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        self.queue.extend(items, |_| true);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.first().is_none()
    }

    /// The oldest items that the window has room for, envelope by envelope. Sign and submit them now.
    pub fn take(&mut self, shape: Shape) -> Vec<Vec<T>> {
        let mut room = self.queue.room();
        let mut envelopes = Vec::<Vec<T>>::new();
        let mut filled = None::<Filled>;
        while let Some(first) = self.queue.first().filter(|_| room > 0) {
            let alone = Filled::by(first.as_ref());
            let fits = |filled: &Filled| filled.fits(shape, self.most_work);
            filled = filled.map(|filled| filled.with(alone)).filter(fits);
            if filled.is_none() {
                filled = Some(alone);
                envelopes.push(Vec::new());
            }
            let (item, work) = self.queue.pop().expect("it has a first");
            envelopes.last_mut().expect("one has been begun").push(item);
            room = room.saturating_sub(work);
        }
        envelopes
    }

    pub fn turned_back(&mut self) -> Vec<(T, TurnedBack)> {
        self.queue.turned_back()
    }
}

fn most_work(validators: usize) -> u64 {
    (MOST_WORK_FOR_ALL / validators as u64).clamp(LEAST_CUT, ENVELOPE_WORK as u64)
}

#[derive(Clone, Copy)]
struct Filled {
    entries: usize,
    work: u64,
    new_keys: usize,
}

impl Filled {
    fn by(entries: &[Entry]) -> Self {
        Self {
            entries: entries.len(),
            work: entries.iter().map(Entry::most_work).sum(),
            new_keys: entries.iter().map(|entry| entry.transaction.new_keys().len()).sum(),
        }
    }

    fn with(self, more: Self) -> Self {
        Self {
            entries: self.entries + more.entries,
            work: self.work + more.work,
            new_keys: self.new_keys + more.new_keys,
        }
    }

    fn fits(self, shape: Shape, most_work: u64) -> bool {
        self.entries <= shape.most_entries
            && self.work <= most_work
            && self.new_keys + shape.signers <= Envelope::MAX_SIGNERS
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_client::{Config, Verifier};
    use tallyrun_protocol::{AccountId, Timestamp, Transaction, development};

    use super::*;

    #[tokio::test]
    async fn a_heavy_member_s_envelopes_are_smaller_the_more_validators_there_are() {
        let entry = Entry::new(Transaction::Freeze { account: AccountId(1 << 30) });
        let shape = Shape { most_entries: 2_000, signers: 1 };
        let count = (40 << 10) / entry.most_work() as usize;
        for (validators, envelopes) in [(4, 1), (100, 3)] {
            let verifier =
                Verifier::new(&development::genesis(validators, 100, Timestamp(0))).unwrap();
            let client = Client::new(verifier, Config::new(["http://validator.test"])).unwrap();
            let mut batcher = Batcher::new(client, Patience::default());
            batcher.extend(vec![vec![entry.clone()]; count]);
            let taken = batcher.take(shape);
            assert_eq!((taken.len(), taken.concat().len()), (envelopes, count));
        }
    }
}
