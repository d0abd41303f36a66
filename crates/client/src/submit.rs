//! Sees an envelope through to its fate.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    CertifiedResult, Digest, Envelope, ExpiryStatement, Timestamp,
    api::{Code, Fate, Problem, Receipt, Wait},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Client, Failure, Question,
    client::Shared,
    now,
    pace::{HEAD_START, Stage, backoff, time_of},
    roster::{Fault, STANDBYS},
};

/// The least time between two questions to one validator that bring no news.
const POLL_PERIOD: Duration = Duration::from_millis(500);
/// A refusal that takes longer is as bad as no answer.
const PROMPT_REFUSAL: Duration = Duration::from_millis(600);
/// An envelope that so many validators have does not depend on its lead. If it is late, the network
/// is likelier to be slow than they all are to lie.
const MANY: usize = 4;
/// How long one validator may hold up an inquiry.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);

/// What a client could establish about an envelope. The first two are proven and final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Certified(Box<CertifiedResult>),
    /// It never committed and never will, by the word of f+1 validators. Only now is it safe to
    /// sign the same transactions again.
    Expired(Vec<ExpiryStatement>),
    /// At least f+1 validators turned it down for good, or until the time was up. A liar may have
    /// kept a copy all the same, so submit the same envelope again or wait for it to expire.
    Refused(Problem),
    /// Not known yet; with the last thing that went wrong. Submit the same envelope again.
    Unknown(Option<String>),
}

impl Client {
    /// Sends the envelope to as many validators as it takes, until its fate is known or the time is
    /// up. It is safe to call any number of times with one envelope, and to cancel.
    pub async fn submit(&self, envelope: &Envelope, within: Duration) -> Verdict {
        self.submit_with_receipts(envelope, within, |_, _| {}).await
    }

    /// The same, and reports each commit receipt as it arrives, with the validator whose word it
    /// is. A certified result counts as one if that validator has given none before.
    pub async fn submit_with_receipts(
        &self,
        envelope: &Envelope,
        within: Duration,
        on_receipt: impl FnMut(usize, Receipt),
    ) -> Verdict {
        let expiry = envelope.content().expiry;
        let inquiry = async {
            sleep(Duration::from_millis(expiry.since(now()))).await;
            Box::pin(self.inquire(envelope.id(), Some(expiry))).await
        };
        self.survey();
        let mut delivery = Delivery::new(self, envelope);
        tokio::select! {
            biased;
            verdict = delivery.run(on_receipt) => verdict,
            verdict = inquiry => verdict,
            () = sleep(within) => delivery.inconclusive(),
        }
    }

    /// Finds out what became of an envelope without sending it.
    pub async fn lookup(&self, envelope: &Envelope, within: Duration) -> Verdict {
        let inquiry = self.inquire(envelope.id(), Some(envelope.content().expiry));
        timeout(within, inquiry).await.unwrap_or(Verdict::Unknown(None))
    }

    /// The same for one who has only the id. The verdict is `Certified` or `Unknown`: validators
    /// attest to whatever expiry they are asked about, and only the envelope shows the true one.
    pub async fn lookup_id(&self, id: Digest, within: Duration) -> Verdict {
        timeout(within, self.inquire(id, None)).await.unwrap_or(Verdict::Unknown(None))
    }

    /// Asks every validator in turn, f+1 at a time, until there is proof one way or the other.
    async fn inquire(&self, envelope: Digest, expiry: Option<Timestamp>) -> Verdict {
        let enough = self.committee().max_faulty() + 1;
        let question = Question::Fate { envelope, expiry, wait: Wait::Certified };
        let mut statements = BTreeMap::new();
        let mut validators = Vec::from_iter(0..self.0.links.len());
        loop {
            validators.shuffle(&mut rand::rng());
            let turn = self.0.inquiries.acquire().await;
            let next_round = Instant::now() + 2 * POLL_PERIOD;
            let mut answers = stream::iter(validators.clone())
                .map(|validator| {
                    timeout(INQUIRY_TIMEOUT, self.ask_fate(validator, question, envelope, expiry))
                })
                .buffer_unordered(enough);
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(Ok(Fate::Certified(result))) => return Verdict::Certified(result),
                    Ok(Ok(Fate::Expired(statement))) => {
                        statements.insert(statement.validator, statement);
                    }
                    _ => {}
                }
                if statements.len() == enough {
                    return Verdict::Expired(statements.into_values().collect());
                }
            }
            drop(turn);
            sleep_until(next_round).await;
        }
    }
}

/// The envelope's stay with one validator.
#[derive(Clone, Copy)]
struct Attempt {
    validator: usize,
    sent: Instant,
    /// Whether the validator was under no suspicion then.
    trusted: bool,
    receipt: Option<Receipt>,
}

/// Rings when it is time for a new lead, with what is held against the one before.
type Alarm<'a> = BoxFuture<'a, Option<Fault>>;

/// One validator at a time is the *lead*. When it fails or is overdue another takes over, but any
/// that has the envelope may answer first.
struct Delivery<'a> {
    client: &'a Client,
    envelope: &'a Envelope,
    began: Instant,
    lead: Option<usize>,
    /// The suspect that had the envelope first, for as long as that may count as a trial.
    on_trial: Option<usize>,
    /// Those with a question open.
    asked: Vec<usize>,
    /// Those whose attempt has ended, since it last ran out of others.
    tried: BTreeSet<usize>,
    /// When each lead that was given up on was replaced.
    moves: Vec<Instant>,
    /// The spare copies that went with the last move.
    spares: usize,
    failures: u32,
    refusals: BTreeMap<usize, Problem>,
    /// Whether any validator took the envelope, or may have.
    taken: bool,
    last_failure: Option<Failure>,
}

impl<'a> Delivery<'a> {
    fn new(client: &'a Client, envelope: &'a Envelope) -> Self {
        Self {
            client,
            envelope,
            began: Instant::now(),
            lead: None,
            on_trial: None,
            asked: Vec::new(),
            tried: BTreeSet::new(),
            moves: Vec::new(),
            spares: 0,
            failures: 0,
            refusals: BTreeMap::new(),
            taken: false,
            last_failure: None,
        }
    }

    async fn run(&mut self, mut on_receipt: impl FnMut(usize, Receipt)) -> Verdict {
        let Shared { window, roster, .. } = &*self.client.0;
        let _slot = window.enter().await;
        let set_out = Instant::now();
        let mut questions = FuturesUnordered::new();
        let mut alarm: Alarm = async { None }.boxed();
        if !self.has_expired()
            && let Some((suspect, fault)) = roster.trial(Fault::Forgery)
        {
            let attempt = self.begin(suspect);
            questions.push(self.ask(attempt, set_out));
            // To answer at all clears a silent one. Any other must show that its lane is ordered.
            if fault > Fault::Silent {
                (self.lead, self.on_trial) = (Some(suspect), Some(suspect));
                alarm = sleep(HEAD_START).map(|()| None).boxed();
            }
        }
        loop {
            let (mut attempt, answer) = tokio::select! {
                biased;
                Some(answered) = questions.next() => answered,
                fault = &mut alarm => {
                    if self.is_out_of_patience() {
                        return self.inconclusive();
                    }
                    let lead = self.choose();
                    self.lead = lead.map(|it| it.validator);
                    let spares = fault.map_or(0, |fault| self.give_up(fault));
                    let spares = Vec::from_iter((0..spares).map_while(|_| self.choose()));
                    questions.extend(lead.into_iter().chain(spares).map(|it| self.ask(it, it.sent)));
                    alarm = match lead {
                        Some(attempt) => self.alarm(attempt),
                        None if self.has_expired() => pending().boxed(),
                        None => self.pause(),
                    };
                    continue;
                }
            };
            let (validator, leading) = (attempt.validator, self.lead == Some(attempt.validator));
            match answer {
                Ok(Fate::Certified(result)) => {
                    if attempt.receipt.is_none() {
                        on_receipt(validator, receipt_of(&result));
                    }
                    self.learn_from(attempt, &result, set_out);
                    return Verdict::Certified(result);
                }
                Ok(Fate::Committed(receipt)) if attempt.receipt.is_none() => {
                    on_receipt(validator, receipt);
                    self.taken = true;
                    attempt.receipt = Some(receipt);
                    questions.push(self.ask(attempt, Instant::now()));
                    // A suspect's receipt is only its word, and does not prolong its head start.
                    if leading && self.on_trial != Some(validator) {
                        alarm = self.alarm(attempt);
                    }
                }
                Ok(Fate::Pending | Fate::Committed(_)) if leading => {
                    self.taken = true;
                    questions.push(self.ask(attempt, Instant::now() + POLL_PERIOD));
                }
                answer => {
                    self.end_attempt(attempt, answer.err());
                    if self.is_turned_down() {
                        return self.inconclusive();
                    }
                    if leading {
                        self.lead = None;
                        alarm = self.pause();
                    }
                }
            }
        }
    }

    fn choose(&mut self) -> Option<Attempt> {
        let roster = &self.client.0.roster;
        let free = |validator| {
            !self.asked.contains(&validator) && !self.refusals.get(&validator).is_some_and(is_firm)
        };
        // Those that have failed this envelope go last, or the home would be asked for ever.
        let fresh = roster.choose(|it| free(it) && !self.tried.contains(&it));
        let best = fresh.or_else(|| roster.choose(free).inspect(|_| self.tried.clear()));
        best.filter(|_| !self.has_expired()).map(|validator| self.begin(validator))
    }

    fn begin(&mut self, validator: usize) -> Attempt {
        self.asked.push(validator);
        let trusted = self.client.0.roster.trusts(validator);
        Attempt { validator, sent: Instant::now(), trusted, receipt: None }
    }

    /// How many spare copies go with the one for the new lead. That one may be just as bad, and
    /// there is no time to find out: a silent one shows in a moment, but a liar takes as long again.
    fn give_up(&mut self, fault: Fault) -> usize {
        let window = &self.client.0.window;
        self.moves.push(Instant::now());
        window.narrow();
        let wanted = if fault == Fault::Silent { 1 } else { STANDBYS - 1 };
        self.spares = window.spares(wanted.min(self.max_faulty()));
        self.spares
    }

    fn ask(
        &self,
        attempt: Attempt,
        at: Instant,
    ) -> impl Future<Output = (Attempt, Result<Fate, Failure>)> + use<'a> {
        let Self { client, envelope, .. } = *self;
        let (id, expiry) = (envelope.id(), Some(envelope.content().expiry));
        let question = match attempt.receipt {
            None => Question::Submit(envelope),
            Some(_) => Question::Fate { envelope: id, expiry, wait: Wait::Certified },
        };
        async move {
            wait_until(at).await;
            (attempt, client.ask_fate(attempt.validator, question, id, expiry).await)
        }
    }

    fn alarm(&self, Attempt { validator, sent, receipt, .. }: Attempt) -> Alarm<'a> {
        let (client, depends) = (self.client, self.asked.len() < MANY);
        let round = (self.moves.len() as u32 + u32::from(!depends)) / 2;
        let stage = if receipt.is_some() { Stage::Certified } else { Stage::Committed };
        let Shared { roster, pace, .. } = &*client.0;
        let blamed = roster.blamed(validator);
        Box::pin(async move {
            tokio::select! {
                fault = blamed, if depends => Some(fault),
                fault = client.overdue(validator, sent, stage, round) => {
                    // If it is only slow, copies of all that it has would slow everybody further.
                    match pace.is_overloaded() {
                        true => roster.suspect(validator, fault),
                        false => roster.blame(validator, fault),
                    }
                    Some(fault)
                }
            }
        })
    }

    fn pause(&mut self) -> Alarm<'a> {
        self.failures += 1;
        wait_until(Instant::now() + backoff(self.failures)).map(|()| None).boxed()
    }

    fn end_attempt(&mut self, attempt: Attempt, failure: Option<Failure>) {
        let Attempt { validator, sent, trusted, .. } = attempt;
        // Other failures have been held against the validator already.
        let wasted_time = match failure {
            Some(Failure::Refused(_)) => sent.elapsed() > PROMPT_REFUSAL,
            Some(_) => false,
            None => true,
        };
        if self.lead == Some(validator) && !self.has_expired() {
            let roster = &self.client.0.roster;
            if wasted_time {
                roster.suspect(validator, Fault::Silent);
            }
            if trusted {
                roster.failed(validator, sent);
            }
        }
        // If the head start is cut short, an early block may be the copy's doing.
        self.on_trial.take_if(|suspect| *suspect == validator && self.lead == Some(validator));
        self.asked.retain(|&asked| asked != validator);
        self.tried.insert(validator);
        if let Some(Failure::Refused(problem)) = &failure {
            self.refusals.insert(validator, problem.clone());
        } else {
            self.taken = true;
        }
        self.last_failure = failure.or(self.last_failure.take());
    }

    fn learn_from(&self, attempt: Attempt, result: &CertifiedResult, set_out: Instant) {
        let Shared { roster, pace, window, .. } = &*self.client.0;
        if attempt.receipt.is_some_and(|receipt| receipt != receipt_of(result)) {
            return roster.blame(attempt.validator, Fault::Forgery);
        }
        roster.answered(attempt.validator, attempt.sent);
        let ordered = result.proof.checkpoint().time;
        let lag = |sent| Duration::from_millis(ordered.since(time_of(sent)));
        // The time lost to a liar says nothing about the network.
        let moved = self.moves.iter().rfind(|&&at| time_of(at) < ordered);
        let sent = *moved.unwrap_or(&set_out);
        match self.on_trial {
            Some(suspect) if pace.is_prompt(lag(set_out)) => roster.passed(suspect, set_out),
            Some(suspect) => roster.suspect(suspect, Fault::Overdue),
            None => pace.learn(lag(sent), sent.elapsed()),
        }
        match moved {
            None if self.moves.is_empty() => window.widen(),
            Some(&at) if pace.is_prompt(lag(at)) => window.refund(self.spares),
            _ => {}
        }
    }

    fn has_expired(&self) -> bool {
        now() > self.envelope.content().expiry
    }

    fn max_faulty(&self) -> usize {
        self.client.committee().max_faulty()
    }

    /// Whether there is no point in going on: an honest validator, or every one that this client
    /// knows, has refused for good, and nobody is working on the envelope.
    fn is_turned_down(&self) -> bool {
        let firm = self.refusals.values().filter(|problem| is_firm(problem)).count();
        self.asked.is_empty() && firm > self.max_faulty().min(self.client.0.links.len() - 1)
    }

    fn is_out_of_patience(&self) -> bool {
        let untaken = self.failures > 0 && !self.taken && self.asked.is_empty();
        untaken && self.client.0.patience.is_some_and(|patience| self.began.elapsed() >= patience)
    }

    fn inconclusive(&self) -> Verdict {
        let untaken = self.is_turned_down() || !self.taken && self.asked.is_empty();
        let refusals = self.refusals.values().filter(|problem| problem.code != Code::Expired);
        let agreeing = |code| refusals.clone().filter(|problem| problem.code == code).count();
        match refusals.clone().max_by_key(|problem| agreeing(problem.code)) {
            Some(problem) if untaken && refusals.clone().count() > self.max_faulty() => {
                Verdict::Refused(problem.clone())
            }
            _ => Verdict::Unknown(self.last_failure.as_ref().map(Failure::to_string)),
        }
    }
}

/// An expiry by a validator's clock is not one: the envelope may have committed before it.
fn is_firm(problem: &Problem) -> bool {
    problem.retry_after_ms.is_none() && problem.code != Code::Expired
}

fn receipt_of(certified: &CertifiedResult) -> Receipt {
    Receipt { height: certified.height(), first_index: certified.result.first_index }
}

/// Unlike a timer, does not wait for the next tick when the time has already come.
async fn wait_until(at: Instant) {
    if at > Instant::now() {
        sleep_until(at).await;
    }
}
