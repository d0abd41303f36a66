//! How far a venue can go under a limited mandate.

use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::development::{MEMBERS, VENUE};
use tallyrun_protocol::*;

use crate::chain::*;
use crate::rules::check;

const CASH: u64 = 100_000_000;

fn grant(member: u64, limits: MandateLimits) -> Transaction {
    Transaction::GrantMandate { member: PartyId(member), venue: VENUE, limits: limits.into() }
}

fn daily(cash: u64, units: u64) -> MandateLimits {
    MandateLimits { until: None, cash_per_day: Some(cash), units_per_day: Some(units) }
}

#[test]
fn only_what_the_venue_signs_for_a_member_and_what_settles_counts_against_its_limits() {
    let (venue, member) = (&[key(VENUE.0)], &[key(21)]);
    let (buy, sell) = (|cash| trade(20, 21, 21, 1, cash), |units| trade(21, 20, 22, units, 1));
    let (chain, _) = check(&[
        (member, &[grant(21, daily(1_000, 10))], &[Settled]),
        (venue, &[buy(600)], &[Settled]),
        (venue, &[buy(401)], &[MandateExceeded]),
        (venue, &[trade(20, 121, 21, 1, 401)], &[MandateExceeded]),
        (venue, &[trade(20, 21, 21, 5_000, 400)], &[InsufficientSecurities]),
        (venue, &[buy(300), buy(101)], &[LinkedFailure, MandateExceeded]),
        (&[key(21), key(VENUE.0)], &[buy(5_000)], &[Settled]),
        (venue, &[sell(11)], &[MandateExceeded]),
        (venue, &[sell(10), buy(400)], &[Settled, Settled]),
        // Granting again gives nothing back, even by way of a lower limit.
        (member, &[grant(21, daily(1, 1)), grant(21, daily(1_100, 10))], &[Settled, Settled]),
        (
            member,
            &[grant(21, daily(9_000, 99)), transfer(21, 20, 0, 2 * CASH)],
            &[LinkedFailure, InsufficientCash],
        ),
        (venue, &[buy(101)], &[MandateExceeded]),
        (venue, &[sell(1)], &[MandateExceeded]),
        (venue, &[buy(100)], &[Settled]),
    ]);
    let status = chain.state.registry().parties(START).nth(21).unwrap().mandates[0];
    assert_eq!((status.cash_today, status.units_today), (1_100, 10));
}

#[test]
fn a_limit_starts_afresh_at_midnight_and_a_mandate_stops_at_its_end() {
    let mut chain = Chain::new(200, 1);
    let until = Timestamp(Timestamp::DAY_MS + 3_000);
    chain.run(&[key(21)], &[grant(21, MandateLimits { until: Some(until), ..daily(100, 0) })]);
    let mut outcome_at = |ms: u64, cash| {
        chain.wait(ms - 1_000 - chain.state.checkpoint().time.0);
        chain.run(&[key(VENUE.0)], &[trade(20, 21, 21, 1, cash)]).outcomes[0]
    };
    assert_eq!(outcome_at(Timestamp::DAY_MS - 5_000, 100), Settled);
    assert_eq!(outcome_at(Timestamp::DAY_MS - 1_001, 1), MandateExceeded);
    assert_eq!(outcome_at(Timestamp::DAY_MS, 99), Settled);
    assert_eq!(outcome_at(until.0, 1), Settled);
    assert_eq!(outcome_at(until.0 + 1_001, 1), Unauthorized);
}

/// The venue works for member 0. It sells every other member a share for as much cash as it can get,
/// and buys their securities for a cent, from each of their accounts and in amounts of every size.
#[test]
fn a_thieving_venue_takes_no_more_than_each_members_limits() {
    let limits = |member: u64| daily(1_000 * member, member);
    let mut genesis = genesis(300);
    genesis.mandates[1..].iter_mut().for_each(|it| it.limits = limits(it.member.0));
    let mut chain = Chain::begin(genesis, 8);
    let victims = || (100..300).filter(|account| account % MEMBERS != 0);
    let mut reruns = 0;
    for _ in 0..3 {
        let thefts = (0..27).rev().flat_map(|bits| {
            victims().flat_map(move |it| {
                [trade(0, it, 1, 1, 1 << bits), trade(it, 0, 1 + it, 1 << bits, 1)]
            })
        });
        let thefts = Vec::from_iter(thefts);
        let envelopes = thefts.chunks(100).map(|it| chain.envelope(&[key(VENUE.0)], it, false));
        let envelopes = Vec::from_iter(envelopes);
        reruns += chain.execute(&envelopes).reruns;
    }
    for member in 1..MEMBERS {
        let accounts = [100 + member, 200 + member];
        let lost_cash = 2 * CASH - accounts.iter().map(|&it| chain.balance(it, 0)).sum::<u64>();
        let lost_units = 2_000 - accounts.iter().map(|&it| chain.balance(it, 1 + it)).sum::<u64>();
        // It gets all that the limits allow, less the cents that it paid.
        assert!((1_000 * member - 7..=1_000 * member).contains(&lost_cash), "member {member}");
        assert_eq!(lost_units, member);
    }
    assert_eq!(reruns, 0);
}

/// The ledger finds the venue in another way once a member has mandated more than a few.
#[test]
fn of_many_venues_that_sign_the_lowest_that_is_not_suspended_is_charged() {
    for count in [3, 8] {
        let (mut chain, member) = (Chain::new(200, 1), PartyId(20));
        let keys = Vec::from_iter((1..=count).map(new_key));
        let venues =
            Vec::from_iter(keys.iter().map(|&key| {
                PartyId(chain.run(&[governor()], &[admit(Role::Venue, key)]).created[0])
            }));
        for (&venue, cash_per_day) in venues.iter().zip((1..).map(Some)) {
            let limits = MandateLimits { cash_per_day, ..MandateLimits::default() }.into();
            chain.run(&[key(20)], &[Transaction::GrantMandate { member, venue, limits }]);
        }
        let buy = |chain: &mut Chain, signers: &[PublicKey]| {
            chain.run(&[&[key(0)], signers].concat(), &[trade(0, 20, 1, 1, 2)]).outcomes[0]
        };
        assert_eq!(buy(&mut chain, &[keys[1], keys[0]]), MandateExceeded);
        chain.run(&[governor()], &[propose(Decision::Suspend { party: venues[0] })]);
        assert_eq!(buy(&mut chain, &[keys[0]]), Suspended);
        assert_eq!(buy(&mut chain, &[keys[0], keys[1]]), Settled);
        assert_eq!(buy(&mut chain, &[key(21)]), Unauthorized);
    }
}
