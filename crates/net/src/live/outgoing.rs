//! The sender's side of parcels: packing frames, following them with parity, and keeping them for a
//! while in case the receiver asks again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::BufMut;

use super::datagram::{Request, Shard, Writer};
use super::incoming::{LENGTH_BYTES, MOST_PARCELS, SHARED_PARCEL_BYTES};
use super::parity::Shape;
use crate::outbox::{Class, Outbox, STALE_AFTER};

/// Parity follows its data this much later. Losses come in bursts, and a burst, or a batch of
/// packets that the system drops as one, would otherwise take both.
const PARITY_DELAY: Duration = Duration::from_millis(10);
/// A peer may have a parcel's shards again this many times over, so that a few bytes of requests
/// cannot buy it endless traffic.
const MOST_RESENDS: u32 = 3;

struct Parcel {
    shape: Shape,
    class: Class,
    /// All of its shards.
    buffer: Vec<u8>,
    /// When the last of its parity left.
    finished: Option<Instant>,
    resends_left: u32,
}

/// Consecutive shards of a parcel that are yet to be sent.
struct Run {
    parcel: u32,
    shards: Range<u16>,
    due: Instant,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Data,
    Protection,
    Answer,
}

/// What is to be sent of one class.
#[derive(Default)]
struct Plan {
    /// Answers and parity, which complete an older parcel and so go before newer data.
    repairs: VecDeque<Run>,
    data: Option<Run>,
}

#[derive(Default)]
pub(super) struct Outgoing {
    /// The number of the first of `parcels`.
    first: u32,
    parcels: VecDeque<Parcel>,
    plans: [Plan; 2],
}

impl Outgoing {
    /// Adds to the datagram what is due of this class, but never two shards of one parcel. New
    /// parcels are protected against `loss`, if any, and take further frames up to `parcel_bytes`.
    pub(crate) fn fill(
        &mut self,
        class: Class,
        datagram: &mut Writer,
        outbox: &mut Outbox,
        loss: Option<f64>,
        parcel_bytes: usize,
        now: Instant,
    ) {
        loop {
            let plan = &mut self.plans[class as usize];
            let next = plan.repairs.pop_front_if(|run| run.due <= now).or_else(|| plan.data.take());
            let shape = |length| {
                let (longest, urgent) = (datagram.longest_shard(), class == Class::Urgent);
                let shape = Shape::choose(length, longest, urgent, loss.unwrap_or(0.0));
                Shape { parity: if loss.is_some() { shape.parity } else { 0 }, ..shape }
            };
            let Some(mut run) = next.or_else(|| self.pack(class, outbox, shape, parcel_bytes, now))
            else {
                return;
            };
            let Some(parcel) = self.parcel(run.parcel) else { continue };
            let shape = parcel.shape;
            if usize::from(shape.shard_bytes) > datagram.longest_shard() {
                // The path's packets have shrunk since the parcel was cut, so it is lost.
                parcel.finished.get_or_insert(now);
                continue;
            }
            if datagram.fits_shard(shape)
                && let Some(index) = run.shards.next()
            {
                let bytes = &parcel.buffer[shape.place(index)];
                datagram.shard(&Shard { parcel: run.parcel, shape, index, bytes });
            }
            let unprotected = run.purpose == Purpose::Data && loss.is_none();
            if run.shards.is_empty() && (run.purpose == Purpose::Protection || unprotected) {
                parcel.finished = Some(now);
            }
            let plan = &mut self.plans[class as usize];
            match (run.purpose, run.shards.is_empty()) {
                (Purpose::Data, false) => return plan.data = Some(run),
                (_, false) => return plan.repairs.push_front(run),
                (Purpose::Data, true) if !unprotected => plan.repairs.push_back(Run {
                    shards: shape.protection(),
                    due: now + PARITY_DELAY,
                    purpose: Purpose::Protection,
                    ..run
                }),
                (_, true) => {}
            }
        }
    }

    /// Makes a parcel of the frames that are due: each one's length, and then its bytes.
    fn pack(
        &mut self,
        class: Class,
        outbox: &mut Outbox,
        shape: impl Fn(usize) -> Shape,
        parcel_bytes: usize,
        now: Instant,
    ) -> Option<Run> {
        outbox.due(class).filter(|due| *due <= now)?;
        let (mut count, mut length) = (0, 0);
        for frame in outbox.waiting(class) {
            let longer = length + LENGTH_BYTES + frame.len();
            if count > 0 && longer > parcel_bytes.min(SHARED_PARCEL_BYTES) {
                break;
            }
            (count, length) = (count + 1, longer);
        }
        let shape = shape(length);
        let mut buffer = Vec::with_capacity(shape.buffer_bytes());
        for frame in std::iter::from_fn(|| outbox.take(class)).take(count) {
            buffer.put_u32_le(frame.len() as u32);
            buffer.put_slice(&frame);
        }
        shape.encode(&mut buffer);

        if self.parcels.len() == MOST_PARCELS {
            self.forget_below(self.first + 1);
        }
        let (parcel, resends_left) = (self.end(), MOST_RESENDS * u32::from(shape.data()));
        self.parcels.push_back(Parcel { shape, class, buffer, finished: None, resends_left });
        Some(Run { parcel, shards: 0..shape.data(), due: now, purpose: Purpose::Data })
    }

    /// When this class next has a shard to send.
    pub(crate) fn due(&self, class: Class, outbox: &Outbox, now: Instant) -> Option<Instant> {
        let plan = &self.plans[class as usize];
        if plan.data.is_some() {
            return Some(now);
        }
        plan.repairs.front().map(|run| run.due).into_iter().chain(outbox.due(class)).min()
    }

    pub(crate) fn send_again(&mut self, request: Request, now: Instant) {
        let Some(parcel) = self.parcel(request.parcel) else { return };
        let shards = request.shards.start..request.shards.end.min(parcel.shape.data());
        if let Some(left) = parcel.resends_left.checked_sub(shards.len() as u32)
            && !shards.is_empty()
        {
            parcel.resends_left = left;
            let class = parcel.class;
            let run = Run { parcel: request.parcel, shards, due: now, purpose: Purpose::Answer };
            self.plans[class as usize].repairs.push_front(run);
        }
    }

    /// Forgets stale parcels, and returns the first ones that are kept and have been sent in full.
    pub(crate) fn review(&mut self, now: Instant) -> Range<u32> {
        let finished = || self.parcels.iter().map_while(|parcel| parcel.finished);
        let end = self.first + finished().count() as u32;
        let stale = finished().take_while(|finished| *finished + STALE_AFTER < now).count();
        self.forget_below(self.first + stale as u32);
        self.first..end
    }

    pub(crate) fn forget_below(&mut self, number: u32) {
        while self.first < number && self.parcels.pop_front().is_some() {
            self.first += 1;
        }
    }

    pub(crate) fn abandon(&mut self) {
        self.forget_below(self.end());
        self.plans = Default::default();
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.first > u32::MAX / 2
    }

    fn end(&self) -> u32 {
        self.first + self.parcels.len() as u32
    }

    fn parcel(&mut self, number: u32) -> Option<&mut Parcel> {
        self.parcels.get_mut(number.checked_sub(self.first)? as usize)
    }
}
