//! How fast one link may send.
//!
//! A window that halves at each loss cannot serve here: on a long path the losses that carriers
//! allow would hold it to a few hundred kilobytes a second, and it takes many round trips to open.
//! So a link starts at a generous rate and ignores scattered losses. It slows down when the path
//! shows that it is full, by a queue that stands, by routers' marks or by heavy loss, and then to
//! less than the path was seen to deliver. Since it yields to a queue before that overflows, it
//! leaves room for TCP, which yields only afterwards.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use super::meter::Feedback;
use crate::status::Slowdown;
use crate::token_bucket::TokenBucket;

/// Rates are in bytes a second. All of a validator's links together start at 2 Gbit/s, and a single
/// one at no more than 100 Mbit/s.
const FIRST_RATE_OF_ALL: f64 = 250e6;
const FIRST_RATE_OF_ONE: f64 = 12.5e6;
/// Enough for votes and reports.
const LEAST_RATE: f64 = 16e3;
/// This much of the rate may leave at once.
const BURST: Duration = Duration::from_millis(16);
/// Frames that have piled up are packed together for this much of the rate.
const PARCEL_TIME: Duration = Duration::from_millis(100);

/// A queue counts from this length, which jitter does not reach.
const LONG_QUEUE: Duration = Duration::from_millis(30);
/// A validator's links may together keep this much in any queue, as one modest TCP flow does. Flows
/// that yield only to loss keep a queue up for ever, and would otherwise get the whole line.
const FAIR_QUEUE_BYTES: f64 = 48e3;
/// Loss is judged over at least this many packets. It is heavy above a share and a few packets.
const LOSS_SAMPLE: u64 = 64;
const HEAVY_LOSS: f64 = 0.02;
const UNLUCKY_PACKETS: f64 = 4.0;

/// A slowdown goes to this share of what was delivered in the last few reports.
const SLOWDOWN: f64 = 0.8;
const DELIVERY_REPORTS: usize = 5;
/// After a slowdown, the fourth root of the rate grows by this much times the square of the seconds
/// since. A link of 100 kB/s is back where it was in 2.2 s. The square keeps it gentle near the rate
/// that was too much, and the root lets slow links gain on fast ones until they share evenly.
const RECOVERY: f64 = 0.2;
/// A machine on the way that pauses for a moment looks like a full path, and a link that was nearly
/// idle then would take many seconds to recover. So the first slowdown in this long is taken back as
/// soon as the path is clear. If the path really is full, a second follows, and that one stays.
const ISOLATED: Duration = Duration::from_secs(10);

pub(super) struct Rate {
    bytes_per_second: f64,
    first: f64,
    /// This link's part of [`FAIR_QUEUE_BYTES`].
    fair_queue_bytes: f64,
    /// Counts the time that packets take at the rate, so that the rate can change.
    pacer: TokenBucket,
    /// The spans and bytes of the last reports.
    deliveries: VecDeque<(Duration, u32)>,
    /// Packets sent before this say nothing about the present rate.
    slowed: Option<Instant>,
    /// The rate before the last slowdown, if that is to be taken back.
    former: Option<f64>,
    /// How long the path has been free of congestion since then.
    calm: Duration,
    /// The queue in the last report, if it was long.
    long_queue: Option<Duration>,
    /// While a queue stands, the rate below which it cannot be ours.
    queue_floor: Option<f64>,
    /// The packets, and the lost ones, that have yet to be judged.
    sample: (u64, u64),
    lost_heavily: bool,
    random_loss: f64,
}

impl Rate {
    pub(crate) fn new(validators: usize, now: Instant) -> Self {
        let first = (FIRST_RATE_OF_ALL / validators as f64).min(FIRST_RATE_OF_ONE);
        let nanoseconds = NonZeroU64::new(1_000_000_000).expect("it is not zero");
        Self {
            bytes_per_second: first,
            first,
            fair_queue_bytes: FAIR_QUEUE_BYTES / validators as f64,
            pacer: TokenBucket::new(nanoseconds, BURST, now),
            deliveries: VecDeque::new(),
            slowed: None,
            former: None,
            calm: Duration::ZERO,
            long_queue: None,
            queue_floor: None,
            sample: (0, 0),
            lost_heavily: false,
            random_loss: 0.0,
        }
    }

    pub(crate) fn bytes_per_second(&self) -> u64 {
        self.bytes_per_second as u64
    }

    pub(crate) fn burst_bytes(&self) -> usize {
        ((self.bytes_per_second * BURST.as_secs_f64()) as usize).max(2 << 10)
    }

    /// How long a parcel of several frames may be. A short one needs much parity for its bytes.
    pub(crate) fn parcel_bytes(&self) -> usize {
        (self.bytes_per_second * PARCEL_TIME.as_secs_f64()) as usize
    }

    /// The share of packets that the path loses while it has no queue. Parity follows this and not
    /// the losses of a full path, which more parity would only add to.
    pub(crate) fn random_loss(&self) -> f64 {
        self.random_loss
    }

    pub(crate) fn charge(&mut self, bytes: usize, now: Instant) {
        self.pacer.charge((1e9 * bytes as f64 / self.bytes_per_second) as u64, now);
    }

    pub(crate) fn debt(&self, now: Instant) -> Option<Duration> {
        self.pacer.debt(now)
    }

    /// Follows a report, and returns the reason if that slows the link down.
    pub(crate) fn adjust(&mut self, feedback: &Feedback, now: Instant) -> Option<Slowdown> {
        if self.deliveries.len() == DELIVERY_REPORTS {
            self.deliveries.pop_front();
        }
        self.deliveries.push_back((feedback.span, feedback.bytes));
        if self.slowed.is_some_and(|slowed| feedback.sent <= slowed) {
            return None;
        }
        let (heavy_loss, queue_floor) = (self.judge_loss(feedback), self.judge_queue(feedback));
        let fair = self.fair_queue_bytes / feedback.queueing.max(LONG_QUEUE).as_secs_f64();
        let is_isolated = self.slowed.is_none_or(|last| now >= last + ISOLATED);
        let (reason, floor) = if heavy_loss {
            (Slowdown::Loss, LEAST_RATE)
        } else if feedback.marked > 0 {
            (Slowdown::Marks, LEAST_RATE)
        } else if let Some(floor) = queue_floor
            .filter(|_| self.delivered().min(self.bytes_per_second) > fair.max(LEAST_RATE))
        {
            (Slowdown::Queue, floor.max(fair))
        } else {
            if self.long_queue.is_none() && feedback.lost == 0 {
                self.bytes_per_second = self.former.take().unwrap_or(self.bytes_per_second);
            }
            // Never far beyond what was seen to get through, except back to the first rate once the
            // path has long been clear. A rate that grew unused would overflow it in one burst.
            let free = match is_isolated {
                true => self.first.max(2.0 * self.delivered()),
                false => fair.max(1.5 * self.delivered()),
            };
            if !self.lost_heavily || feedback.lost == 0 {
                self.speed_up(feedback.span, if self.long_queue.is_some() { fair } else { free });
            }
            return None;
        };
        self.calm = Duration::ZERO;
        let slower = (SLOWDOWN * self.delivered().min(self.bytes_per_second)).max(floor);
        (slower < self.bytes_per_second).then(|| {
            self.former = is_isolated.then_some(self.bytes_per_second);
            (self.bytes_per_second, self.slowed) = (slower, Some(now));
            (self.sample, self.long_queue) = ((0, 0), None);
            reason
        })
    }

    fn delivered(&self) -> f64 {
        let span: Duration = self.deliveries.iter().map(|(span, _)| *span).sum();
        let bytes: f64 = self.deliveries.iter().map(|(_, bytes)| f64::from(*bytes)).sum();
        bytes / span.as_secs_f64().max(1e-3)
    }

    /// Whether loss is heavy and comes from a full path: there is a queue, or it was heavy in the
    /// sample before too. Otherwise it is a burst or an outage, and over by the time that we hear of it.
    fn judge_loss(&mut self, feedback: &Feedback) -> bool {
        self.sample.0 += u64::from(feedback.received) + u64::from(feedback.lost);
        self.sample.1 += u64::from(feedback.lost);
        let (packets, lost) = (self.sample.0 as f64, self.sample.1 as f64);
        let heavy = lost > UNLUCKY_PACKETS + HEAVY_LOSS * packets;
        if !heavy && self.sample.0 < LOSS_SAMPLE {
            return false;
        }
        if !heavy && feedback.queueing < LONG_QUEUE {
            self.random_loss += (lost / packets - self.random_loss) / 16.0;
        }
        self.sample = (0, 0);
        let again = std::mem::replace(&mut self.lost_heavily, heavy);
        heavy && (again || feedback.queueing >= LONG_QUEUE)
    }

    /// If a long queue has stood for two reports and is not draining, how far to yield to it.
    ///
    /// At half of what the path delivered, a queue of our own making drains. One that stands even
    /// then is kept up by others, and yielding further would only hand them the whole line.
    fn judge_queue(&mut self, feedback: &Feedback) -> Option<f64> {
        let queue = feedback.queueing;
        if queue < LONG_QUEUE {
            (self.long_queue, self.queue_floor) = (None, None);
            return None;
        }
        self.long_queue.replace(queue).filter(|before| queue >= *before)?;
        let half = self.delivered() / 2.0;
        Some(self.queue_floor.get_or_insert(half).max(LEAST_RATE))
    }

    fn speed_up(&mut self, span: Duration, ceiling: f64) {
        if self.bytes_per_second >= ceiling {
            return;
        }
        let before = self.calm.as_secs_f64();
        self.calm += span;
        let growth = RECOVERY * (self.calm.as_secs_f64().powi(2) - before.powi(2));
        let faster = match self.slowed {
            Some(_) => (self.bytes_per_second.sqrt().sqrt() + growth).powi(4),
            None => 2.0 * self.bytes_per_second,
        };
        self.bytes_per_second = faster.min(ceiling);
    }
}
