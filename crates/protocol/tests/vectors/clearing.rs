//! The vectors of all that protocol 2 adds: an envelope with its kinds and outcomes, and a notice with its events.

use serde_json::{Value, json};
use tallyrun_protocol::development::{VENUE, party_key};
use tallyrun_protocol::*;

use super::{EXPIRY, TIME, all_outcomes, bytes, certify, instruction};

pub(super) fn vectors(committee: &Committee) -> Value {
    let outcomes = Vec::from_iter(
        all_outcomes().filter(|outcome| (Outcome::Matched..=Outcome::NotMarked).contains(outcome)),
    );
    let entries = transactions().into_iter().cycle().take(outcomes.len()).map(Entry::new).collect();
    let envelope =
        Envelope::sign(committee.network(), EXPIRY, 6, entries, &[&party_key(VENUE)]).unwrap();
    let (created, swept) = (Vec::new(), Vec::new());
    let results =
        vec![EnvelopeResult { envelope: envelope.id(), first_index: 0, outcomes, created, swept }];
    let notice = Notice { member: PartyId(0), number: 43, endings: Vec::new(), events: events() };
    let notices = vec![notice.clone()];
    let tree = results_tree(&results, &notices);
    let proof = certify(committee, tree.root(), Digest::ZERO);
    let certified = CertifiedNotice { notice, path: tree.path(1), proof: proof.clone() };
    json!({
        "envelope": {
            "json": envelope, "id": envelope.id(), "bytes": hex::encode(envelope.bytes()), "work": envelope.work(),
        },
        "result": results[0],
        "instruction": { "json": side(), "id": side().id() },
        "net": booking().net(),
        "obligation": own().id,
        "end_for_member_0": Obligation::id_of_end(own().id, PartyId(0)),
        "notice": { "notice": certified.notice, "bytes": bytes(&certified) },
        "block": bytes(&CertifiedBlock { results: results.clone(), notices, envelopes: vec![envelope.clone()], proof }),
    })
}

fn side() -> DatedInstruction {
    let trade = TradeId::dated("TRD-2027-0003", TIME + Timestamp::DAY_MS).unwrap();
    let dated = Dated {
        currency: AssetId(2),
        whole: true,
        revision: 200,
        ..Dated::on(TIME + Timestamp::DAY_MS)
    };
    Instruction { trade, hold: false, ..instruction() }.dated(dated)
}

fn booking() -> Booking {
    Booking { from: AccountId(301), ..side().trade_with(AccountId(201)) }
}

fn own() -> Obligation {
    let DatedInstruction { instruction, dated } = side();
    Obligation {
        id: Obligation::id_of_trade([PartyId(0), PartyId(1)], instruction.trade),
        low: Obligor::new(AccountId(100), PartyId(0)),
        high: Obligor::new(AccountId(201), PartyId(1)),
        asset: instruction.asset,
        currency: dated.currency,
        settle_at: dated.settle_at,
        quantity: 10,
        cash: 52_300,
        trades: 1,
        whole: true,
        trade: Some(instruction.trade),
        due_since: Some(dated.settle_at + 150),
    }
}

fn transactions() -> Vec<Transaction> {
    let waive =
        |mark| Transaction::Waive(Waiver { member: PartyId(0), obligation: own().id, mark }.into());
    let legs =
        [(own().id, 0), (booking().net(), 550), (Digest([8; 32]), u64::MAX), (Digest([9; 32]), 1)];
    vec![
        Transaction::Book(booking().into()),
        Transaction::Settle(SettlementSet {
            legs: legs.map(|(obligation, part)| SettlementLeg { obligation, part }).into(),
        }),
        waive(NewMark::Waived { quantity: -3, cash: 1 << 70, last: true }),
        waive(NewMark::Stopped),
        waive(NewMark::None),
        Transaction::Appoint(Appointment {
            member: PartyId(0),
            venue: VENUE,
            books: true,
            settles: false,
            currency: AssetId(2),
        }),
        Transaction::InstructDated(side().into()),
    ]
}

/// One of each kind.
fn events() -> Vec<Event> {
    let reference = "ALD/88232".parse().unwrap();
    let event = |index, what| Event { index, postings: Vec::new(), reference, what };
    let ended = |index, end| event(index, What::Instruction { end, instruction: side() });
    let changed = |index, change, obligation| event(index, What::Obligation { change, obligation });
    let Obligation { low, high, asset, currency, .. } = own();
    let posting = |asset, amount| Posting {
        account: low.account,
        other_account: Some(high.account),
        asset,
        amount,
    };
    let net = Obligation {
        id: booking().net(),
        low: Obligor { mark: Mark::Stopped, ..high },
        high: Obligor { account: AccountId(301), ..low },
        quantity: -(1 << 70),
        trades: 300,
        whole: false,
        trade: None,
        due_since: None,
        ..own()
    };
    let settled = changed(Some(7), Change::Settled, Obligation { quantity: 0, cash: 0, ..own() });
    let [low, high] = [low, high].map(|side| Obligor { mark: Mark::Waived, ..side });
    vec![
        ended(Some(300), DatedEnd::Matched { other_account: high.account, netted: false }),
        ended(Some(2), DatedEnd::Replaced),
        ended(Some(3), DatedEnd::Cancelled),
        ended(None, DatedEnd::Expired),
        changed(None, Change::Due, own()),
        Event { postings: vec![posting(asset, -10), posting(currency, 52_300)], ..settled },
        Event { reference: Reference::default(), ..changed(Some(8), Change::Marked, net) },
        changed(Some(9), Change::Waived, Obligation { low, high, ..own() }),
        changed(None, Change::Lapsed, own()),
    ]
}
