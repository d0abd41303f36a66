//! Keeps its own lane full of the envelopes that take longest for their work, and its member pays for them.
//!
//! No limit on junk holds it back, since all is paid for. It signs little and repeats what it has made once,
//! so that it can send far more than it could check. As leader it orders the gang's lanes alone.

use bytes::Bytes;
use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{
    AccountId, AssetId, Credentials, Entry, Envelope, Instruction, KeyUse, PartyId, ProvenKey,
    Side, Transaction, ValidatorId,
    development::{self, ISSUER, MEMBERS, VENUE},
};

use super::{Lie, Rogue, censor::Censor};

const PHASE_MS: u64 = 5_000;
const BURST_PERIOD_MS: u64 = 50;
const BURST_WORK: u64 = 2 << 20;
/// For the transactions of one envelope. Two fill a batch.
const ENVELOPE_WORK: u64 = 60 << 10;
const LIFETIME_MS: u64 = 60_000;
/// Its instructions expire while it is still sending more.
const VALIDITY_MS: u64 = 5_000;

#[derive(Clone, Copy)]
enum Sort {
    /// True proofs of voting keys, each of which takes a pairing.
    Pairings,
    /// True proofs of as many new keys as an envelope may have.
    NewKeys,
    /// Instructions that are kept and then expire, most of which is serial.
    Instructions,
}

pub(crate) struct Costly {
    /// Where nobody reads envelopes, as in the simulator, it is only a censor.
    envelopes_are_read: bool,
    censor: Censor,
    next_burst_ms: u64,
    credentials: Option<Credentials>,
    new_keys: Vec<ProvenKey>,
    trades: u64,
}

impl Costly {
    pub(crate) fn new(envelopes_are_read: bool) -> Self {
        Self {
            envelopes_are_read,
            censor: Censor::ruthless(),
            next_burst_ms: 0,
            credentials: None,
            new_keys: Vec::new(),
            trades: 0,
        }
    }

    fn envelope(&mut self, rogue: &mut Rogue) -> Envelope {
        // The whole gang sends one sort at a time, so that one thread of each validator gets it all.
        let sorts = [Sort::Pairings, Sort::NewKeys, Sort::Instructions];
        let sort = sorts[(rogue.now.wall.0 / PHASE_MS) as usize % sorts.len()];
        let (network, member) =
            (rogue.committee.network(), PartyId(u64::from(rogue.me.0) % MEMBERS));
        let (mut entries, mut work) = (Vec::new(), 0);
        while work < ENVELOPE_WORK {
            // Proofs are checked whether or not the transaction is authorised, and these are not.
            let transaction = match sort {
                Sort::Pairings => {
                    let keys = || development::validator_keys(rogue.me);
                    let make = || Credentials::new(network, Some(rogue.me), &keys(), None);
                    let credentials = self.credentials.get_or_insert_with(make).clone().into();
                    Transaction::ReplaceCredentials { validator: rogue.me, credentials }
                }
                Sort::NewKeys if entries.len() + 2 == Envelope::MAX_SIGNERS => break,
                Sort::NewKeys => {
                    Transaction::RotateKey { party: VENUE, key: self.new_key(rogue).into() }
                }
                Sort::Instructions => Transaction::Instruct(self.instruction(rogue, member).into()),
            };
            work += transaction.work(2);
            entries.push(Entry::new(transaction));
        }
        // No member of the lab signs with the issuer, so the checker can tell these from theirs.
        let keys = [member, ISSUER].map(development::party_key);
        let (expiry, nonce) = (rogue.now.wall + LIFETIME_MS, rogue.dice.random());
        Envelope::sign(network, expiry, nonce, entries, &keys.each_ref())
            .expect("it is well formed")
    }

    /// One of so many that few of a group are the same, which would make them cheaper to check.
    fn new_key(&mut self, rogue: &mut Rogue) -> ProvenKey {
        let place = rogue.dice.random_range(0..4_096);
        if place >= self.new_keys.len() {
            let key = development::party_key(PartyId(rogue.dice.random()));
            self.new_keys.push(ProvenKey::new(
                rogue.committee.network(),
                KeyUse::Signing { party: VENUE },
                &key,
            ));
        }
        self.new_keys[place.min(self.new_keys.len() - 1)]
    }

    fn instruction(&mut self, rogue: &Rogue, member: PartyId) -> Instruction {
        self.trades += 1;
        Instruction {
            member,
            side: Side::Deliver,
            account: AccountId(member.0),
            counterparty: PartyId((member.0 + 1) % MEMBERS),
            asset: AssetId(1),
            quantity: 1,
            cash: 1,
            trade: format!("{:028}", self.trades).parse().expect("a valid id"),
            valid_until: rogue.now.wall + VALIDITY_MS,
            hold: false,
        }
    }
}

impl Lie for Costly {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.censor.hear(rogue, from, message);
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        self.censor.say(rogue, honest);
    }

    fn submissions(&mut self, rogue: &mut Rogue, room: u64) -> Vec<Bytes> {
        if !self.envelopes_are_read || rogue.now.ms < self.next_burst_ms || !rogue.sees_load() {
            return Vec::new();
        }
        self.next_burst_ms = rogue.now.ms + BURST_PERIOD_MS;
        // An envelope ends with the transaction that takes it past its work.
        let count = room.min(BURST_WORK) / (ENVELOPE_WORK * 3 / 2);
        (0..count).map(|_| self.envelope(rogue).bytes().clone()).collect()
    }
}
