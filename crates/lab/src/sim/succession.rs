//! The epochs of a run, drawn beforehand. They stand in for the ledger's decisions.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use rand::{RngExt, seq::IteratorRandom};
use tallyrun_protocol::{
    Block, Checkpoint, Committee, Digest, Epoch, EpochRecord, Height, Identify, Seat, SeatStatus,
    Timestamp, ValidatorId, ValidatorKeys,
};

use super::Dice;

/// How many machines beyond the founders may get a seat.
pub(crate) const NEWCOMERS: u16 = 3;
/// The same in a network that is to grow, which lets four become ten.
pub(crate) const NEWCOMERS_FOR_GROWTH: u16 = 6;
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
    /// No lower height is ending, if the governors have had to wait for a newcomer. They may still be waiting.
    /// It is no time, since a block that was executed and then abandoned may be dated an hour ahead.
    put_off: AtomicU64,
    /// The greatest height of any of its blocks that has been executed. What came of those cannot change.
    executed: AtomicU64,
    /// Whether one of those was ending.
    is_decided: AtomicBool,
}

impl Term {
    fn new(committee: Arc<Committee>, due: Timestamp) -> Self {
        Self { committee, due, put_off: 0.into(), executed: 0.into(), is_decided: false.into() }
    }

    /// Returns whether the block is ending.
    fn execute(&self, height: Height, time: Timestamp) -> bool {
        let is_ending = time >= self.due && height.0 >= self.put_off.load(Relaxed);
        self.executed.fetch_max(height.0, Relaxed);
        self.is_decided.fetch_or(is_ending, Relaxed);
        is_ending
    }

    fn wait_unless(&self, is_ready: bool) {
        if !is_ready {
            self.put_off.store(u64::MAX, Relaxed);
        } else if self.put_off.load(Relaxed) == u64::MAX {
            self.put_off.store(self.executed.load(Relaxed) + 1, Relaxed);
        }
    }
}

impl Succession {
    /// One epoch without end.
    pub(super) fn none(committee: Arc<Committee>, keys: Arc<[ValidatorKeys]>) -> Self {
        Self { terms: [Term::new(committee, Timestamp(u64::MAX))].into(), keys }
    }

    /// An epoch is ending at each of these times, and all have the same validators.
    pub(super) fn renewed_at(&self, dues: impl Iterator<Item = Timestamp>) -> Self {
        let (mut terms, mut committee) = (Vec::new(), self.terms[0].committee.clone());
        for due in dues {
            let record = EpochRecord { epoch: committee.epoch() + 1, ..committee.record().clone() };
            let next = Arc::new(committee.followed_by(record).expect("the keys are valid"));
            terms.push(Term::new(std::mem::replace(&mut committee, next), due));
        }
        terms.push(Term::new(committee, Timestamp(u64::MAX)));
        Self { terms: terms.into(), keys: self.keys.clone() }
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
            terms.push(Term::new(std::mem::replace(&mut committee, next), from + due_ms));
        }
        terms.push(Term::new(committee, Timestamp(u64::MAX)));
        Self { terms: terms.into(), keys }
    }

    /// All newcomers are admitted, and get their votes as far as that leaves no epoch more than its f of the
    /// `faulty`. In every other run, validators then leave again.
    pub(super) fn draw_growth(
        first: Arc<Committee>,
        keys: Arc<[ValidatorKeys]>,
        faulty: &[ValidatorId],
        mut due: Timestamp,
        dice: &mut Dice,
    ) -> Self {
        use SeatStatus::*;
        let mut admitted = EpochRecord { epoch: first.epoch() + 1, ..first.record().clone() };
        keys[first.size()..].iter().for_each(|keys| admit(&mut admitted, keys));
        let mut records = vec![admitted];
        let fewest = if dice.random() { keys.len() } else { dice.random_range(4..keys.len()) };
        for (from, to) in [(Observing, [Voting; 2]), (Voting, [Observing, Vacant])] {
            loop {
                let last = records.last().expect("they have been admitted");
                let mut draft = |_| {
                    let mut next = EpochRecord { epoch: last.epoch + 1, ..last.clone() };
                    let (seats, count) = (next.seats.iter_mut(), dice.random_range(1..=3));
                    for seat in seats.filter(|seat| seat.status == from).sample(dice, count) {
                        seat.status = to[dice.random_range(0..2)];
                    }
                    next
                };
                let Some(next) = (0..20).map(&mut draft).find(|next| {
                    let liars = next.validators().filter(|(id, _)| faulty.contains(id)).count();
                    next.seats != last.seats
                        && last.may_precede(next)
                        && liars <= next.max_faulty()
                        && (from == Observing || next.validators().count() >= fewest)
                }) else {
                    break;
                };
                records.push(next);
            }
        }
        let (mut terms, mut committee) = (Vec::new(), first);
        for record in records {
            let next = Arc::new(committee.followed_by(record).expect("the keys are valid"));
            due = due + dice.random_range(0..LAST_DUE_MS / 4);
            terms.push(Term::new(std::mem::replace(&mut committee, next), due));
        }
        terms.push(Term::new(committee, Timestamp(u64::MAX)));
        Self { terms: terms.into(), keys }
    }

    /// The same epochs, with the next protocol version in `from` and all after it.
    pub(super) fn raised(&self, from: Epoch) -> Self {
        let mut terms = Vec::<Term>::new();
        for Term { committee, due, .. } in self.terms.iter() {
            let committee = match terms.last().filter(|_| committee.epoch() >= from) {
                Some(last) => {
                    let record = committee.record().clone();
                    let record = EpochRecord { protocol: record.protocol + 1, ..record };
                    Arc::new(last.committee.followed_by(record).expect("the keys are valid"))
                }
                None => committee.clone(),
            };
            terms.push(Term::new(committee, *due));
        }
        Self { terms: terms.into(), keys: self.keys.clone() }
    }

    /// Whether it is too late to put this epoch off.
    pub(super) fn is_decided(&self, epoch: Epoch) -> bool {
        let before = epoch.0.checked_sub(1).map(|before| &self.terms[before as usize]);
        before.is_none_or(|term| term.is_decided.load(Relaxed))
    }

    /// As the runbook asks, the governors decide on no epoch before its validators are ready for it.
    pub(super) fn wait_until(&self, is_ready: impl Fn(&Committee) -> bool) {
        for (term, next) in self.terms.iter().zip(self.committees().skip(1)) {
            if !self.is_decided(next.epoch()) {
                term.wait_unless(is_ready(next));
            }
        }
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
        let (previous, term) = (parent.id(), &self.terms[block.epoch.0 as usize]);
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
            ending: term.execute(block.height, block.time),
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
        admit(&mut next, keys);
    }
    next
}

fn admit(record: &mut EpochRecord, keys: &ValidatorKeys) {
    let (identity_key, voting_key) = (keys.identity.public(), keys.voting.public());
    let (name, status) = (format!("newcomer-{}", record.seats.len()), SeatStatus::Observing);
    record.seats.push(Seat { name, identity_key, voting_key, address: None, status });
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::development;

    use super::*;

    #[test]
    fn an_abandoned_block_from_the_future_does_not_put_a_change_off() {
        let committee = Committee::new(&development::genesis(1, 0, Timestamp(0))).unwrap();
        let term = Term::new(committee.into(), Timestamp(1_000));
        term.wait_unless(false);
        assert!(!term.execute(Height(5), Timestamp(52_000)));
        term.wait_unless(true);
        assert!(!term.execute(Height(5), Timestamp(52_000)), "what came of a block has changed");
        assert!(term.execute(Height(6), Timestamp(2_200)));
    }
}
