//! The bytes of a datagram: a header, and then records. `docs/links.md` has the layout.

use bytes::{Buf, BufMut, Bytes, TryGetError};

use super::parity::Shape;

const SHARD: u8 = 0;
const REPORT: u8 = 1;

const HEADER_BYTES: usize = 8;
const SHARD_HEADER_BYTES: usize = 13;
const REPORT_BYTES: usize = 41;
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
    pub shape: Shape,
    /// The data come first, and then the parity.
    pub index: u16,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Report {
    /// The reporter will not send its parcels below this one again.
    pub kept: u32,
    /// It needs nothing more of the other side's parcels below this one.
    pub complete: u32,
    /// A bit for each parcel from `complete` on that it has in full, the first lowest.
    pub delivered: u64,
    pub measures: Measures,
}

/// What the reporter has seen of the path.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Measures {
    /// The stamp of the latest datagram that it received, and how long ago that was.
    pub echo: u32,
    pub held: u32,
    /// Since its last report, the least difference between its clock and a stamp on arrival.
    pub transit: u32,
    /// Up to that datagram: the packets that were sent to it, those that it received, and those of
    /// them that were marked for congestion.
    pub sent: u32,
    pub received: u32,
    pub marked: u32,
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
        SHARD => {
            let (parcel, length) = (input.try_get_u32_le()?, input.try_get_u32_le()?);
            let shape = Shape::checked(length, input.try_get_u16_le()?).ok_or(Malformed::Shape)?;
            let index = input.try_get_u16_le()?;
            if index >= shape.parity().end || parcel > LAST_PARCEL {
                return Err(Malformed::Shape);
            }
            let bytes = input.split_off(..shape.shard_bytes.into()).ok_or(Malformed::Truncated)?;
            Ok(Record::Shard(Shard { parcel, shape, index, bytes }))
        }
        REPORT => {
            let mut numbers = [0; 8];
            for number in &mut numbers {
                *number = input.try_get_u32_le()?;
            }
            let [kept, complete, echo, held, transit, sent, received, marked] = numbers;
            if kept > LAST_PARCEL {
                return Err(Malformed::Shape);
            }
            let measures = Measures { echo, held, transit, sent, received, marked };
            let delivered = input.try_get_u64_le()?;
            Ok(Record::Report(Report { kept, complete, delivered, measures }))
        }
        kind => Err(Malformed::Kind(kind)),
    }
}

/// A datagram being filled.
pub(super) struct Writer {
    header: Header,
    capacity: usize,
    /// Empty, and not allocated, until the first record.
    bytes: Vec<u8>,
}

impl Writer {
    pub(crate) fn new(header: Header, capacity: usize) -> Self {
        Self { header, capacity, bytes: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The longest shard that a datagram of this capacity can hold.
    pub(crate) fn longest_shard(&self) -> usize {
        self.capacity - HEADER_BYTES - SHARD_HEADER_BYTES
    }

    fn room(&self) -> usize {
        self.capacity - self.bytes.len().max(HEADER_BYTES)
    }

    pub(crate) fn fits_shard(&self, shape: Shape) -> bool {
        self.room() >= SHARD_HEADER_BYTES + usize::from(shape.shard_bytes)
    }

    pub(crate) fn fits_report(&self) -> bool {
        self.room() >= REPORT_BYTES
    }

    fn begin(&mut self, kind: u8) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            self.bytes.reserve_exact(self.capacity);
            self.bytes.put_u32_le(self.header.stamp);
            self.bytes.put_u32_le(self.header.sent);
        }
        self.bytes.push(kind);
        &mut self.bytes
    }

    pub(crate) fn shard(&mut self, shard: &Shard) {
        let out = self.begin(SHARD);
        out.put_u32_le(shard.parcel);
        out.put_u32_le(shard.shape.length);
        out.put_u16_le(shard.shape.shard_bytes);
        out.put_u16_le(shard.index);
        out.put_slice(shard.bytes);
    }

    pub(crate) fn report(&mut self, report: &Report) {
        let Report { kept, complete, delivered, .. } = *report;
        let Measures { echo, held, transit, sent, received, marked } = report.measures;
        let out = self.begin(REPORT);
        for number in [kept, complete, echo, held, transit, sent, received, marked] {
            out.put_u32_le(number);
        }
        out.put_u64_le(delivered);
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
        let shard = Shard { parcel: 9, shape, index: 1, bytes: b"abcd" };
        let measures = Measures { echo: 4, held: 5, transit: 6, sent: 7, received: 8, marked: 9 };
        let report = Report { kept: 1, complete: 2, delivered: 3, measures };
        let capacity = HEADER_BYTES + SHARD_HEADER_BYTES + 4 + REPORT_BYTES;
        let mut writer = Writer::new(Header { stamp: 77, sent: 78 }, capacity);
        writer.shard(&shard);
        writer.report(&report);
        assert_eq!(writer.room(), 0);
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
            "0101000000020000000400000005000000060000000700000008000000090000000300000000000000",
        ];
        assert_eq!(hex(&sample().0), records.concat());
        assert_eq!(hex(&parcel[17..]), "1110");
        assert_eq!(crate::WIRE_VERSION, 5);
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
