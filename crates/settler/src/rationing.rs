//! Decides which nets to leave out when not all can settle.
//!
//! An envelope sees some hundred nets of a million. On that view a house spends its last cash on shares that no
//! buyer can pay for, or pays a member who is done before one who would buy on with it. Nothing can be undone, so
//! the choice is made beforehand, over all that are due.
//!
//! Each position that can fall short gets a *toll*, which rises while it is short and falls while it has some to
//! spare. Each net grows if its value covers the tolls of what it takes, less those of what it brings, and shrinks
//! otherwise. That is the method of multipliers. Its shares are only near the best, and only nearly affordable, so
//! they serve as upper limits for [`trim`](crate::trim), which is exact.

use crate::funds::Leg;

/// 30 come within 0.15% of the optimum, and 100 gain only 0.02% more.
const SWEEPS: usize = 40;

#[derive(Default)]
pub(crate) struct Rationing {
    nets: Vec<Net>,
    /// Those of all nets, one after another: a place in the funds, and what all of the net takes from it.
    takes: Vec<(usize, f64)>,
}

struct Net {
    value: f64,
    /// Where its `takes` end.
    end: usize,
}

#[derive(Clone, Default)]
struct Toll {
    rate: f64,
    /// With the present shares. It is negative if there is some to spare.
    shortfall: f64,
    /// By how much each unit of that raises the rate. It is 0 if the position cannot fall short.
    stiffness: f64,
}

impl Toll {
    fn next_rate(&self) -> f64 {
        (self.rate + self.stiffness * self.shortfall).max(0.0)
    }
}

impl Rationing {
    /// An old fail counts once more for each day that it has waited.
    pub(crate) fn add(&mut self, leg: &Leg<'_>, days_late: u64) {
        for flow in leg.moves(leg.size) {
            self.takes.extend([(flow.from, flow.amount as f64), (flow.to, -(flow.amount as f64))]);
        }
        let cash = leg.obligation.cash.unsigned_abs().max(1) as f64;
        self.nets.push(Net { value: cash * (1 + days_late) as f64, end: self.takes.len() });
    }

    /// For each net, from 0 to 1.
    pub(crate) fn shares(&self, funds: &[i128]) -> Vec<f64> {
        let mut shares = vec![1.0; self.nets.len()];
        let mut tolls = self.first_tolls(funds);
        if tolls.iter().all(|toll| toll.shortfall <= 0.0) {
            return shares;
        }
        for _ in 0..SWEEPS {
            for ((value, takes), share) in self.each().zip(&mut shares) {
                let mut profit = value;
                let mut stiffness = f64::MIN_POSITIVE;
                for &(place, amount) in takes {
                    profit -= amount * tolls[place].next_rate();
                    stiffness += amount * amount * tolls[place].stiffness;
                }
                let next = (*share + profit / stiffness).clamp(0.0, 1.0);
                for &(place, amount) in takes {
                    tolls[place].shortfall += amount * (next - *share);
                }
                *share = next;
            }
            tolls.iter_mut().for_each(|toll| toll.rate = toll.next_rate());
        }
        shares
    }

    /// A shortfall as large as one of the position's large nets raises its toll by about that net's value.
    fn first_tolls(&self, funds: &[i128]) -> Vec<Toll> {
        #[derive(Clone, Default)]
        struct Sums {
            value: f64,
            taken: f64,
            taken_on_balance: f64,
            squares: f64,
        }
        let mut all = vec![Sums::default(); funds.len()];
        for (value, takes) in self.each() {
            for &(place, amount) in takes {
                let sums = &mut all[place];
                sums.value += value;
                sums.taken += amount.max(0.0);
                sums.taken_on_balance += amount;
                sums.squares += amount * amount;
            }
        }
        let toll = |(sums, &funds): (Sums, &i128)| Toll {
            rate: 0.0,
            shortfall: sums.taken_on_balance - funds as f64,
            stiffness: if sums.taken > funds as f64 { sums.value / sums.squares } else { 0.0 },
        };
        all.into_iter().zip(funds).map(toll).collect()
    }

    fn each(&self) -> impl Iterator<Item = (f64, &[(usize, f64)])> {
        self.nets.iter().scan(0, |start, net| {
            Some((net.value, &self.takes[std::mem::replace(start, net.end)..net.end]))
        })
    }
}
