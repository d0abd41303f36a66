//! Two settlers that restart, lag and are lied to, and whose plans commit late, out of order and twice.
//!
//! The judge shares no code with the rule. After each block it asks that no `settle` has created or raised a
//! member's debt. Only a plan that is older than a new loss may raise it, and only by that loss.

use tallyrun_client::policy::{Page, Tally, Vote};

use super::*;
use crate::worth::Valuer;

const SEEDS: u64 = 2_000;
const STEPS: usize = 80;

struct Block {
    checkpoint: Checkpoint,
    notices: Vec<Notice>,
    /// Whether more nets wait for their turn to fall due.
    is_full: bool,
    due: BTreeMap<Digest, Obligation>,
}

impl Block {
    fn notices(&self) -> impl Iterator<Item = Notice> {
        let filler = notice(
            Change::Lapsed,
            Obligation { id: Digest::ZERO, ..*Day::default().net((0, 1), 1, 1, 1) },
        );
        let fillers =
            std::iter::repeat_n(filler, usize::from(self.is_full) * Obligation::TURNS_PER_BLOCK);
        self.notices.iter().cloned().chain(fillers)
    }
}

/// A member, and whether it is the one that owes, or else the house owes it.
type Debtor = (PartyId, bool);

#[derive(Default)]
struct Judge {
    /// The lopsided nets of the dates that are complete, each with its price or else 0.
    lopsided: BTreeMap<Digest, f64>,
    debts: BTreeMap<Debtor, Debt>,
}

#[derive(Default)]
struct Debt {
    amount: f64,
    ceiling: f64,
    /// The last block in which it rose other than by a `settle`, or in which a plan from before that settled.
    disturbed: Height,
    legs: f64,
}

impl Judge {
    fn value(&mut self, date: &[Obligation]) {
        let is_exchange = |net: &Obligation| net.quantity * net.cash > 0;
        for net in date {
            let mut votes = BTreeMap::new();
            for other in date.iter().filter(|it| it.asset == net.asset && is_exchange(it)) {
                votes.entry(other.low.member).or_insert(other.cash as f64 / other.quantity as f64);
            }
            let mut prices = Vec::from_iter(votes.into_values());
            prices.sort_by(f64::total_cmp);
            let price = if prices.len() >= 5 { prices[prices.len() / 2] } else { 0.0 };
            let (gets, gives) = (net.cash as f64, net.quantity as f64 * price);
            let is_fair = (gets - gives).abs() < 0.1 * gets.abs().max(gives.abs());
            if !is_fair && (price > 0.0 || !is_exchange(net)) {
                self.lopsided.insert(net.id, price);
            }
        }
    }

    /// Says whether the block has kept the promise.
    fn allows(&mut self, block: &Block, settled: Option<&Plan>) -> bool {
        let height = block.checkpoint.height;
        let mut is_kept = true;
        for (member, owes) in (0..HOUSE).flat_map(|id| [(PartyId(id), true), (PartyId(id), false)])
        {
            let value = |net: &Obligation| {
                Some(net.cash as f64 - net.quantity as f64 * self.lopsided.get(&net.id)?)
            };
            let gains: f64 =
                block.due.values().filter(|net| net.low.member == member).filter_map(value).sum();
            let debt = self.debts.entry((member, owes)).or_default();
            let before = std::mem::replace(&mut debt.amount, if owes { -gains } else { gains });
            let Some(plan) = settled else {
                debt.ceiling = (debt.ceiling + debt.amount - before).max(0.0);
                if debt.amount > before {
                    debt.disturbed = height;
                }
                continue;
            };
            debt.legs +=
                plan.set.legs.iter().filter(|leg| leg.0.low.member == member).count() as f64;
            let mut most = debt.ceiling.min(before.max(0.0));
            if plan.made_at < debt.disturbed {
                debt.disturbed = height;
                most = debt.ceiling;
            }
            is_kept &= debt.amount <= most + debt.legs;
        }
        is_kept
    }
}

struct Plan {
    set: Set,
    made_at: Height,
}

struct World {
    dice: ChaCha8Rng,
    day: Day,
    blocks: Vec<Block>,
    judge: Judge,
    is_broken: bool,
    /// The nets of a date that has begun to fall due.
    waiting: Vec<Obligation>,
    /// The lowest block that validators hold.
    oldest: usize,
    plans: Vec<Plan>,
    stale_sets_settled: usize,
}

impl World {
    fn new(seed: u64) -> Self {
        let genesis = Block {
            checkpoint: Checkpoint::default(),
            notices: Vec::new(),
            is_full: false,
            due: BTreeMap::new(),
        };
        Self {
            dice: ChaCha8Rng::seed_from_u64(seed),
            day: Day::default(),
            blocks: vec![genesis],
            judge: Judge::default(),
            is_broken: false,
            waiting: Vec::new(),
            oldest: 1,
            plans: Vec::new(),
            stale_sets_settled: 0,
        }
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.dice.random_range(0..among.len())]
    }

    fn any_net(&mut self) -> Option<Digest> {
        self.day.due.keys().choose(&mut self.dice).copied()
    }

    /// A block's time is its height. Each set has a block of its own, so `obligation_taken` never helps.
    fn commit(&mut self, settled: Option<&Plan>) {
        let height = self.blocks.len() as u64;
        let block = Block {
            checkpoint: Checkpoint {
                height: Height(height),
                time: Timestamp(height),
                ..Checkpoint::default()
            },
            notices: changes(&self.blocks.last().unwrap().due, &self.day.due),
            is_full: !self.waiting.is_empty(),
            due: self.day.due.clone(),
        };
        self.is_broken |= !self.judge.allows(&block, settled);
        self.blocks.push(block);
    }

    fn fund(&mut self, account: u64, asset: u64) {
        let some = self.dice.random_range(0..40);
        let amount = self.pick(&[0, some, 999, 999, 999]) * if asset == 0 { 10_000 } else { 1 };
        self.day.balances.insert((account, asset), amount);
    }

    /// Security 1 has a price of about 10,000, and security 2 has too few counterparties for one.
    fn begin_a_date(&mut self) {
        let mut date = Day::default();
        for member in 2..8 {
            let quantity = self.pick(&[-1, 1]) * self.dice.random_range(1..=40);
            date.net(
                (member, HOUSE),
                1,
                quantity,
                quantity * self.dice.random_range(9_900..=10_100),
            );
        }
        for _ in 0..self.dice.random_range(2..=7) {
            let (shares, any) =
                (self.dice.random_range(-20..=20), self.dice.random_range(1..400_000));
            let cash = self.pick(&[-1, 1]) * self.pick(&[100_000, 200_000, any]);
            let (asset, quantity) = self.pick(&[(1, 0), (1, shares), (2, shares)]);
            date.net((self.pick(&[1, 1, 2]), HOUSE), asset, quantity, cash);
        }
        let settle_at = Timestamp(self.blocks.len() as u64);
        for net in date.due.into_values() {
            let id = Digest::of("test", &self.dice.random::<u64>());
            self.waiting.push(Obligation { id, settle_at, due_since: Some(settle_at), ..net });
        }
        let spans_blocks = self.dice.random_bool(0.05);
        self.fall_due(if spans_blocks { self.waiting.len() / 2 } else { 0 });
    }

    fn fall_due(&mut self, but_for: usize) {
        let date = self.waiting[0].settle_at;
        self.day.due.extend(self.waiting.drain(but_for..).map(|net| (net.id, net)));
        if self.waiting.is_empty() {
            let nets = self.day.due.values().filter(|net| net.settle_at == date);
            self.judge.value(&Vec::from_iter(nets.copied()));
        }
        self.commit(None);
    }

    fn disturb(&mut self) {
        let (account, asset) = (self.dice.random_range(1..=HOUSE), self.dice.random_range(0..3));
        self.fund(account, asset);
        match (self.dice.random_range(0..100), self.any_net()) {
            (0..40, _) if !self.waiting.is_empty() => self.fall_due(0),
            (0..4, _) => self.begin_a_date(),
            (4..6, Some(waived)) => {
                self.day.due.remove(&waived);
                self.commit(None);
            }
            (6..12, Some(id)) => {
                let mark = self.pick(&[Mark::None, Mark::Stopped]);
                self.day.due.get_mut(&id).unwrap().low.mark = mark;
                self.commit(None);
            }
            (12..14, _) => self.oldest = self.dice.random_range(self.oldest..=self.blocks.len()),
            _ => {}
        }
    }

    fn execute(&mut self, plan: &Plan) {
        let is_early =
            |net: &Obligation| self.waiting.iter().any(|it| it.settle_at == net.settle_at);
        self.is_broken |= plan.set.legs.iter().any(|leg| is_early(&leg.0));
        let is_stale = self.blocks[plan.made_at.0 as usize].due != self.day.due;
        if self.day.try_to_execute(&plan.set).is_some() {
            self.stale_sets_settled += usize::from(is_stale);
            self.commit(Some(plan));
        }
    }

    /// Each entry may be on another page, and so of another height. Validator 0 lies.
    fn list(&mut self, validator: usize, began: usize) -> BTreeMap<Digest, Obligation> {
        let mut listed = BTreeMap::new();
        for &id in self.blocks[began].due.keys() {
            let page = &self.blocks[self.dice.random_range(began..self.blocks.len())];
            listed.extend(page.due.get(&id).map(|&net| (id, net)));
        }
        if validator == 0
            && let Some(net) = self.any_net().and_then(|id| listed.remove(&id))
        {
            let id = self.pick(&[None, Some(net.id), Some(Digest::of("test", &net.id))]);
            listed.extend(
                id.map(|id| (id, Obligation { id, quantity: 0, cash: -3 * net.cash, ..net })),
            );
        }
        listed
    }

    fn start_a_settler(&mut self) -> View {
        let began = self.blocks.len().saturating_sub(self.dice.random_range(1..=3));
        let mut votes = Vec::<Vote<_, _>>::new();
        let agreed = loop {
            let validator = self.dice.random_range(0..4);
            let page = Page::whole(self.list(validator, began));
            votes.retain(|vote| vote.validator != validator);
            votes.push(Vote { validator, seat: Some(ValidatorId(validator as u16)), page });
            if let Some(agreed) = (Tally { seats: 2, addresses: 2 }).count(&votes) {
                break agreed.entries;
            }
        };
        let mut view =
            View::after(&self.blocks[began].checkpoint, agreed.into_iter().map(|it| it.1));
        self.follow(&mut view, self.blocks.len());
        view
    }

    fn follow(&self, view: &mut View, blocks: usize) {
        for block in self.blocks.iter().skip(view.height.0 as usize + 1).take(blocks) {
            view.observe(&block.checkpoint, std::iter::empty(), block.notices());
        }
    }

    fn read_the_history(&self, view: &mut View) {
        if view.unvalued_dates().iter().all(|date| date.0 < self.oldest as u64) {
            return;
        }
        let mut valuer = Valuer::after(self.blocks[self.oldest - 1].checkpoint.time);
        for block in &self.blocks[self.oldest..] {
            block.notices().for_each(|notice| valuer.note(&notice));
            view.value(valuer.end_block(block.checkpoint.time));
        }
    }

    fn plan(&mut self, view: &mut View) {
        self.day.show_balances(view, 0..=HOUSE);
        let mut tactic = Tactic::of_pass(self.dice.random_range(0..60), self.pick(&[0, 1]), 1);
        tactic.rations = self.dice.random();
        let mut setbacks = Setbacks::default();
        if self.dice.random_bool(0.2) {
            let spoilt = Set { legs: Vec::new(), payers: Default::default(), is_alone: false };
            setbacks.note(
                &spoilt,
                Cause::Culprits([PartyId(1)].into_iter().collect()),
                Instant::now(),
            );
        }
        let mut pass = Pass::new(view, tactic, std::iter::empty(), is_not_stopped);
        for parcel in
            pass.round(view, &setbacks, &Claims::default(), &mut ample_budget(), usize::MAX)
        {
            // The legs and the later sets come in an order of the planner's own dice.
            let mut sets = parcel.sets;
            sets.sort_by_key(|set| set.legs.iter().map(|leg| leg.0.id).min());
            self.plans.extend(sets.into_iter().map(|set| Plan { set, made_at: view.height }));
        }
    }

    fn run(&mut self) {
        (1..=HOUSE).for_each(|account| (0..3).for_each(|asset| self.fund(account, asset)));
        let mut views = [self.start_a_settler(), self.start_a_settler()];
        self.begin_a_date();
        for _ in 0..STEPS {
            self.disturb();
            let view = &mut views[self.dice.random_range(0..2)];
            if self.dice.random_bool(0.1) {
                *view = self.start_a_settler();
            }
            let blocks = self.pick(&[0, 1, 2, usize::MAX]);
            self.follow(view, blocks);
            if self.dice.random_bool(0.5) {
                self.read_the_history(view);
            }
            self.plan(view);
            while !self.plans.is_empty() && self.dice.random_bool(0.5) {
                let plan = self.plans.swap_remove(self.dice.random_range(0..self.plans.len()));
                self.execute(&plan);
                self.plans.extend(self.dice.random_bool(0.5).then_some(plan));
            }
        }
    }

    /// With all funds there and no stop, a new settler must leave nothing.
    fn finish(&mut self) {
        if !self.waiting.is_empty() {
            self.fall_due(0);
        }
        self.day.balances.values_mut().for_each(|balance| *balance = 1 << 40);
        self.day.due.values_mut().for_each(|net| net.low.mark = Mark::None);
        self.plans.clear();
        let mut view = self.start_a_settler();
        self.commit(None);
        self.follow(&mut view, usize::MAX);
        self.read_the_history(&mut view);
        self.plan(&mut view);
        std::mem::take(&mut self.plans).iter().for_each(|plan| self.execute(plan));
    }
}

#[test]
fn no_restart_rival_stale_plan_or_lying_list_lets_a_debt_arise() {
    let (mut broken, mut stuck, mut stale_sets) = (Vec::new(), Vec::new(), 0);
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        world.run();
        world.finish();
        broken.extend(world.is_broken.then_some(seed));
        stuck.extend((!world.day.due.is_empty()).then_some(seed));
        stale_sets += world.stale_sets_settled;
    }
    assert!(broken.is_empty(), "{} seeds break it, such as {}", broken.len(), broken[0]);
    assert!(stuck.is_empty(), "{} seeds leave funded nets, such as {}", stuck.len(), stuck[0]);
    assert!(stale_sets > SEEDS as usize, "only {stale_sets} stale sets have settled");
}
