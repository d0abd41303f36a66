//! Linked groups that could settle by half.
//!
//! A link only promises that no transaction of its group fails. One that becomes `pending` has not failed, so the
//! others settle without it. A group that has both sides of a trade, or both members' waivers, leaves nothing
//! pending: that is how a repo and a close-out are written.

use std::collections::HashMap;

use tallyrun_protocol::{Digest, Entry, Instruction, NewMark, Obligation, PartyId, Transaction};

/// Why a linked group could settle by half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum ByHalf {
    #[error(
        "a linked group ties a motion, which may stay pending, to something that moves assets, so it could \
         settle by half; leave them unlinked"
    )]
    Motion,
    #[error(
        "a linked group ties one member's instruction or waiver, which may stay pending, to something else \
         that moves assets, so it could settle by half; add the other member's to the group, link only \
         trades and transfers, or leave them unlinked"
    )]
    OneSide,
    #[error(
        "a linked group ties two stops, which on an open net stay pending and can be taken back, to \
         something else that moves assets, so it could settle by half; make one of them a waiver with its \
         amounts, or close out an open net by booking its opposite"
    )]
    Stops,
}

impl ByHalf {
    pub(crate) fn check(entries: &[Entry]) -> Result<(), Self> {
        let groups = entries.split_inclusive(|entry| !entry.linked);
        groups.filter(|entries| entries.len() > 1).try_for_each(|entries| {
            let mut group = LinkedGroup::default();
            entries.iter().for_each(|entry| group.add(&entry.transaction));
            group.finish()
        })
    }
}

/// The transactions of one linked group, as far as they have been seen. It is for a program that reads them one by
/// one, and would refuse a group long before it signs it.
#[derive(Default)]
pub struct LinkedGroup {
    has_motion: bool,
    pairs: HashMap<Subject, Pair>,
    /// How many other transactions move assets, or bind somebody to.
    others: usize,
}

/// What takes two members' transactions.
#[derive(PartialEq, Eq, Hash)]
enum Subject {
    Trade(Digest),
    EndOf(Digest),
}

#[derive(Clone, Copy)]
enum Pair {
    Half(Half),
    Whole,
    Stops,
    /// The group cancels the first side before the second comes.
    Undone,
}

#[derive(Clone, Copy)]
struct Half {
    member: PartyId,
    is_stop: bool,
}

impl LinkedGroup {
    pub fn add(&mut self, transaction: &Transaction) {
        use Transaction::*;
        // There is no `_` here, so that whoever adds a kind of transaction has to decide.
        match transaction {
            Transfer { .. }
            | Trade { .. }
            | Sweep { .. }
            | Issue { .. }
            | Redeem { .. }
            | Book(_)
            | Settle(_)
            | Pledge(_)
            | Release(_) => self.others += 1,
            Line(_) | RequireLines(_) | AppointPoster(_) | Prices(_) => {}
            Instruct(side) => self.add_side(side),
            InstructDated(side) => self.add_side(&side.instruction),
            Cancel(it) => {
                let trade = Obligation::id_of_trade([it.member, it.counterparty], it.trade);
                self.pairs.entry(Subject::Trade(trade)).and_modify(|pair| *pair = Pair::Undone);
            }
            Waive(waiver) => match waiver.mark {
                NewMark::None | NewMark::Waived { last: true, .. } => self.others += 1,
                NewMark::Stopped | NewMark::Waived { last: false, .. } => {
                    let half =
                        Half { member: waiver.member, is_stop: waiver.mark == NewMark::Stopped };
                    self.add_half(Subject::EndOf(waiver.obligation), half);
                }
            },
            Propose { .. } | Approve { .. } => self.has_motion = true,
            Turn(_) | Once(_) | Withhold(_) | RequireConsent(_) => {}
            OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } | Appoint(_) => {}
            CreateAsset { .. } | RotateKey { .. } | SetRecoveryKey { .. } => {}
            GrantMandate { .. } | RevokeMandate { .. } | Withdraw { .. } => {}
            ReplaceCredentials { .. } | DeclareProtocol { .. } => {}
        }
    }

    fn add_side(&mut self, side: &Instruction) {
        let trade = Obligation::id_of_trade([side.member, side.counterparty], side.trade);
        self.add_half(Subject::Trade(trade), Half { member: side.member, is_stop: false });
    }

    fn add_half(&mut self, subject: Subject, half: Half) {
        let join = |pair: &mut Pair| match *pair {
            Pair::Half(first) if first.member != half.member => {
                *pair = if first.is_stop && half.is_stop { Pair::Stops } else { Pair::Whole };
            }
            _ => self.others += 1,
        };
        self.pairs.entry(subject).and_modify(join).or_insert(Pair::Half(half));
    }

    /// After its last transaction.
    pub fn finish(&self) -> Result<(), ByHalf> {
        let bindings = self.others + self.pairs.len();
        if self.has_motion && bindings > 0 {
            return Err(ByHalf::Motion);
        }
        let flaws = self.pairs.values().filter_map(|pair| match pair {
            Pair::Half(_) | Pair::Undone => Some(ByHalf::OneSide),
            Pair::Stops => Some(ByHalf::Stops),
            Pair::Whole => None,
        });
        flaws.min().filter(|_| bindings > 1).map_or(Ok(()), Err)
    }
}
