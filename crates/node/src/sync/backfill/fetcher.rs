//! Fetching pages from many peers at once, and charging each for the time that it takes.
//!
//! A page can be verified only after the one above it, but it need not be asked for only then. So the
//! next pages are already on their way from other peers, and their replies wait unread for their turn.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tallyrun_protocol::{Checkpoint, Digest, Height, ValidatorId};

use super::{
    accounts::Accounts,
    page::{Content, Falsehood, Page},
    schedule::Gap,
};
use crate::{
    frames::backfill::{
        ANSWER_BYTES, PAGE_BYTES, PAGE_HEIGHTS, REPLY_BYTES, Reply, Request, Then, Wanted,
    },
    sync::replies::{Receiver, Stopped},
};

/// A turn begins no further page once it has waited this long.
pub(super) const TURN: Duration = Duration::from_secs(1);
/// How many pages are asked for at a time: of all peers together, and of each on average.
const PAGES_AHEAD: usize = 16;
const PAGES_PER_SOURCE: usize = 3;
/// The size that a page is meant to have. It leaves room for heights that are larger than the last ones.
const USUAL_BYTES: u64 = PAGE_BYTES as u64 / 2;
/// A quarter of what the default budgets of a network add up to. A peer that has spent our share of its
/// budget on old history would keep us waiting for a batch that a vote needs.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const PAUSE: Duration = Duration::from_millis(20);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Once its page is the next, a source is given up if it has not begun to answer after the first, or has not
/// finished after the second. It gets that long again for each full answer, as a large block takes several.
const MAX_SILENCE: Duration = Duration::from_secs(4);
const MAX_ANSWER_TIME: Duration = Duration::from_secs(30);

/// Why a peer is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    DoesNotHoldIt,
    TooSlow,
    Lied(Falsehood),
}

/// Where replies come from, and the clock by which they are waited for. Tests play hours on one of their own.
pub(super) trait Inbox {
    fn now(&self) -> Instant;
    fn expect(&self, sources: &[ValidatorId]);
    /// Nothing once the deadline has passed.
    fn receive(&self, deadline: Instant) -> Result<Option<(ValidatorId, Reply)>, Stopped>;
}

impl Inbox for Receiver<Reply> {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn expect(&self, sources: &[ValidatorId]) {
        Receiver::expect(self, sources);
    }

    fn receive(&self, deadline: Instant) -> Result<Option<(ValidatorId, Reply)>, Stopped> {
        Receiver::receive(self, deadline)
    }
}

pub(super) struct Fetcher<'a> {
    ask: &'a dyn Fn(ValidatorId, Request),
    replies: &'a dyn Inbox,
    pub accounts: Accounts,
    /// The highest first. No two overlap.
    errands: VecDeque<Errand>,
    /// How many heights made a usual page of this kind, where the last one was.
    page_heights: (Wanted, u64),
    /// The peers that this turn may still ask.
    pub sources: Vec<ValidatorId>,
    /// It passes over those that have taken more than this.
    horizon: Duration,
    /// How long this turn has spent on peers.
    pub waited: Duration,
    pub failures: Vec<(ValidatorId, Failure)>,
}

/// A page that a peer has been asked for.
struct Errand {
    peer: ValidatorId,
    request: Request,
    unread: VecDeque<Reply>,
}

/// A peer, and the verified heights that it gave, the highest first, each with the bytes in which it came.
type Fetched<C> = (ValidatorId, Vec<(<C as Content>::Height, u64)>);

impl<'a> Fetcher<'a> {
    pub(super) fn new(ask: &'a dyn Fn(ValidatorId, Request), replies: &'a dyn Inbox) -> Self {
        Self {
            ask,
            replies,
            accounts: Accounts::default(),
            errands: VecDeque::new(),
            page_heights: (Wanted::Page, 1),
            sources: Vec::new(),
            horizon: Duration::ZERO,
            waited: Duration::ZERO,
            failures: Vec::new(),
        }
    }

    pub(super) fn begin_turn(&mut self, sources: Vec<ValidatorId>) {
        let least = self.accounts.least_taken(sources.iter().copied());
        self.accounts.floor = least;
        (self.sources, self.horizon, self.waited) = (sources, least + 2 * TURN, Duration::ZERO);
    }

    /// Some heights from the top of `gap` down. Nothing once the turn is over, or has no source left.
    pub(super) fn fetch<C: Content>(
        &mut self,
        (wanted, gap): (Wanted, &Gap),
        content: impl Fn() -> C,
    ) -> Result<Option<Fetched<C>>, Stopped> {
        while self.waited < TURN && self.ask_ahead(gap, wanted) {
            if let fetched @ Some(_) = self.finish_first(content())? {
                return Ok(fetched);
            }
        }
        Ok(None)
    }

    /// As many heights from the top of `gap` down as the turn brings, or as `room` takes, each with its source.
    /// `expected` is the id of the first checkpoint.
    pub(super) fn gather<C: Content>(
        &mut self,
        (wanted, gap, mut expected): (Wanted, &Gap, Digest),
        mut room: u64,
        (content, checkpoint): (impl Fn(Digest) -> C, fn(&C::Height) -> &Checkpoint),
    ) -> Result<(Vec<ValidatorId>, Vec<C::Height>), Stopped> {
        let (mut gap, mut gathered) = (gap.clone(), (Vec::new(), Vec::new()));
        while room > 0
            && let Some((peer, page)) = self.fetch((wanted, &gap), || content(expected))?
        {
            for (height, bytes) in page {
                if room > 0 {
                    gap = *gap.start()..=Height(gap.end().0 - 1);
                    (expected, room) = (checkpoint(&height).previous, room.saturating_sub(bytes));
                    gathered.extend([(peer, height)]);
                }
            }
        }
        Ok(gathered)
    }

    /// A page of one peer, which is asked even if the turn is over.
    pub(super) fn fetch_from<C: Content>(
        &mut self,
        peer: ValidatorId,
        (wanted, gap): (Wanted, &Gap),
        content: C,
    ) -> Result<Option<Fetched<C>>, Stopped> {
        self.errands.clear();
        self.begin_errand(0, peer, gap.clone(), wanted);
        self.finish_first(content)
    }

    fn finish_first<C: Content>(&mut self, content: C) -> Result<Option<Fetched<C>>, Stopped> {
        let (started, mut page) = (self.replies.now(), Page::of(content));
        let Errand { peer, request, .. } = self.errands[0];
        let failure = self.read_first(&mut page)?;
        self.errands.pop_front();
        page.heights.truncate(request.top.since(request.bottom) as usize + 1);
        if let Some(heights) = (USUAL_BYTES * page.heights.len() as u64).checked_div(page.bytes()) {
            self.page_heights = (request.wanted, heights.clamp(1, PAGE_HEIGHTS as u64));
        }
        self.accounts.charge(peer, self.replies.now() - started);
        if let Some(failure) = failure {
            self.sources.retain(|&source| source != peer);
            self.errands.retain(|errand| errand.peer != peer);
            self.failures.push((peer, failure));
        }
        self.rest_until(started + time_for(page.bytes()))?;
        self.waited += self.replies.now() - started;
        Ok((!page.heights.is_empty()).then_some((peer, page.heights)))
    }

    /// Asks for the pages from the top of `gap` down that nobody has been asked for. That includes the holes
    /// which a failed source or a short page has left. Returns whether the first is on its way.
    fn ask_ahead(&mut self, gap: &Gap, wanted: Wanted) -> bool {
        // The others are left from a turn of another task.
        let is_for_it =
            |it: &Request| it.wanted == wanted && gap.contains(&it.top) && gap.contains(&it.bottom);
        self.errands.retain(|it| is_for_it(&it.request) && self.sources.contains(&it.peer));
        let (pages, mut top) = (PAGES_AHEAD.min(PAGES_PER_SOURCE * self.sources.len()), *gap.end());
        for place in 0..pages {
            let asked = self.errands.get(place).map(|errand| errand.request.top);
            if !gap.contains(&top) {
                break;
            } else if asked != Some(top) {
                let Some(peer) = self.next_source() else { break };
                let heights = match self.page_heights {
                    _ if wanted == Wanted::Foothold => u64::MAX,
                    (kind, heights) if kind == wanted => heights,
                    _ => 1,
                };
                let usual_bottom = Height((top.0 + 1).saturating_sub(heights));
                let bottom = usual_bottom.max(asked.map_or(*gap.start(), |asked| asked + 1));
                self.begin_errand(place, peer, bottom..=top, wanted);
            }
            top = Height(self.errands[place].request.bottom.0 - 1);
        }
        self.errands.truncate(pages);
        self.errands.front().is_some_and(|errand| errand.request.top == *gap.end())
    }

    fn next_source(&self) -> Option<ValidatorId> {
        let mut sources = self.sources.clone();
        sources.shuffle(&mut rand::rng());
        let least = sources.into_iter().min_by_key(|&peer| self.accounts.taken(peer));
        least.filter(|&peer| self.accounts.taken(peer) <= self.horizon)
    }

    /// The peer is charged a page's time at once, so that the next page goes to another.
    fn begin_errand(&mut self, place: usize, peer: ValidatorId, page: Gap, wanted: Wanted) {
        let (bottom, top) = page.into_inner();
        let request = Request { nonce: rand::random(), top, bottom, skip: 0, wanted };
        self.accounts.charge(peer, time_for(USUAL_BYTES));
        self.errands.insert(place, Errand { peer, request, unread: VecDeque::new() });
        self.replies.expect(&Vec::from_iter(self.errands.iter().map(|errand| errand.peer)));
        (self.ask)(peer, request);
    }

    fn read_first(&mut self, page: &mut Page<impl Content>) -> Result<Option<Failure>, Stopped> {
        let Errand { peer, request, .. } = self.errands[0];
        let (started, mut bytes) = (self.replies.now(), 0);
        let mut due = started + ASK_AGAIN_AFTER;
        loop {
            let answers = 1 + (bytes / ANSWER_BYTES) as u32;
            let patience = if page.parts == 0 { MAX_SILENCE } else { MAX_ANSWER_TIME * answers };
            if self.replies.now() - started >= patience {
                return Ok(Some(Failure::TooSlow));
            }
            let Some(reply) = self.errands[0].unread.pop_front() else {
                if !self.receive(due)? {
                    // A reply was lost, or the peer has dropped our request to keep within its budget.
                    (self.ask)(peer, Request { skip: page.parts, ..request });
                    due = self.replies.now() + ASK_AGAIN_AFTER;
                }
                continue;
            };
            if reply.position != page.parts {
                continue;
            }
            if let Err(falsehood) = page.receive(&reply.parts) {
                return Ok(Some(Failure::Lied(falsehood)));
            }
            if reply.then == Then::EndOfPage || page.is_full() {
                return Ok(page.heights.is_empty().then_some(Failure::DoesNotHoldIt));
            }
            if reply.then == Then::AskForTheRest {
                (self.ask)(peer, Request { skip: page.parts, ..request });
            }
            (bytes, due) = (bytes + reply.parts.len(), self.replies.now() + ASK_AGAIN_AFTER);
        }
    }

    /// Between two parts of a long job. Returns false if the validator is stopping.
    pub(super) fn pause(&mut self) -> bool {
        self.rest_until(self.replies.now() + PAUSE).is_ok()
    }

    pub(super) fn rest_until(&mut self, deadline: Instant) -> Result<(), Stopped> {
        while self.receive(deadline)? {}
        Ok(())
    }

    /// Files a reply with its errand, which keeps no more than one answer. Returns whether one came in time.
    fn receive(&mut self, deadline: Instant) -> Result<bool, Stopped> {
        let Some((from, reply)) = self.replies.receive(deadline)? else { return Ok(false) };
        let is_its =
            |errand: &&mut Errand| (errand.peer, errand.request.nonce) == (from, reply.nonce);
        if let Some(Errand { unread, .. }) = self.errands.iter_mut().find(is_its) {
            let held: usize = unread.iter().map(|reply| reply.parts.len().max(REPLY_BYTES)).sum();
            unread.extend((held < ANSWER_BYTES).then_some(reply));
        }
        Ok(true)
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}
