//! The costliest envelopes that concern obligations. What they open falls due in the next block, which counts too.

use tallyrun_protocol::{
    AccountId, Appointment, AssetId, Booking, Dated, Instruction, NewMark, Outcome, PartyId,
    SettlementSet, Side, TradeId, Transaction, Waiver, Withholding,
    development::{MEMBERS, VENUE},
};

use super::{Case, Kind, MEMBER, OTHER_MEMBER, elsewhere, other_than, own, sale};
use crate::costs::bench::{DUE_NETS, LAST_VENUE, VALID_UNTIL, due_net};

type Draw = Box<dyn Fn(u64, u64) -> Transaction>;

pub(super) fn cases(
    kind: Kind,
    case: impl Fn(&str, &[PartyId], Outcome, Draw) -> Case,
) -> Vec<Case> {
    use Outcome::{Matched, Pending, Settled};
    // Scattered over the pages, and none twice.
    let net = |nth: u64| due_net(nth * 7_919 % DUE_NETS).net();
    let sets_of = |legs: u64| -> Draw {
        Box::new(move |nth, _| {
            Transaction::Settle(SettlementSet::all_of((nth * legs..).take(legs as usize).map(net)))
        })
    };
    match kind {
        Kind::InstructDated => {
            let matched = |nth: u64, any| {
                let first = dated_sale(nth / 2, any);
                let account = AccountId(first.account.0 + 1);
                let second = Instruction {
                    member: OTHER_MEMBER,
                    counterparty: MEMBER,
                    side: Side::Receive,
                    account,
                    ..first
                };
                instruct(if nth.is_multiple_of(2) { first } else { second })
            };
            vec![
                case(
                    " that expires",
                    &[MEMBER],
                    Pending,
                    Box::new(|nth, any| instruct(dated_sale(nth, any))),
                ),
                case(
                    " that is matched and falls due",
                    &[MEMBER, OTHER_MEMBER],
                    Pending,
                    Box::new(matched),
                ),
            ]
        }
        Kind::Book => {
            let scattered =
                |nth, any| book(AccountId(any), other_than(AccountId(any), elsewhere(any)), nth);
            let of_one_member = |nth, any| book(own(any), AccountId(own(any).0 + MEMBERS), nth);
            vec![
                case(" that opens a net which falls due", &[VENUE], Matched, Box::new(scattered)),
                case(" by the last of 129 venues", &[LAST_VENUE], Matched, Box::new(of_one_member))
                    .with_most_signers(),
            ]
        }
        Kind::Settle => vec![
            case(" of one leg", &[VENUE], Settled, sets_of(1)),
            case(" of 1,000 legs", &[VENUE], Settled, sets_of(1_000)),
            case(" of 100 legs", &[VENUE], Settled, sets_of(100)).with_most_signers(),
        ],
        Kind::Waive => {
            let stop = move |nth, _| {
                Transaction::Waive(
                    Waiver { member: MEMBER, obligation: net(nth), mark: NewMark::Stopped }.into(),
                )
            };
            vec![case("", &[MEMBER], Pending, Box::new(stop))]
        }
        Kind::Withhold => {
            let withhold = move |nth, _| {
                Transaction::Withhold(
                    Withholding { member: MEMBER, obligation: net(nth), on: true }.into(),
                )
            };
            vec![case("", &[MEMBER], Settled, Box::new(withhold))]
        }
        _ => {
            let appoint = |nth: u64, _| {
                let (books, settles) = (true, nth.is_multiple_of(2));
                Transaction::Appoint(Appointment {
                    member: MEMBER,
                    venue: LAST_VENUE,
                    books,
                    settles,
                    currency: AssetId::CASH,
                })
            };
            vec![case("", &[MEMBER], Settled, Box::new(appoint))]
        }
    }
}

fn dated_sale(number: u64, any: u64) -> Instruction {
    let trade = TradeId::dated(number, VALID_UNTIL).expect("a valid id");
    Instruction { trade, hold: false, asset: AssetId(1), ..sale(number, any) }
}

fn instruct(instruction: Instruction) -> Transaction {
    Transaction::InstructDated(instruction.dated(Dated::on(VALID_UNTIL)).into())
}

fn book(from: AccountId, to: AccountId, nth: u64) -> Transaction {
    let (asset, currency) = (AssetId(1 + nth), AssetId::CASH);
    Transaction::Book(
        Booking { from, to, asset, quantity: 1, currency, cash: 1, settle_at: VALID_UNTIL }.into(),
    )
}
