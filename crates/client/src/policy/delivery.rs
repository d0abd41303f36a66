//! One envelope's way to its result. It always has a lead, and gets standbys in rounds.

use std::collections::BTreeMap;

use tallyrun_protocol::api::{Code, Problem, SHORTEST_HOLD_MS};

use super::{Fault, Roster};

/// A rescue takes less than this. If there is still no result, every standby may have been a liar,
/// so the envelope gets others, and again each time that its age has doubled.
const FIRST_ROUND_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub bytes: u64,
    pub max_faulty: usize,
    /// It is offered to nobody after this.
    pub expires: u64,
    /// Nor from this time on, if nobody has taken it.
    pub gives_up: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Lead,
    Standby,
}

/// The envelope's stay with one validator, and the request that is open there: at first the
/// envelope itself, and once the validator has `taken` it, a question about its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub validator: usize,
    pub role: Role,
    pub began: u64,
    pub taken: bool,
}

/// Any answer but a certified result.
#[derive(Clone, Debug)]
pub enum Reply {
    /// It has admitted the envelope to its own lane.
    Pending,
    Receipt,
    Refused(Problem),
    /// No answer, or a false or useless one. It may have the envelope all the same.
    Failed,
}

pub struct Delivery {
    terms: Terms,
    began: u64,
    /// Oldest first.
    open: Vec<Attempt>,
    /// The leads that have failed, since it last ran out of others.
    tried: Vec<usize>,
    /// The standbys that say that they have admitted it.
    rescuers: Vec<Attempt>,
    refusals: BTreeMap<usize, Problem>,
    /// Whether any validator took the envelope, or may have.
    taken: bool,
    failures: u32,
    rounds: u32,
    next_lead: Option<u64>,
    next_round: u64,
}

impl Delivery {
    pub fn new(terms: Terms, now: u64) -> Self {
        Self {
            terms,
            began: now,
            open: Vec::new(),
            tried: Vec::new(),
            rescuers: Vec::new(),
            refusals: BTreeMap::new(),
            taken: false,
            failures: 0,
            rounds: 0,
            next_lead: Some(now),
            next_round: now,
        }
    }

    /// The attempts that begin now. Call it after every reply, and at the [`deadline`](Self::deadline).
    pub fn poll(&mut self, roster: &mut Roster, now: u64) -> Vec<Attempt> {
        let before = self.open.len();
        if now > self.terms.expires || self.is_hopeless(roster, now) {
            // Unless a standby takes it after all, that is for good.
            (self.next_lead, self.next_round) = (None, now + FIRST_ROUND_MS);
            return Vec::new();
        }
        if self.next_lead.is_none() {
            self.need_lead(now);
        }
        let mut new_round = false;
        if now >= self.next_round {
            self.next_round = now + FIRST_ROUND_MS.max(now - self.began);
            new_round = self.rounds == 0 || roster.pay_for_round();
        }
        // Standbys may be out of budget, so from the third round on there is another lead as well.
        if self.next_lead.is_some_and(|at| now >= at) || new_round && self.rounds >= 2 {
            self.choose_lead(roster, now);
        }
        if new_round {
            self.rounds += 1;
            let free = |it| !self.has_refused(it) && self.open.iter().all(|at| at.validator != it);
            for validator in roster.standbys(self.terms.max_faulty, now, free) {
                self.open.push(Attempt {
                    validator,
                    role: Role::Standby,
                    began: now,
                    taken: false,
                });
            }
        }
        self.open[before..].to_vec()
    }

    pub fn deadline(&self) -> u64 {
        self.next_round.min(self.next_lead.unwrap_or(u64::MAX))
    }

    /// Returns the attempt if it goes on, with a question about the result.
    pub fn replied(
        &mut self,
        roster: &mut Roster,
        attempt: Attempt,
        reply: Reply,
        now: u64,
    ) -> Option<Attempt> {
        let place = self.open.iter().position(|open| *open == attempt)?;
        let Attempt { validator, role, began, taken } = attempt;
        tracing::trace!(validator, ?role, ?reply, "a validator replied");
        self.taken |= !matches!(reply, Reply::Refused(_));
        match reply {
            Reply::Pending | Reply::Receipt if !taken => {
                if role == Role::Standby && matches!(reply, Reply::Pending) {
                    self.rescuers.push(attempt);
                }
                self.open[place].taken = true;
                return Some(self.open[place]);
            }
            Reply::Refused(problem) => {
                let pause_ms = problem.retry_after_ms.unwrap_or(0);
                match role {
                    Role::Lead => roster.rest(validator, pause_ms, now),
                    Role::Standby => roster.rest_as_standby(validator, pause_ms, now),
                }
                if role == Role::Lead && matches!(problem.code, Code::Backlog | Code::NoQuorum) {
                    roster.limit(validator);
                }
                let prompt = began + roster.round_trip_ms(validator) + SHORTEST_HOLD_MS / 2;
                if role == Role::Lead && now > prompt {
                    roster.blame(validator, Fault::Slow, began, now);
                }
                // Those two codes say nothing of whether the envelope is acceptable.
                if !taken && !matches!(problem.code, Code::Expired | Code::HoldEnded) {
                    self.refusals.insert(validator, problem);
                }
            }
            _ => {
                roster.blame(validator, Fault::Failed, began, now);
                roster.limit(validator);
                roster.rest_as_standby(validator, FIRST_ROUND_MS, now);
            }
        }
        self.open.remove(place);
        if role == Role::Lead {
            roster.release(validator, self.terms.bytes);
            self.tried.push(validator);
            // Nobody is asked again after refusing for good, so that needs no pause.
            self.failures += u32::from(!self.has_refused(validator));
        }
        None
    }

    /// The envelope has a certified result, in a block that was made at `ordered`. Any validator can
    /// report that, so it says nothing of who did the work; the block's time does.
    pub fn certified(&self, roster: &mut Roster, ordered: u64, now: u64) {
        roster.count_result();
        let is_late = |attempt: &Attempt| ordered >= attempt.began + SHORTEST_HOLD_MS;
        for liar in self.rescuers.iter().filter(|it| !is_late(it)) {
            roster.blame(liar.validator, Fault::FalseAlarm, liar.began, now);
        }
        let Some(lead) = self.leads().next() else { return };
        // If it was late and nobody stepped in, then the whole chain was slow.
        if is_late(lead) && (!self.rescuers.is_empty() || self.leads().count() > 1) {
            roster.blame(lead.validator, Fault::Overtaken, lead.began, now);
        } else {
            roster.credit(lead.validator, lead.began);
        }
    }

    /// Whether there is nothing left to wait for, or to try.
    pub fn is_over(&self, roster: &Roster, now: u64) -> bool {
        self.open.is_empty() && self.is_hopeless(roster, now)
    }

    /// Why the envelope is refused, if an honest validator has said so and none can still order it.
    /// A standby can until it has ended its hold.
    pub fn refusal(&self, roster: &Roster) -> Option<&Problem> {
        let nobody_has_it = self.open.is_empty() && (!self.taken || self.is_turned_down(roster));
        let agreeing = |code| self.refusals.values().filter(|it| it.code == code).count();
        let commonest = self.refusals.values().max_by_key(|problem| agreeing(problem.code));
        commonest.filter(|_| nobody_has_it && self.refusals.len() > self.terms.max_faulty)
    }

    /// Must be called in the end, whatever became of the envelope.
    pub fn close(&mut self, roster: &mut Roster) {
        self.leads().for_each(|lead| roster.release(lead.validator, self.terms.bytes));
        self.open.clear();
    }

    fn choose_lead(&mut self, roster: &mut Roster, now: u64) {
        self.next_lead = None;
        let bytes = self.terms.bytes;
        let free = |it| !self.has_refused(it) && self.leads().all(|lead| lead.validator != it);
        // Those that have failed this envelope go last, or the home would be asked for ever.
        let untried = roster.lead(bytes, now, |it| free(it) && !self.tried.contains(&it));
        let lead = untried.or_else(|| roster.lead(bytes, now, free));
        if untried.is_none() {
            self.tried.clear();
        }
        if let Some(validator) = lead {
            self.open.push(Attempt { validator, role: Role::Lead, began: now, taken: false });
        } else {
            self.failures = 2.max(self.failures + 1);
            self.need_lead(now);
        }
    }

    fn need_lead(&mut self, now: u64) {
        if self.leads().next().is_none() {
            self.next_lead = Some(now + backoff_ms(self.failures));
        }
    }

    fn leads(&self) -> impl Iterator<Item = &Attempt> {
        self.open.iter().filter(|attempt| attempt.role == Role::Lead)
    }

    /// Whether the validator has refused for good.
    fn has_refused(&self, validator: usize) -> bool {
        self.refusals.get(&validator).is_some_and(|problem| problem.retry_after_ms.is_none())
    }

    /// Whether an honest validator, or every one that this client knows, has refused for good.
    fn is_turned_down(&self, roster: &Roster) -> bool {
        let firm = self.refusals.keys().filter(|&&it| self.has_refused(it)).count();
        firm > self.terms.max_faulty.min(roster.len() as usize - 1)
    }

    fn is_hopeless(&self, roster: &Roster, now: u64) -> bool {
        let unwanted = !self.taken && self.failures > 0 && self.leads().next().is_none();
        self.is_turned_down(roster) || unwanted && now >= self.terms.gives_up
    }
}

/// The pause after this many failures: none after the first, as another validator may well do
/// better, and then doubling up to 640 ms.
pub fn backoff_ms(failures: u32) -> u64 {
    failures.checked_sub(2).map_or(0, |doublings| 20 << doublings.min(5))
}
