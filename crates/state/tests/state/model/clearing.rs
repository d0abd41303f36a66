//! Draws the transactions that concern obligations.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyrun_protocol::{Transaction::*, *};
use tallyrun_rulebook::Rulebook;

use super::{DAY, dice::Dice};

impl Dice {
    pub(super) fn of_clearing(&mut self, model: &Rulebook) -> Transaction {
        let [member, venue] = [Role::Member, Role::Venue].map(|role| self.party(model, role));
        match self.rng.random_range(0..20) {
            0 => {
                let [cash_per_day, units_per_day] =
                    [(); 2].map(|()| self.rng.random_bool(0.4).then_some(40));
                let until = self.rng.random_bool(0.3).then_some(Timestamp(self.now + 5_000));
                GrantMandate {
                    member,
                    venue,
                    limits: MandateLimits { until, cash_per_day, units_per_day }.into(),
                }
            }
            1 => {
                let (books, settles) = (self.rng.random_bool(0.7), self.rng.random_bool(0.4));
                Appoint(Appointment { member, venue, books, settles, currency: self.asset(model) })
            }
            2..6 => {
                let [from, to] = [(); 2].map(|()| AccountId(self.id(4)));
                let [asset, currency] = [(); 2].map(|()| self.asset(model));
                let (quantity, cash, settle_at) = (self.amount(), self.amount(), self.date());
                Book(Booking { from, to, asset, quantity, currency, cash, settle_at }.into())
            }
            6..13 => self.dated_side(model),
            13..17 => {
                let count = *[1, 1, 1, 2, 2, 4].choose(&mut self.rng).unwrap();
                let leg = |_| {
                    let part = *[0, 0, 0, 0, 1, 1, 2, 3, 1 << 62].choose(&mut self.rng).unwrap();
                    SettlementLeg {
                        obligation: self.obligation(model).map_or(Digest::ZERO, |owed| owed.id),
                        part,
                    }
                };
                Settle(SettlementSet { legs: (0..count).map(leg).collect() })
            }
            _ => self.waiver(model, member),
        }
    }

    fn asset(&mut self, model: &Rulebook) -> AssetId {
        let count = if self.rng.random_bool(0.8) { 2 } else { model.assets().len() };
        AssetId(self.id(count))
    }

    /// Many trades share one, and some are at the very limits.
    fn date(&mut self) -> Timestamp {
        let edges = [0, 1, 31 * DAY, 31 * DAY + 1, 400 * DAY, 400 * DAY + 1];
        Timestamp(match self.rng.random_range(0..10) {
            0 => self.now - 5,
            1 => self.now + edges.choose(&mut self.rng).unwrap(),
            _ => self.now.next_multiple_of(4_000),
        })
    }

    /// Half of the time it is one of few, so that a block names it more than once.
    fn obligation(&mut self, model: &Rulebook) -> Option<Obligation> {
        let mut all = Vec::from_iter(model.obligations().map(|listed| listed.obligation));
        all.sort_by_key(|owed| owed.settle_at.0.abs_diff(self.now));
        let few = if self.rng.random() { 4 } else { usize::MAX };
        all.into_iter().take(few).choose(&mut self.rng).filter(|_| self.rng.random_bool(0.97))
    }

    fn waiver(&mut self, model: &Rulebook, anybody: PartyId) -> Transaction {
        let Some(Obligation { id, low, high, quantity, cash, .. }) = self.obligation(model) else {
            return Waive(
                Waiver { member: anybody, obligation: Digest::ZERO, mark: NewMark::None }.into(),
            );
        };
        let member = *[low.member, high.member, anybody].choose(&mut self.rng).unwrap();
        let mark = match self.rng.random_range(0..12) {
            0..5 => NewMark::None,
            5..7 => NewMark::Stopped,
            7 => NewMark::Waived { quantity, cash: cash + 1, last: false },
            kind => NewMark::Waived { quantity, cash, last: kind == 8 },
        };
        Waive(Waiver { member, obligation: id, mark }.into())
    }

    /// A new one, or the answer to a recent one, or its amendment or cancellation.
    fn dated_side(&mut self, model: &Rulebook) -> Transaction {
        let new = self.new_side(model);
        let Some(DatedInstruction { mut instruction, mut dated }) =
            self.dated.choose(&mut self.rng).copied()
        else {
            return self.remembered(new);
        };
        match self.rng.random_range(0..12) {
            0..4 => return self.remembered(new),
            4 => return Cancel(instruction.cancellation().into()),
            5 | 6 => {
                dated.revision = self.rng.random_range(0..4);
                instruction.quantity = new.instruction.quantity;
                instruction.valid_until = *[instruction.valid_until, new.instruction.valid_until]
                    .choose(&mut self.rng)
                    .unwrap();
                return self.remembered(instruction.dated(dated));
            }
            _ => {}
        }
        std::mem::swap(&mut instruction.member, &mut instruction.counterparty);
        instruction.side =
            if instruction.side == Side::Deliver { Side::Receive } else { Side::Deliver };
        instruction.account = self.account_of(model, instruction.member);
        dated.whole = new.dated.whole;
        match self.rng.random_range(0..20) {
            0 => return Instruct(instruction.into()),
            1 => dated.currency = new.dated.currency,
            2 => dated.settle_at = new.dated.settle_at + 1,
            3 => dated.net ^= true,
            _ => {}
        }
        InstructDated(instruction.dated(dated).into())
    }

    fn new_side(&mut self, model: &Rulebook) -> DatedInstruction {
        let [member, counterparty] = [(); 2].map(|()| self.party(model, Role::Member));
        let [date, valid_until] = [(); 2]
            .map(|()| Timestamp(self.now + [0, 1_000, 6_000].choose(&mut self.rng).unwrap()));
        let instruction = Instruction {
            member,
            side: if self.rng.random() { Side::Deliver } else { Side::Receive },
            account: self.account_of(model, member),
            counterparty,
            asset: self.asset(model),
            quantity: self.amount(),
            cash: self.amount() - 1,
            trade: TradeId::dated(self.rng.random_range(0..20), date).unwrap(),
            valid_until,
            hold: false,
        };
        let (net, whole) = (self.rng.random_bool(0.4), self.rng.random_bool(0.15));
        instruction.dated(Dated {
            settle_at: self.date(),
            currency: self.asset(model),
            net,
            whole,
            revision: 0,
            withheld: false,
        })
    }

    /// Now and then it is sent without its date, for a dated answer to meet.
    fn remembered(&mut self, side: DatedInstruction) -> Transaction {
        self.dated.extend(InstructDated(side.into()).check().is_ok().then_some(side));
        self.dated.drain(..self.dated.len().saturating_sub(3));
        if self.rng.random_bool(0.05) {
            Instruct(side.instruction.into())
        } else {
            InstructDated(side.into())
        }
    }
}
