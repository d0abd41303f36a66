//! What `turn` and `once` do. Here each is decided at its own place in the block, by what its party was
//! before the block.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tallyrun_protocol::{
    Digest, Entry, Height, Once, OnceId,
    Outcome::{self, *},
    PartyId, PublicKey, Series, SeriesName, Timestamp, Turn, UsedId,
};

use crate::{Rulebook, need};

#[derive(Default)]
pub(crate) struct Guards {
    series: HashMap<(PartyId, SeriesName), Series>,
    ids: HashMap<(PartyId, OnceId), UsedId>,
    /// The ids, by their dates and then by arrival.
    queue: BTreeMap<(Timestamp, Height, u32), (PartyId, OnceId)>,
    /// By party.
    before_block: Vec<Before>,
    /// The party of each series that this block has begun, and of each id that it has used.
    begun: Vec<PartyId>,
    used: Vec<PartyId>,
}

struct Before {
    key: PublicKey,
    suspended: bool,
    has_room_for_series: bool,
    has_room_for_ids: bool,
}

impl Rulebook {
    pub fn series(&self) -> impl Iterator<Item = (PartyId, SeriesName, Series)> {
        self.guards.series.iter().map(|(&(party, name), &series)| (party, name, series))
    }

    pub fn used_ids(&self) -> impl Iterator<Item = (PartyId, OnceId, UsedId)> {
        self.guards.ids.iter().map(|(&(party, id), &used)| (party, id, used))
    }

    /// Begins a block, once its overdue instructions have gone.
    pub(crate) fn open_guards(&mut self) {
        self.forget_ids(16_384);
        let before = self.parties().iter().map(|party| Before {
            key: party.key,
            suspended: party.suspended,
            has_room_for_series: party.used.accounts < party.quotas.accounts,
            has_room_for_ids: party.used.instructions < party.quotas.instructions,
        });
        self.guards.before_block = before.collect();
    }

    pub(crate) fn close_guards(&mut self) {
        for party in std::mem::take(&mut self.guards.begun) {
            self.party_mut(party).used.accounts += 3;
        }
        let used = std::mem::take(&mut self.guards.used);
        for &party in &used {
            *self.instructions.fifths.entry(party).or_default() += 2;
            self.recount(party);
        }
        self.forget_ids(used.len());
    }

    fn forget_ids(&mut self, most: usize) {
        for _ in 0..most {
            let first = self.guards.queue.first_entry();
            let Some(overdue) = first.filter(|entry| entry.key().0 < self.now.0) else { break };
            let (party, id) = overdue.remove();
            self.guards.ids.remove(&(party, id));
            *self.instructions.fifths.entry(party).or_default() -= 2;
            self.recount(party);
        }
    }

    fn guarding(&self, party: PartyId, signers: &[PublicKey]) -> Result<&Before, Outcome> {
        let before = self.guards.before_block.get(party.0 as usize).ok_or(UnknownParty)?;
        need(signers.contains(&before.key), Unauthorized)?;
        need(!before.suspended, Suspended)?;
        Ok(before)
    }

    /// Returns the height of the turn before.
    pub(crate) fn take_turn(
        &mut self,
        turn: &Turn,
        entries: &[Entry],
        signers: &[PublicKey],
    ) -> Result<Height, Outcome> {
        let has_room = self.guarding(turn.party, signers)?.has_room_for_series;
        let old = self.guards.series.get(&(turn.party, turn.name)).copied().unwrap_or_default();
        need(turn.after == old.head, OutOfTurn)?;
        need(old.turns > 0 || has_room, AccountsQuota)?;
        let head = Digest::of("turn", entries);
        let new = Series { head, turns: old.turns + 1, height: self.now.1 };
        self.guards.series.insert((turn.party, turn.name), new);
        self.guards.begun.extend((old.turns == 0).then_some(turn.party));
        Ok(old.height)
    }

    /// Runs a group that begins with this `once`, unless that is refused.
    pub(crate) fn run_once(
        &mut self,
        (&Once { party, id, until }, group): (&Once, &[Entry]),
        signers: &[PublicKey],
        outcomes: &mut Vec<Outcome>,
        created: &mut Vec<u64>,
    ) -> Result<(), Outcome> {
        let (time, height, index) = self.now;
        let has_room = self.guarding(party, signers)?.has_room_for_ids;
        need(time <= until, ValidityEnded)?;
        need(until <= time + 31 * Timestamp::DAY_MS, TooFarAhead)?;
        let entries = Digest::of("once", group);
        if let Some(used) = self.guards.ids.get(&(party, id)) {
            return Err(if used.entries == entries { Repeated } else { IdInUse });
        }
        need(has_room, InstructionsQuota)?;
        let (first_outcome, first_created) = (outcomes.len(), created.len());
        self.run(group, signers, outcomes, created);
        let outcome = outcome_of(&outcomes[first_outcome..]);
        let created = created.get(first_created).copied();
        let used = UsedId { until, entries, outcome, height, index, created };
        self.guards.ids.insert((party, id), used);
        self.guards.queue.insert((until, height, index), (party, id));
        self.guards.used.push(party);
        Ok(())
    }

    /// A waiver is known to be `pending` only when the block ends. These are the group's final outcomes.
    pub(crate) fn revise_id(&mut self, once: &Once, outcomes: &[Outcome]) {
        let used = self.guards.ids.get_mut(&(once.party, once.id)).expect("its group ran");
        used.outcome = outcome_of(outcomes);
    }
}

fn outcome_of(group: &[Outcome]) -> Outcome {
    let telling = group.iter().find(|outcome| !matches!(outcome, Settled | LinkedFailure));
    telling.copied().unwrap_or(Settled)
}
