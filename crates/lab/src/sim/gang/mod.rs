//! The adversary at work: it holds the liars' keys, carries every message, and follows a strategy.
//!
//! Each liar runs the honest core, whose messages are the raw material for lies. The liars hear
//! everything at once, and unless a rule says otherwise are heard at once. A message between honest
//! validators arrives unchanged within Δ, at a time of the adversary's choosing.

mod edit;
mod forger;
pub(crate) mod strategy;
pub(crate) mod value;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    mem::{self, Discriminant},
    rc::Rc,
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use tallyrun_consensus::{Message, Status};
use tallyrun_protocol::{Block, Committee, ValidatorId, View, codec};

use super::{Dice, cast::Cast, time::START};
use edit::Setting;
pub(crate) use forger::view_of;
use forger::{Keys, Memory};
use strategy::{Act, Forgery, Rule, Strategy, Timing, When, Who};
use value::Value;

/// How many blocks, and messages of each kind, an edit can look back on.
pub(crate) const HISTORY: usize = 8;
/// How fast each liar can forge, which is what the simulator's own hashing can bear.
const FORGED_BYTES_PER_MS: u64 = 2 << 10;
const FORGED_BYTES_AT_ONCE: u64 = 2 << 20;

pub(super) struct Delivery {
    pub from: ValidatorId,
    pub to: ValidatorId,
    pub after_ms: u64,
    pub repeats: usize,
    pub message: Rc<Message>,
}

pub(super) struct Gang {
    strategy: Rc<Strategy>,
    delta_ms: u64,
    /// When the rules came into force.
    began_ms: Option<u64>,
    committee: Arc<Committee>,
    honest: Vec<ValidatorId>,
    liars: Vec<Keys>,
    /// Apart from the world's, so that a change of strategy leaves the load as it was.
    dice: Dice,
    link_delays_ms: Vec<Vec<u64>>,

    leaders: HashMap<View, ValidatorId>,
    memory: Memory,
    blocks: VecDeque<Block>,
    names: HashMap<Discriminant<Message>, &'static str>,
    /// The latest messages of each kind, the last first.
    latest: BTreeMap<&'static str, VecDeque<Rc<Message>>>,

    /// The rules, by their places, that have invented something in a view.
    invented: HashSet<(usize, View)>,
    /// Who was given a forgery in place of the block of a view.
    misled: HashSet<(View, ValidatorId)>,
    forgers: BTreeSet<ValidatorId>,
    forged_bytes: u64,
}

/// A message on its way out of a core.
struct Sending<'a> {
    now_ms: u64,
    from: ValidatorId,
    view: View,
    kind: &'static str,
    message: &'a Rc<Message>,
}

impl Gang {
    /// The specimens let it invent kinds of message that nobody has sent yet.
    pub(super) fn new(
        cast: &Cast,
        strategy: &Strategy,
        delta_ms: u64,
        specimens: &[Message],
    ) -> Self {
        let (committee, faulty) = (cast.committee.clone(), cast.faulty());
        let keys = |&me: &ValidatorId| Keys {
            me,
            identity: cast.keys(me).identity.clone(),
            scheme: cast.scheme(me),
        };
        let mut dice = match strategy.timing {
            Timing::Uneven(seed) => Dice::seed_from_u64(seed.into()),
            Timing::Even(_) | Timing::Erratic => Dice::seed_from_u64(0),
        };
        let mut row = |_| committee.validators().map(|_| dice.random_range(1..=delta_ms)).collect();
        let link_delays_ms = committee.validators().map(&mut row).collect();
        let mut gang = Self {
            strategy: Rc::new(strategy.clone()),
            delta_ms,
            began_ms: None,
            honest: committee.validators().filter(|id| !faulty.contains(id)).collect(),
            liars: faulty.iter().map(keys).collect(),
            committee,
            dice,
            link_delays_ms,
            leaders: HashMap::new(),
            memory: Memory::default(),
            blocks: VecDeque::new(),
            names: HashMap::new(),
            latest: BTreeMap::new(),
            invented: HashSet::new(),
            misled: HashSet::new(),
            forgers: BTreeSet::new(),
            forged_bytes: 0,
        };
        for specimen in specimens {
            gang.file(&Rc::new(specimen.clone()));
        }
        gang
    }

    pub(super) fn begin(&mut self, now_ms: u64) {
        self.began_ms = Some(now_ms);
    }

    /// Whether this validator has sent anything that an honest one would not.
    pub(super) fn has_forged(&self, validator: ValidatorId) -> bool {
        self.forgers.contains(&validator)
    }

    pub(super) fn refuses_envelopes(&self, validator: ValidatorId) -> bool {
        self.strategy.idle && self.is_liar(validator)
    }

    pub(super) fn latest_messages(&self) -> impl Iterator<Item = &Message> {
        self.latest.values().flatten().map(|message| &**message)
    }

    /// What comes of a message that a core with this status wants to send.
    pub(super) fn carry(
        &mut self,
        now_ms: u64,
        (from, status): (ValidatorId, &Status),
        to: &[ValidatorId],
        message: &Rc<Message>,
    ) -> Vec<Delivery> {
        self.leaders.extend((status.view.0..).map(View).zip(status.leaders.iter().copied()));
        self.memory.note_genuine(message);
        self.note_block(message);
        let (view, kind) = (view_of(message).unwrap_or(status.view), self.file(message));
        let sending = Sending { now_ms, from, view, kind, message };
        let genuine = |&to| {
            let after_ms = self.usual_delay_ms(from, to);
            Delivery { from, to, after_ms, repeats: 0, message: message.clone() }
        };
        let mut genuine = Vec::from_iter(to.iter().map(genuine));
        let (mut forged, strategy) = (Vec::new(), self.strategy.clone());
        for (place, rule) in strategy.rules.iter().enumerate() {
            if self.applies(rule, &sending) {
                forged.extend(self.follow(place, rule, &sending, &mut genuine));
            }
        }
        self.redirect_votes(&sending, &mut genuine);
        genuine.into_iter().chain(forged).collect()
    }

    /// Changes the genuine deliveries as the rule says, and returns its forgeries.
    fn follow(
        &mut self,
        place: usize,
        rule: &Rule,
        sending: &Sending,
        genuine: &mut Vec<Delivery>,
    ) -> Vec<Delivery> {
        let &Sending { from, view, message, .. } = sending;
        let audience = self.committee.validators().filter(|&id| self.includes(rule.to, view, id));
        let audience = Vec::from_iter(audience);
        let is_hit = |it: &Delivery| audience.contains(&it.to) && self.honest.contains(&it.to);
        let deliver = |from, forgery: &Forgery, to: &[ValidatorId], message: Rc<Message>| {
            let (after_ms, repeats) = (forgery.after_ms.max(1), forgery.repeats);
            let one = |&to| Delivery { from, to, after_ms, repeats, message: message.clone() };
            Vec::from_iter(to.iter().filter(|&&to| to != from).map(one))
        };
        match &rule.act {
            &Act::Delay(ms) => {
                let most_ms = if self.is_liar(from) { u64::MAX } else { self.delta_ms };
                let hit = genuine.iter_mut().filter(|delivery| is_hit(delivery));
                hit.for_each(|delivery| delivery.after_ms = ms.clamp(1, most_ms));
            }
            Act::Invent(kind, forgery) if self.invented.insert((place, view)) => {
                let Some(latest) = self.latest.get(&**kind).map(|all| all[0].clone()) else {
                    return Vec::new();
                };
                let liars = Vec::from_iter(self.liars.iter().map(|liar| liar.me));
                let invent = |from| {
                    let sending =
                        Sending { from, kind: self.name(&latest), message: &latest, ..*sending };
                    Some(deliver(from, forgery, &audience, self.forge(forgery, &sending)?))
                };
                return liars.into_iter().filter_map(invent).flatten().collect();
            }
            Act::Withhold if self.is_liar(from) => genuine.retain(|delivery| !is_hit(delivery)),
            Act::Double(forgery) if self.is_liar(from) => {
                let forged = self.forge(forgery, sending);
                return forged.map_or(Vec::new(), |it| deliver(from, forgery, &audience, it));
            }
            Act::Replace(forgery) if self.is_liar(from) => {
                let misled =
                    Vec::from_iter(genuine.extract_if(.., |it| is_hit(it)).map(|it| it.to));
                let Some(forged) = self.forge(forgery, sending) else { return Vec::new() };
                self.memory.note_stand_in(message, &forged);
                if matches!(*forged, Message::Proposal(_)) {
                    self.misled.extend(misled.iter().map(|&to| (view, to)));
                }
                return deliver(from, forgery, &misled, forged);
            }
            _ => {}
        }
        Vec::new()
    }

    /// Absent if the liars have no bandwidth left, or no link would take the result.
    fn forge(&mut self, forgery: &Forgery, sending: &Sending) -> Option<Rc<Message>> {
        let &Sending { now_ms, from, view, kind, message } = sending;
        let allowed = FORGED_BYTES_AT_ONCE + (now_ms - self.began_ms?) * FORGED_BYTES_PER_MS;
        if self.forged_bytes > allowed * self.liars.len() as u64 {
            return None;
        }
        let setting = Setting {
            sender: from,
            honest: &self.honest,
            view,
            wall_ms: (START + now_ms).0,
            blocks: &self.blocks,
            earlier: &self.latest[kind],
        };
        let mut value = Value::of(&**message);
        forgery.edits.iter().for_each(|edit| edit.apply(&mut value, &setting));
        let mut forged = value.decode()?;
        let bytes = codec::encoded_len(&forged);
        self.forged_bytes += (bytes * (1 + forgery.repeats)) as u64;
        if bytes * (1 + forgery.repeats) > Message::max_bytes(self.committee.size()) {
            return None;
        }
        if forgery.mended {
            self.memory.mend(&self.committee, from, &mut forged);
        }
        if forgery.signed {
            self.keys(from).sign(&self.committee, &mut forged);
        }
        self.forgers.insert(from);
        self.note_block(&forged);
        Some(Rc::new(forged))
    }

    /// The liars back a forged block before those who were given it.
    fn redirect_votes(&mut self, sending: &Sending, genuine: &mut [Delivery]) {
        let &Sending { from, view, message, .. } = sending;
        let Some(mut vote) = self.memory.redirected_vote(message).filter(|_| self.is_liar(from))
        else {
            return;
        };
        self.keys(from).sign(&self.committee, &mut vote);
        self.forgers.insert(from);
        let vote = Rc::new(vote);
        let misled = genuine.iter_mut().filter(|it| self.misled.contains(&(view, it.to)));
        misled.for_each(|delivery| delivery.message = vote.clone());
    }

    fn usual_delay_ms(&mut self, from: ValidatorId, to: ValidatorId) -> u64 {
        match self.strategy.timing {
            _ if self.is_liar(from) || self.is_liar(to) => 1,
            Timing::Even(percent) => (self.delta_ms * percent / 100).clamp(1, self.delta_ms),
            Timing::Uneven(_) => self.link_delays_ms[from.index()][to.index()],
            Timing::Erratic => [1, self.delta_ms][self.dice.random_range(0..2)],
        }
    }

    fn applies(&self, rule: &Rule, &Sending { now_ms, from, view, kind, .. }: &Sending) -> bool {
        let When { from_ms, until_ms, liar_leads, views } = rule.when;
        let span = from_ms..until_ms.unwrap_or(u64::MAX);
        let leader_fits = |(liar, view): (Option<bool>, u64)| {
            let leader = self.leaders.get(&View(view));
            liar.is_none_or(|liar| leader.is_some_and(|&leader| self.is_liar(leader) == liar))
        };
        rule.kind.as_ref().is_none_or(|wanted| wanted == kind)
            && self.began_ms.is_some_and(|began_ms| span.contains(&(now_ms - began_ms)))
            && self.includes(rule.from, view, from)
            && views.is_none_or(|(rest, of)| view.0.checked_rem(of) == Some(rest))
            && liar_leads.into_iter().zip(view.0.saturating_sub(1)..).all(leader_fits)
    }

    fn includes(&self, who: Who, view: View, id: ValidatorId) -> bool {
        let (place, count) = (self.honest.binary_search(&id).ok(), self.honest.len());
        let leads = |ahead: u8| self.leaders.get(&(view + ahead.into())) == Some(&id);
        let is_among_first = |percent: u8, place| place * 100 < count * usize::from(percent);
        match who {
            Who::Everybody => true,
            Who::Liars => place.is_none(),
            Who::Liar(nth) => {
                self.liars.iter().cycle().nth(nth.into()).is_some_and(|it| it.me == id)
            }
            Who::Honest => place.is_some(),
            Who::Victim(nth) => place == Some(usize::from(nth) % count),
            Who::AllButVictim(nth) => place.is_some_and(|place| place != usize::from(nth) % count),
            Who::Some(percent) => place.is_some_and(|place| is_among_first(percent, place)),
            Who::Rest(percent) => place.is_some_and(|place| !is_among_first(percent, place)),
            Who::Leader(ahead) => leads(ahead),
            Who::AllButLeader(ahead) => place.is_some() && !leads(ahead),
        }
    }

    fn is_liar(&self, validator: ValidatorId) -> bool {
        self.honest.binary_search(&validator).is_err()
    }

    fn keys(&self, liar: ValidatorId) -> &Keys {
        self.liars.iter().find(|keys| keys.me == liar).expect("only liars forge")
    }

    fn note_block(&mut self, message: &Message) {
        self.memory.note(message).into_iter().for_each(|block| self.blocks.push_front(block));
        self.blocks.truncate(HISTORY);
    }

    /// Keeps a message among the latest of its kind, and names the kind. Most kinds are sent by all
    /// at once, so a repeat is not kept.
    fn file(&mut self, message: &Rc<Message>) -> &'static str {
        let kind = self.name(message);
        let latest = self.latest.entry(kind).or_default();
        if latest.front() != Some(message) {
            latest.push_front(message.clone());
            latest.truncate(HISTORY);
        }
        kind
    }

    fn name(&mut self, message: &Message) -> &'static str {
        self.names.entry(mem::discriminant(message)).or_insert_with(|| Value::of(message).name())
    }
}
