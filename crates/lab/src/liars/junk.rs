//! Keeps its own lane as full as an honest author may, with envelopes that no party pays for.
//!
//! Its batches are well signed and reach everybody, so ordering sees nothing wrong. The harm is in
//! what the others spend on checking and storing them. As leader it orders the gang's lanes alone, so
//! that their replays come before the originals, and honest lanes lose the credit for those.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{
    AccountId, AssetId, BatchBody, Content, Digest, Entry, Envelope, Malformed, PartyId, SecretKey,
    Timestamp, Transaction, ValidatorId, development,
};

use super::{Lie, Rogue, censor::Censor};

const PHASE_MS: u64 = 4_000;
const BURST_PERIOD_MS: u64 = 50;
const BURST_WORK: u64 = 2 << 20;
/// Signing is what limits the liar itself, so signed junk is padded with transactions.
const SIGNATURES_PER_BURST: usize = 200;
const MOST_ENTRIES: usize = 512;
const COPIES_KEPT: usize = 4_096;
/// More than any one piece of junk, and than the batches that a burst is cut into add to it.
const SPARE_WORK: u64 = 64 << 10;
const LIFETIME_MS: u64 = 60_000;

#[derive(Clone, Copy)]
enum Sort {
    /// Well signed and live, by a key that belongs to no party.
    MadeUpSigner,
    /// Copies of what honest lanes carried.
    Replay,
    /// Well signed by a member, for a time that has passed.
    Expired,
    /// Live and in a member's name, so that only the signature gives it away.
    Forged,
}

pub(crate) struct Junk {
    /// Where nobody reads envelopes, as in the simulator, this stands in for all sorts.
    filler: Option<Bytes>,
    censor: Censor,
    began_ms: Option<u64>,
    next_burst_ms: u64,
    copies: VecDeque<Bytes>,
}

impl Junk {
    pub(crate) fn new(envelopes_are_read: bool) -> Self {
        let filler = (!envelopes_are_read).then(|| vec![0xff; 32 << 10].into());
        Self {
            filler,
            censor: Censor::ruthless(),
            began_ms: None,
            next_burst_ms: 0,
            copies: VecDeque::new(),
        }
    }

    /// A forgery is proof against its lane's author, so every second liar sends none.
    fn sort(&mut self, rogue: &Rogue) -> Sort {
        let sorts = [Sort::MadeUpSigner, Sort::Replay, Sort::Expired, Sort::Forged];
        let sorts = &sorts[..sorts.len() - rogue.rank() % 2];
        let phase = (rogue.now.ms - *self.began_ms.get_or_insert(rogue.now.ms)) / PHASE_MS;
        sorts[(phase as usize + rogue.rank() / 2) % sorts.len()]
    }

    /// As much as it can make of the current sort.
    fn supply<'a>(&'a mut self, rogue: &'a mut Rogue) -> Box<dyn Iterator<Item = Bytes> + 'a> {
        if let Some(filler) = &self.filler {
            return Box::new(std::iter::repeat(filler.clone()));
        }
        let member = development::party_key(PartyId(u64::from(rogue.me.0) % development::MEMBERS));
        let (live, past) = (rogue.now.wall + LIFETIME_MS, rogue.now.wall.0 - LIFETIME_MS);
        let (key, expiry) = match self.sort(rogue) {
            Sort::MadeUpSigner => (SecretKey::from_seed(rogue.dice.random()), live),
            Sort::Expired => (member, Timestamp(past)),
            Sort::Replay => return Box::new(self.copies.iter().rev().cycle().cloned()),
            Sort::Forged => {
                let signature = member.sign(&Digest::ZERO);
                let forge =
                    move || Envelope::new(content(rogue, &member, live, 1), vec![signature]);
                return Box::new(std::iter::repeat_with(forge).map(bytes));
            }
        };
        let sign = move || {
            let entries = rogue.dice.random_range(1..=MOST_ENTRIES);
            let content = content(rogue, &key, expiry, entries);
            let signature = key.sign(&content.id());
            Envelope::new(content, vec![signature])
        };
        Box::new(std::iter::repeat_with(sign).map(bytes).take(SIGNATURES_PER_BURST))
    }
}

impl Lie for Junk {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.censor.hear(rogue, from, message);
        if let Message::Batch(batch) = message
            && rogue.honest.contains(&from)
        {
            self.copies.extend(batch.envelopes.iter().cloned());
            self.copies.drain(..self.copies.len().saturating_sub(COPIES_KEPT));
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        self.censor.say(rogue, honest);
    }

    fn submissions(&mut self, rogue: &mut Rogue, room: u64) -> Vec<Bytes> {
        if rogue.now.ms < self.next_burst_ms || room <= SPARE_WORK || !rogue.sees_load() {
            return Vec::new();
        }
        self.next_burst_ms = rogue.now.ms + BURST_PERIOD_MS;
        let (room, mut work) = ((room - SPARE_WORK).min(BURST_WORK), 0);
        let fits = |envelope: &Bytes| {
            work += BatchBody::envelope_work(envelope);
            work <= room
        };
        self.supply(rogue).take_while(fits).collect()
    }
}

fn content(rogue: &mut Rogue, key: &SecretKey, expiry: Timestamp, entries: usize) -> Content {
    let (from, to) = (AccountId(0), AccountId(1));
    let transaction = Transaction::Transfer { from, to, asset: AssetId(0), quantity: 1 };
    Content {
        network: rogue.committee.network(),
        expiry,
        nonce: rogue.dice.random(),
        signers: vec![key.public()],
        entries: vec![Entry::new(transaction); entries],
    }
}

fn bytes(envelope: Result<Envelope, Malformed>) -> Bytes {
    envelope.expect("junk is well formed").bytes().clone()
}
