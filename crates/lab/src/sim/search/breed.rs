//! Draws strategies at random, and varies those that did harm.
//!
//! The odds favour what any tester would try first: the extremes, the protocol's limits, values near
//! the true ones, and rules without conditions. They know no field's meaning.

use rand::{
    RngExt,
    seq::{IndexedMutRandom, IndexedRandom},
};
use tallyrun_protocol::BatchBody;

use super::catalog::{Catalog, Kind};
use crate::sim::{
    Dice,
    gang::{
        HISTORY,
        strategy::{Act, Anchor, Change, Edit, Forgery, Items, Rule, Strategy, Timing, When, Who},
        value::Value,
    },
};

const MOST_SECONDS: u64 = 32;
const MOST_RULES: usize = 12;

pub(crate) struct Breeder {
    pub dice: Dice,
    pub delta_ms: u64,
    pub catalog: &'static Catalog,
    /// How long a strategy lasts at first.
    pub seconds: u64,
}

impl Breeder {
    pub(crate) fn strategy(&mut self) -> Strategy {
        let rules = (0..self.dice.random_range(2..=5)).map(|_| self.rule()).collect();
        Strategy { seconds: self.seconds, timing: self.timing(), idle: self.dice.random(), rules }
    }

    /// A few changes at once, because a trial is dear and most changes make no difference.
    pub(crate) fn vary(&mut self, parent: &Strategy) -> Strategy {
        let mut child = parent.clone();
        while child == *parent || self.dice.random_ratio(1, 2) {
            let any = self.dice.random_range(0..child.rules.len().max(1));
            match self.dice.random_range(0..16) {
                0 => child.timing = self.timing(),
                1 => child.seconds = (2 * child.seconds).min(MOST_SECONDS),
                2 => child.idle ^= true,
                3..8 => child.rules.push(self.rule()),
                _ if child.rules.is_empty() => {}
                8 => drop(child.rules.remove(any)),
                // Rules that work together tend to share their conditions.
                9 => child.rules.push(Rule { when: child.rules[any].when, ..self.rule() }),
                _ => self.vary_rule(&mut child.rules[any]),
            }
            if child.rules.len() > MOST_RULES {
                child.rules.remove(any);
            }
        }
        child
    }

    fn vary_rule(&mut self, rule: &mut Rule) {
        let kind = match &rule.act {
            Act::Invent(kind, _) => self.catalog.kind(kind),
            _ => rule.kind.as_ref().and_then(|kind| self.catalog.kind(kind)),
        };
        match (self.dice.random_range(0..6), &mut rule.act) {
            (0, _) => rule.to = self.audience(),
            (1, _) => rule.when = self.when(),
            (_, Act::Delay(ms)) => {
                *ms = if self.dice.random() { self.ms() } else { self.near(*ms) }
            }
            (_, Act::Withhold) => rule.kind = self.kind_or_all(),
            (_, act) => {
                let both = act.forgery().zip(kind);
                both.into_iter().for_each(|(forgery, kind)| self.vary_forgery(forgery, kind));
            }
        }
    }

    fn vary_forgery(&mut self, forgery: &mut Forgery, kind: &Kind) {
        let (roll, edit) = (self.dice.random_range(0..8), forgery.edits.choose_mut(&mut self.dice));
        match (roll, edit) {
            (0, _) => forgery.signed ^= true,
            (1, _) => forgery.mended ^= true,
            (2, _) if self.dice.random() => forgery.after_ms = self.ms(),
            (2, _) => forgery.repeats = self.repeats(),
            (3, _) | (_, None) => forgery.edits.push(self.edit(kind)),
            (_, Some(Edit { change: Change::Set(_, offset), .. })) if roll > 4 => {
                *offset = offset.signum() * self.near(offset.unsigned_abs()) as i64;
            }
            (_, Some(Edit { change: Change::Resize(length), .. })) if roll > 4 => {
                *length = self.near(*length as u64) as usize;
            }
            (_, Some(edit)) => *edit = self.edit(kind),
        }
    }

    fn timing(&mut self) -> Timing {
        match self.dice.random_range(0..6) {
            0 => Timing::Even(100),
            1 => Timing::Even(self.dice.random_range(15..100)),
            2 | 3 => Timing::Uneven(self.dice.random()),
            _ => Timing::Erratic,
        }
    }

    fn rule(&mut self) -> Rule {
        let (to, when, kind) = (self.audience(), self.when(), self.kind());
        let liar = match self.dice.random_ratio(1, 6) {
            true => Who::Liar(self.dice.random_range(0..3)),
            false => Who::Liars,
        };
        let named = Some(kind.name.to_owned());
        let (from, kind, act) = match self.dice.random_range(0..12) {
            0 | 1 => {
                let ms = self.one_of(&[1, self.delta_ms, self.delta_ms]);
                (self.audience(), self.kind_or_all(), Act::Delay(ms))
            }
            2 => (liar, self.kind_or_all(), Act::Delay(self.ms())),
            3..5 => (liar, self.kind_or_all(), Act::Withhold),
            5..9 => (liar, named, Act::Replace(self.forgery(kind))),
            9 => (liar, named, Act::Double(self.forgery(kind))),
            _ => {
                let act = Act::Invent(kind.name.into(), self.invention(kind));
                (Who::Everybody, self.kind_or_all(), act)
            }
        };
        Rule { from, kind, act, to, when }
    }

    /// A kind with more fields has more that can go wrong.
    fn kind(&mut self) -> &'static Kind {
        let weight = |kind: &Kind| kind.fields.iter().map(weight).sum::<u32>().pow(2);
        self.catalog.kinds.choose_weighted(&mut self.dice, weight).expect("there are messages")
    }

    fn kind_or_all(&mut self) -> Option<String> {
        let kind = match self.dice.random_range(0..3) {
            0 => None,
            1 => Some(self.kind()),
            _ => self.catalog.kinds.choose(&mut self.dice),
        };
        kind.map(|kind| kind.name.into())
    }

    fn audience(&mut self) -> Who {
        let (nth, ahead) = (self.dice.random_range(0..3), self.one_of(&[0, 1, 1, 2]));
        let percent = self.one_of(&[30, 50, 50, 60]);
        match self.dice.random_range(0..24) {
            7 => Who::Everybody,
            8 => Who::Victim(nth),
            9 => Who::AllButVictim(nth),
            10 => Who::Some(percent),
            11 => Who::Rest(percent),
            12 | 13 => Who::Leader(ahead),
            14 | 15 => Who::AllButLeader(ahead),
            _ => Who::Honest,
        }
    }

    fn when(&mut self) -> When {
        let (mut when, dice) = (When::default(), &mut self.dice);
        if dice.random_ratio(1, 5) {
            when.from_ms = dice.random_range(0..1_000 * self.seconds);
        }
        if dice.random_ratio(1, 8) {
            when.until_ms = Some(when.from_ms + dice.random_range(100..2_000));
        }
        for liar in &mut when.liar_leads {
            *liar = dice.random_ratio(1, 16).then(|| dice.random_ratio(2, 3));
        }
        if dice.random_ratio(1, 10) {
            let of = dice.random_range(2..8);
            when.views = Some((dice.random_range(0..of), of));
        }
        when
    }

    fn forgery(&mut self, kind: &Kind) -> Forgery {
        Forgery {
            edits: (0..self.one_of(&[1, 1, 1, 1, 1, 1, 2, 3])).map(|_| self.edit(kind)).collect(),
            mended: self.dice.random(),
            signed: self.dice.random_ratio(4, 5),
            after_ms: if self.dice.random_ratio(1, 6) { self.ms() } else { 0 },
            repeats: if self.dice.random_ratio(1, 6) { self.repeats() } else { 0 },
        }
    }

    /// An old message is seldom listened to, so its outermost view is brought near the present.
    fn invention(&mut self, kind: &Kind) -> Forgery {
        let mut forgery = self.forgery(kind);
        forgery.edits.truncate(self.one_of(&[0, 1, 1, 2]));
        forgery.mended |= self.dice.random::<bool>();
        let paths = kind.fields.iter().map(|(path, _)| path);
        let views = paths.filter(|path| path.last().is_some_and(|name| name == "view"));
        if let Some(path) = views.min_by_key(|path| path.len()).cloned() {
            let change = Change::Set(Anchor::View, self.one_of(&[0, 0, 1, 1, 2]));
            forgery.edits.insert(0, Edit { path, items: Items::All, change });
        }
        forgery
    }

    fn edit(&mut self, kind: &Kind) -> Edit {
        let chosen = kind.fields.choose_weighted(&mut self.dice, weight);
        let (path, example) = chosen.expect("a message is itself a field");
        let victim = Items::Victim(self.dice.random_range(0..3));
        let items =
            self.one_of(&[Items::All, Items::All, Items::First, Items::Last, Items::Own, victim]);
        Edit { path: path.clone(), items, change: self.change(example) }
    }

    fn change(&mut self, example: &Value) -> Change {
        let back = self.dice.random_range(0..HISTORY).min(self.dice.random_range(0..HISTORY));
        let earlier = Change::Earlier(back + 1);
        match example {
            Value::Number(..) if self.dice.random_ratio(7, 8) => self.number(),
            Value::Flag(_) => Change::Flip,
            Value::Array(_) => {
                self.one_of(&[Change::Flip, Change::Clear, Change::BlockId(back), earlier])
            }
            Value::Blob(_) => {
                let limit = BatchBody::MAX_WORK;
                let lengths = [self.any_size(limit), limit - self.any_size(limit), limit];
                Change::Resize(self.one_of(&[lengths[0], lengths[1], lengths[2]]) as usize)
            }
            Value::List(_) => {
                let length = self.any_size(2_000) as usize;
                self.one_of(&[Change::Resize(0), Change::Resize(length), earlier])
            }
            Value::Optional(_) => self.one_of(&[Change::Clear, earlier]),
            _ => earlier,
        }
    }

    fn number(&mut self) -> Change {
        let (step, leap) = (self.one_of(&[-2, -1, 0, 1, 2]), self.any_size(100_000) as i64);
        let elsewhere = self.one_of(&[Anchor::View, Anchor::Height, Anchor::Clock, Anchor::Sender]);
        match self.dice.random_range(0..9) {
            0 => Change::Set(Anchor::Zero, self.one_of(&[0, 0, 1])),
            1..=3 => Change::Set(Anchor::Maximum, self.one_of(&[0, 0, 0, -1])),
            4 | 5 => Change::Set(Anchor::Itself, self.one_of(&[-2, -1, -1, 1, 1, 2])),
            6 | 7 => Change::Set(Anchor::Itself, self.one_of(&[leap, leap, -leap])),
            _ => Change::Set(elsewhere, step),
        }
    }

    /// A few liars must be able to cause as much work as 33 can, with a long message each.
    fn repeats(&mut self) -> usize {
        self.one_of(&[0, 30, 300, 1_000])
    }

    fn ms(&mut self) -> u64 {
        let most_ms = self.one_of(&[2, 4, 10]) * self.delta_ms;
        self.dice.random_range(0..=most_ms)
    }

    /// Each order of magnitude up to `most` is as likely as any other.
    fn any_size(&mut self, most: u64) -> u64 {
        let bits = self.dice.random_range(1..=most.ilog2() + 1);
        self.dice.random_range(1 << (bits - 1)..1 << bits).min(most)
    }

    fn near(&mut self, value: u64) -> u64 {
        let reach = value >> self.one_of(&[1, 3, 5, 7]);
        let step = self.dice.random_range(0..=reach.max(1));
        if self.dice.random() { value + step } else { value.saturating_sub(step) }
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }
}

/// Numbers and lengths have edge cases. A change deep in a message mostly spoils a certificate, which
/// tests nothing but the check of its signature.
fn weight((path, example): &(Vec<String>, Value)) -> u32 {
    match (path.len(), example) {
        (_, Value::Blob(_)) => 48,
        (1 | 2, Value::Number(..) | Value::Flag(_)) => 16,
        (0..=2, _) => 4,
        _ => 1,
    }
}
