//! The frames waiting to go to one peer: a bounded queue for each stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::wire::{self, MAX_FRAME_BYTES, STREAMS};

/// A stream's queue holds this much, which is always room for the largest frame.
const QUEUE_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// Added to each frame's length, so that the bound on bytes also bounds the number of frames.
const ENTRY_BYTES: usize = 512;
/// A frame that has waited this long for a connection is not worth sending: whatever still matters
/// has been sent again since.
const STALE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Queue {
    /// The rest of a frame that is partly sent. It has to be finished, so it is never evicted.
    unfinished: Option<Bytes>,
    waiting: VecDeque<(Instant, Bytes)>,
    waiting_bytes: usize,
}

impl Queue {
    fn pop(&mut self) -> Option<Bytes> {
        let (_, frame) = self.waiting.pop_front()?;
        self.waiting_bytes -= frame.len() + ENTRY_BYTES;
        Some(frame)
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    queues: [Queue; STREAMS],
    pub frames_sent: u64,
    pub frames_dropped: u64,
}

impl Outbox {
    /// Queues a frame, evicting the oldest of its stream if there is no room.
    pub fn push(&mut self, stream: usize, frame: Bytes, now: Instant) {
        let queue = &mut self.queues[stream];
        queue.waiting_bytes += frame.len() + ENTRY_BYTES;
        queue.waiting.push_back((now, frame));
        while queue.waiting_bytes > QUEUE_BYTES {
            queue.pop();
            self.frames_dropped += 1;
        }
    }

    /// Appends fragments, most urgent first, until `out` has `enough` bytes or none are left.
    pub fn drain_into(&mut self, out: &mut Vec<u8>, enough: usize) {
        for (stream, queue) in self.queues.iter_mut().enumerate() {
            while out.len() < enough
                && let Some(rest) = queue.unfinished.take().or_else(|| queue.pop())
            {
                let sent = wire::encode_fragment(stream, &rest, out);
                if sent < rest.len() {
                    queue.unfinished = Some(rest.slice(sent..));
                } else {
                    self.frames_sent += 1;
                }
            }
        }
    }

    /// Drops what a new connection should not carry: stale frames, and the tails of frames that an
    /// old connection began.
    pub fn drop_stale(&mut self, now: Instant) {
        for queue in &mut self.queues {
            self.frames_dropped += u64::from(queue.unfinished.take().is_some());
            while queue.waiting.front().is_some_and(|(queued, _)| *queued + STALE_AFTER < now) {
                queue.pop();
                self.frames_dropped += 1;
            }
        }
    }

    pub fn queued_bytes(&self) -> usize {
        let unfinished = |queue: &Queue| queue.unfinished.as_ref().map_or(0, Bytes::len);
        self.queues.iter().map(|queue| queue.waiting_bytes + unfinished(queue)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Decoder, FRAGMENT_BYTES};

    fn deliver(outbox: &mut Outbox, mut wire: Vec<u8>) -> Vec<Bytes> {
        outbox.drain_into(&mut wire, usize::MAX);
        let mut frames = Vec::new();
        Decoder::default().decode(&wire, MAX_FRAME_BYTES, &mut frames).unwrap();
        frames
    }

    #[test]
    fn a_vote_overtakes_a_half_sent_frame() {
        let (mut outbox, mut wire, now) = (Outbox::default(), Vec::new(), Instant::now());
        let bulk = Bytes::from(vec![7; 3 * FRAGMENT_BYTES]);
        outbox.push(2, bulk.clone(), now);
        outbox.drain_into(&mut wire, 1);
        outbox.push(1, "batch".into(), now);
        outbox.push(0, "vote".into(), now);
        assert_eq!(deliver(&mut outbox, wire), ["vote".into(), "batch".into(), bulk]);
        assert_eq!((outbox.frames_sent, outbox.queued_bytes()), (3, 0));
    }

    #[test]
    fn a_full_stream_loses_its_oldest_frames_and_no_other_stream_does() {
        let (mut outbox, now) = (Outbox::default(), Instant::now());
        outbox.push(0, "vote".into(), now);
        for n in 0..40 {
            outbox.push(2, vec![n; (1 << 20) - ENTRY_BYTES].into(), now);
        }
        assert_eq!(outbox.frames_dropped, 8);
        let first_bytes = deliver(&mut outbox, Vec::new()).into_iter().map(|frame| frame[0]);
        assert!(first_bytes.eq([b'v'].into_iter().chain(8..40)));
    }

    #[test]
    fn a_new_connection_gets_only_fresh_whole_frames() {
        let (mut outbox, start) = (Outbox::default(), Instant::now());
        let later = start + 2 * STALE_AFTER;
        outbox.push(2, vec![0; 2 * FRAGMENT_BYTES].into(), later);
        outbox.drain_into(&mut Vec::new(), 1);
        outbox.push(0, "stale".into(), start);
        outbox.push(0, "fresh".into(), later);
        outbox.drop_stale(later);
        assert_eq!(deliver(&mut outbox, Vec::new()), ["fresh"]);
        assert_eq!(outbox.frames_dropped, 2);
    }
}
