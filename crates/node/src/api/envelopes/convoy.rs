//! The envelopes of one group, which go their way together for as long as nothing unusual happens to them.
//!
//! A new envelope at a validator that is well is admitted or held, gets its place, and then its proof. The
//! convoy takes each of those steps once for all, with one timer and one wake-up. It refuses nothing and
//! searches nothing. An envelope that needs more leaves it, and goes on from there as one that came alone.

use std::sync::Arc;

use futures::{
    FutureExt, StreamExt,
    channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded},
    future::{OptionFuture, join},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tallyrun_admission::purpose::Purpose;
use tallyrun_protocol::{
    Envelope,
    api::{
        Fate, Problem, Wait,
        group::{Offer, Report},
    },
};
use tokio::{
    sync::Notify,
    task::yield_now,
    time::{Instant, timeout_at},
};

use super::{
    Inquiry,
    standby::{self, Standby},
    submission::{Offered, Role},
};
use crate::{
    api::{
        extract::{Caller, malformed},
        history::{self, Search},
        ingress::{Ingress, MAX_SIGNATURES},
        inspector::Inspector,
    },
    certification::{ExecutedBlock, Place},
    clients::memory::Held,
};

pub(super) struct Convoy {
    pub ingress: Ingress,
    pub caller: Caller,
    pub deadline: Instant,
    /// Whether the validator is asked to be a standby.
    pub is_held: bool,
    /// The reports that have not left yet.
    pub reports: Mutex<Vec<u8>>,
}

struct Item<'a> {
    /// Its place in the request.
    number: u8,
    envelope: Envelope,
    role: Role,
    inquiry: Inquiry<'a>,
    /// Until it has its place.
    standby: Option<Standby>,
    /// Once the convoy has seen it.
    place: Option<Place>,
    has_had_interim: bool,
    _parsed: Held,
}

/// From where an envelope goes on alone.
enum Exit {
    Start,
    Refused(Problem),
    Dropped,
    Waiting,
}

/// Each item passes at most once.
struct Exits<'a>(UnboundedSender<(Item<'a>, Exit)>);

impl<'a> Exits<'a> {
    fn take(&self, item: Item<'a>, exit: Exit) {
        // The receiver is dropped only together with the convoy.
        self.0.unbounded_send((item, exit)).ok();
    }
}

impl Convoy {
    /// What is charged in advance: each envelope's place here and in the tables of tickets and holds, and room
    /// for one to go alone.
    pub(super) fn bytes_for(envelopes: usize) -> usize {
        envelopes * (size_of::<Item>() + 512) + Self::bytes_alone()
    }

    fn bytes_alone() -> usize {
        fn size_of_future<A, B, C, F>(_: impl FnOnce(A, B, C) -> F) -> usize {
            size_of::<F>()
        }
        size_of_future(Self::finish)
    }

    pub(super) async fn see_through(self: Arc<Self>, offers: Vec<Offer>, _held: Held) {
        let (exits, leavers) = unbounded();
        join(self.go_together(offers, Exits(exits)), self.let_go_alone(leavers).boxed()).await;
    }

    async fn go_together<'a>(&'a self, offers: Vec<Offer>, exits: Exits<'a>) {
        let bell = Arc::new(Notify::new());
        let numbered = offers.into_iter().zip(0..=u8::MAX);
        let mut items = Vec::with_capacity(numbered.len());
        let lots = in_lots(numbered, Envelope::MAX_BYTES, |(offer, _)| offer.envelope.len());
        for (nth, lot) in lots.into_iter().enumerate() {
            if nth > 0 {
                yield_now().await;
            }
            items.extend(self.assemble(lot, &bell, &exits));
        }
        if !self.is_held {
            for lot in
                in_lots(items.drain(..), MAX_SIGNATURES, |item| item.envelope.claims().count())
            {
                items.extend(self.admit(lot, &exits).await);
            }
        }
        let first_to_expire = items.iter().min_by_key(|item| item.inquiry.expiry);
        let Some(breaks_up) = first_to_expire.map(|item| item.inquiry.deadline_or_expiry()) else {
            return;
        };
        let following = async {
            loop {
                let uncertified = self.report_news(&mut items, &exits);
                if items.is_empty() {
                    return;
                }
                let proof = OptionFuture::from(uncertified.as_ref().map(|block| block.proof()));
                tokio::select! {
                    biased;
                    () = bell.notified() => {}
                    Some(_) = proof => {}
                }
            }
        };
        timeout_at(breaks_up, following).await.ok();
        items.into_iter().for_each(|item| exits.take(item, Exit::Waiting));
    }

    /// Returns the envelopes that can go together. Their holds have begun.
    fn assemble<'a>(
        &'a self,
        offers: Vec<(Offer, u8)>,
        bell: &Arc<Notify>,
        exits: &Exits<'a>,
    ) -> Vec<Item<'a>> {
        let Self { ingress, caller, .. } = self;
        let shared = &*caller.shared;
        let is_well = ingress.gate.is_open_to(caller)
            && shared.answering().is_ok()
            && (!self.is_held || standby::check_load(shared).is_ok());
        let inspector = Inspector::new(shared);
        let mut items = Vec::with_capacity(offers.len());
        for (Offer { age_ms, envelope }, number) in offers {
            let parsed = Envelope::parse(envelope).map_err(malformed);
            let charge = |envelope| Ok((super::hold_parsed(caller, &envelope)?, envelope));
            let (_parsed, envelope) = match parsed.and_then(charge) {
                Ok(parsed) => parsed,
                Err(refusal) => {
                    self.report(&Report::last(number, &Err(refusal)));
                    continue;
                }
            };
            let (id, outline) = (envelope.id(), envelope.outline());
            let is_sound = is_well && inspector.inspect(&envelope).is_ok();
            let first = is_sound.then(|| shared.tickets.take_first(id, bell)).flatten();
            // The index is consulted after the ticket is taken, so no execution is missed.
            let joins = first.is_some()
                && (self.is_held || history::is_plainly_new(shared, id, outline.expiry));
            let ticket = first.unwrap_or_else(|| shared.tickets.take(id));
            let begin =
                || Standby::begin(shared, &envelope, inspector.now, age_ms, Some(bell.clone()));
            // A client has its receipts from the lead.
            let (role, wait) = if self.is_held {
                (Role::Standby { age_ms }, Wait::Certified)
            } else {
                (Role::Lead, Wait::Committed)
            };
            let item = Item {
                number,
                role,
                inquiry: Inquiry::about(caller, ticket, outline, wait, self.deadline),
                standby: (joins && self.is_held).then(begin),
                place: None,
                has_had_interim: false,
                envelope,
                _parsed,
            };
            if joins { items.push(item) } else { exits.take(item, Exit::Start) }
        }
        items
    }

    /// Returns those that are in the lane.
    async fn admit<'a>(&self, mut items: Vec<Item<'a>>, exits: &Exits<'a>) -> Vec<Item<'a>> {
        let Self { ingress, caller, .. } = self;
        let earliest = items.iter().map(|item| item.envelope.content().expiry).min();
        if earliest.is_none_or(|expiry| !ingress.coverage.holds_window(&caller.shared, expiry)) {
            items.into_iter().for_each(|item| exits.take(item, Exit::Start));
            return Vec::new();
        }
        let offered = items.iter().map(|item| (item.envelope.clone(), item.inquiry.ticket.clone()));
        let terms = (Purpose::Submission, ingress.gate.voucher(caller));
        let verdicts = ingress.admit_all(offered.collect(), terms, caller.address.clone()).await;
        let mut is_refused = verdicts.iter().map(Result::is_err);
        let refused = items.extract_if(.., |_| is_refused.next() == Some(true));
        let refusals = verdicts.iter().filter_map(|verdict| verdict.clone().err());
        refused.zip(refusals).for_each(|(item, refusal)| exits.take(item, Exit::Refused(refusal)));
        items
    }

    /// Returns the lowest block whose certificate is still awaited.
    fn report_news<'a>(
        &self,
        items: &mut Vec<Item<'a>>,
        exits: &Exits<'a>,
    ) -> Option<Arc<ExecutedBlock>> {
        let shared = &*self.caller.shared;
        let mut ended_holds = 0;
        let mut blocks = Vec::new();
        for item in items.iter_mut() {
            let Some(place) = item.inquiry.ticket.place.get() else { continue };
            item.place.get_or_insert_with(|| place.clone());
            ended_holds += u64::from(item.standby.take().is_some());
            if !blocks.iter().any(|block| Arc::ptr_eq(block, &place.block)) {
                blocks.push(place.block.clone());
            }
        }
        if ended_holds > 0 {
            shared.metrics.holds_ended("executed", ended_holds);
        }
        let is_left_out = |item: &mut Item| match &item.standby {
            Some(standby) => standby.hold.overdue().initialized(),
            None => item.place.is_none() && item.inquiry.ticket.was_dropped(),
        };
        for item in items.extract_if(.., is_left_out) {
            exits.take(item, if self.is_held { Exit::Waiting } else { Exit::Dropped });
        }
        blocks.retain(|block| !self.report_block(block, items, exits));
        blocks.into_iter().min_by_key(|block| block.checkpoint.height)
    }

    /// Reports on the envelopes that are in this block, and returns whether the convoy is done with them.
    fn report_block<'a>(
        &self,
        block: &Arc<ExecutedBlock>,
        items: &mut Vec<Item<'a>>,
        exits: &Exits<'a>,
    ) -> bool {
        let shared = &*self.caller.shared;
        let is_certified = block.is_certified();
        let proof = history::proof_at_hand(shared, block);
        if is_certified && proof.is_none() || shared.answering().is_err() {
            let leavers = items.extract_if(.., |item| item.place_in(block).is_some());
            leavers.for_each(|item| exits.take(item, Exit::Waiting));
            return true;
        }
        items.retain_mut(|item| {
            let Some(place) = item.place_in(block) else { return true };
            if let Some(proof) = &proof {
                let fate = Fate::Certified(Box::new(place.certified(proof.clone())));
                self.report(&Report::last(item.number, &Ok(fate)));
            } else if !self.is_held && !item.has_had_interim {
                self.report(&Report::interim(item.number, &Fate::Committed(place.receipt())));
                item.has_had_interim = true;
            }
            proof.is_none()
        });
        proof.is_some()
    }

    /// An envelope takes more memory alone. It may have been taken, so it cannot be refused for that. If the
    /// address has no room, it waits for one that has left before it.
    async fn let_go_alone<'a>(&'a self, mut leavers: UnboundedReceiver<(Item<'a>, Exit)>) {
        let mut alone = FuturesUnordered::new();
        loop {
            let (item, exit) = tokio::select! {
                biased;
                Some(()) = alone.next() => continue,
                Some(leaver) = leavers.next() => leaver,
                else => return,
            };
            let held = loop {
                let held = self.caller.address.hold(Self::bytes_alone());
                if held.is_ok() || alone.next().await.is_none() {
                    break held.ok();
                }
            };
            let number = item.number;
            let rest = Box::pin(self.finish(item, exit));
            alone.push(async move {
                let _until_the_end = held;
                self.report(&Report::last(number, &rest.await));
            });
        }
    }

    /// A receipt, or the news of a rescue, is followed by the result without another request.
    async fn finish(&self, mut item: Item<'_>, exit: Exit) -> Result<Fate, Problem> {
        if !item.has_had_interim {
            match self.first_answer(&mut item, exit).await? {
                fate @ (Fate::Pending | Fate::Committed(_)) if item.inquiry.has_time_left() => {
                    self.report(&Report::interim(item.number, &fate));
                }
                fate => return Ok(fate),
            }
        }
        item.inquiry.wait = Wait::Certified;
        match item.inquiry.answer().await {
            Err(refusal) => Box::pin(item.inquiry.review(refusal)).await,
            fate => fate,
        }
    }

    async fn first_answer(&self, item: &mut Item<'_>, exit: Exit) -> Result<Fate, Problem> {
        let Item { envelope, role, inquiry, standby, .. } = item;
        let offered = match (exit, standby.take()) {
            (Exit::Start, _) => return inquiry.submit(&self.ingress, envelope, *role).await,
            (Exit::Refused(refusal), _) => Err(refusal),
            (Exit::Dropped, _) => Ok(Offered::Dropped),
            (Exit::Waiting, None) => Ok(Offered::UnderWay(Search::Coming)),
            (Exit::Waiting, Some(standby)) => {
                inquiry.stand_by(&self.ingress, envelope, Ok(standby)).await
            }
        };
        inquiry.conclude(offered, *role).await
    }

    fn report(&self, report: &Report) {
        report.append_to(&mut self.reports.lock());
    }
}

/// An address pays after each step, so a step for a group must cost little more than one for the largest
/// envelope. An item that is heavier than `most` is a lot by itself.
fn in_lots<T>(
    items: impl Iterator<Item = T>,
    most: usize,
    weight: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let mut lots: Vec<Vec<T>> = Vec::new();
    let mut total = 0;
    for item in items {
        let weight = weight(&item);
        total += weight;
        match lots.last_mut() {
            Some(lot) if total <= most => lot.push(item),
            _ => {
                lots.push(vec![item]);
                total = weight;
            }
        }
    }
    lots
}

impl Item<'_> {
    fn place_in(&self, block: &Arc<ExecutedBlock>) -> Option<&Place> {
        self.place.as_ref().filter(|place| Arc::ptr_eq(&place.block, block))
    }
}
