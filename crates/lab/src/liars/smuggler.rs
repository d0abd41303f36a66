//! Puts envelopes into its lane that only the next protocol version has: 2 or 3, or else the made-up one of rehearsals.
//!
//! Until the network has been raised to that, every release must step over them alike. Each travels beside
//! a true payment, which is lost if a release takes its neighbour for a reason to drop the batch.

use bytes::Bytes;
use rand::RngExt;
use tallyrun_protocol::*;

use super::{Lie, Rogue};

const PERIOD_MS: u64 = 300;
const LIFETIME_MS: u64 = 60_000;
const PAYER: AccountId = AccountId(100);
/// Only the smuggled envelopes pay into this.
const FENCE: AccountId = AccountId(200);

/// With the account that the true payment beside it goes to.
#[derive(Clone, Copy)]
enum Sort {
    WellSigned = 201,
    Forged = 202,
    /// It takes more work than its bytes, and an author that cannot parse it states none.
    Laborious = 203,
}

#[derive(Default)]
pub(crate) struct Smuggler {
    sent: usize,
    next_ms: u64,
}

impl Lie for Smuggler {
    fn drags_feet(&self) -> bool {
        false
    }

    fn submissions(&mut self, rogue: &mut Rogue, room: u64) -> Vec<Bytes> {
        if rogue.now.ms < self.next_ms || room < 64 << 10 {
            return Vec::new();
        }
        self.next_ms = rogue.now.ms + PERIOD_MS;
        self.sent += 1;
        let sort = [Sort::WellSigned, Sort::Forged, Sort::Laborious][self.sent % 3];
        let made_up = match sort {
            Sort::WellSigned | Sort::Forged => 1,
            Sort::Laborious => 100,
        };
        let later = match rogue.committee.record().protocol {
            1 => Entry::new(of_protocol_2(self.sent, rogue.now.wall + LIFETIME_MS)),
            2 => Entry::new(of_protocol_3(self.sent, rogue.now.wall + LIFETIME_MS)),
            _ => transfer(FENCE, 0),
        };
        // A turn comes only first, and an id heads its group.
        let is_single = matches!(later.transaction, Transaction::Turn(_) | Transaction::Once(_));
        let later = Entry { linked: matches!(later.transaction, Transaction::Once(_)), ..later };
        let mut entries = vec![later; if is_single { 1 } else { made_up }];
        entries.push(transfer(FENCE, 1));
        let smuggled = content(rogue, entries);
        let signed = match sort {
            Sort::WellSigned | Sort::Laborious => smuggled.id(),
            Sort::Forged => Digest::ZERO,
        };
        let payment = content(rogue, vec![transfer(AccountId(sort as u64), 1)]);
        vec![envelope(&smuggled, signed), envelope(&payment, payment.id())]
    }
}

/// Each kind in turn. All are well-formed there.
fn of_protocol_2(nth: usize, settle_at: Timestamp) -> Transaction {
    let (member, venue, obligation) =
        (development::member_of(PAYER), development::VENUE, Digest::ZERO);
    let (asset, quantity, currency, cash) = (AssetId(1), 1, AssetId::CASH, 1);
    let instruction = Instruction {
        member,
        side: Side::Deliver,
        account: PAYER,
        counterparty: PartyId(1),
        asset,
        quantity,
        cash,
        trade: TradeId::dated("T", settle_at).expect("it is short"),
        valid_until: settle_at,
        hold: false,
    };
    match nth % 5 {
        0 => Transaction::Book(
            Booking { from: PAYER, to: FENCE, asset, quantity, currency, cash, settle_at }.into(),
        ),
        1 => Transaction::Settle(SettlementSet::all_of([obligation])),
        2 => Transaction::Waive(Waiver { member, obligation, mark: NewMark::Stopped }.into()),
        3 => Transaction::Appoint(Appointment {
            member,
            venue,
            books: true,
            settles: true,
            currency,
        }),
        _ => Transaction::InstructDated(instruction.dated(Dated::on(settle_at)).into()),
    }
}

/// The same for the next. Their number has no factor in common with that of the sorts.
fn of_protocol_3(nth: usize, until: Timestamp) -> Transaction {
    let (member, other) = (development::member_of(PAYER), PartyId(1));
    let (account, asset, quantity) = (PAYER, AssetId::CASH, 1);
    let name = || "smuggled".parse().expect("it is short");
    match nth % 11 {
        0 => {
            let turn =
                Turn { party: member, name: name(), after: Digest::ZERO, note: Note(vec![]) };
            Transaction::Turn(turn.into())
        }
        1 => {
            let id = "smuggled".parse().expect("it is short");
            Transaction::Once(Once { party: member, id, until }.into())
        }
        2 => {
            Transaction::Withhold(Withholding { member, obligation: Digest::ZERO, on: true }.into())
        }
        3 => Transaction::RequireConsent(ConsentRule { account, on: true }),
        4 => Transaction::Line(LineTerms { member, other, credit: Some(1), existing: true }.into()),
        5 => Transaction::RequireLines(LineRule { member, on: true }),
        6 => Transaction::AppointPoster(PosterAppointment { member, poster: Some(other) }),
        7 => {
            let (quotes, remove) = (Vec::new(), vec![asset]);
            Transaction::Prices(
                PriceUpdate { member, number: 1, good_until: until, quotes, remove }.into(),
            )
        }
        8 => Transaction::Pledge(Pledge { account, creditor: other, asset, quantity }.into()),
        9 => {
            let release = PledgeRelease { account, creditor: other, asset, quantity, to: account };
            Transaction::Release(release.into())
        }
        _ => {
            let decision = Decision::CloseOut { defaulter: member, survivor: other };
            Transaction::Propose { decision: decision.into() }
        }
    }
}

fn transfer(to: AccountId, quantity: u64) -> Entry {
    Entry::new(Transaction::Transfer { from: PAYER, to, asset: AssetId::CASH, quantity })
}

fn content(rogue: &mut Rogue, entries: Vec<Entry>) -> Content {
    Content {
        network: rogue.committee.network(),
        expiry: rogue.now.wall + LIFETIME_MS,
        nonce: rogue.dice.random(),
        signers: vec![development::party_key(development::member_of(PAYER)).public()],
        entries,
    }
}

/// As bytes, since this build may refuse to make an envelope of it.
fn envelope(content: &Content, signed: Digest) -> Bytes {
    let signatures = vec![development::party_key(development::member_of(PAYER)).sign(&signed)];
    codec::encode(&(content, signatures)).into()
}
