//! The rules for `turn` and `once`, in the order in which their outcomes take precedence.
//!
//! Both are decided before any transaction runs, by the keys, suspensions and quotas that the block began
//! with. What they refuse is left out of the block's plan, so the executor reads nothing for them.

use std::ops::Range;

use foldhash::HashMap;
use tallyrun_executor::Team;
use tallyrun_protocol::{
    Digest, Entry, EnvelopeResult, GuardKey, GuardRecord, Height, Once, Outcome, PartyId,
    PublicKey, Series, Timestamp, Turn, UsedId,
};

use crate::movement::require;
use crate::{Bill, Books, Registry};

/// The fewest envelopes that are worth handing to a thread.
const LEAST_PIECE: usize = 4;

/// Entries of one envelope that do not run. All of them get the outcome.
#[derive(Clone, Copy)]
pub(crate) struct Refusal {
    pub start: u16,
    pub end: u16,
    pub outcome: Outcome,
}

/// What the guards of a block have decided. The maps are only ever searched, so their order cannot matter.
#[derive(Default)]
pub(crate) struct Guards<'a> {
    /// By the envelope's place in the block, each in order.
    refusals: HashMap<usize, Vec<Refusal>>,
    /// For each envelope whose turn has run, the height of the turn before.
    previous_turns: HashMap<usize, Height>,
    /// The party of each series that is new.
    begun: Vec<PartyId>,
    /// The `once`s whose groups run, each after its envelope's place.
    running: Vec<(usize, &'a Once, Guard<'a>)>,
    /// The ids of those, with the hashes of their groups.
    taken: HashMap<GuardKey, Digest>,
}

/// A guard, with the entries that it covers. It is the first of them.
struct Guard<'a> {
    entries: &'a [Entry],
    positions: Range<usize>,
    key: GuardKey,
    /// Of the entries.
    digest: Digest,
}

impl<'a> Guards<'a> {
    /// A turn that runs is recorded at once, so the next of its series can follow in the same block.
    pub(crate) fn decide(
        books: &mut impl Books,
        envelopes: &[Bill<'a>],
        (height, now): (Height, Timestamp),
        team: Team<'_>,
    ) -> Self {
        forget_overdue(books, now, Once::REMOVALS_PER_BLOCK);
        let may_have_any = |bill: &Bill<'_>| bill.envelope.first_protocol() >= 3;
        let places = (0..envelopes.len()).filter(|&place| may_have_any(&envelopes[place]));
        let places = Vec::from_iter(places.filter(|&place| !envelopes[place].is_overdrawn));
        let found = team.map(team.split(places.len(), LEAST_PIECE), |range| {
            let guards_at =
                |&place: &usize| guards_in(&envelopes[place].envelope.content().entries);
            Vec::from_iter(places[range].iter().map(guards_at))
        });
        let mut decided = Self::default();
        for (&place, guards) in places.iter().zip(found.into_iter().flatten()) {
            let signers = &envelopes[place].envelope.content().signers;
            for guard in guards {
                let (positions, transaction) =
                    (guard.positions.clone(), &guard.entries[0].transaction);
                if let Some(turn) = transaction.turn() {
                    let taken = decided.take_turn(books, (place, turn, &guard), signers, height);
                    if let Err(outcome) = taken {
                        decided.refuse(place, positions, outcome);
                        break;
                    }
                } else if let Some(once) = transaction.once() {
                    match decided.take_id(books, (once, &guard), signers, now) {
                        Ok(()) => decided.running.push((place, once, guard)),
                        Err(outcome) => decided.refuse(place, positions, outcome),
                    }
                }
            }
        }
        decided
    }

    fn refuse(&mut self, place: usize, positions: Range<usize>, outcome: Outcome) {
        let refusal = Refusal { start: positions.start as u16, end: positions.end as u16, outcome };
        self.refusals.entry(place).or_default().push(refusal);
    }

    fn take_turn(
        &mut self,
        books: &mut impl Books,
        (place, turn, guard): (usize, &Turn, &Guard<'_>),
        signers: &[PublicKey],
        height: Height,
    ) -> Result<(), Outcome> {
        consent(books.registry(), turn.party, signers)?;
        let before = books.find_guard(guard.key).and_then(GuardRecord::series).unwrap_or_default();
        require(turn.after == before.head, Outcome::OutOfTurn)?;
        if before.turns == 0 {
            let record = books.registry().record(turn.party);
            require(record.accounts_used() < record.quotas.accounts, Outcome::AccountsQuota)?;
            self.begun.push(turn.party);
        }
        let series = Series { head: guard.digest, turns: before.turns + 1, height };
        books.keep_guard(guard.key, turn.party, GuardRecord::Series(series));
        self.previous_turns.insert(place, before.height);
        Ok(())
    }

    fn take_id(
        &mut self,
        books: &impl Books,
        (once, guard): (&Once, &Guard<'_>),
        signers: &[PublicKey],
        now: Timestamp,
    ) -> Result<(), Outcome> {
        consent(books.registry(), once.party, signers)?;
        require(now <= once.until, Outcome::ValidityEnded)?;
        require(once.until <= now + Once::MAX_AHEAD_MS, Outcome::TooFarAhead)?;
        let kept = books.find_guard(guard.key).and_then(GuardRecord::used_id);
        match kept.map(|used| used.entries).or(self.taken.get(&guard.key).copied()) {
            Some(entries) if entries == guard.digest => return Err(Outcome::Repeated),
            Some(_) => return Err(Outcome::IdInUse),
            None => books.registry().require_room_to_keep(once.party)?,
        }
        self.taken.insert(guard.key, guard.digest);
        Ok(())
    }

    /// Those of the envelope at this place in the block.
    #[inline]
    pub(crate) fn refusals(&self, place: usize) -> &[Refusal] {
        self.refusals.get(&place).map_or(&[], Vec::as_slice)
    }

    #[inline]
    pub(crate) fn previous_turn(&self, place: usize) -> Option<Height> {
        self.previous_turns.get(&place).copied()
    }

    /// Ends the block: keeps what became of each group that used an id, and brings the quotas up to date.
    pub(crate) fn record(
        &self,
        books: &mut impl Books,
        (envelopes, results): (&[Bill<'_>], &[EnvelopeResult]),
        (height, now): (Height, Timestamp),
    ) {
        for &party in &self.begun {
            books.registry_mut().record_mut(party).series += 1;
        }
        for of_envelope in self.running.chunk_by(|one, next| one.0 == next.0) {
            let place = of_envelope[0].0;
            let result = &results[place];
            let created = created_by_position(&envelopes[place].envelope.content().entries, result);
            for (_, once, Guard { positions, key, digest, .. }) in of_envelope {
                let tells = |outcome: &&Outcome| {
                    !matches!(outcome, Outcome::Settled | Outcome::LinkedFailure)
                };
                let outcome = result.outcomes[positions.clone()].iter().find(tells);
                let used = UsedId {
                    until: once.until,
                    entries: *digest,
                    outcome: outcome.copied().unwrap_or(Outcome::Settled),
                    height,
                    index: result.first_index + positions.start as u32,
                    created: created[positions.clone()].iter().find_map(|&id| id),
                };
                books.keep_guard(*key, once.party, GuardRecord::UsedId(used));
                books.registry_mut().record_mut(once.party).instructions.ended += 1;
            }
        }
        // So removal outruns any rate of arrival.
        forget_overdue(books, now, self.running.len());
    }
}

/// The turn, if there is one, and then each `once`.
fn guards_in(entries: &[Entry]) -> Vec<Guard<'_>> {
    let mut guards = Vec::from_iter(entries[0].transaction.turn().map(|turn| Guard {
        entries,
        positions: 0..entries.len(),
        key: GuardKey::of_series(turn.party, &turn.name),
        digest: Turn::head_after(entries),
    }));
    let mut start = 0;
    for group in entries.split_inclusive(|entry| !entry.linked) {
        guards.extend(group[0].transaction.once().map(|once| Guard {
            entries: group,
            positions: start..start + group.len(),
            key: GuardKey::of_id(once.party, &once.id),
            digest: Once::digest_of(group),
        }));
        start += group.len();
    }
    guards
}

fn created_by_position(entries: &[Entry], result: &EnvelopeResult) -> Vec<Option<u64>> {
    let mut ids = result.created.iter().copied();
    let created = |(entry, &outcome): (&Entry, &Outcome)| {
        if entry.transaction.creates_an_id(outcome) { ids.next() } else { None }
    };
    entries.iter().zip(&result.outcomes).map(created).collect()
}

fn consent(registry: &Registry, party: PartyId, signers: &[PublicKey]) -> Result<(), Outcome> {
    require(registry.has_party(party), Outcome::UnknownParty)?;
    registry.consent(party, signers)
}

fn forget_overdue(books: &mut impl Books, now: Timestamp, most: usize) {
    for party in books.take_overdue_ids(now, most) {
        books.registry_mut().record_mut(party).instructions.ended -= 1;
    }
}
