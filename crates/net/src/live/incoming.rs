//! The receiver's side of parcels: putting each together once, and asking for what parity could
//! not rebuild.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};

use super::datagram::{Malformed, Request, Shard, Writer};
use super::parity::Shape;
use crate::intake::Intake;
use crate::status::LinkStatus;

/// Each side keeps track of this many parcels at most, which is some seconds' worth.
pub(super) const MOST_PARCELS: usize = 4096;
/// A longer parcel holds a single frame.
pub(super) const SHARED_PARCEL_BYTES: usize = 64 << 10;
/// Each frame in a parcel follows its length.
pub(super) const LENGTH_BYTES: usize = 4;
/// Requests that wait to be written. A few datagrams hold them.
const MOST_REQUESTS: usize = 512;

enum Slot {
    Delivered,
    Awaited { partial: Option<Box<Partial>>, asked: Option<Instant> },
}

struct Partial {
    shape: Shape,
    buffer: Vec<u8>,
    present: Vec<bool>,
    /// How many more shards it takes.
    lacking: u16,
}

pub(super) struct Incoming {
    max_frame_bytes: usize,
    /// The number of the first of `slots`. Every earlier parcel is delivered or given up.
    first: u32,
    slots: VecDeque<Slot>,
    /// The buffers of all partial parcels.
    held_bytes: usize,
    requests: Vec<Request>,
    /// How long an answer may take before we ask again.
    patience: Duration,
}

impl Incoming {
    pub(crate) fn new(max_frame_bytes: usize) -> Self {
        Self {
            max_frame_bytes,
            first: 0,
            slots: VecDeque::new(),
            held_bytes: 0,
            requests: Vec::new(),
            patience: Duration::from_millis(500),
        }
    }

    pub(crate) fn set_round_trip(&mut self, round_trip: Duration) {
        self.patience = round_trip + round_trip / 4 + super::REPORT_PERIOD / 2;
    }

    /// Nothing is needed of the parcels below this one.
    pub(crate) fn complete(&self) -> u32 {
        self.first
    }

    pub(crate) fn take(
        &mut self,
        shard: &Shard,
        intake: &mut Intake,
        status: &mut LinkStatus,
    ) -> Result<(), Malformed> {
        let (shape, length) = (shard.shape, shard.shape.length as usize);
        if length > SHARED_PARCEL_BYTES.max(LENGTH_BYTES + self.max_frame_bytes) {
            return Err(Malformed::Oversized(length));
        }
        self.reach(shard.parcel.checked_add(1).ok_or(Malformed::Shape)?, intake, status);
        let Some(at) = shard.parcel.checked_sub(self.first) else { return Ok(()) };
        let slot = &mut self.slots[at as usize];
        let Slot::Awaited { partial, asked } = slot else { return Ok(()) };

        let gathered = partial.get_or_insert_with(|| {
            intake.charge_memory(shape.buffer_bytes());
            self.held_bytes += shape.buffer_bytes();
            Box::new(Partial::new(shape))
        });
        gathered.add(shard)?;
        if let Some(whole) = partial.take_if(|partial| partial.lacking == 0) {
            self.held_bytes -= shape.buffer_bytes();
            status.repaired_by_request += u64::from(asked.is_some());
            *slot = Slot::Delivered;
            self.unpack(whole.finish(intake, status), intake)?;
        }
        // Room for the longest parcel with all the parity that it may have, and others beside it.
        while self.held_bytes > 2 * self.max_frame_bytes + (4 << 20) {
            self.give_up_below(self.first + 1, status);
        }
        self.give_up_below(self.first, status);
        Ok(())
    }

    fn unpack(&self, mut parcel: Bytes, intake: &mut Intake) -> Result<(), Malformed> {
        let single = parcel.len() > SHARED_PARCEL_BYTES;
        while !parcel.is_empty() {
            let length = parcel.try_get_u32_le()? as usize;
            if length > self.max_frame_bytes {
                return Err(Malformed::Oversized(length));
            }
            if length > parcel.len() || (single && length < parcel.len()) {
                return Err(Malformed::Truncated);
            }
            intake.deliver(parcel.split_to(length));
        }
        Ok(())
    }

    /// The sender has sent these parcels in full, and has forgotten those before. Whatever is
    /// missing of them now will not come unless we ask.
    pub(crate) fn review(
        &mut self,
        finished: Range<u32>,
        now: Instant,
        intake: &mut Intake,
        status: &mut LinkStatus,
    ) {
        self.give_up_below(finished.start, status);
        self.reach(finished.end, intake, status);
        let parcels = self.first..finished.end;
        intake.charge_memory(parcels.len() * size_of::<Slot>());
        for (parcel, slot) in parcels.zip(&mut self.slots) {
            if let Slot::Awaited { partial, asked } = slot
                && asked.is_none_or(|asked| asked + self.patience <= now)
                && self.requests.len() < MOST_REQUESTS
            {
                *asked = Some(now);
                match partial {
                    Some(partial) => {
                        intake.charge_memory(partial.present.len() * size_of::<Request>());
                        partial.request(parcel, &mut self.requests);
                    }
                    None => self.requests.push(Request { parcel, shards: 0..u16::MAX }),
                }
            }
        }
    }

    pub(crate) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Writes the newest first. The sender answers the last request first.
    pub(crate) fn write_requests(&mut self, datagram: &mut Writer) {
        while let Some(request) = self.requests.pop_if(|_| datagram.fits_request()) {
            datagram.request(&request);
        }
    }

    /// Makes slots for the parcels below `end`, giving up the oldest if there would be too many.
    fn reach(&mut self, end: u32, intake: &mut Intake, status: &mut LinkStatus) {
        self.give_up_below(end.saturating_sub(MOST_PARCELS as u32), status);
        for _ in self.first + self.slots.len() as u32..end {
            intake.charge_memory(size_of::<Slot>());
            self.slots.push_back(Slot::Awaited { partial: None, asked: None });
        }
    }

    /// Drops the slots below `number`, and the delivered ones that follow them.
    fn give_up_below(&mut self, number: u32, status: &mut LinkStatus) {
        while let Some(slot) =
            self.slots.pop_front_if(|slot| self.first < number || matches!(slot, Slot::Delivered))
        {
            self.first += 1;
            if let Slot::Awaited { partial, .. } = slot {
                self.held_bytes -= partial.map_or(0, |partial| partial.buffer.len());
                status.unrepaired += 1;
            }
        }
        status.unrepaired += u64::from(number.saturating_sub(self.first));
        self.first = self.first.max(number);
    }
}

impl Partial {
    fn new(shape: Shape) -> Self {
        Self {
            shape,
            buffer: vec![0; shape.buffer_bytes()],
            present: vec![false; (shape.data() + shape.parity).into()],
            lacking: shape.data(),
        }
    }

    fn add(&mut self, shard: &Shard) -> Result<(), Malformed> {
        if shard.shape != self.shape {
            return Err(Malformed::Shape);
        }
        if !std::mem::replace(&mut self.present[usize::from(shard.index)], true) {
            self.buffer[self.shape.place(shard.index)].copy_from_slice(shard.bytes);
            self.lacking -= 1;
        }
        Ok(())
    }

    fn finish(mut self, intake: &mut Intake, status: &mut LinkStatus) -> Bytes {
        if self.present[..self.shape.data().into()].contains(&false) {
            intake.charge_repair(self.buffer.len(), self.present.len(), self.shape.parity > 1);
            status.repaired_by_parity += 1;
            self.shape.repair(&mut self.buffer, &self.present);
        }
        self.buffer.truncate(self.shape.length as usize);
        self.buffer.into()
    }

    /// Asks for as many of the missing data shards as it takes.
    fn request(&self, parcel: u32, requests: &mut Vec<Request>) {
        let missing = (0..).zip(&self.present).filter(|(_, present)| !**present);
        for (index, _) in missing.take(self.lacking.into()) {
            match requests.last_mut() {
                Some(last) if last.parcel == parcel && last.shards.end == index => {
                    last.shards.end += 1;
                }
                _ => requests.push(Request { parcel, shards: index..index + 1 }),
            }
        }
    }
}
