//! The planner against a few lines that stand for the ledger. `tests/test_clearing_day.py` runs the whole on validators.

mod fails;
mod lines;
mod refusals;
mod ties;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_client::Listed;
use tallyrun_protocol::*;
use tokio::time::Instant;

use crate::{
    authority::Authority,
    budget::Budget,
    claims::Claims,
    pass::{Pass, Set, Tactic},
    setbacks::{Activity, Cause, Setbacks, Way},
    view::View,
};

const HOUSE: u64 = 9;
const EURO: u64 = 7;

/// What the members have agreed on.
#[derive(Clone, Copy, Default, PartialEq)]
enum Terms {
    #[default]
    AllAreTrusted,
    /// The house is trusted, and gives each member a line without credit. A share's band is from 95 to 105.
    Lines,
    None,
}

/// Each account is a member's only one.
#[derive(Default)]
struct Day {
    balances: BTreeMap<(u64, u64), i128>,
    due: BTreeMap<Digest, Obligation>,
    view: View,
    terms: Terms,
    authority: Authority,
}

impl Day {
    fn with(balances: &[(u64, u64, i128)]) -> Self {
        let balances = balances.iter().map(|&(account, asset, amount)| ((account, asset), amount));
        Self { balances: balances.collect(), ..Self::default() }
    }

    fn under(terms: Terms, balances: &[(u64, u64, i128)]) -> Self {
        Self { terms, ..Self::with(balances) }
    }

    fn prices() -> PriceList {
        let quote = |asset| {
            let (bid, ask) = if asset == 0 || asset == EURO { (1, 1) } else { (95, 105) };
            Quote { asset: AssetId(asset), bid, ask, pledge_limit: 0 }
        };
        let terms = CreditorTerms { good_until: Timestamp(u64::MAX), ..CreditorTerms::default() };
        PriceList { member: PartyId(HOUSE), terms, quotes: (0..1_010).map(quote).collect() }
    }

    fn covers(&self) -> BTreeMap<PartyId, Worth> {
        let prices = Self::prices();
        let mut covers = BTreeMap::<_, Worth>::new();
        for owed in self.due.values().filter(|_| self.terms == Terms::Lines) {
            let members = owed.sides().map(|side| side.member);
            if let Some(place) = members.iter().position(|&member| member == prices.member) {
                *covers.entry(members[1 - place]).or_default() +=
                    prices.worth(owed, owed.remaining());
            }
        }
        covers
    }

    /// As the settler does for each pass. Within one, the covers follow the events.
    fn show_lines(&mut self) {
        let members = self.due.values().flat_map(Obligation::sides).map(|side| side.member);
        let is_trusted = |&member: &PartyId| match self.terms {
            Terms::AllAreTrusted => true,
            Terms::Lines => member == PartyId(HOUSE),
            Terms::None => false,
        };
        self.view.lines.trusted = members.filter(is_trusted).collect();
        let line = |(debtor, cover)| Line {
            creditor: PartyId(HOUSE),
            debtor,
            credit: Some(0),
            pledged: Worth::ZERO,
            worth: cover,
            cover,
            survivor: None,
            pledges: Vec::new(),
        };
        let list = Vec::from_iter(self.covers().into_iter().map(line));
        self.view.lines.note_terms(&list);
        self.view
            .lines
            .note_values(&Listed { height: self.view.height, list }, vec![Self::prices()]);
    }

    fn net(
        &mut self,
        (from, to): (u64, u64),
        asset: u64,
        quantity: i128,
        cash: i128,
    ) -> &mut Obligation {
        let side = |id| Obligor::new(AccountId(id), PartyId(id));
        let (id, sign) = (Digest::of("test", &self.due.len()), if from < to { 1 } else { -1 });
        self.due.entry(id).or_insert(Obligation {
            id,
            low: side(from.min(to)),
            high: side(from.max(to)),
            asset: AssetId(asset),
            currency: AssetId::CASH,
            settle_at: Timestamp(0),
            quantity: sign * quantity,
            cash: sign * cash,
            trades: 1,
            whole: false,
            trade: None,
            due_since: Some(Timestamp(0)),
        })
    }

    fn trade(
        &mut self,
        route: (u64, u64),
        asset: u64,
        quantity: i128,
        cash: i128,
    ) -> &mut Obligation {
        let obligation = self.net(route, asset, quantity, cash);
        obligation.trade = "T".parse().ok();
        obligation
    }

    fn show(&mut self) {
        let mut view = std::mem::take(&mut self.view);
        let known = view.due.iter().map(|(&id, due)| (id, **due)).collect();
        let block =
            Checkpoint { height: view.height + 1, time: view.time, ..Checkpoint::default() };
        view.observe(&block, std::iter::empty(), changes(&known, &self.due).into_iter());
        let sides = self.due.values().flat_map(Obligation::sides);
        self.show_balances(&mut view, BTreeSet::from_iter(sides.map(|side| side.account.0)));
        self.view = view;
    }

    fn begin_pass(&mut self, tactic: Tactic) -> Pass {
        self.show();
        self.show_lines();
        Pass::new(&self.view, tactic, std::iter::empty(), is_not_stopped)
    }

    fn show_balances(&self, view: &mut View, accounts: impl IntoIterator<Item = u64>) {
        for id in accounts {
            let own = self.balances.range((id, 0)..(id + 1, 0));
            let holdings = own.map(|(&(_, asset), &amount)| Holding {
                asset: AssetId(asset),
                amount: amount as u64,
            });
            let account = Account {
                member: PartyId(id),
                frozen: false,
                needs_consent: false,
                holdings: holdings.collect(),
                held: Vec::new(),
            };
            view.accounts.note(AccountId(id), Height(0), Some(&account));
        }
    }

    /// Nothing, if the ledger would refuse it.
    fn try_to_execute(&mut self, set: &Set) -> Option<()> {
        let (mut balances, mut rests) = (self.balances.clone(), Vec::new());
        for leg in set.terms().legs {
            let mut obligation = self.due.get(&leg.obligation).copied().filter(is_not_stopped)?;
            let moved = obligation.part(leg.part)?;
            for (side, asset, gain) in obligation.gains(moved) {
                *balances.entry((side.account.0, asset.0)).or_default() += gain;
            }
            obligation.quantity -= moved.quantity;
            obligation.cash -= moved.cash;
            rests.push(obligation);
        }
        self.balances = balances.values().all(|&amount| amount >= 0).then_some(balances)?;
        let before = self.covers();
        for rest in rests {
            match rest.remaining().size() {
                0 => self.due.remove(&rest.id),
                _ => self.due.insert(rest.id, rest),
            };
        }
        let after = self.covers();
        let is_kept = |(debtor, cover): (PartyId, Worth)| {
            after.get(&debtor).copied().unwrap_or_default() >= cover.min(Worth::ZERO)
        };
        before.into_iter().all(is_kept).then_some(())
    }

    /// The envelopes that are underway commit in a random order, and more are planned after each.
    fn settle(&mut self) {
        let mut due_before = 0;
        for number in 1..=6 {
            let mut tactic = Tactic::of_pass(number, due_before, self.due.len());
            tactic.rations = number <= 3;
            due_before = self.due.len();
            let mut pass = self.begin_pass(tactic);
            let mut claims = Claims::default();
            let mut underway = Vec::new();
            while !pass.is_over() || !underway.is_empty() {
                for parcel in
                    pass.round(&self.view, &Setbacks::default(), &claims, &mut ample_budget(), 2)
                {
                    claims.add(&parcel.claims, 1);
                    underway.push(parcel);
                }
                underway.shuffle(&mut rand::rng());
                let Some(parcel) = underway.pop() else { continue };
                claims.add(&parcel.claims, -1);
                parcel
                    .sets
                    .iter()
                    .for_each(|set| self.try_to_execute(set).expect("the ledger takes it"));
                self.show();
            }
        }
    }

    fn balance(&self, account: u64, asset: u64) -> i128 {
        self.balances.get(&(account, asset)).copied().unwrap_or(0)
    }
}

fn ample_budget() -> Budget {
    let mut budget = Budget::default();
    budget.renew(Timestamp(0), u64::MAX);
    budget
}

fn is_not_stopped(obligation: &Obligation) -> bool {
    obligation.low.mark != Mark::Stopped
}

fn notice(change: Change, obligation: Obligation) -> Notice {
    let event = Event {
        index: (!matches!(change, Change::Due | Change::Lapsed)).then_some(0),
        postings: Vec::new(),
        reference: Reference::default(),
        what: What::Obligation { change, obligation },
    };
    Notice { member: obligation.low.member, number: 0, endings: Vec::new(), events: vec![event] }
}

/// The notices of a block that leads from the one to the other.
fn changes(old: &BTreeMap<Digest, Obligation>, new: &BTreeMap<Digest, Obligation>) -> Vec<Notice> {
    let ended = old.values().filter(|it| !new.contains_key(&it.id));
    let ends = ended.map(|&it| notice(Change::Settled, Obligation { quantity: 0, cash: 0, ..it }));
    let change = |id| if old.contains_key(id) { Change::Settled } else { Change::Due };
    let changed = new.iter().filter(|&(id, it)| old.get(id) != Some(it));
    ends.chain(changed.map(|(id, &it)| notice(change(id), it))).collect()
}

#[test]
fn a_ring_of_empty_accounts_settles_around_a_trade_that_cannot() {
    let mut day = Day::default();
    for route in [(0, 1), (1, 2), (2, 0)] {
        day.trade(route, 1, 100, 1_000);
    }
    let hopeless = day.trade((3, 1), 1, 100, 2_000).id;
    day.net((4, 5), 1, 0, 0);
    day.settle();
    assert_eq!(Vec::from_iter(day.due.into_keys()), [hopeless]);
}

#[test]
fn a_short_seller_delivers_what_it_has_unless_the_trade_is_whole() {
    for (whole, delivered, paid) in [(false, 550, 23_100_001), (true, 0, 0)] {
        let mut day = Day::with(&[(0, 1, 550), (1, 0, 42_000_001)]);
        day.trade((0, 1), 1, 1_000, 42_000_001).whole = whole;
        day.settle();
        assert_eq!((day.balance(1, 1), day.balance(0, 0)), (delivered, paid));
    }
}

#[test]
fn scarce_cash_goes_to_the_member_that_passes_it_on() {
    let mut day = Day::with(&[(0, 0, 1_001), (1, 1, 10), (2, 2, 10), (3, 3, 10), (4, 4, 10)]);
    day.net((1, 0), 1, 10, 1_001);
    for (seller, buyer) in [(2, 0), (3, 2), (4, 3)] {
        day.net((seller, buyer), seller, 10, 1_000);
    }
    day.settle();
    assert_eq!(day.balance(4, 0), 1_000);
}

#[test]
fn cash_is_not_kept_for_half_a_share() {
    let mut day = Day::with(&[(0, 0, 100), (1, 1, 1), (2, 2, 1)]);
    day.net((1, 0), 1, 1, 150);
    day.net((2, 0), 2, 1, 80).due_since = Some(Timestamp(Timestamp::DAY_MS));
    day.view.time = Timestamp(Timestamp::DAY_MS);
    day.settle();
    assert_eq!(day.balance(2, 0), 80);
}

#[test]
fn no_plan_is_refused_in_any_order_of_its_envelopes_and_with_any_amounts() {
    for seed in 0..45 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let bits = [4, 20, 70][seed as usize % 3];
        let terms = [Terms::AllAreTrusted, Terms::Lines, Terms::None][seed as usize / 3 % 3];
        let mut day = Day::under(terms, &[]);
        for place in (0..=HOUSE).flat_map(|account| (0..4).map(move |asset| (account, asset))) {
            day.balances.insert(place, dice.random_range(0..1 << (bits + seed % 5).min(58)));
        }
        let count = if seed < 6 { 2_000 } else { 30 };
        for _ in 0..count {
            let from = dice.random_range(0..=HOUSE);
            let route = (from, (from + dice.random_range(1..=HOUSE)) % (HOUSE + 1));
            let mut amount = || {
                dice.random_range(-1 << (bits - 3)..1_i128 << bits) >> dice.random_range(0..bits)
            };
            let (quantity, cash) = (amount(), amount());
            match dice.random_range(0..3) {
                0 => day.trade(route, 1, quantity, cash).whole = dice.random(),
                asset => _ = day.net(route, asset + 1, quantity, cash),
            }
        }
        day.settle();
        assert!(day.due.len() < count || terms != Terms::AllAreTrusted, "seed {seed}");
    }
}

#[test]
fn five_members_that_take_turns_in_all_their_pairs_leave_work_for_the_others() {
    let mut budget = Budget::default();
    budget.renew(Timestamp(0), 1 << 24);
    let mut legs_served = |route| {
        let net = *Day::default().net(route, 1, 1, 1);
        let set = Set {
            legs: vec![(net, 0)],
            payers: Default::default(),
            lines: Vec::new(),
            is_alone: true,
        };
        std::iter::from_fn(|| budget.allows(&net).then(|| budget.charge(&set))).count()
    };
    let pairs = (0..5).flat_map(|one| (0..=one).map(move |other| (one, other)));
    let theirs: usize = pairs.map(&mut legs_served).sum();
    let anothers = legs_served((6, HOUSE));
    assert!(anothers > theirs / 70, "{anothers} legs beside {theirs}");
}
