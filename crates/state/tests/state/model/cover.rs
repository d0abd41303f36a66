//! Draws the transactions that concern cover. `tallyrun-lab soak --cover` goes deeper into them alone.

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_protocol::{self as protocol, Transaction::*, *};
use tallyrun_rulebook::Rulebook;

use super::{DAY, dice::Dice};

impl Dice {
    pub(super) fn of_cover(&mut self, model: &Rulebook) -> Transaction {
        let [member, other] = [(); 2].map(|()| self.party(model, Role::Member));
        let lines = model.lines();
        let line = lines.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.9));
        let (creditor, debtor) = line.map_or((member, other), |line| (line.creditor, line.debtor));
        let (account, asset) = (self.account_of(model, debtor), AssetId(self.id(3)));
        let pledge = protocol::Pledge { account, creditor, asset, quantity: self.amount() };
        match self.rng.random_range(0..40) {
            0..6 => {
                let credits = [
                    None,
                    Some(0),
                    Some(-3),
                    Some(9),
                    Some(1 << 70),
                    Some(i128::MAX),
                    Some(i128::MIN),
                ];
                let credit = *credits.choose(&mut self.rng).unwrap();
                Line(
                    LineTerms { member, other, credit, existing: self.rng.random_bool(0.2) }.into(),
                )
            }
            6 => RequireLines(LineRule { member, on: self.rng.random_bool(0.3) }),
            7 | 8 => {
                let poster =
                    Some(self.party(model, Role::Venue)).filter(|_| self.rng.random_bool(0.8));
                AppointPoster(PosterAppointment { member, poster })
            }
            9..16 => Prices(self.update(model, creditor).into()),
            16..28 => Pledge(pledge.into()),
            28..38 => {
                let pledged = line.and_then(|line| line.pledges.choose(&mut self.rng));
                let (account, asset) =
                    pledged.map_or((account, asset), |held| (held.account, held.asset));
                let taker = line.and_then(|line| line.survivor).filter(|_| self.rng.random());
                let to = taker.map_or(account, |survivor| self.account_of(model, survivor));
                Release(PledgeRelease { account, asset, to, ..pledge.release() }.into())
            }
            _ => Propose {
                decision: Decision::CloseOut { defaulter: debtor, survivor: creditor }.into(),
            },
        }
    }

    fn update(&mut self, model: &Rulebook, member: PartyId) -> PriceUpdate {
        let quote = |asset| {
            let [one, other, pledge_limit] = [(); 3].map(|()| self.amount());
            Quote { asset: AssetId(asset), bid: one.min(other), ask: one.max(other), pledge_limit }
        };
        let quotes = (0..2).map(quote).collect();
        let lasts = [0, 3_000, DAY, 900 * DAY, 900 * DAY].choose(&mut self.rng).unwrap();
        PriceUpdate {
            member,
            number: model.prices(member).terms.number + self.rng.random_range(7..17) / 8,
            good_until: Timestamp(self.now + lasts),
            quotes,
            remove: Vec::from_iter(self.rng.random_bool(0.2).then(|| AssetId(self.id(30)))),
        }
    }
}
