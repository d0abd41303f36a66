//! Finding the instructions that are due first, without keeping them in order.
//!
//! Each page, and each group of slots in it, has a *bound* before which nothing there is due. Keeping an
//! instruction lowers two bounds. A search goes through the pages by rising bound, reads only the groups
//! whose bound is below what it has found so far, and raises those. So it reads little more than it was
//! asked for, however much is overdue.

use tallyrun_ledger::Due;
use tallyrun_protocol::{Height, Timestamp};
use triomphe::Arc;

use super::line::{Queue, due_in};
use super::page::Page;
use crate::free_slots::bits_of;
use crate::memory::prefetch;
use crate::page_tree::{LINES, Slot, place_of, slot_at};

const GROUP: usize = 32;
const GROUPS: usize = LINES / GROUP;
/// No block has this time. Later ones count as it, which leaves a bit for the queue.
const NEVER: Timestamp = Timestamp(u64::MAX >> 1);

#[derive(Default)]
pub(super) struct Dues {
    /// For each page, its bound in each [`Queue`] and its slots.
    pages: Vec<([Due; 2], Box<Times>)>,
}

#[repr(C, align(64))]
struct Times {
    /// When each slot is due, with its queue in the highest bit.
    slots: [[u64; GROUP]; GROUPS],
    /// For each [`Queue`].
    bounds: [[Due; GROUPS]; 2],
}

/// All of a queue that is due before `limit`, in any order. What is not removed must be
/// [noted](Dues::note) again.
pub(super) struct Found {
    pub slots: Vec<(Due, Slot)>,
    pub limit: Due,
}

/// What comes before all that is due at this time.
pub(super) fn start_of(time: Timestamp) -> Due {
    Due { time, height: Height(0), index: 0 }
}

impl Dues {
    /// The pages that go must be empty.
    pub(super) fn resize(&mut self, pages: usize) {
        let never = start_of(NEVER);
        let times = || Times { slots: [[NEVER.0; _]; _], bounds: [[never; _]; _] };
        self.pages.resize_with(pages, || ([never; 2], times().into()));
    }

    #[inline]
    pub(super) fn prefetch(&self, slot: Slot) {
        let (page, line) = place_of(slot);
        let (_, times) = &self.pages[page];
        prefetch(&times.slots[line / GROUP][line % GROUP]);
        times.bounds.iter().for_each(|bounds| prefetch(&bounds[line / GROUP]));
    }

    #[inline]
    pub(super) fn note(&mut self, slot: Slot, queue: Queue, due: Due) {
        let (page, line) = place_of(slot);
        let (bounds, times) = &mut self.pages[page];
        times.slots[line / GROUP][line % GROUP] = due.time.min(NEVER).0 | (queue as u64) << 63;
        for bound in [&mut bounds[queue as usize], &mut times.bounds[queue as usize][line / GROUP]]
        {
            if due < *bound {
                *bound = due;
            }
        }
    }

    #[inline]
    pub(super) fn clear(&mut self, slot: Slot) {
        let (page, line) = place_of(slot);
        self.pages[page].1.slots[line / GROUP][line % GROUP] = NEVER.0;
    }

    /// Whether a search could find anything.
    pub(super) fn may_be_overdue(&self, queue: Queue, now: Timestamp) -> bool {
        self.pages.iter().any(|(bounds, _)| bounds[queue as usize].time < now)
    }

    /// The first that are due before `now`: all, or at least `wanted`.
    pub(super) fn search(
        &mut self,
        pages: &[Arc<Page>],
        queue: Queue,
        (now, wanted): (Timestamp, usize),
    ) -> Found {
        let mut found = Found { slots: Vec::new(), limit: start_of(now) };
        let bounds = self.pages.iter().map(|(bounds, _)| bounds[queue as usize]);
        let mut order = Vec::from_iter(bounds.zip(0..).filter(|(bound, _)| *bound < found.limit));
        order.sort_unstable();
        let mut lines = Vec::new();
        for (bound, number) in order {
            if bound >= found.limit {
                break;
            }
            let page: &Arc<Page> = &pages[number];
            let (bounds, times) = &mut self.pages[number];
            // What is due later than the limit would only be read in order to be given back.
            let end = now.min(found.limit.time + 1).min(NEVER);
            bounds[queue as usize] = times.take(queue, end, found.limit, |line| {
                prefetch(page.hashed(line));
                lines.push(line);
            });
            let with_due = |line| (due_in(page.hashed(line)), slot_at(number, line));
            found.slots.extend(lines.drain(..).map(with_due));
            if found.slots.len() > wanted + wanted / 2 {
                let (_, &mut (next, _), _) = found.slots.select_nth_unstable(wanted);
                found.limit = found.limit.min(next);
                self.give_back(&mut found, queue);
            }
        }
        self.give_back(&mut found, queue);
        found
    }

    /// Takes back those that are not due before the limit.
    pub(super) fn give_back(&mut self, found: &mut Found, queue: Queue) {
        for (due, slot) in found.slots.extract_if(.., |(due, _)| *due >= found.limit) {
            self.note(slot, queue, due);
        }
    }
}

impl Times {
    /// Reports the lines that are due before `now` in the groups whose bound is below `limit`. Returns
    /// the page's bound without them.
    fn take(
        &mut self,
        queue: Queue,
        now: Timestamp,
        limit: Due,
        mut report: impl FnMut(usize),
    ) -> Due {
        let bounds = &mut self.bounds[queue as usize];
        let open = bounds.iter().rfold(0, |bits, bound| bits << 1 | u64::from(*bound < limit));
        bits_of(open).for_each(|group| prefetch(&self.slots[group]));
        for group in bits_of(open) {
            let (mut overdue, mut earliest) = (0, NEVER.0);
            for (bit, &time) in self.slots[group].iter().enumerate() {
                // The other queue's come out above all times.
                let time = time ^ (queue as u64) << 63;
                overdue |= u64::from(time < now.0) << bit;
                earliest = earliest.min(if time < now.0 { NEVER.0 } else { time });
            }
            bounds[group] = start_of(Timestamp(earliest));
            bits_of(overdue).for_each(|bit| report(group * GROUP + bit));
        }
        bounds.iter().copied().fold(start_of(NEVER), Due::min)
    }
}
