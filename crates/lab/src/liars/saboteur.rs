//! Slow leaders that use their lanes to end the lease, since the rotation gives them more turns than the seats do.

use bytes::Bytes;
use tallyrun_consensus::{LeaseMischief, Message, Mischief};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Batch, BatchBody, Signature, Tip, ValidatorId};

use super::{Lie, Rogue, junk::Junk, lane_forker::LaneForker, last_moment::LastMoment};

const BURST_PERIOD_MS: u64 = 100;
const ENVELOPE_BYTES: usize = 16 << 10;
const CLOG_PERIOD_MS: u64 = 2_000;

/// How a saboteur makes the seats seem to starve its lane.
pub(crate) enum Sabotage {
    /// It gives its batches only to f honest validators who have no seat.
    Bait,
    Fork(LaneForker),
    Junk(Box<Junk>),
    /// It keeps its lane full. The simulator takes such envelopes to be paid for.
    Overfill {
        next_ms: u64,
    },
    /// The seats get its batches without their signatures.
    Forge,
    /// The seats get none of its batches, but as many others as a lane holds: forks, or else from the far future.
    Clog {
        with_forks: bool,
        next_ms: u64,
    },
}

impl Sabotage {
    pub(crate) fn clog(with_forks: bool) -> Self {
        Self::Clog { with_forks, next_ms: 0 }
    }

    /// A gang shares the ways out.
    pub(crate) fn nth(rank: usize, envelopes_are_read: bool) -> Self {
        match rank % 5 {
            0 => Self::Fork(LaneForker::default()),
            1 => Self::Junk(Junk::new(envelopes_are_read).into()),
            2 => Self::Overfill { next_ms: 0 },
            3 => Self::Forge,
            _ => Self::Bait,
        }
    }
}

pub(crate) struct Saboteur {
    sabotage: Sabotage,
    slow: LastMoment,
    mischief: Option<Mischief>,
}

impl Saboteur {
    pub(crate) fn new(sabotage: Sabotage) -> Self {
        let mischief = Some(Mischief { lease: LeaseMischief::Ends, ..Mischief::default() });
        Self { sabotage, slow: LastMoment::default(), mischief }
    }
}

impl Lie for Saboteur {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.slow.hear(rogue, from, message);
        match &mut self.sabotage {
            Sabotage::Fork(forker) => forker.hear(rogue, from, message),
            Sabotage::Junk(junk) => junk.hear(rogue, from, message),
            _ => {}
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        let latest = rogue.latest_block();
        let has_seat =
            |id: &ValidatorId| latest.schedule.roster.iter().any(|it| it.seats.contains(id));
        match (&mut self.sabotage, &honest.message) {
            (_, Message::Waiting(_)) => {}
            (Sabotage::Fork(forker), Message::Batch(_) | Message::LaneAcks(_)) => {
                forker.say(rogue, honest);
            }
            (Sabotage::Bait, Message::Batch(_)) => {
                let unseated = rogue.honest.iter().copied().filter(|id| !has_seat(id));
                honest.to = unseated.take(rogue.committee.max_faulty()).collect();
                rogue.pass(honest);
            }
            (Sabotage::Forge, Message::Batch(batch)) => {
                let unsigned =
                    BatchBody { signature: Signature([0xee; 64]), ..BatchBody::clone(batch) };
                let seats = Vec::from_iter(honest.to.extract_if(.., |id| has_seat(id)));
                rogue.tell(&seats, Message::Batch(Batch::new(unsigned)));
                rogue.pass(honest);
            }
            (Sabotage::Clog { with_forks, next_ms }, Message::Batch(_)) => {
                let seats = Vec::from_iter(honest.to.extract_if(.., |id| has_seat(id)));
                if rogue.now.ms >= *next_ms {
                    *next_ms = rogue.now.ms + CLOG_PERIOD_MS;
                    let first =
                        if *with_forks { latest.tip(rogue.me).sequence + 8 } else { 1 << 40 };
                    clog(rogue, &seats, first, u64::from(!*with_forks));
                }
                rogue.pass(honest);
            }
            (Sabotage::Bait | Sabotage::Forge | Sabotage::Clog { .. }, Message::Batches(_)) => {}
            _ => self.slow.say(rogue, honest),
        }
    }

    fn serves_peers(&self) -> bool {
        !matches!(self.sabotage, Sabotage::Bait | Sabotage::Forge | Sabotage::Clog { .. })
    }

    fn submissions(&mut self, rogue: &mut Rogue, room: u64) -> Vec<Bytes> {
        match &mut self.sabotage {
            Sabotage::Junk(junk) => junk.submissions(rogue, room),
            Sabotage::Overfill { next_ms } if rogue.now.ms >= *next_ms && rogue.sees_load() => {
                *next_ms = rogue.now.ms + BURST_PERIOD_MS;
                let envelope = Bytes::from(vec![0xfe; ENVELOPE_BYTES]);
                let count = room.min(BatchBody::MAX_WORK / 8) / BatchBody::least_work(&envelope);
                vec![envelope; count as usize]
            }
            _ => Vec::new(),
        }
    }

    fn mischief(&mut self) -> Option<Mischief> {
        self.mischief.take()
    }
}

/// Fills all the room that a lane has, to the last byte, with batches whose sequences are `step` apart.
fn clog(rogue: &mut Rogue, to: &[ValidatorId], first: u64, step: u64) {
    let overhead = BatchBody::BASE_WORK + BatchBody::least_work(&Bytes::new());
    let count = 2 * rogue.parameters.max_lane_work / BatchBody::MAX_WORK;
    let large = (0..count).map(|_| BatchBody::MAX_WORK);
    let halves = (1..).map(|nth| BatchBody::MAX_WORK >> nth).take_while(|&work| work >= overhead);
    for (nth, work) in (0..).zip(large.chain(halves)) {
        let parent = Tip { sequence: first + nth * step, work: nth, ..Tip::START };
        // Work that is only stated takes no time to send.
        let (envelopes, stated) = (vec![Bytes::new()], work - BatchBody::BASE_WORK);
        let (committee, key) = (&rogue.committee, &rogue.identity);
        let batch = BatchBody::seal_stating(committee, key, rogue.me, parent, envelopes, stated);
        rogue.tell(to, Message::Batch(batch));
    }
}
