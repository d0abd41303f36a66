//! Puts turns, ids and flags into the envelopes of any workload, and checks what the state proves of them.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{
    ConsentRule, Content, Digest, Entry, Envelope, GuardKey, GuardRecord, Note, Once, PartyId,
    SeriesName, Signature, Transaction, Turn, Withholding, codec,
};
use tallyrun_rulebook::{Holder, Rulebook};
use tallyrun_state::State;

/// How many of the latest guarded groups and turns can come again.
const RECENT: usize = 50;

pub(super) struct Guards {
    rng: ChaCha8Rng,
    groups: Vec<Vec<Entry>>,
    turns: Vec<Content>,
}

type Heads = HashMap<(PartyId, SeriesName), Digest>;

impl Guards {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed ^ 1 << 63),
            groups: Vec::new(),
            turns: Vec::new(),
        }
    }

    /// A series' turns follow each other within the block, but some overtake, and some are signed again.
    pub(super) fn add_to(&mut self, block: Vec<Bytes>, rulebook: &Rulebook) -> Vec<Bytes> {
        let heads = rulebook.series().map(|(party, name, series)| ((party, name), series.head));
        let mut heads = Heads::from_iter(heads);
        let mut guarded = Vec::new();
        for bytes in block {
            let Ok(envelope) = Envelope::parse(bytes) else { continue };
            let mut content = envelope.content().clone();
            let party = match rulebook.holders(content.signers[0]).first() {
                Some(&Holder::Party(payer)) if !self.rng.random_ratio(1, 50) => payer,
                _ => PartyId(self.rng.random_range(0..110)),
            };
            content.entries = self.with_ids(&content.entries, party, rulebook);
            if self.rng.random() {
                self.take_turn(&mut content, party, &mut heads);
            }
            if self.rng.random_ratio(1, 20) {
                let again = self.turns.choose(&mut self.rng);
                let (expiry, nonce) = (content.expiry, self.rng.random());
                guarded
                    .extend(again.map(|turn| encode(&Content { expiry, nonce, ..turn.clone() })));
            }
            let overtakes = self.rng.random_ratio(1, 30);
            let place =
                if overtakes { self.rng.random_range(0..=guarded.len()) } else { guarded.len() };
            guarded.insert(place, encode(&content));
        }
        self.groups.drain(..self.groups.len().saturating_sub(RECENT));
        self.turns.drain(..self.turns.len().saturating_sub(RECENT));
        guarded
    }

    fn take_turn(&mut self, content: &mut Content, party: PartyId, heads: &mut Heads) {
        let name = self.rng.random_range(0..20).to_string().parse().expect("a valid name");
        let head = heads.entry((party, name)).or_default();
        let turn = Turn { party, name, after: *head, note: Note::default() };
        content.entries.insert(0, turn.entry());
        *head = Turn::head_after(&content.entries);
        self.turns.push(content.clone());
    }

    fn with_ids(&mut self, entries: &[Entry], party: PartyId, rulebook: &Rulebook) -> Vec<Entry> {
        let mut guarded = Vec::new();
        for group in entries.split_inclusive(|entry| !entry.linked) {
            let mut group = group.to_vec();
            group.iter_mut().for_each(|entry| self.add_flag(&mut entry.transaction));
            if self.rng.random_ratio(1, 4) {
                let id = self.rng.random_range(0..300).to_string().parse().expect("a valid id");
                let until = rulebook.time() + self.rng.random_range(0..5_000);
                group.insert(0, Once { party, id, until }.entry());
                self.groups.push(group.clone());
            }
            guarded.extend(group);
            if self.rng.random_ratio(1, 20) {
                let recent = &self.groups[self.groups.len().saturating_sub(RECENT)..];
                guarded.extend(recent.choose(&mut self.rng).into_iter().flatten().cloned());
            }
        }
        guarded
    }

    /// Now and then turns a transaction into its relative that sets or clears a flag.
    fn add_flag(&mut self, transaction: &mut Transaction) {
        let on = self.rng.random();
        if !self.rng.random_ratio(1, 3) {
            return;
        }
        match transaction {
            Transaction::Waive(waiver) => {
                let (member, obligation) = (waiver.member, waiver.obligation);
                *transaction = Transaction::Withhold(Withholding { member, obligation, on }.into());
            }
            Transaction::InstructDated(side) => side.dated.withheld = on && !side.dated.net,
            Transaction::Freeze { account } | Transaction::Unfreeze { account } => {
                *transaction = Transaction::RequireConsent(ConsentRule { account: *account, on });
            }
            _ => {}
        }
    }
}

fn encode(content: &Content) -> Bytes {
    codec::encode(&(content, vec![Signature([0; 64]); content.signers.len()])).into()
}

/// Fails unless the state proves each series and id that the rulebook has.
pub(super) fn check(rulebook: &Rulebook, state: &State) -> Result<()> {
    let series = rulebook.series().map(|(party, name, series)| {
        (GuardKey::of_series(party, &name), GuardRecord::Series(series))
    });
    let ids = rulebook
        .used_ids()
        .map(|(party, id, used)| (GuardKey::of_id(party, &id), GuardRecord::UsedId(used)));
    for (key, record) in series.chain(ids) {
        let proven = state.prove_guard(key).map(|proof| (proof.record(), proof.state_root()));
        let expected = (Some(record), Some(state.checkpoint().state_root));
        ensure!(
            proven == Some(expected),
            "the state should prove {record:?}, and proves {proven:?}"
        );
    }
    Ok(())
}
