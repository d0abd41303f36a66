//! Adds to drawn envelopes what came with protocol 3: turns, ids, flags and decisions that lower f.

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_protocol::{self as protocol, Transaction::*, *};
use tallyrun_rulebook::Rulebook;
use tallyrun_state::State;

use super::{DAY, dice::Dice};

const NAMES: [&str; 3] = ["a", "b", "c"];
const IDS: u64 = 12;

/// What was drawn lately, so that it can come again or be followed.
#[derive(Default)]
pub(super) struct Drawn {
    turns: Vec<Vec<Entry>>,
    groups: Vec<Vec<Entry>>,
}

impl Dice {
    pub(super) fn guard(&mut self, model: &Rulebook, entries: Vec<Entry>) -> Vec<Entry> {
        let Some(mut drawn) = self.guards.take() else { return entries };
        let mut guarded = Vec::new();
        for group in entries.split_inclusive(|entry| !entry.linked) {
            let mut group = group.to_vec();
            group.iter_mut().for_each(|entry| self.vary(model, &mut entry.transaction));
            if self.rng.random_bool(0.15) {
                group.insert(0, self.once(model).entry());
                drawn.groups.push(group.clone());
            }
            guarded.extend(group);
            if self.rng.random_bool(0.05) {
                guarded.extend(drawn.groups.choose(&mut self.rng).cloned().unwrap_or_default());
            }
        }
        guarded.truncate(40);
        while guarded.last().is_some_and(|last| last.linked) {
            guarded.pop();
        }
        if guarded.is_empty() || self.rng.random_bool(0.3) {
            guarded.insert(0, self.turn(model, drawn.turns.last()).entry());
            drawn.turns.push(guarded.clone());
        } else if self.rng.random_bool(0.05) {
            guarded = drawn.turns.choose(&mut self.rng).cloned().unwrap_or(guarded);
        }
        drawn.turns.drain(..drawn.turns.len().saturating_sub(4));
        drawn.groups.drain(..drawn.groups.len().saturating_sub(4));
        self.guards = Some(drawn);
        guarded
    }

    /// It follows the last one drawn, which may be of the same block, or else a series' head.
    fn turn(&mut self, model: &Rulebook, last: Option<&Vec<Entry>>) -> protocol::Turn {
        let note = Note(vec![7; self.rng.random_range(0..3)]);
        if let Some(entries) = last.filter(|_| self.rng.random()) {
            let before = entries[0].transaction.turn().unwrap();
            return protocol::Turn { after: protocol::Turn::head_after(entries), note, ..*before };
        }
        let party = PartyId(self.id(model.parties().len()));
        let name = NAMES.choose(&mut self.rng).unwrap().parse().unwrap();
        let series = model.series().find(|other| (other.0, other.1) == (party, name));
        protocol::Turn {
            party,
            name,
            after: series.map_or(Digest::ZERO, |found| found.2.head),
            note,
        }
    }

    fn once(&mut self, model: &Rulebook) -> protocol::Once {
        let ahead = *[0, 1, 2, 1_000, 3_000, 6_000, DAY, 31 * DAY + 1, 31 * DAY + 2]
            .choose(&mut self.rng)
            .unwrap();
        protocol::Once {
            party: PartyId(self.id(model.parties().len().min(5))),
            id: self.rng.random_range(0..IDS).to_string().parse().unwrap(),
            until: Timestamp(self.now + ahead - 1),
        }
    }

    /// Now and then turns a transaction into its relative of protocol 3.
    fn vary(&mut self, model: &Rulebook, transaction: &mut Transaction) {
        use Reconfiguration::*;
        let least_f = self.rng.random_range(0..3);
        let on = self.rng.random_bool(0.4);
        if !self.rng.random_bool(0.4) {
            return;
        }
        match transaction {
            Waive(waiver) => {
                let Waiver { member, obligation, .. } = **waiver;
                *transaction = Withhold(Withholding { member, obligation, on }.into());
            }
            InstructDated(side) => side.dated.withheld = on && !side.dated.net,
            Freeze { .. } | Unfreeze { .. } => {
                let account = AccountId(self.id(model.accounts() as usize));
                *transaction = RequireConsent(ConsentRule { account, on });
            }
            Propose { decision } => match &mut **decision {
                Decision::AdmitParty { name, .. } => *name = least_f.to_string().parse().unwrap(),
                Decision::Reconfigure { change } => match change.clone() {
                    ChangeValidators { add, remove } => {
                        *change = ChangeValidatorsLoweringF { add, remove, least_f };
                    }
                    Expel { validator } => *change = ExpelLoweringF { validator, least_f },
                    _ => {}
                },
                _ => {}
            },
            _ => {}
        }
    }
}

/// The state proves what the model has under each key that can be drawn, and that it has nothing under the rest.
pub(super) fn check(model: &Rulebook, state: &State) {
    let series = model.series().map(|(party, name, series)| {
        (GuardKey::of_series(party, &name), GuardRecord::Series(series))
    });
    let ids = model
        .used_ids()
        .map(|(party, id, used)| (GuardKey::of_id(party, &id), GuardRecord::UsedId(used)));
    let expected = std::collections::BTreeMap::from_iter(series.chain(ids));
    for party in (0..model.parties().len() as u64).map(PartyId) {
        let series = NAMES.map(|name| GuardKey::of_series(party, &name.parse().unwrap()));
        let ids = (0..IDS).map(|id| GuardKey::of_id(party, &id.to_string().parse().unwrap()));
        for key in ids.filter(|_| party.0 < 6).chain(series) {
            let proof = state.prove_guard(key).unwrap();
            assert_eq!(proof.record(), expected.get(&key).copied());
            assert_eq!(proof.state_root(), Some(state.checkpoint().state_root));
        }
    }
}
