//! The costliest envelopes that concern cover. They run on a bench [with lines](Bench::with_lines).
//!
//! A block values and hashes a member's lines once, so the worst for its work is one transaction for each member.

use tallyrun_protocol::{
    AssetId, Line, LineRule, LineTerms, Outcome, Parameters, PartyId, PosterAppointment,
    PriceUpdate, Quote, Transaction, development::VENUE,
};

use super::{Case, Kind};
use crate::costs::Bench;
use crate::costs::lines::{self, HOUSE, LINES, PRICE_UPDATES, debtor};

type Draw = Box<dyn Fn(u64, u64) -> Transaction>;

/// Costs are held to their bounds for a network in which so many members have each given all the lines that they can.
const MEMBERS_WITH_ALL_LINES: f64 = (Line::MAX_PER_MEMBER + 1) as f64;

impl Case {
    /// How much of the largest block it can fill. One that is dear only the first time in a block, since its member's
    /// lines are then copied and hashed, needs another member for each repetition.
    pub fn share_of_a_block(&self, work_of_each: f64) -> f64 {
        if self.most_per_block > 1 {
            return 1.0;
        }
        (MEMBERS_WITH_ALL_LINES * work_of_each / Parameters::SMALL_BLOCK_WORK as f64).min(1.0)
    }
}

pub(super) fn cases(
    kind: Kind,
    bench: &Bench,
    case: impl Fn(&str, &[PartyId], Outcome, Draw) -> Case,
) -> Vec<Case> {
    let of_house = |how: &str, draw: Draw| case(how, &[HOUSE], Outcome::Settled, draw);
    let of_debtor = |how: &str, draw: Draw| {
        case(how, &[], Outcome::Settled, draw).also_signed_by([lines::debtor_key(0)])
    };
    let once =
        |case: Case| Case { name: case.name + ", once in a block", most_per_block: 1, ..case };
    let first_account = bench.first_debtor_account();
    let pledge = move |nth| lines::pledge(first_account, 0, nth % Line::MAX_PLEDGES as u64);
    match kind {
        Kind::Line => {
            let line = |other, existing| {
                let terms =
                    LineTerms { member: HOUSE, other: debtor(other), credit: Some(5), existing };
                Transaction::Line(terms.into())
            };
            let changed =
                || of_house(" that exists", Box::new(move |nth, _| line(nth % LINES, true)));
            let opened =
                of_house(" that is opened", Box::new(move |nth, _| line(LINES + nth, false)));
            vec![once(opened), changed(), once(changed())]
        }
        Kind::Prices => {
            let of = |count: u64| {
                let update = move |nth, _| {
                    let quote = |asset| Quote { bid: 2, ask: 3, ..lines::quote(AssetId(asset)) };
                    let quotes = (0..count).map(quote).collect();
                    Transaction::Prices(lines::update(PRICE_UPDATES + 1 + nth, quotes).into())
                };
                of_house(&format!(" of {count} on all lines"), Box::new(update))
            };
            vec![of(1), once(of(1)), once(of(PriceUpdate::MAX_ASSETS as u64))]
        }
        Kind::Pledge => {
            let draw = move |nth, _| Transaction::Pledge(pledge(nth).into());
            vec![of_debtor("", Box::new(draw)), once(of_debtor("", Box::new(draw)))]
        }
        Kind::Release => {
            let draw = move |nth, _| Transaction::Release(pledge(nth).release().into());
            vec![of_debtor("", Box::new(draw)), once(of_debtor("", Box::new(draw)))]
        }
        Kind::BookOnLine => {
            let book = move |nth, any| {
                let trade = lines::trade(first_account, nth % LINES, any % 1_000);
                Transaction::Book(trade.into())
            };
            let booked = || case("", &[VENUE], Outcome::Matched, Box::new(book));
            vec![booked(), once(booked())]
        }
        Kind::RequireLines => {
            let rule = |nth: u64, _| {
                Transaction::RequireLines(LineRule { member: HOUSE, on: nth.is_multiple_of(2) })
            };
            vec![once(of_house("", Box::new(rule)))]
        }
        _ => {
            let appointment = PosterAppointment { member: HOUSE, poster: Some(VENUE) };
            vec![once(of_house("", Box::new(move |_, _| Transaction::AppointPoster(appointment))))]
        }
    }
}
