//! Which entries a member signs when it has more than its window takes, and has had for a while.
//!
//! First come, first served would make every entry wait for as long as its caller allows, and the two sides of a
//! trade would be turned back apart. So the member works out which *part* of its entries the window can take. It signs
//! a trade if that trade's lot is below its own part and its counterparty's, as the counterparty does. The window
//! never depends on another's part, so a false one gains nothing.
//!
//! The two sides of a trade are signed seconds apart, and whatever moves a part in between parts them. So the part
//! goes by long means, and by how long results take, which all members see alike. It does not go by what the member
//! has on its way, which for a small member is mostly chance. The window and the queue take up the rest.

mod offers;
mod onset;

use tallyrun_client::{Parts, policy::Window, work_of};
use tallyrun_protocol::{
    Entry, Instruction, PartyId, Transaction,
    api::share::{Share, lot},
};

use self::{
    offers::{Kind, Offers},
    onset::Onset,
};
use crate::TurnedBack;

/// An overload has ended when everything has been signed for so long.
const LAPSE_MS: u64 = 5_000;
/// The pace is a mean of the results over this time, and the part follows its aim within the second.
const PACE_MS: f64 = 5_000.0;
const SMOOTHING_MS: f64 = 600.0;
/// A member signs more than its pace by so much for a second that results have to spare, and less for one that they are
/// late. The second figure is for the square of that, so a small error moves little and a large one is soon mended.
const GAIN: f64 = 0.08;
const SQUARE_GAIN: f64 = 0.12;
const MOST_SPARE_S: f64 = 1.5;
/// With more than this to spare, few results show only that little has been signed, and do not lower the pace.
const AT_EASE_S: f64 = 0.3;
const NEARLY_ALL: f64 = 0.9;
/// Results may be late however little is signed. The pace stays at what the smallest window carries, so that they go on
/// coming, and show when that has ended.
const LEAST_PACE: f64 = 0.25;
/// When results are early, and no validator has refused for the first time, the network may have its capacity back. The
/// pace then doubles in the second time, up to what was usual before the overload.
const UNREFUSED_MS: u64 = 2_000;
const REGAINING_MS: f64 = 1_000.0;
/// Validators still refuse for some seconds after a congestion, so with this much to spare refusals do not count.
const VERY_EARLY_S: f64 = 0.8;
/// After so long of early results, the overload may be over. The pace then doubles in the second time, whatever was usual.
const CALM_MS: f64 = 6_000.0;
const DOUBLING_MS: f64 = 2_000.0;
/// The load has fallen when it is down to this part.
const FALLEN: f64 = 0.7;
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
    onset: Onset,
    /// Nothing while the window is not in force.
    offers: Option<Offers>,
    /// When the overload has ended, unless something more is turned back.
    lasts_until: Option<u64>,
    /// The work that the network has lately carried for this member, in a millisecond.
    pace: f64,
    /// The most that it has been offered in that time, since its load last fell.
    most_offered: f64,
    /// The highest since the overload began. The window's own soon forgets what the chain could carry before.
    usual_rate: f64,
    /// For how long results have been early, with no refusal in the last [`LAPSE_MS`].
    calm_ms: f64,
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
            onset: Onset::default(),
            offers: None,
            lasts_until: None,
            pace: 0.0,
            most_offered: 0.0,
            usual_rate: 0.0,
            calm_ms: 0.0,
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
        let kind = match counterparty {
            _ if !is_rationed => Kind::Exempt,
            Some(party) => Kind::Paired(party),
            None => Kind::Alone,
        };
        if let Some(offers) = &mut self.offers {
            offers.count(kind, work_of(entries) as f64);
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
        match &mut self.offers {
            Some(offers) => offers.fade(passed_ms as f64),
            None => self.offers = Some(Offers::default()),
        }
        let offered = self.offers.as_ref().map_or(0.0, Offers::rate);
        let is_known = self.parts_at(1.0).0 < NEARLY_ALL;
        let begins = self.lasts_until.is_none()
            && self.onset.is_lasting((window, backlog), (offered, is_known), self.patience_ms, now);
        if begins {
            // What has piled up is turned back, so it need not be made up for.
            self.onset = Onset::default();
            self.pace = window.rate;
            self.usual_rate = window.usual_rate;
            self.most_offered = offered;
            self.aim = self.part_for(window.rate);
        } else if self.lasts_until.is_some() {
            self.follow_load(offered, window);
            let rate = self.rate_to_sign((window, backlog), offered, passed_ms as f64);
            let step = (passed_ms as f64 / SMOOTHING_MS).min(1.0);
            self.aim *= (self.part_for(rate) / self.aim).powf(step);
        } else {
            return false;
        }
        // The window has some slack, so a member that has nearly all carried goes on signing all until entries wait.
        if self.part() == Share::WHOLE
            && self.pace > NEARLY_ALL * offered
            && 2 * backlog.longest_wait_ms <= self.patience_ms
        {
            self.aim = 1.0;
        }
        self.step(now);
        let is_refused = window.unrefused_ms < LAPSE_MS;
        if begins || self.part() < Share::WHOLE || self.part_alone < 1.0 && is_refused {
            self.lasts_until = Some(now + LAPSE_MS);
        }
        if self.lasts_until.take_if(|until| now >= *until).is_some() {
            self.part_alone = 1.0;
        }
        begins
    }

    /// A member that has yielded much to others would creep back for a minute after they have gone. So when its own load
    /// falls, it tries its usual part of the chain again.
    fn follow_load(&mut self, offered: f64, window: Window) {
        if offered < FALLEN * self.most_offered {
            self.most_offered = offered;
            self.pace = self.pace.max(window.usual_rate);
        }
        self.most_offered = self.most_offered.max(offered);
    }

    /// Brings the pace up to date too.
    fn rate_to_sign(
        &mut self,
        (window, backlog): (Window, Backlog),
        offered: f64,
        passed_ms: f64,
    ) -> f64 {
        let standing_ms = self.patience_ms.saturating_sub(RESERVE_MS) as f64;
        let spare_ms = window.spare_ms + standing_ms - backlog.longest_wait_ms as f64;
        let spare_s = (spare_ms / 1e3).clamp(-MOST_SPARE_S, MOST_SPARE_S);
        if spare_s < AT_EASE_S || window.rate > self.pace {
            self.pace += (window.rate - self.pace) * (passed_ms / PACE_MS).min(1.0);
        }
        self.usual_rate = self.usual_rate.max(window.usual_rate);
        let early_s = if window.unrefused_ms < UNREFUSED_MS { VERY_EARLY_S } else { AT_EASE_S };
        if spare_s >= early_s {
            let doubled = self.pace * (passed_ms / REGAINING_MS).exp2();
            self.pace = self.pace.max(doubled.min(self.usual_rate));
        }
        let is_calm = spare_s >= AT_EASE_S && window.unrefused_ms >= LAPSE_MS;
        self.calm_ms = if is_calm { self.calm_ms + passed_ms } else { 0.0 };
        if self.calm_ms > CALM_MS && self.pace < offered {
            self.pace *= (passed_ms / DOUBLING_MS).exp2();
        }
        self.pace = self.pace.max(LEAST_PACE);
        self.pace * ((GAIN + SQUARE_GAIN * spare_s.abs()) * spare_s).exp()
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
        let Some(Offers { paired, alone, .. }) = &self.offers else { return (own, own) };
        let offered = paired.values().sum::<f64>();
        let of = |(&party, work): (&PartyId, &f64)| work * own.min(fraction(self.part_of(party)));
        let signed = paired.iter().map(of).sum::<f64>();
        let of_paired = if offered > 0.0 { signed / offered } else { own };
        (of_paired, own - (own * offered - signed) / offered.max(*alone).max(1.0))
    }

    /// The part at which what has lately been offered comes to this rate.
    fn part_for(&self, rate: f64) -> f64 {
        let Some(offers) = &self.offers else { return 1.0 };
        let (allowed, offered) = (rate * offers.memory_ms, offers.paired.values().sum::<f64>());
        let (mut low, mut high) = (0.0, 1.0);
        for _ in 0..u16::BITS {
            let middle = f64::midpoint(low, high);
            let (paired, alone) = self.parts_at(middle);
            let fits = paired * offered + alone * offers.alone + offers.exempt <= allowed;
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
