//! Obligations: their rules case by case, and the attacks that those rules are there for.
//!
//! Account 20 has 1,000 of the security 21, and so on. Each has 10^8 cash, and is its member's first.

mod amendments;
mod attacks;
mod cover;
mod house;
mod rules;
mod storage;

use tallyrun_protocol::api::ObligationFilter;
use tallyrun_protocol::development::VENUE;
use tallyrun_protocol::{Outcome::*, *};
use tallyrun_state::Executed;

use crate::chain::*;

const DAY: u64 = Timestamp::DAY_MS;
const TOMORROW: Timestamp = Timestamp(START.0 + DAY);
const CASH: u64 = 100_000_000;
const SHARE: u64 = 21;

/// The venue has every member's mandate, and no appointment, as on a network that was raised to protocol 2.
fn chain() -> Chain {
    let mut chain = Chain::new(200, 2);
    let members = Vec::from_iter(20..30);
    let dismissals = Vec::from_iter(members.iter().map(|&member| appoint(member, false, false)));
    chain.expect(&members, &dismissals, &[Settled; 10]);
    chain
}

impl Chain {
    /// One block of envelopes, each a linked group with the parties that sign it.
    fn groups(&mut self, groups: &[(&[u64], &[Transaction])]) -> Executed {
        let envelopes = Vec::from_iter(
            groups.iter().map(|(parties, group)| self.envelope(&keys(parties), group, true)),
        );
        self.execute(&envelopes)
    }

    /// One block of transactions that are not linked.
    #[track_caller]
    fn expect(
        &mut self,
        parties: &[u64],
        transactions: &[Transaction],
        expected: &[Outcome],
    ) -> Executed {
        let envelope = self.envelope(&keys(parties), transactions, false);
        let executed = self.execute(&[envelope]);
        assert_eq!(outcomes(&executed), expected);
        executed
    }

    /// Returns the id of the obligation.
    #[track_caller]
    fn agree(&mut self, side: DatedInstruction) -> Digest {
        let Instruction { member, counterparty, .. } = side.instruction;
        let executed = self.expect(
            &[member.0, counterparty.0],
            &[give(side), give(answer(side))],
            &[Pending, Matched],
        );
        let (end, told) = executed.notices[0].events[0].instruction().unwrap();
        told.obligation(end).unwrap()
    }

    fn owed(&self, id: Digest) -> Option<(i128, i128)> {
        let found = self
            .state
            .obligations(ObligationFilter { id: Some(id), ..Default::default() }, 1)
            .pop()?;
        Some((found.obligation.quantity, found.obligation.cash))
    }

    fn used(&self, party: u64) -> Quotas {
        self.state.registry().parties(START).nth(party as usize).unwrap().used
    }

    fn decide(&mut self, decision: Decision) {
        assert_eq!(self.run(&[governor()], &[propose(decision)]).outcomes, [Settled]);
    }

    fn set_quotas(&mut self, party: u64, holdings: u64, instructions: u64) {
        let quotas = Quotas { holdings, instructions, ..Quotas::STANDARD };
        self.decide(Decision::SetQuotas { party: PartyId(party), quotas });
    }
}

fn keys(parties: &[u64]) -> Vec<PublicKey> {
    parties.iter().copied().map(key).collect()
}

fn outcomes(executed: &Executed) -> Vec<Outcome> {
    executed.results.iter().flat_map(|result| result.outcomes.clone()).collect()
}

/// The names of the member's events.
fn told(executed: &Executed, member: u64) -> Vec<&'static str> {
    let own = executed.notices.iter().filter(|notice| notice.member.0 == member);
    let name = |event: &Event| match event.what {
        What::Obligation { change, .. } => change.name(),
        What::Instruction { end, .. } => end.name(),
    };
    own.flat_map(|notice| &notice.events).map(name).collect()
}

/// The seller's side of a trade that is due at once.
fn sale(
    name: &str,
    (from, to): (u64, u64),
    asset: u64,
    quantity: u64,
    cash: u64,
) -> DatedInstruction {
    let instruction = Instruction {
        member: PartyId(from),
        side: Side::Deliver,
        account: AccountId(from),
        counterparty: PartyId(to),
        asset: AssetId(asset),
        quantity,
        cash,
        trade: TradeId::dated(name, TOMORROW).unwrap(),
        valid_until: TOMORROW,
        hold: false,
    };
    instruction.dated(Dated::on(START))
}

fn with(
    mut side: DatedInstruction,
    change: impl FnOnce(&mut DatedInstruction),
) -> DatedInstruction {
    change(&mut side);
    side
}

fn on(side: DatedInstruction, settle_at: Timestamp) -> DatedInstruction {
    with(side, |side| side.dated.settle_at = settle_at)
}

fn answer(first: DatedInstruction) -> DatedInstruction {
    let Instruction { member: counterparty, counterparty: member, .. } = first.instruction;
    let account = AccountId(member.0);
    Instruction { member, counterparty, account, side: Side::Receive, ..first.instruction }
        .dated(first.dated)
}

fn give(side: DatedInstruction) -> Transaction {
    Transaction::InstructDated(side.into())
}

/// For tomorrow.
fn booking((from, to): (u64, u64), asset: u64, quantity: u64, cash: u64) -> Booking {
    let (from, to, asset) = (AccountId(from), AccountId(to), AssetId(asset));
    Booking { from, to, asset, quantity, currency: AssetId::CASH, cash, settle_at: TOMORROW }
}

fn book(booking: Booking) -> Transaction {
    Transaction::Book(booking.into())
}

fn settle(ids: &[Digest]) -> Transaction {
    Transaction::Settle(SettlementSet::all_of(ids.iter().copied()))
}

fn part(obligation: Digest, part: u64) -> Transaction {
    Transaction::Settle(SettlementSet { legs: vec![SettlementLeg { obligation, part }] })
}

fn mark(member: u64, obligation: Digest, mark: NewMark) -> Transaction {
    Transaction::Waive(Waiver { member: PartyId(member), obligation, mark }.into())
}

fn waive(member: u64, obligation: Digest, quantity: i128, cash: i128) -> Transaction {
    mark(member, obligation, NewMark::Waived { quantity, cash, last: false })
}

fn appoint(member: u64, books: bool, settles: bool) -> Transaction {
    Transaction::Appoint(Appointment {
        member: PartyId(member),
        venue: VENUE,
        books,
        settles,
        currency: AssetId::CASH,
    })
}

fn grant(member: u64, limits: MandateLimits) -> Transaction {
    Transaction::GrantMandate { member: PartyId(member), venue: VENUE, limits: limits.into() }
}
