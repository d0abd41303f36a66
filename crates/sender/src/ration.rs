//! Which entries a member signs when it has more than its window takes, and has had for a while.
//!
//! First come, first served would make every entry wait for as long as its caller allows, and the two sides of a
//! trade would be turned back apart. So the member works out which *part* of its entries the window can take. It signs
//! a trade if that trade's lot is below its own part and its counterparty's, as the counterparty does. The window
//! never depends on another's part, so a false one gains nothing.

use std::collections::{BTreeMap, VecDeque};

use tallyrun_client::{Parts, policy::Window, work_of};
use tallyrun_protocol::{
    Entry, Instruction, PartyId, Transaction,
    api::share::{Share, lot},
};

use crate::TurnedBack;

/// An overload lasts if for so long results have come, entries have waited, and the backlog has not shrunk.
const LASTING_MS: u64 = 3_000;
const NEAR_PEAK: f64 = 0.95;
const FRESH_MS: u64 = 250;
/// It has ended when everything has been signed for so long.
const LAPSE_MS: u64 = 5_000;
/// The part must hardly change between the two sides of a trade. So offers are means over the first time, the
/// backlog is brought to the window within the second, and the part follows within the third.
const MEMORY_MS: f64 = 2_500.0;
const CLOSING_MS: f64 = 2_000.0;
const SMOOTHING_MS: f64 = 600.0;
/// Each change is signed, passed on and verified by all, so it is no sooner and no smaller than this.
const STEP_MS: u64 = 500;
const LEAST_STEP: f64 = 0.02;
/// So much of a caller's patience is left for the waves in which results come. The rest may be a standing queue.
const RESERVE_MS: u64 = 1_000;

/// The entries that wait unsigned.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub work: u64,
    pub longest_wait_ms: u64,
}

pub(crate) struct Ration {
    patience_ms: u64,
    /// All that has had no result, at each time since entries began to wait.
    backlogs: VecDeque<(u64, f64)>,
    /// Fading sums of the work that was offered for each counterparty, for none, and that is not rationed.
    paired: BTreeMap<PartyId, f64>,
    alone: f64,
    exempt: f64,
    memory_ms: f64,
    is_measuring: bool,
    /// When the overload has ended, unless something more is turned back.
    lasts_until: Option<u64>,
    /// From 0 to 1.
    aim: f64,
    /// What is in force, and since when.
    part: (u16, u64),
    /// The same for entries without a counterparty, and how far the next of them is from its turn.
    part_alone: f64,
    dealt: f64,
    pub others: Parts,
    pub has_traded: bool,
}

impl Ration {
    pub(crate) fn new(patience_ms: u64) -> Self {
        Self {
            patience_ms,
            backlogs: VecDeque::new(),
            paired: BTreeMap::new(),
            alone: 0.0,
            exempt: 0.0,
            memory_ms: 0.0,
            is_measuring: false,
            lasts_until: None,
            aim: 1.0,
            part: (Share::WHOLE, 0),
            part_alone: 1.0,
            dealt: 0.0,
            others: Parts::new(),
            has_traded: false,
        }
    }

    pub(crate) fn part(&self) -> u16 {
        self.part.0
    }

    /// How long an entry may wait, if the overload is a lasting one.
    pub(crate) fn longest_wait_ms(&self) -> Option<u64> {
        self.lasts_until.map(|_| self.patience_ms)
    }

    /// Call it once for each group.
    pub(crate) fn count(&mut self, entries: &[Entry], is_rationed: bool) {
        let counterparty = first_side(entries).map(|side| side.counterparty);
        self.has_traded |= counterparty.is_some();
        if self.is_measuring {
            let sum = match counterparty {
                _ if !is_rationed => &mut self.exempt,
                Some(party) => self.paired.entry(party).or_default(),
                None => &mut self.alone,
            };
            *sum += work_of(entries) as f64;
        }
    }

    /// A group goes by the first trade in it.
    pub(crate) fn choose(&mut self, entries: &[Entry]) -> Result<(), TurnedBack> {
        if self.lasts_until.is_none() && self.others.is_empty() {
            return Ok(());
        }
        let Some(side) = first_side(entries) else {
            self.dealt = self.dealt.fract() + self.part_alone;
            return if self.dealt >= 1.0 { Ok(()) } else { Err(TurnedBack::Overload) };
        };
        match lot(&side.trade) {
            lot if lot >= self.part() => Err(TurnedBack::Overload),
            lot if lot >= self.part_of(side.counterparty) => {
                Err(TurnedBack::Counterparty(side.counterparty))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the overload has just turned out to last.
    pub(crate) fn follow(
        &mut self,
        window: Option<Window>,
        backlog: Backlog,
        passed_ms: u64,
        now: u64,
    ) -> bool {
        let Some(window) = window else {
            *self = Self { has_traded: self.has_traded, ..Self::new(self.patience_ms) };
            return false;
        };
        self.fade(passed_ms as f64);
        let begins = self.lasts_until.is_none() && self.is_lasting(window, backlog, now);
        if begins {
            // What has piled up is turned back, so it need not be made up for.
            self.aim = self.part_for(window.rate);
        } else if self.lasts_until.is_some() {
            let standing = window.rate * self.patience_ms.saturating_sub(RESERVE_MS) as f64;
            let room = window.size + standing - window.pending - backlog.work as f64;
            let rate = (window.rate + room / CLOSING_MS).max(window.rate / 2.0);
            let step = (passed_ms as f64 / SMOOTHING_MS).min(1.0);
            self.aim *= (self.part_for(rate) / self.aim).powf(step);
        } else {
            return false;
        }
        self.step(now);
        if begins || self.part() < Share::WHOLE || self.part_alone < 1.0 && window.is_refused {
            self.lasts_until = Some(now + LAPSE_MS);
        }
        if self.lasts_until.take_if(|until| now >= *until).is_some() {
            self.part_alone = 1.0;
        }
        begins
    }

    fn fade(&mut self, passed_ms: f64) {
        if std::mem::replace(&mut self.is_measuring, true) {
            let kept = (-passed_ms / MEMORY_MS).exp();
            self.memory_ms = (self.memory_ms + passed_ms) * kept;
            self.alone *= kept;
            self.exempt *= kept;
            self.paired.retain(|_, sum| {
                *sum *= kept;
                *sum >= 1.0
            });
        }
    }

    /// A burst and an outage leave a backlog too, but that shrinks.
    fn is_lasting(&mut self, window: Window, backlog: Backlog, now: u64) -> bool {
        if window.silence_ms > LAPSE_MS || backlog.work == 0 {
            self.backlogs.clear();
            return false;
        }
        // Results come in lumps, so backlogs are compared just after one.
        if window.silence_ms > FRESH_MS {
            return false;
        }
        let all = window.pending + backlog.work as f64;
        self.backlogs.push_back((now, all));
        while self.backlogs.get(1).is_some_and(|&(then, _)| then + LASTING_MS <= now) {
            self.backlogs.pop_front();
        }
        let peak = self.backlogs.iter().map(|&(_, all)| all).fold(0.0, f64::max);
        let has_not_shrunk = self.backlogs[0].0 + LASTING_MS <= now && all >= NEAR_PEAK * peak;
        has_not_shrunk && backlog.longest_wait_ms > self.patience_ms
    }

    /// Puts the aim into force.
    fn step(&mut self, now: u64) {
        let (part, since) = (fraction(self.part()), self.part.1);
        let is_all = self.aim > 1.0 - LEAST_STEP;
        let is_far = if is_all { part < 1.0 } else { (self.aim / part - 1.0).abs() > LEAST_STEP };
        if is_far && now >= since + STEP_MS {
            let aim = if is_all { 1.0 } else { self.aim };
            self.part = (((aim * f64::from(Share::WHOLE)) as u16).max(1), now);
        }
        self.part_alone = self.parts_at(fraction(self.part())).1;
    }

    /// Which parts of the instructions, and of the other entries, are signed at this part of its own.
    ///
    /// Payments would crowd out trades if they did not share the fate of those. But counterparties never cost the
    /// member more of its payments than of its trades with them.
    fn parts_at(&self, own: f64) -> (f64, f64) {
        let offered = self.paired.values().sum::<f64>();
        let of = |(&party, work): (&PartyId, &f64)| work * own.min(fraction(self.part_of(party)));
        let signed = self.paired.iter().map(of).sum::<f64>();
        let paired = if offered > 0.0 { signed / offered } else { own };
        (paired, own - (own * offered - signed) / offered.max(self.alone).max(1.0))
    }

    /// The part at which what has lately been offered comes to this rate.
    fn part_for(&self, rate: f64) -> f64 {
        let (allowed, offered) = (rate * self.memory_ms, self.paired.values().sum::<f64>());
        let (mut low, mut high) = (0.0, 1.0);
        for _ in 0..u16::BITS {
            let middle = f64::midpoint(low, high);
            let (paired, alone) = self.parts_at(middle);
            let fits = paired * offered + alone * self.alone + self.exempt <= allowed;
            *if fits { &mut low } else { &mut high } = middle;
        }
        high
    }

    fn part_of(&self, party: PartyId) -> u16 {
        self.others.get(&party).copied().unwrap_or(Share::WHOLE)
    }
}

fn fraction(part: u16) -> f64 {
    f64::from(part) / f64::from(Share::WHOLE)
}

/// Whether the entries only bring new business. A cancellation, a freeze or a new key must never lose a lottery.
pub(crate) fn is_rationed(entries: &[Entry]) -> bool {
    use Transaction::{Book, Instruct, InstructDated, Once, Sweep, Trade, Transfer};
    entries.iter().all(|entry| {
        matches!(
            entry.transaction,
            Transfer { .. }
                | Trade { .. }
                | Sweep { .. }
                | Instruct(_)
                | InstructDated(_)
                | Book(_)
                | Once(_)
        )
    })
}

fn first_side(entries: &[Entry]) -> Option<&Instruction> {
    entries.iter().find_map(|entry| Some(entry.transaction.instruction()?.0))
}
