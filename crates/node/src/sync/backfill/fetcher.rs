//! Fetching the pages of one gap from many peers at once.
//!
//! A page can be verified only after the one above it, but it need not be asked for only then. So the
//! next pages are already on their way from other peers, and their replies wait unread for their turn.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tallyrun_protocol::{Height, ValidatorId};

use super::page::{Content, Falsehood, Page};
use crate::{
    frames::backfill::{
        ANSWER_BYTES, PAGE_BYTES, PAGE_HEIGHTS, REPLY_BYTES, Reply, Request, Then, Wanted,
    },
    sync::replies::{Receiver, Stopped},
};

/// How many pages are asked for at a time: of all peers together, and of each on average.
const PAGES_AHEAD: usize = 16;
const PAGES_PER_SOURCE: usize = 3;
/// The size that a page is meant to have. It leaves room for heights that are larger than the last ones.
const USUAL_BYTES: u64 = PAGE_BYTES as u64 / 2;
/// A quarter of what the default budgets of a network add up to. A peer that has spent our share of its
/// budget on old history would keep us waiting for a batch that a vote needs.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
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

pub(super) struct Fetcher<'a> {
    ask: &'a dyn Fn(ValidatorId, Request),
    replies: &'a Receiver<Reply>,
    wanted: Wanted,
    /// The lowest height of the gap.
    bottom: Height,
    /// The peers that are still worth asking, with how long each has taken so far.
    ///
    /// The one that has taken the least is asked next. So each gets an equal share of the time, and
    /// liars who answer as slowly as they may cannot take more than theirs.
    sources: BTreeMap<ValidatorId, Duration>,
    /// The other peers, each with the time that a source must have taken for it to be asked again.
    /// Otherwise a liar that outlasted them could give one height in every [`MAX_ANSWER_TIME`] for good.
    reserve: BTreeMap<ValidatorId, Duration>,
    /// The highest first. No two overlap.
    errands: VecDeque<Errand>,
    /// How many heights made a usual page, where the last one was.
    page_heights: u64,
    is_winding_down: bool,
    suppliers: BTreeSet<ValidatorId>,
}

/// What a [`Fetcher`] has learned of its peers and their pages.
pub(super) struct Sources {
    sources: BTreeMap<ValidatorId, Duration>,
    reserve: BTreeMap<ValidatorId, Duration>,
    page_heights: u64,
}

/// A page that a peer has been asked for.
struct Errand {
    peer: ValidatorId,
    request: Request,
    unread: VecDeque<Reply>,
}

impl<'a> Fetcher<'a> {
    pub(super) fn new(
        ask: &'a dyn Fn(ValidatorId, Request),
        replies: &'a Receiver<Reply>,
        sources: impl Iterator<Item = ValidatorId>,
        bottom: Height,
    ) -> Self {
        let sources = sources.map(|peer| (peer, Duration::ZERO)).collect();
        let (reserve, errands) = Default::default();
        Self {
            ask,
            replies,
            wanted: Wanted::Page,
            bottom,
            sources,
            reserve,
            errands,
            page_heights: 1,
            is_winding_down: false,
            suppliers: BTreeSet::new(),
        }
    }

    /// For pages that hold less than whole heights.
    pub(super) fn wanting(self, wanted: Wanted) -> Self {
        Self { wanted, ..self }
    }

    /// Adds peers that cannot be reached now, as if they had been given up at once.
    pub(super) fn with_reserve(self, peers: impl Iterator<Item = ValidatorId>) -> Self {
        Self { reserve: peers.map(|peer| (peer, MAX_ANSWER_TIME)).collect(), ..self }
    }

    /// Goes on with the sources of an earlier one.
    pub(super) fn resuming(self, Sources { sources, reserve, page_heights }: Sources) -> Self {
        Self { sources, reserve, page_heights, ..self }
    }

    pub(super) fn into_sources(self) -> Sources {
        Sources { sources: self.sources, reserve: self.reserve, page_heights: self.page_heights }
    }

    /// It asks for no further pages, and only reads those that are on their way.
    pub(super) fn wind_down(&mut self) {
        self.is_winding_down = true;
    }

    pub(super) fn has_wound_down(&self, top: Height) -> bool {
        self.is_winding_down && self.errands.front().is_none_or(|errand| errand.request.top != top)
    }

    /// How many peers have given it a page.
    pub(super) fn suppliers(&self) -> usize {
        self.suppliers.len()
    }

    pub(super) fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Fills `page` with heights from `top` down. Returns its source if that has failed, and how.
    pub(super) fn fetch(
        &mut self,
        top: Height,
        page: &mut Page<impl Content>,
    ) -> Result<Option<(ValidatorId, Failure)>, Stopped> {
        let started = Instant::now();
        if !self.is_winding_down {
            self.ask_ahead(top);
        }
        let Some(&Errand { peer, request, .. }) = self.errands.front() else { return Ok(None) };
        let failure = self.read_first(page)?;
        self.errands.pop_front();
        page.heights.truncate(top.since(request.bottom) as usize + 1);
        if let Some(heights) = (USUAL_BYTES * page.heights.len() as u64).checked_div(page.bytes()) {
            self.page_heights = heights.clamp(1, PAGE_HEIGHTS as u64);
        }
        let taken = self.sources.remove(&peer).unwrap_or_default() + started.elapsed();
        if failure.is_some() {
            self.reserve.insert(peer, taken + MAX_ANSWER_TIME);
            self.errands.retain(|errand| errand.peer != peer);
        } else {
            self.suppliers.insert(peer);
            self.sources.insert(peer, taken);
            self.sources.extend(self.reserve.extract_if(.., |_, due| *due <= taken));
        }
        self.rest_until(started + time_for(page.bytes()))?;
        Ok(failure.map(|failure| (peer, failure)))
    }

    /// Asks for the pages from `top` down that nobody has been asked for. That includes the holes
    /// which a failed source or a short page has left.
    fn ask_ahead(&mut self, mut top: Height) {
        let pages = PAGES_AHEAD.min(PAGES_PER_SOURCE * self.sources.len());
        for place in 0..pages {
            let asked = self.errands.get(place).map(|errand| errand.request.top);
            if top < self.bottom {
                break;
            } else if asked != Some(top) {
                let usual_bottom = Height((top.0 + 1).saturating_sub(self.page_heights));
                let bottom = usual_bottom.max(asked.map_or(self.bottom, |asked| asked + 1));
                let request =
                    Request { nonce: rand::random(), top, bottom, skip: 0, wanted: self.wanted };
                let peer = self.next_source();
                self.errands.insert(place, Errand { peer, request, unread: VecDeque::new() });
                self.replies.expect(&Vec::from_iter(self.errands.iter().map(|errand| errand.peer)));
                (self.ask)(peer, request);
            }
            top = Height(self.errands[place].request.bottom.0 - 1);
        }
        self.errands.truncate(pages);
    }

    /// It is charged a page's time at once, so that the next page goes to another.
    fn next_source(&mut self) -> ValidatorId {
        let mut sources = Vec::from_iter(&mut self.sources);
        sources.shuffle(&mut rand::rng());
        let (&peer, taken) = (sources.into_iter().min_by_key(|(_, taken)| **taken))
            .expect("no page is asked for without a source");
        *taken += time_for(USUAL_BYTES);
        peer
    }

    fn read_first(&mut self, page: &mut Page<impl Content>) -> Result<Option<Failure>, Stopped> {
        let Errand { peer, request, .. } = self.errands[0];
        let (started, mut bytes) = (Instant::now(), 0);
        let mut due = started + ASK_AGAIN_AFTER;
        loop {
            let answers = 1 + (bytes / ANSWER_BYTES) as u32;
            let patience = if page.parts == 0 { MAX_SILENCE } else { MAX_ANSWER_TIME * answers };
            if started.elapsed() >= patience {
                return Ok(Some(Failure::TooSlow));
            }
            let Some(reply) = self.errands[0].unread.pop_front() else {
                if !self.receive(due)? {
                    // A reply was lost, or the peer has dropped our request to keep within its budget.
                    (self.ask)(peer, Request { skip: page.parts, ..request });
                    due = Instant::now() + ASK_AGAIN_AFTER;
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
            (bytes, due) = (bytes + reply.parts.len(), Instant::now() + ASK_AGAIN_AFTER);
        }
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
