//! The bytes of a datagram: a header, and then records. `crates/net/README.md` has the layout.

use std::cell::RefCell;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};

use super::parity::Shape;

const SHARD: u8 = 0;
const REPORT: u8 = 1;
const BULK_SHARD: u8 = 2;
const PADDING: u8 = 3;

/// What is left for a datagram in the longest packet that every path carries.
pub const DATAGRAM_BYTES: usize = 1_194;
const HEADER_BYTES: usize = 8;
const SHARD_HEADER_BYTES: usize = 13;
pub(super) const LONGEST_SHARD: usize = DATAGRAM_BYTES - HEADER_BYTES - SHARD_HEADER_BYTES;
pub(super) const REPORT_BYTES: usize = 30;
/// A datagram is padded by no more. It is enough to match one that shares its packet with QUIC's own frames.
pub(super) const MOST_PADDING: usize = 32;
/// A report names this many parcels at most. That is two seconds of a link's traffic, and half a packet.
pub(super) const MOST_LACKS: usize = 64;
/// An honest peer ends the connection long before it reaches this number.
const LAST_PARCEL: u32 = u32::MAX - 1;

/// What no honest peer sends. It costs the connection.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Malformed {
    #[error("a record or a frame that is cut short")]
    Truncated,
    #[error("a record of unknown kind {0}")]
    Kind(u8),
    #[error("a frame of {0} bytes, which is over the limit")]
    Oversized(usize),
    #[error("a shard that does not fit its parcel")]
    Shape,
    #[error("a parcel of too many frames")]
    Crowded,
}

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

/// Times are microseconds, and every number wraps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Header {
    /// The sender's clock.
    pub stamp: u32,
    /// How many packets it has sent, with this one.
    pub sent: u32,
}

#[derive(Debug, PartialEq)]
pub(super) enum Record<'a> {
    Shard(Shard<'a>),
    Report(Report),
}

#[derive(Debug, PartialEq)]
pub(super) struct Shard<'a> {
    pub parcel: u32,
    pub is_bulk: bool,
    pub shape: Shape,
    /// The data come first, and then the parity.
    pub index: u16,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Report {
    /// The reporter will not send its parcels below this one again.
    pub kept: u32,
    /// Nothing has come of the other side's parcels from this one on.
    pub unseen: u32,
    /// The earlier ones that are not whole, oldest first.
    pub lacks: Vec<Lack>,
    pub measures: Measures,
}

/// Which data shards of a parcel are missing. Bit `n` stands for shard `n`, and for every 32nd after it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Lack {
    pub parcel: u32,
    pub shards: u32,
}

impl Lack {
    pub(crate) fn all_of(parcel: u32) -> Self {
        Self { parcel, shards: u32::MAX }
    }
}

/// What the reporter has seen of the path.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Measures {
    /// The stamp of the latest datagram that it received, and how long ago that was.
    pub echo: u32,
    pub held: u32,
    /// Since its last report, the least difference between its clock and a stamp on arrival.
    pub transit: u32,
    /// Up to that datagram: the packets that were sent to it, and those that it received.
    pub sent: u32,
    pub received: u32,
}

impl Measures {
    pub(crate) fn missing(&self) -> u32 {
        self.sent.wrapping_sub(self.received)
    }
}

pub(super) fn parse(
    mut datagram: &[u8],
) -> Result<(Header, impl Iterator<Item = Result<Record<'_>, Malformed>>), Malformed> {
    let header = Header { stamp: datagram.try_get_u32_le()?, sent: datagram.try_get_u32_le()? };
    let records = move || (*datagram.first()? != PADDING).then(|| parse_record(&mut datagram));
    Ok((header, std::iter::from_fn(records)))
}

fn parse_record<'a>(input: &mut &'a [u8]) -> Result<Record<'a>, Malformed> {
    match input.try_get_u8()? {
        kind @ (SHARD | BULK_SHARD) => {
            let (parcel, length) = (input.try_get_u32_le()?, input.try_get_u32_le()?);
            let shape = Shape::checked(length, input.try_get_u16_le()?).ok_or(Malformed::Shape)?;
            let index = input.try_get_u16_le()?;
            if index >= shape.parity().end || parcel > LAST_PARCEL {
                return Err(Malformed::Shape);
            }
            let bytes = input.split_off(..shape.sent_bytes(index)).ok_or(Malformed::Truncated)?;
            Ok(Record::Shard(Shard { parcel, is_bulk: kind == BULK_SHARD, shape, index, bytes }))
        }
        REPORT => {
            let mut numbers = [0; 7];
            for number in &mut numbers {
                *number = input.try_get_u32_le()?;
            }
            let [kept, unseen, echo, held, transit, sent, received] = numbers;
            if kept > LAST_PARCEL {
                return Err(Malformed::Shape);
            }
            let measures = Measures { echo, held, transit, sent, received };
            let mut lacks = Vec::new();
            for _ in 0..input.try_get_u8()? {
                lacks.push(Lack {
                    parcel: input.try_get_u32_le()?,
                    shards: input.try_get_u32_le()?,
                });
            }
            Ok(Record::Report(Report { kept, unseen, lacks, measures }))
        }
        kind => Err(Malformed::Kind(kind)),
    }
}

/// A datagram being filled.
pub(super) struct Writer {
    header: Header,
    /// Empty, and without room, until the first record.
    bytes: BytesMut,
}

impl Writer {
    pub(crate) fn new(header: Header) -> Self {
        Self { header, bytes: BytesMut::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    fn room(&self) -> usize {
        DATAGRAM_BYTES - self.bytes.len().max(HEADER_BYTES)
    }

    /// The bytes of its records so far.
    pub(crate) fn used(&self) -> usize {
        self.bytes.len().saturating_sub(HEADER_BYTES)
    }

    pub(crate) fn fits_shard(&self, shape: Shape, index: u16) -> bool {
        self.room() >= SHARD_HEADER_BYTES + shape.sent_bytes(index)
    }

    pub(crate) fn fits_report(&self, lacks: &[Lack]) -> bool {
        self.room() >= REPORT_BYTES + size_of_val(lacks)
    }

    fn begin(&mut self, kind: u8) -> &mut BytesMut {
        if self.bytes.is_empty() {
            self.bytes = spare_buffer();
            self.bytes.put_u32_le(self.header.stamp);
            self.bytes.put_u32_le(self.header.sent);
        }
        self.bytes.put_u8(kind);
        &mut self.bytes
    }

    #[cfg(test)]
    pub(crate) fn shard(&mut self, shard: &Shard) {
        let Shard { parcel, is_bulk, shape, index, bytes } = *shard;
        self.blank_shard(parcel, is_bulk, shape, index).copy_from_slice(bytes);
    }

    /// Returns the place of the shard's bytes, which are all zero.
    pub(crate) fn blank_shard(
        &mut self,
        parcel: u32,
        is_bulk: bool,
        shape: Shape,
        index: u16,
    ) -> &mut [u8] {
        let out = self.begin(if is_bulk { BULK_SHARD } else { SHARD });
        out.put_u32_le(parcel);
        out.put_u32_le(shape.length);
        out.put_u16_le(shape.shard_bytes);
        out.put_u16_le(index);
        let start = out.len();
        out.put_bytes(0, shape.sent_bytes(index));
        &mut out[start..]
    }

    pub(crate) fn report(&mut self, report: &Report) {
        let Measures { echo, held, transit, sent, received } = report.measures;
        let out = self.begin(REPORT);
        for number in [report.kept, report.unseen, echo, held, transit, sent, received] {
            out.put_u32_le(number);
        }
        out.put_u8(report.lacks.len() as u8);
        for lack in &report.lacks {
            out.put_u32_le(lack.parcel);
            out.put_u32_le(lack.shards);
        }
    }

    /// Brings it to this length, if that takes little. No record can follow.
    pub(crate) fn pad_to(&mut self, length: usize) {
        let missing = length.saturating_sub(self.bytes.len());
        if missing <= MOST_PADDING.min(self.room()) {
            self.bytes.put_bytes(PADDING, missing);
        }
    }

    pub(crate) fn finish(self) -> Bytes {
        self.bytes.freeze()
    }
}

/// Room for a datagram. QUIC has dropped each before the next is written, so all use the same memory.
fn spare_buffer() -> BytesMut {
    thread_local!(static SPARE: RefCell<BytesMut> = RefCell::default());
    SPARE.with_borrow_mut(|spare| {
        spare.reserve(DATAGRAM_BYTES);
        let rest = spare.split_off(DATAGRAM_BYTES);
        std::mem::replace(spare, rest)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Bytes, [Record<'static>; 2]) {
        let shape = Shape::checked(4, 4).unwrap();
        let shard = Shard { parcel: 9, is_bulk: false, shape, index: 1, bytes: b"abcd" };
        let measures = Measures { echo: 4, held: 5, transit: 6, sent: 7, received: 8 };
        let report =
            Report { kept: 1, unseen: 3, lacks: vec![Lack { parcel: 2, shards: 9 }], measures };
        let mut writer = Writer::new(Header { stamp: 77, sent: 78 });
        writer.shard(&shard);
        writer.report(&report);
        let written = HEADER_BYTES + SHARD_HEADER_BYTES + 4 + REPORT_BYTES + size_of::<Lack>();
        assert_eq!(writer.room(), DATAGRAM_BYTES - written);
        (writer.finish(), [Record::Shard(shard), Record::Report(report)])
    }

    fn records(datagram: &[u8]) -> Result<Vec<Record<'_>>, Malformed> {
        parse(datagram)?.1.collect()
    }

    /// Validators of different releases must understand each other (`docs/operate/upgrading.md`).
    #[test]
    fn the_bytes_of_records_and_of_parity_never_change() {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let (shape, frames) = (Shape { length: 33, shard_bytes: 2 }, [Bytes::from_iter(1..=29)]);
        let shards = [0, 16, 17, 18].map(|index| {
            let mut shard = [0; 2];
            shape.write(&frames, index, &mut shard);
            hex(&shard)
        });
        let records = [
            "4d0000004e0000000009000000040000000400010061626364",
            "0101000000030000000400000005000000060000000700000008000000010200000009000000",
        ];
        assert_eq!(hex(&sample().0), records.concat());
        assert_eq!(shards, ["001d", "1c1d", "001d", "1e1f"]);
        assert_eq!(crate::WIRE_VERSION, 6);
    }

    #[test]
    fn records_come_back_as_written() {
        let (datagram, written) = sample();
        assert_eq!(parse(&datagram).unwrap().0, Header { stamp: 77, sent: 78 });
        assert_eq!(records(&datagram).unwrap(), written);
    }

    #[test]
    fn a_datagram_cut_within_a_record_is_malformed() {
        let (datagram, _) = sample();
        let whole = (0..datagram.len()).filter(|&end| records(&datagram[..end]).is_ok());
        assert!(whole.eq([8, 25]));
    }

    #[test]
    fn a_first_shard_comes_without_most_of_its_zeros_and_padding_ends_a_datagram() {
        let shape = Shape::checked(600 + 19, 600).unwrap();
        let shard = Shard { parcel: 9, is_bulk: false, shape, index: 0, bytes: &[7; 24] };
        let mut writer = Writer::new(Header { stamp: 77, sent: 78 });
        writer.shard(&shard);
        writer.pad_to(50);
        let datagram = writer.finish();
        assert_eq!(datagram[44..], [7, 3, 3, 3, 3, 3]);
        assert_eq!(records(&datagram).unwrap(), [Record::Shard(shard)]);
    }
}
