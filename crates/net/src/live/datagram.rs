//! The bytes of a datagram: the sender's clock, and then records. `docs/links.md` has the layout.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, TryGetError};

use super::parity::Shape;

const SHARD: u8 = 0;
const REPORT: u8 = 1;
const REQUEST: u8 = 2;

const STAMP_BYTES: usize = 4;
const SHARD_HEADER_BYTES: usize = 15;
const REPORT_BYTES: usize = 45;
const REQUEST_BYTES: usize = 9;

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
}

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Record<'a> {
    Shard(Shard<'a>),
    Report(Report),
    Request(Request),
}

#[derive(Debug, PartialEq)]
pub(super) struct Shard<'a> {
    pub parcel: u32,
    pub shape: Shape,
    /// The data come first, and then the parity.
    pub index: u16,
    pub bytes: &'a [u8],
}

/// Asks for some data shards of a parcel again.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Request {
    pub parcel: u32,
    pub shards: Range<u16>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Report {
    /// The reporter's parcels from this one on can still be asked for.
    pub kept: u32,
    /// Its parcels below this one have been sent in full, with their parity.
    pub finished: u32,
    /// It needs nothing more of the other side's parcels below this one.
    pub complete: u32,
    pub measures: Measures,
}

/// What the reporter has seen of the path. Times are microseconds, and every number wraps.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Measures {
    /// Packets that it has sent before this one.
    pub sent: u32,
    /// The stamp of the latest datagram that it received, and how long ago that was.
    pub echo: u32,
    pub held: u32,
    /// Since its last report, the least difference between its clock and a stamp on arrival.
    pub transit: u32,
    /// How many packets were still missing when the other side's last report arrived.
    pub missing: u32,
    /// All that it has received: packets, those of them marked for congestion, and bytes.
    pub received: u32,
    pub marked: u32,
    pub bytes: u32,
}

/// The datagram's stamp and its records.
pub(super) fn parse(
    mut datagram: &[u8],
) -> Result<(u32, impl Iterator<Item = Result<Record<'_>, Malformed>>), Malformed> {
    let stamp = datagram.try_get_u32_le()?;
    let records = move || (!datagram.is_empty()).then(|| parse_record(&mut datagram));
    Ok((stamp, std::iter::from_fn(records)))
}

fn parse_record<'a>(input: &mut &'a [u8]) -> Result<Record<'a>, Malformed> {
    match input.try_get_u8()? {
        SHARD => {
            let (parcel, length) = (input.try_get_u32_le()?, input.try_get_u32_le()?);
            let (shard_bytes, parity) = (input.try_get_u16_le()?, input.try_get_u16_le()?);
            let shape = Shape::checked(length, shard_bytes, parity).ok_or(Malformed::Shape)?;
            let index = input.try_get_u16_le()?;
            if index >= shape.data() + shape.parity {
                return Err(Malformed::Shape);
            }
            let bytes = input.split_off(..shape.shard_bytes.into()).ok_or(Malformed::Truncated)?;
            Ok(Record::Shard(Shard { parcel, shape, index, bytes }))
        }
        REPORT => {
            let mut numbers = [0; 11];
            for number in &mut numbers {
                *number = input.try_get_u32_le()?;
            }
            let [kept, finished, complete, measures @ ..] = numbers;
            let [sent, echo, held, transit, missing, received, marked, bytes] = measures;
            let measures = Measures { sent, echo, held, transit, missing, received, marked, bytes };
            Ok(Record::Report(Report { kept, finished, complete, measures }))
        }
        REQUEST => {
            let parcel = input.try_get_u32_le()?;
            let shards = input.try_get_u16_le()?..input.try_get_u16_le()?;
            Ok(Record::Request(Request { parcel, shards }))
        }
        kind => Err(Malformed::Kind(kind)),
    }
}

/// A datagram being filled.
pub(super) struct Writer {
    stamp: u32,
    capacity: usize,
    /// Empty, and not allocated, until the first record.
    bytes: Vec<u8>,
}

impl Writer {
    pub(crate) fn new(stamp: u32, capacity: usize) -> Self {
        Self { stamp, capacity, bytes: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The longest shard that a datagram of this capacity can hold.
    pub(crate) fn longest_shard(&self) -> usize {
        self.capacity - STAMP_BYTES - SHARD_HEADER_BYTES
    }

    fn room(&self) -> usize {
        self.capacity - self.bytes.len().max(STAMP_BYTES)
    }

    pub(crate) fn fits_shard(&self, shape: Shape) -> bool {
        self.room() >= SHARD_HEADER_BYTES + usize::from(shape.shard_bytes)
    }

    pub(crate) fn fits_report(&self) -> bool {
        self.room() >= REPORT_BYTES
    }

    pub(crate) fn fits_request(&self) -> bool {
        self.room() >= REQUEST_BYTES
    }

    fn begin(&mut self, kind: u8) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            self.bytes.reserve_exact(self.capacity);
            self.bytes.put_u32_le(self.stamp);
        }
        self.bytes.push(kind);
        &mut self.bytes
    }

    pub(crate) fn shard(&mut self, shard: &Shard) {
        let out = self.begin(SHARD);
        out.put_u32_le(shard.parcel);
        out.put_u32_le(shard.shape.length);
        out.put_u16_le(shard.shape.shard_bytes);
        out.put_u16_le(shard.shape.parity);
        out.put_u16_le(shard.index);
        out.put_slice(shard.bytes);
    }

    pub(crate) fn report(&mut self, report: &Report) {
        let Report { kept, finished, complete, .. } = *report;
        let Measures { sent, echo, held, transit, missing, received, marked, bytes } =
            report.measures;
        let out = self.begin(REPORT);
        for number in
            [kept, finished, complete, sent, echo, held, transit, missing, received, marked, bytes]
        {
            out.put_u32_le(number);
        }
    }

    pub(crate) fn request(&mut self, request: &Request) {
        let out = self.begin(REQUEST);
        out.put_u32_le(request.parcel);
        out.put_u16_le(request.shards.start);
        out.put_u16_le(request.shards.end);
    }

    pub(crate) fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Bytes, [Record<'static>; 3]) {
        let shape = Shape::checked(7, 4, 1).unwrap();
        let shard = Shard { parcel: 9, shape, index: 2, bytes: b"abcd" };
        let measures = Measures { sent: 4, echo: 5, held: 6, bytes: 11, ..Measures::default() };
        let report = Report { kept: 1, finished: 2, complete: 3, measures };
        let request = Request { parcel: 8, shards: 3..5 };
        let capacity = STAMP_BYTES + SHARD_HEADER_BYTES + 4 + REPORT_BYTES + REQUEST_BYTES;
        let mut writer = Writer::new(77, capacity);
        writer.shard(&shard);
        writer.report(&report);
        writer.request(&request);
        assert_eq!(writer.room(), 0);
        (writer.finish(), [Record::Shard(shard), Record::Report(report), Record::Request(request)])
    }

    fn records(datagram: &[u8]) -> Result<Vec<Record<'_>>, Malformed> {
        parse(datagram)?.1.collect()
    }

    /// Validators of different releases must understand each other (`docs/upgrading.md`).
    #[test]
    fn the_bytes_of_records_and_of_parity_never_change() {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let mut parcel = b"twelve bytes".to_vec();
        Shape::checked(12, 4, 2).unwrap().encode(&mut parcel);
        let records = [
            "4d00000000090000000700000004000100020061626364",
            "01010000000200000003000000040000000500000006000000",
            "000000000000000000000000000000000b000000",
            "020800000003000500",
        ];
        assert_eq!(hex(&sample().0), records.concat());
        assert_eq!(hex(&parcel[12..]), "0e126d8975744df4");
        assert_eq!(crate::WIRE_VERSION, 4);
    }

    #[test]
    fn records_come_back_as_written() {
        let (datagram, written) = sample();
        assert_eq!(parse(&datagram).unwrap().0, 77);
        assert_eq!(records(&datagram).unwrap(), written);
    }

    #[test]
    fn a_datagram_cut_within_a_record_is_malformed() {
        let (datagram, _) = sample();
        let whole = (0..datagram.len()).filter(|&end| records(&datagram[..end]).is_ok());
        assert!(whole.eq([4, 23, 68]));
    }
}
