//! Bulk frames, which travel in order on one reliable stream in each direction. Each follows its
//! length, a little-endian `u32`.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use crate::intake::Intake;
use crate::live::Malformed;
use crate::outbox::{Class, Outbox};

#[derive(Default)]
pub(super) struct BulkWriter {
    stream: Option<StreamId>,
    /// The rest of the frame that is partly written, and of its length.
    rest: VecDeque<Bytes>,
}

impl BulkWriter {
    /// Gives QUIC at most `limit` bytes, and returns whether it took any. All else stays in the
    /// outbox, since QUIC would use it to fill up the packets of votes.
    pub(crate) fn write(
        &mut self,
        quic: &mut Connection,
        outbox: &mut Outbox,
        limit: usize,
    ) -> bool {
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
        written > 0
    }

    pub(crate) fn has_more(&self, outbox: &Outbox) -> bool {
        !self.rest.is_empty() || outbox.due(Class::Bulk).is_some()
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

    pub(crate) fn read(
        &mut self,
        quic: &mut Connection,
        intake: &mut Intake,
    ) -> Result<(), Malformed> {
        self.stream = self.stream.or_else(|| quic.streams().accept(Dir::Uni));
        let Some(stream) = self.stream else { return Ok(()) };
        let mut stream = quic.recv_stream(stream);
        let mut chunks = stream.read(true).map_err(|_| Malformed::Truncated)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.decode(&chunk.bytes, intake)?,
                Err(ReadError::Blocked) => return Ok(()),
                // The stream lasts as long as the connection.
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Malformed::Truncated),
            }
        }
    }

    fn decode(&mut self, mut input: &[u8], intake: &mut Intake) -> Result<(), Malformed> {
        loop {
            let missing = self.length.unwrap_or(size_of::<u32>()) - self.bytes.len();
            let Some(rest) = input.split_off(..missing) else {
                self.bytes.extend_from_slice(input);
                return Ok(());
            };
            self.bytes.extend_from_slice(rest);
            let whole = std::mem::take(&mut self.bytes);
            if self.length.take().is_some() {
                intake.deliver(whole.into());
                continue;
            }
            let length = whole.as_slice().get_u32_le() as usize;
            if length > self.max_frame_bytes {
                return Err(Malformed::Oversized(length));
            }
            (self.length, self.bytes) = (Some(length), Vec::with_capacity(length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_decode_however_the_bytes_are_split() {
        let stream = b"\x03\0\0\0abc\0\0\0\0\x01\0\0\0d";
        for step in 1..=stream.len() {
            let (mut reader, mut intake) = (BulkReader::new(3), Intake::default());
            stream.chunks(step).for_each(|piece| reader.decode(piece, &mut intake).unwrap());
            assert_eq!(intake.frames, ["abc", "", "d"]);
            assert_eq!(reader.decode(b"\x04\0\0\0", &mut intake), Err(Malformed::Oversized(4)));
        }
    }
}
