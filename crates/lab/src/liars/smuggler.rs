//! Puts envelopes into its lane that only the made-up protocol version of rehearsals has.
//!
//! Until the network has been raised to that, every release must step over them alike. Each travels beside
//! a true payment, which is lost if a release takes its neighbour for a reason to drop the batch.

use bytes::Bytes;
use rand::RngExt;
use tallyrun_protocol::{
    AccountId, AssetId, Content, Digest, Entry, Transaction, codec, development,
};

use super::{Lie, Rogue};

const PERIOD_MS: u64 = 300;
const LIFETIME_MS: u64 = 60_000;
const PAYER: AccountId = AccountId(100);
/// Only the smuggled envelopes pay into this.
const FENCE: AccountId = AccountId(200);

/// With the account that the true payment beside it goes to.
#[derive(Clone, Copy)]
enum Sort {
    WellSigned = 201,
    Forged = 202,
    /// It takes more work than its bytes, and an author that cannot parse it states none.
    Laborious = 203,
}

#[derive(Default)]
pub(crate) struct Smuggler {
    sent: usize,
    next_ms: u64,
}

impl Lie for Smuggler {
    fn drags_feet(&self) -> bool {
        false
    }

    fn submissions(&mut self, rogue: &mut Rogue, room: u64) -> Vec<Bytes> {
        if rogue.now.ms < self.next_ms || room < 64 << 10 {
            return Vec::new();
        }
        self.next_ms = rogue.now.ms + PERIOD_MS;
        self.sent += 1;
        let sort = [Sort::WellSigned, Sort::Forged, Sort::Laborious][self.sent % 3];
        let made_up = match sort {
            Sort::WellSigned | Sort::Forged => 1,
            Sort::Laborious => 100,
        };
        let mut entries = vec![transfer(FENCE, 0); made_up];
        entries.push(transfer(FENCE, 1));
        let smuggled = content(rogue, entries);
        let signed = match sort {
            Sort::WellSigned | Sort::Laborious => smuggled.id(),
            Sort::Forged => Digest::ZERO,
        };
        let payment = content(rogue, vec![transfer(AccountId(sort as u64), 1)]);
        vec![envelope(&smuggled, signed), envelope(&payment, payment.id())]
    }
}

fn transfer(to: AccountId, quantity: u64) -> Entry {
    Entry::new(Transaction::Transfer { from: PAYER, to, asset: AssetId::CASH, quantity })
}

fn content(rogue: &mut Rogue, entries: Vec<Entry>) -> Content {
    Content {
        network: rogue.committee.network(),
        expiry: rogue.now.wall + LIFETIME_MS,
        nonce: rogue.dice.random(),
        signers: vec![development::party_key(development::member_of(PAYER)).public()],
        entries,
    }
}

/// As bytes, since this build may refuse to make an envelope of it.
fn envelope(content: &Content, signed: Digest) -> Bytes {
    let signatures = vec![development::party_key(development::member_of(PAYER)).sign(&signed)];
    codec::encode(&(content, signatures)).into()
}
