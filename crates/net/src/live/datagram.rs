//! The bytes of a datagram: a header, and then records. `docs/links.md` has the layout.

use bytes::{Buf, BufMut, Bytes, TryGetError};

use super::parity::Shape;

const SHARD: u8 = 0;
const REPORT: u8 = 1;
const BULK_SHARD: u8 = 2;

/// What is left for a datagram in the longest packet that every path carries.
pub const DATAGRAM_BYTES: usize = 1_194;
const HEADER_BYTES: usize = 8;
const SHARD_HEADER_BYTES: usize = 13;
pub(super) const LONGEST_SHARD: usize = DATAGRAM_BYTES - HEADER_BYTES - SHARD_HEADER_BYTES;
const REPORT_BYTES: usize = 30;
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
    let records = move || (!datagram.is_empty()).then(|| parse_record(&mut datagram));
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
            let bytes = input.split_off(..shape.shard_bytes.into()).ok_or(Malformed::Truncated)?;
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
    /// Empty, and not allocated, until the first record.
    bytes: Vec<u8>,
}

impl Writer {
    pub(crate) fn new(header: Header) -> Self {
        Self { header, bytes: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    fn room(&self) -> usize {
        DATAGRAM_BYTES - self.bytes.len().max(HEADER_BYTES)
    }

    pub(crate) fn fits_shard(&self, shape: Shape) -> bool {
        self.room() >= SHARD_HEADER_BYTES + usize::from(shape.shard_bytes)
    }

    pub(crate) fn fits_report(&self, lacks: &[Lack]) -> bool {
        self.room() >= REPORT_BYTES + size_of_val(lacks)
    }

    fn begin(&mut self, kind: u8) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            self.bytes.reserve_exact(DATAGRAM_BYTES);
            self.bytes.put_u32_le(self.header.stamp);
            self.bytes.put_u32_le(self.header.sent);
        }
        self.bytes.push(kind);
        &mut self.bytes
    }

    pub(crate) fn shard(&mut self, shard: &Shard) {
        let out = self.begin(if shard.is_bulk { BULK_SHARD } else { SHARD });
        out.put_u32_le(shard.parcel);
        out.put_u32_le(shard.shape.length);
        out.put_u16_le(shard.shape.shard_bytes);
        out.put_u16_le(shard.index);
        out.put_slice(shard.bytes);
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

    pub(crate) fn finish(self) -> Bytes {
        self.bytes.into()
    }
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

    /// Validators of different releases must understand each other (`docs/upgrading.md`).
    #[test]
    fn the_bytes_of_records_and_of_parity_never_change() {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let mut parcel = Vec::from_iter(1..=17);
        Shape { length: 17, shard_bytes: 1 }.encode(&mut parcel);
        let records = [
            "4d0000004e0000000009000000040000000400010061626364",
            "0101000000030000000400000005000000060000000700000008000000010200000009000000",
        ];
        assert_eq!(hex(&sample().0), records.concat());
        assert_eq!(hex(&parcel[17..]), "1110");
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
}
