//! The epochs of a run, drawn beforehand. They stand in for the ledger's decisions.

use std::sync::Arc;

use rand::{RngExt, seq::IteratorRandom};
use tallyrun_protocol::{
    Block, Checkpoint, Committee, Digest, Epoch, EpochRecord, Identify, Seat, SeatStatus,
    Timestamp, ValidatorId, ValidatorKeys,
};

use super::Dice;

/// How many machines beyond the founders may get a seat.
pub(crate) const NEWCOMERS: u16 = 3;
/// How many keys may be replaced, which is one in each change at most.
pub(crate) const CHANGES: u16 = 6;
/// Every change is due within this time, so most fall among the faults.
const LAST_DUE_MS: u64 = 10_000;

/// Copies share their memory.
#[derive(Clone)]
pub(super) struct Succession {
    terms: Arc<[Term]>,
    /// Those of the machines, in their order, and then the spare ones.
    keys: Arc<[ValidatorKeys]>,
}

struct Term {
    committee: Arc<Committee>,
    /// The block time from which it is ending.
    due: Timestamp,
}

impl Succession {
    /// One epoch without end.
    pub(super) fn none(committee: Arc<Committee>, keys: Arc<[ValidatorKeys]>) -> Self {
        Self { terms: [Term { committee, due: Timestamp(u64::MAX) }].into(), keys }
    }

    /// No epoch has more than its f of the `faulty`, though others of them observe or have left.
    pub(super) fn draw(
        first: Arc<Committee>,
        keys: Arc<[ValidatorKeys]>,
        faulty: &[ValidatorId],
        from: Timestamp,
        dice: &mut Dice,
    ) -> Self {
        let (seats, fewest) = (first.size() + usize::from(NEWCOMERS), first.size().min(4));
        let changes = dice.random_range(1..=CHANGES);
        let mut dues = Vec::from_iter((0..changes).map(|_| dice.random_range(0..LAST_DUE_MS)));
        dues.sort_unstable();
        let (mut terms, mut committee) = (Vec::new(), first);
        for (due_ms, spare) in dues.into_iter().zip(&keys[seats..]) {
            let last = committee.record();
            let is_allowed = |next: &EpochRecord| {
                let liars = next.validators().filter(|(id, _)| faulty.contains(id)).count();
                let is_idle = next.seats == last.seats && next.parameters == last.parameters;
                last.may_precede(next)
                    && next.validators().count() >= fewest
                    && liars <= next.max_faulty()
                    && !is_idle
            };
            let drafts = (0..100).map(|_| amend(last, (&keys[..seats], spare), faulty, dice));
            let Some(next) = { drafts }.find(is_allowed) else { break };
            let next = Arc::new(committee.followed_by(next).expect("the keys are valid"));
            terms.push(Term {
                committee: std::mem::replace(&mut committee, next),
                due: from + due_ms,
            });
        }
        terms.push(Term { committee, due: Timestamp(u64::MAX) });
        Self { terms: terms.into(), keys }
    }

    pub(super) fn committees(&self) -> impl DoubleEndedIterator<Item = &Arc<Committee>> {
        self.terms.iter().map(|term| &term.committee)
    }

    pub(super) fn committee(&self, epoch: Epoch) -> &Arc<Committee> {
        &self.terms[epoch.0 as usize].committee
    }

    pub(super) fn last(&self) -> &Arc<Committee> {
        self.committees().next_back().expect("there is a first epoch")
    }

    pub(super) fn keys(&self, id: ValidatorId, epoch: Epoch) -> &ValidatorKeys {
        let seat = self.committee(epoch).record().seats.get(id.index());
        let is_its =
            |keys: &&ValidatorKeys| seat.is_none_or(|it| it.identity_key == keys.identity.public());
        let own = [&self.keys[id.index()]].into_iter();
        own.chain(self.keys.iter().rev()).find(is_its).expect("every key is from here")
    }

    /// What executing the block comes to. The roots stand in for a ledger's.
    pub(super) fn checkpoint(&self, block: &Block, parent: &Checkpoint) -> Checkpoint {
        let previous = parent.id();
        Checkpoint {
            height: block.height,
            block: block.id(),
            time: block.time,
            work: block.work,
            results_root: block.id(),
            state_root: previous,
            previous,
            skip: Digest::ZERO,
            epoch: block.epoch,
            opened_by: parent.next_opened_by(),
            ending: block.time >= self.terms[block.epoch.0 as usize].due,
            next_epoch: block
                .is_closing()
                .then(|| self.committee(block.epoch + 1).record().identify()),
        }
    }
}

/// Makes some decisions at random, of which the faulty are likelier to be the subject.
fn amend(
    last: &EpochRecord,
    (machines, spare): (&[ValidatorKeys], &ValidatorKeys),
    faulty: &[ValidatorId],
    dice: &mut Dice,
) -> EpochRecord {
    use SeatStatus::*;
    let mut next = EpochRecord { epoch: last.epoch + 1, ..last.clone() };
    let pick = |status, dice: &mut Dice| {
        let seats = last.occupied().filter(|(_, seat)| seat.status == status).map(|(id, _)| id);
        let liar = seats.clone().filter(|id| faulty.contains(id)).choose(dice);
        liar.filter(|_| dice.random()).or(seats.choose(dice)).map(ValidatorId::index)
    };
    for (from, to, chance) in [
        (Observing, Voting, 0.7),
        (Observing, Voting, 0.3),
        (Voting, Observing, 0.5),
        (Voting, Vacant, 0.3),
    ] {
        if let Some(id) = pick(from, dice).filter(|_| dice.random_bool(chance)) {
            next.seats[id].status = to;
        }
    }
    // A liar signs with the key that its seat began with.
    let honest = last.validators().filter(|(id, _)| !faulty.contains(id)).choose(dice);
    if let Some((id, _)) = honest.filter(|_| dice.random_bool(0.3)) {
        let seat = &mut next.seats[id.index()];
        (seat.identity_key, seat.voting_key) = (spare.identity.public(), spare.voting.public());
    }
    if dice.random_bool(0.1) {
        next.parameters.max_block_work *= 2;
    }
    for keys in machines[last.seats.len()..].iter().take(dice.random_range(0..=3)) {
        let (identity_key, voting_key) = (keys.identity.public(), keys.voting.public());
        let name = format!("newcomer-{}", next.seats.len());
        next.seats.push(Seat { name, identity_key, voting_key, address: None, status: Observing });
    }
    next
}
