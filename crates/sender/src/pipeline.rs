//! Gathers groups into envelopes, signs each when there is room for it, and keeps several on their way.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::future::{OptionFuture, join_all};
use tallyrun_client::{Client, Signer, Verdict, policy::UPLINK_BYTES, work_of};
use tallyrun_protocol::{Digest, Outcome, Turn};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Book, Group, Head, Journal, Sender, Stop, batch::Draft, journal::Event, sender::submit,
};

/// They go to one validator, which mostly keeps their order.
const TURNS_AT_ONCE: usize = 8;
/// Envelopes that are not full are at least this far apart, since a signature costs the same for any.
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
/// Those that follow a slow result need not be slow too.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Where groups come from. It is asked only when an envelope could leave, so they wait there unsigned.
pub(crate) trait Source<B>: Send {
    fn poll_group(
        &mut self,
        journal: &Journal<B>,
        context: &mut Context,
    ) -> Poll<anyhow::Result<Option<Group>>>;

    /// The journal has new results.
    fn advanced(&mut self, journal: &Journal<B>);
}

struct Listed<I, F> {
    groups: I,
    progress: F,
    reported: usize,
}

impl<B, I, F> Source<B> for Listed<I, F>
where
    I: Iterator<Item = anyhow::Result<Group>> + Send,
    F: FnMut(usize) + Send,
{
    fn poll_group(
        &mut self,
        _: &Journal<B>,
        _: &mut Context,
    ) -> Poll<anyhow::Result<Option<Group>>> {
        Poll::Ready(self.groups.next().transpose())
    }

    fn advanced(&mut self, journal: &Journal<B>) {
        (self.progress)(journal.sent.entries() - self.reported);
        self.reported = journal.sent.entries();
    }
}

impl Sender<'_> {
    /// Sends the groups in order, after [`Self::resolve`]. Each turn's note repeats the `heading`. `progress` is
    /// told how many more entries have run.
    pub async fn send<B: Book>(
        &self,
        journal: &mut Journal<B>,
        heading: &[u8],
        groups: impl Iterator<Item = anyhow::Result<Group>> + Send,
        progress: impl FnMut(usize) + Send,
    ) -> Result<(), Stop> {
        let mut source = Listed { groups, progress, reported: journal.sent.entries() };
        Pipeline::new(self, journal, heading).run(journal, &mut source).await
    }

    /// Sends a turn after `head`, from which the series can be recovered without those before it.
    pub async fn begin_afresh<B: Book>(
        &self,
        journal: &mut Journal<B>,
        head: &Head,
        heading: &[u8],
    ) -> Result<(), Stop> {
        let series = journal.series().expect("it has joined the series").clone();
        let mut draft = Draft::new(heading);
        draft.note.is_afresh = true;
        draft.make_turn(&series, head.head);
        // None of them follows that head, so none can run any more.
        journal.write(Event::Void)?;
        let mut pipeline = Pipeline::new(self, journal, heading);
        pipeline.launch(draft, journal).await?;
        let mut nothing = Listed { groups: std::iter::empty(), progress: drop, reported: 0 };
        pipeline.run(journal, &mut nothing).await?;
        journal.sent.leads_to_head = true;
        Ok(())
    }
}

struct Flight {
    draft: Draft,
    bytes: usize,
    left: Instant,
    verdict: AbortOnDropHandle<Verdict>,
}

/// Fills one draft at a time.
struct Gatherer<'a> {
    heading: &'a [u8],
    draft: Draft,
    pause: Pin<Box<Sleep>>,
    has_ended: bool,
}

impl Gatherer<'_> {
    fn poll_draft<B>(
        &mut self,
        source: &mut impl Source<B>,
        journal: &Journal<B>,
        room: u64,
        context: &mut Context,
    ) -> Poll<anyhow::Result<Option<Draft>>> {
        let mut left_over = None;
        let mut work = if room == u64::MAX { 0 } else { work_of(&self.draft.entries) };
        while left_over.is_none() && !self.has_ended {
            let next =
                if work < room { source.poll_group(journal, context)? } else { Poll::Pending };
            match next {
                Poll::Ready(Some(group)) => {
                    work += work_of(&group.entries);
                    left_over = self.draft.add(group);
                }
                Poll::Ready(None) => self.has_ended = true,
                Poll::Pending if self.draft.is_empty() => return Poll::Pending,
                Poll::Pending => {
                    ready!(self.pause.as_mut().poll(context));
                    break;
                }
            }
        }
        let draft = std::mem::replace(&mut self.draft, Draft::new(self.heading));
        left_over.and_then(|group| self.draft.add(group));
        Poll::Ready(Ok((!draft.is_empty()).then_some(draft)))
    }
}

/// Waits until there is some. Other senders may share the client, so one that `is_idle` always gets a little.
async fn room_in_window(client: &Client, is_idle: bool) -> u64 {
    loop {
        match client.window(false) {
            None => return u64::MAX,
            Some(window) if is_idle => {
                return window.room().max(window.size as u64 / TURNS_AT_ONCE as u64);
            }
            Some(window) if window.room() > 0 => return window.room(),
            Some(_) => sleep(SHORTEST_PAUSE).await,
        }
    }
}

pub(crate) struct Pipeline<'a> {
    sender: &'a Sender<'a>,
    gatherer: Gatherer<'a>,
    /// Its home is the validator that is sent the envelopes.
    route: Client,
    at_once: usize,
    flights: VecDeque<Flight>,
    /// Turns that came out of their order, and wait to be signed again.
    returned: VecDeque<Draft>,
    /// The head after the last turn that has been made.
    last: Digest,
    /// How long the last envelope took, and when it had its result.
    round_trip: Duration,
    advanced: Instant,
}

impl<'a> Pipeline<'a> {
    pub(crate) fn new<B: Book>(
        sender: &'a Sender,
        journal: &Journal<B>,
        heading: &'a [u8],
    ) -> Self {
        assert!(journal.sent.in_doubt().next().is_none(), "the journal must be resolved first");
        let pause = Box::pin(sleep(Duration::ZERO));
        Self {
            sender,
            gatherer: Gatherer { heading, draft: Draft::new(heading), pause, has_ended: false },
            route: sender.client.clone(),
            at_once: journal.series().map_or(sender.plain_at_once, |_| TURNS_AT_ONCE),
            flights: VecDeque::new(),
            returned: VecDeque::new(),
            last: journal.sent.tip.0,
            round_trip: Duration::ZERO,
            advanced: Instant::now(),
        }
    }

    pub(crate) async fn run<B: Book>(
        mut self,
        journal: &mut Journal<B>,
        source: &mut impl Source<B>,
    ) -> Result<(), Stop> {
        loop {
            self.sender.confirm(journal).await?;
            let has_room = self.has_room();
            if let Some(draft) = self.returned.pop_front_if(|_| has_room) {
                self.launch(draft, journal).await?;
                continue;
            }
            let Self { flights, gatherer, route, .. } = &mut self;
            let is_idle = flights.is_empty();
            let verdict = OptionFuture::from(flights.front_mut().map(|flight| &mut flight.verdict));
            let draft = async {
                let room = room_in_window(route, is_idle).await;
                let draft = poll_fn(|context| gatherer.poll_draft(source, journal, room, context));
                draft.await.transpose()
            };
            tokio::select! {
                biased;
                Some(verdict) = verdict => {
                    self.land(verdict.expect("a delivery does not panic"), journal).await?;
                }
                Some(draft) = draft, if has_room => self.start(draft?, journal).await?,
                else => return Ok(()),
            }
            source.advanced(journal);
        }
    }

    /// The lead sends each byte to every other validator, and has other members to serve.
    fn has_room(&self) -> bool {
        let bytes = self.flights.iter().map(|flight| flight.bytes as u64).sum::<u64>();
        self.flights.len() < self.at_once && bytes < UPLINK_BYTES / self.route.validators() as u64
    }

    async fn start<B: Book>(
        &mut self,
        mut draft: Draft,
        journal: &mut Journal<B>,
    ) -> Result<(), Stop> {
        // The flights are spread over a round trip, so that no entry waits long for the next.
        let pause = (self.round_trip / TURNS_AT_ONCE as u32).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.gatherer.pause.as_mut().reset(Instant::now() + pause);
        if self.flights.is_empty() {
            self.advanced = Instant::now();
        }
        if let Some(series) = journal.series() {
            draft.make_turn(series, self.last);
            self.last = Turn::head_after(&draft.entries);
        } else if draft.entries.is_empty() {
            while let Some(flight) = self.flights.pop_front() {
                let verdict = flight.verdict.await.expect("a delivery does not panic");
                self.sender.record_plain(verdict, journal)?;
            }
            let (note, local) = draft.asides();
            return Ok(journal.write(Event::Noted { envelope: Vec::new(), note, local })?);
        }
        self.launch(draft, journal).await
    }

    async fn launch<B: Book>(
        &mut self,
        draft: Draft,
        journal: &mut Journal<B>,
    ) -> Result<(), Stop> {
        let mut signers = self.sender.keys.for_entries(&draft.entries).await?;
        for signer in &draft.signers {
            if signers.iter().all(|other| other.public() != signer.public()) {
                signers.push(signer.clone());
            }
        }
        let signers = Vec::from_iter(signers.iter().map(|signer| &**signer as &dyn Signer));
        let signed = self.route.sign_with(draft.entries.clone(), &signers).await;
        let envelope = signed.map_err(anyhow::Error::from)?;
        // A caller can give up only where this waits, and nothing above need have waited.
        tokio::task::yield_now().await;
        let bytes = envelope.bytes().to_vec();
        journal.write(match draft.asides() {
            (note, local) if note.is_empty() && local.is_empty() => Event::Signed(bytes),
            (note, local) => Event::Noted { envelope: bytes, note, local },
        })?;
        let bytes = envelope.bytes().len();
        let delivery = tokio::spawn(submit(self.route.clone(), envelope, self.sender.timeout));
        let verdict = AbortOnDropHandle::new(delivery);
        self.flights.push_back(Flight { draft, bytes, left: Instant::now(), verdict });
        // It counts against the window once its delivery has begun.
        tokio::task::yield_now().await;
        Ok(())
    }

    /// With the verdict on the first flight.
    async fn land<B: Book>(
        &mut self,
        verdict: Verdict,
        journal: &mut Journal<B>,
    ) -> Result<(), Stop> {
        let Flight { draft, left, .. } = self.flights.pop_front().expect("it had a verdict");
        self.round_trip = left.elapsed();
        let Some(series) = journal.series().cloned() else {
            return self.sender.record_plain(verdict, journal);
        };
        let stop = match &verdict {
            Verdict::Certified(result) if self.sender.record_turn(*result.clone(), journal)? => {
                self.at_once = TURNS_AT_ONCE.min(self.at_once + 1);
                self.advanced = Instant::now();
                return Ok(());
            }
            Verdict::Certified(result) => match result.result.outcomes[0] {
                Outcome::OutOfTurn => None,
                refusal => Some(Stop::Refused(series, refusal)),
            },
            // The clock or the network is wrong, and the next would fare no better.
            Verdict::Expired(_) => Some(Stop::Expired),
            Verdict::Unknown { refusal, last_failure } => {
                let (refusal, last_failure) = (refusal.clone(), last_failure.clone());
                return Err(Stop::Unanswered { refusal, last_failure });
            }
        };
        let (later, verdicts): (Vec<_>, Vec<_>) =
            self.flights.drain(..).map(|flight| (flight.draft, flight.verdict)).unzip();
        let verdicts = join_all(verdicts).await.into_iter();
        let verdicts = verdicts.map(|verdict| verdict.expect("a delivery does not panic"));
        let tip = journal.sent.tip.0;
        self.sender
            .close_the_window([verdict].into_iter().chain(verdicts).collect(), journal)
            .await?;
        if let Some(stop) = stop {
            return Err(stop);
        }
        self.take_back([draft].into_iter().chain(later).collect(), tip, journal)
    }

    /// After `out_of_turn`. `tip` is the journal's from before it followed the head.
    fn take_back<B>(
        &mut self,
        mut drafts: VecDeque<Draft>,
        tip: Digest,
        journal: &Journal<B>,
    ) -> Result<(), Stop> {
        drafts.append(&mut self.returned);
        if journal.sent.tip.0 != tip {
            // Another envelope has carried some of these very turns.
            let is_tip = |draft: &Draft| Turn::head_after(&draft.entries) == journal.sent.tip.0;
            drafts.drain(..=drafts.iter().position(is_tip).ok_or(Stop::Overtaken)?);
            self.advanced = Instant::now();
        } else if self.advanced.elapsed() > self.sender.timeout {
            return Err(Stop::NotKnown("every turn is out of turn, and the head stays".into()));
        }
        self.returned = drafts;
        self.at_once = self.at_once.div_ceil(2);
        self.route = self.route.elsewhere(1);
        Ok(())
    }
}
