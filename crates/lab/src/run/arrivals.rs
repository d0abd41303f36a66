//! When each member means to send what. It depends on nothing that the network does.

use std::vec;

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{PartyId, development::MEMBERS};

use super::{scenario::Load, stories};
use crate::{
    market::Market,
    trace::{self, Row},
};

/// The member that sends the larger part of everything, in a phase that has one.
pub(crate) const DOMINANT: PartyId = PartyId(0);

/// One member's rows, by rising time.
pub(crate) type Arrivals = Box<dyn Iterator<Item = Row> + Send>;

/// Splits each party's rows among so many *desks*. The ledger has a hundred members, which are too few to keep the
/// lanes of a larger network busy. So each desk counts as a member, with a client, a home and figures of its own.
pub(crate) fn among_desks(
    desks: u64,
    of_parties: impl Fn() -> Result<Vec<Arrivals>>,
) -> Result<Vec<Arrivals>> {
    let mut members = Vec::new();
    for desk in 0..desks {
        let is_own = move |row: &Row| row.at_us % desks == desk;
        let own = |rows: Arrivals| Box::new(rows.filter(is_own)) as Arrivals;
        members.extend(of_parties()?.into_iter().map(own));
    }
    Ok(members)
}

pub(crate) fn party_of(member: PartyId) -> PartyId {
    PartyId(member.0 % MEMBERS)
}

/// Who sends the party's row of this time.
pub(crate) fn member_of(party: PartyId, at_us: u64, desks: u64) -> PartyId {
    PartyId(party.0 + MEMBERS * (at_us % desks))
}

/// For each member.
pub(crate) fn of_trace(rows: Vec<Row>) -> Vec<Arrivals> {
    let mut members = vec![Vec::new(); MEMBERS as usize];
    for row in rows {
        members[trace::sender(&row.transaction).0 as usize].push(row);
    }
    members.into_iter().map(|rows| Box::new(rows.into_iter()) as Arrivals).collect()
}

/// For each member. Together they send exactly the rate in every second, each at random moments.
pub(crate) fn of_market(load: &Load, accounts: u64, seed: u64) -> Result<Vec<Arrivals>> {
    let market = Market::new(accounts, seed)?.with_portfolios_of(load.portfolio);
    let of_member = |member: PartyId| {
        let load = load.clone();
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        rng.set_stream(member.0);
        let times = (0..load.seconds)
            .flat_map(move |second| moments(second, count_in(&load, second, member), &mut rng));
        let rows = times.zip(market.of_member(member));
        Box::new(rows.map(|(at_us, transaction)| Row { at_us, transaction })) as Arrivals
    };
    let members = (0..MEMBERS).map(PartyId).map(of_member).collect();
    Ok(match load.matched {
        Some(matched) => stories::as_instructions(members, matched, seed)?,
        None => members,
    })
}

fn moments(second: u64, count: u64, rng: &mut ChaCha8Rng) -> vec::IntoIter<u64> {
    let span = second * 1_000_000..(second + 1) * 1_000_000;
    let mut moments = Vec::from_iter((0..count).map(|_| rng.random_range(span.clone())));
    moments.sort_unstable();
    moments.into_iter()
}

/// Cuts the second's total at the members' running shares. The cuts shift from one second to the
/// next, so that at a low rate the small members still get their turns.
fn count_in(load: &Load, second: u64, member: PartyId) -> u64 {
    let total = load.rate_in(second);
    let dominant = load.phase_in(second).and_then(|phase| phase.dominant_share);
    let share = |member: PartyId| match dominant {
        None => Market::share(member),
        Some(share) if member == DOMINANT => share,
        Some(share) => (1.0 - share) * Market::share(member) / (1.0 - Market::share(DOMINANT)),
    };
    let shift = (second as f64 * std::f64::consts::FRAC_1_SQRT_2).fract();
    let cut = |members: u64| match members {
        MEMBERS => total,
        _ => ((0..members).map(PartyId).map(share).sum::<f64>() * total as f64 + shift) as u64,
    };
    cut(member.0 + 1) - cut(member.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_members_send_exactly_the_rate_of_each_phase() {
        let phases = "[{ name = 'burst', at = 1, lasts = 1, times = 4 }, \
                      { name = 'giant', at = 2, lasts = 1, dominant_share = 0.7 }]";
        let load = toml::from_str(&format!("rate = 1000\nseconds = 3\nphase = {phases}")).unwrap();
        let mut counts = [[0; MEMBERS as usize]; 3];
        for (member, rows) in of_market(&load, 1_000, 7).unwrap().into_iter().enumerate() {
            rows.for_each(|row| counts[row.at_us as usize / 1_000_000][member] += 1);
        }
        assert_eq!(counts.map(|second| second.iter().sum::<u64>()), [1_000, 4_000, 1_000]);
        assert_eq!(counts[2][0], 700);
    }

    #[test]
    fn a_members_instructions_are_in_order_and_the_same_on_any_machine() {
        let load = toml::from_str("rate = 2000\nseconds = 6\nmatched = {}").unwrap();
        let members = || of_market(&load, 1_000, 7).unwrap().into_iter();
        let rows = |rows: Arrivals| Vec::from_iter(rows.map(|row| (row.at_us, row.transaction)));
        let all = Vec::from_iter(members().map(rows));
        assert!(all.iter().all(|rows| rows.is_sorted_by_key(|&(at_us, _)| at_us)));
        assert!((20_000..21_000).contains(&all.concat().len()));
        let alone = members().nth(7).unwrap();
        assert_eq!(rows(alone), all[7]);
    }
}
