//! Bulk frames, which travel in order on one reliable stream in each direction. Each follows its
//! length, a little-endian `u32`.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use crate::live::{MOST_FRAMES, Malformed};
use crate::outbox::{Class, Outbox};

#[derive(Default)]
pub(super) struct BulkWriter {
    stream: Option<StreamId>,
    /// The rest of the frame that is partly written, and of its length.
    rest: VecDeque<Bytes>,
}

impl BulkWriter {
    /// Gives QUIC at most `limit` bytes, and returns how many it took. All else stays in the
    /// outbox, since QUIC would use it to fill up the packets of votes.
    pub(crate) fn write(
        &mut self,
        quic: &mut Connection,
        outbox: &mut Outbox,
        limit: usize,
    ) -> usize {
        let mut written = 0;
        while written < limit {
            if self.rest.is_empty() {
                let Some(frame) = outbox.take(Class::Bulk) else { break };
                self.rest.push_back(Bytes::copy_from_slice(&(frame.len() as u32).to_le_bytes()));
                self.rest.extend((!frame.is_empty()).then_some(frame));
            }
            self.stream = self.stream.or_else(|| quic.streams().open(Dir::Uni));
            let (Some(stream), Some(rest)) = (self.stream, self.rest.front_mut()) else { break };
            let piece = rest.slice(..rest.len().min(limit - written));
            let Ok(taken) = quic.send_stream(stream).write_chunks(&mut [piece]) else { break };
            rest.advance(taken.bytes);
            self.rest.pop_front_if(|rest| rest.is_empty());
            written += taken.bytes;
        }
        written
    }
}

pub(super) struct BulkReader {
    max_frame_bytes: usize,
    stream: Option<StreamId>,
    /// The length of the frame being read, or `None` while its length is being read.
    length: Option<usize>,
    bytes: Vec<u8>,
}

impl BulkReader {
    pub(crate) fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, stream: None, length: None, bytes: Vec::new() }
    }

    /// Appends the frames that have come, and returns whether there may be more. One packet that
    /// fills a gap can release megabytes, so each call takes only so many pieces.
    pub(crate) fn read(
        &mut self,
        quic: &mut Connection,
        frames: &mut Vec<Bytes>,
    ) -> Result<bool, Malformed> {
        self.stream = self.stream.or_else(|| quic.streams().accept(Dir::Uni));
        let Some(stream) = self.stream else { return Ok(false) };
        let mut stream = quic.recv_stream(stream);
        let mut chunks = stream.read(true).map_err(|_| Malformed::Truncated)?;
        for _ in 0..MOST_FRAMES {
            let missing = self.length.unwrap_or(size_of::<u32>()) - self.bytes.len();
            match chunks.next(missing) {
                Ok(Some(chunk)) => self.bytes.extend_from_slice(&chunk.bytes),
                Err(ReadError::Blocked) => return Ok(false),
                // The stream lasts as long as the connection.
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Malformed::Truncated),
            }
            if self.length.is_none() && self.bytes.len() == size_of::<u32>() {
                let length = std::mem::take(&mut self.bytes).as_slice().get_u32_le() as usize;
                if length > self.max_frame_bytes {
                    return Err(Malformed::Oversized(length));
                }
                self.length = Some(length);
            }
            if self.length.take_if(|length| *length == self.bytes.len()).is_some() {
                frames.push(std::mem::take(&mut self.bytes).into());
            }
        }
        Ok(true)
    }
}
