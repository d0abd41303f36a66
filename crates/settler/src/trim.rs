//! Chooses the parts of a set. It is greedy, since with parts that comes within a point of the optimum.

use crate::funds::Leg;

/// After so many turns the least cut grows by a thousandth of a leg in each, so that cuts cannot circle for ever.
const FINE_TURNS: u128 = 50;

/// Begins with all of each leg, and cuts those that take from a position which is short, the last first, until
/// none is. Returns each one's part, and leaves the funds as they will be afterwards.
pub(crate) fn trim(legs: &[Leg<'_>], funds: &mut [i128]) -> Vec<u128> {
    let mut parts = Vec::from_iter(legs.iter().map(|leg| leg.size));
    legs.iter().for_each(|leg| leg.apply(leg.size, 1, funds));
    for turn in 0_u128.. {
        let mut is_any_short = false;
        // The cuts that leave nobody else short come first.
        for must_be_harmless in [true, false] {
            for (leg, part) in legs.iter().zip(&mut parts).rev().filter(|(_, part)| **part > 0) {
                let short = leg.moves(leg.size).filter(|flow| funds[flow.from] < 0);
                let Some(needed) = short.map(|flow| leg.parts_for(flow, -funds[flow.from]).1).max()
                else {
                    continue;
                };
                is_any_short = true;
                let least = leg.size / 1_000 * turn.saturating_sub(FINE_TURNS);
                let spare = leg.moves(leg.size).map(|flow| leg.parts_for(flow, funds[flow.to]).0);
                let most = if must_be_harmless { spare.min().unwrap_or(0) } else { *part };
                let smaller = leg.allowed_part(part.saturating_sub(needed.max(least).min(most)));
                if *part - smaller <= most {
                    leg.apply(*part, -1, funds);
                    leg.apply(smaller, 1, funds);
                    *part = smaller;
                }
            }
        }
        if !is_any_short {
            break;
        }
    }
    parts
}

/// The largest part that the funds pay for without any other leg. It is taken from them.
pub(crate) fn alone(leg: &Leg<'_>, funds: &mut [i128]) -> u128 {
    let affordable = leg.moves(leg.size).map(|flow| leg.parts_for(flow, funds[flow.from]).0);
    let part = leg.allowed_part(affordable.min().unwrap_or(leg.size));
    leg.apply(part, 1, funds);
    part
}
