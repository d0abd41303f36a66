//! Replays the policy's transcripts.

use std::{
    collections::{BTreeSet, HashMap},
    ops::RangeFrom,
};

use tallyrun_client::policy::{
    Attempt, Delivery, Directory, Fault, Inquest, Ordered, Reply, Role, Terms,
};
use tallyrun_protocol::{
    Digest, Epoch, ExpiryStatement, Height, Signature, Timestamp, ValidatorId, api::Problem,
};

struct Replay {
    validators: usize,
    max_faulty: usize,
    directory: Directory,
    named: HashMap<String, (Delivery, Vec<Attempt>)>,
    unnamed: Vec<Delivery>,
    lots: RangeFrom<u64>,
    inquest: Inquest,
    epoch: Epoch,
}

fn number(word: &str) -> u64 {
    word.parse().unwrap()
}

fn ordered(words: &[&str]) -> Ordered {
    let (at, usual) = (number(words[0]), number(words[0]) / 200);
    match words[1..] {
        [] => Ordered { at, height: Height(usual), work: 0 },
        ["height", height] => Ordered { at, height: Height(number(height)), work: 0 },
        ["work", work] => Ordered { at, height: Height(usual), work: number(work) },
        _ => panic!("{words:?} is no block"),
    }
}

fn name_of(attempt: &Attempt) -> String {
    let role = if attempt.role == Role::Lead { "lead" } else { "standby" };
    format!("{role} {}", attempt.validator)
}

impl Replay {
    fn new(validators: usize) -> Self {
        let directory = Directory::new(0, (100..).take(validators));
        let max_faulty = (validators - 1) / 3;
        Self {
            validators,
            max_faulty,
            directory,
            named: HashMap::new(),
            unnamed: Vec::new(),
            lots: 2..,
            inquest: Inquest::default(),
            epoch: Epoch(0),
        }
    }

    fn begin(&mut self, bytes: u64, gives_up: u64, now: u64) -> Delivery {
        let terms = self.terms(bytes, gives_up, now);
        Delivery::new(terms, &mut self.directory, now)
    }

    fn terms(&mut self, bytes: u64, gives_up: u64, now: u64) -> Terms {
        let (max_faulty, lot) = (self.max_faulty, self.lots.next().unwrap());
        Terms {
            bytes,
            max_faulty,
            expires: now / 60_000 * 60_000 + 60_000,
            gives_up,
            lot,
            keeps_order: false,
        }
    }

    fn run(&mut self, now: u64, command: &[&str]) -> String {
        match *command {
            ["network", validators, ref faulty @ ..] => {
                *self = Self::new(number(validators) as usize);
                self.max_faulty = faulty.first().map_or(self.max_faulty, |f| number(f) as usize);
                String::new()
            }
            ["send", name, ref patience @ ..] => {
                let gives_up = patience.first().map_or(u64::MAX, |ms| now + number(ms));
                let delivery = self.begin(100, gives_up, now);
                self.named.insert(name.into(), (delivery, Vec::new()));
                self.poll(name, None, now)
            }
            ["trip", validator, ms] => {
                self.directory.measure(number(validator) as usize, number(ms));
                String::new()
            }
            ["gather"] => {
                let (leaves, _) = self.directory.gather(0, now);
                leaves.to_string()
            }
            ["tick", name] => self.poll(name, None, now),
            ["reply", name, role, validator, ref answer @ ..] => {
                let (delivery, asked) = self.named.get_mut(name).unwrap();
                let attempt = asked.iter().rfind(|it| name_of(it) == format!("{role} {validator}"));
                let Some(&attempt) = attempt else { return "no such request".into() };
                let next = delivery.replied(&mut self.directory, attempt, reply(answer), now);
                self.poll(name, next, now)
            }
            ["lookup", name] => {
                let is_due = self.named.get_mut(name).unwrap().0.looks_up(now);
                if is_due { "look up" } else { "" }.into()
            }
            ["found", name, what] => {
                self.named.get_mut(name).unwrap().0.looked_up(what == "nothing");
                self.poll(name, None, now)
            }
            ["stated", epoch, validator] => {
                self.inquest.stated(ExpiryStatement {
                    epoch: Epoch(number(epoch)),
                    validator: ValidatorId(number(validator) as u16),
                    envelope: Digest::ZERO,
                    expiry: Timestamp(60_000),
                    signature: Signature([0; 64]),
                });
                self.finding()
            }
            ["epoch", epoch] => {
                self.epoch = Epoch(number(epoch));
                self.finding()
            }
            ["deadline", name] => self.verdict(name, now),
            ["certified", name, ref block @ ..] => {
                let (delivery, _) = self.named.remove(name).unwrap();
                self.settle(vec![delivery], ordered(block), now)
            }
            [kind @ ("leads" | "turns"), count, ref bytes @ ..] => {
                let bytes = bytes.first().map_or(100, |bytes| number(bytes));
                let leads = (0..number(count)).map(|_| {
                    let terms = self.terms(bytes, u64::MAX, now);
                    let terms = Terms { keeps_order: kind == "turns", ..terms };
                    let mut delivery = Delivery::new(terms, &mut self.directory, now);
                    let begun = delivery.poll(&mut self.directory, now);
                    self.unnamed.push(delivery);
                    begun.first().map_or("-".into(), |lead| lead.validator.to_string())
                });
                Vec::from_iter(leads).join(" ")
            }
            ["standbys", count] => {
                let mut drawn = BTreeSet::new();
                for _ in 0..number(count) {
                    let mut delivery = self.begin(100, u64::MAX, now);
                    let begun = delivery.poll(&mut self.directory, now);
                    drawn.extend(begun.iter().skip(1).map(|standby| standby.validator));
                    delivery.close(&mut self.directory);
                }
                drawn.len().to_string()
            }
            ["watch", ref ticks @ ..] => {
                let mut said = Vec::new();
                for _ in 0..ticks.first().map_or(1, |ticks| number(ticks)) {
                    let tick = self.directory.tick(now);
                    said.extend(tick.lead_fell_silent.then(|| "silence".to_owned()));
                    said.extend(tick.lead_was_passed.then(|| "passed".to_owned()));
                    said.extend(tick.pings.iter().map(|validator| format!("ping {validator}")));
                }
                said.join(", ")
            }
            [outcome @ ("pong" | "unreachable"), ref validators @ ..] => {
                for validator in validators {
                    self.directory.pinged(number(validator) as usize, outcome == "pong", now);
                }
                String::new()
            }
            ["readers"] => {
                Vec::from_iter(self.directory.ranked(now).map(|v| v.to_string())).join(" ")
            }
            ["fault", validator] => {
                let validator = number(validator) as usize;
                self.directory.blame(validator, Fault::Failed, now, now);
                self.avoided_ms(validator, now).to_string()
            }
            ["avoided", validator] => self.avoided_ms(number(validator) as usize, now).to_string(),
            ["rounds"] => {
                let polls = self.unnamed.iter_mut().map(|it| it.poll(&mut self.directory, now));
                polls.filter(|begun| !begun.is_empty()).count().to_string()
            }
            ["settle", ref block @ ..] => {
                let unnamed = std::mem::take(&mut self.unnamed);
                self.settle(unnamed, ordered(block), now)
            }
            _ => panic!("{command:?} is no command"),
        }
    }

    fn poll(&mut self, name: &str, next: Option<Attempt>, now: u64) -> String {
        let (delivery, asked) = self.named.get_mut(name).unwrap();
        if delivery.is_over(&self.directory, now) {
            return self.verdict(name, now);
        }
        let requests =
            Vec::from_iter(next.into_iter().chain(delivery.poll(&mut self.directory, now)));
        assert!(delivery.deadline() > now, "it would spin");
        asked.extend(&requests);
        let show =
            |it: &Attempt| if it.taken { format!("ask {}", it.validator) } else { name_of(it) };
        Vec::from_iter(requests.iter().map(show)).join(", ")
    }

    fn avoided_ms(&self, validator: usize, now: u64) -> u64 {
        (0..).step_by(1_000).find(|ms| !self.directory.is_avoided(validator, now + ms)).unwrap()
    }

    fn finding(&self) -> String {
        let proof = self.inquest.proof(self.epoch, self.validators - self.max_faulty);
        proof.map_or("", |_| "expired").into()
    }

    fn verdict(&self, name: &str, now: u64) -> String {
        let code = |problem: &Problem| serde_json::json!(problem.code).to_string().replace('"', "");
        let refusal = self.named[name].0.refusal(&self.directory, now);
        refusal.map_or("unknown".into(), |problem| {
            format!("unknown, as they refuse {}", code(&problem))
        })
    }

    fn settle(&mut self, deliveries: Vec<Delivery>, block: Ordered, now: u64) -> String {
        for mut delivery in deliveries {
            delivery.certified(&mut self.directory, block, now);
            delivery.close(&mut self.directory);
        }
        let avoided = (0..self.validators).filter(|&it| self.directory.is_avoided(it, now));
        Vec::from_iter(avoided.map(|it| it.to_string())).join(" ")
    }
}

fn reply(answer: &[&str]) -> Reply {
    match *answer {
        ["pending"] => Reply::Pending,
        ["receipt"] => Reply::Receipt,
        ["failed"] => Reply::Failed,
        [code, pause] => Reply::Refused(Problem {
            code: serde_json::from_value(code.into()).unwrap(),
            message: String::new(),
            retry_after_ms: pause.parse().ok(),
        }),
        _ => panic!("{answer:?} is no answer"),
    }
}

fn replay(transcript: &str) {
    let (mut replay, mut differences) = (Replay::new(1), Vec::new());
    for line in transcript.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (command, expected) = line.split_once("->").unwrap_or((line, ""));
        let words = Vec::from_iter(command.split_whitespace());
        let got = replay.run(number(words[0]), &words[1..]);
        if got != expected.trim() {
            differences.push(format!("{line}\n    but got: {got}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn liars_are_left_and_the_honest_are_not() {
    replay(include_str!("../transcripts/liars.txt"));
}

#[test]
fn a_refusal_is_only_a_reason_and_is_given_when_no_hold_remains() {
    replay(include_str!("../transcripts/refusals.txt"));
}

#[test]
fn load_is_spread_and_rounds_are_rationed() {
    replay(include_str!("../transcripts/load.txt"));
}

#[test]
fn a_validator_that_refuses_is_sent_little_and_the_oldest_envelope_first() {
    replay(include_str!("../transcripts/window.txt"));
}

#[test]
fn a_silent_lead_is_replaced_and_a_slow_one_forgiven() {
    replay(include_str!("../transcripts/silence.txt"));
}

#[test]
fn an_expiry_takes_the_statements_of_a_quorum_of_the_latest_epoch() {
    replay(include_str!("../transcripts/expiry.txt"));
}

/// Known issue O48.
#[test]
#[should_panic(expected = "2100 tick a")]
fn an_open_request_to_a_mute_primary_does_not_hold_back_an_offer() {
    replay(include_str!("../transcripts/open-request.txt"));
}
