//! One file of a log, for reading.

use std::{
    fs::File,
    io::{BufReader, Read, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::Height;

use super::frame::{self, HEADER, Place, Position};
use crate::{Error, Result, error::At};

/// The first frame of a segment. With it, nothing before the segment need be scanned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Opening {
    /// Every height in an earlier segment is below this.
    pub first_height: Height,
    /// The size of all earlier segments, dropped or not.
    pub bytes_before: u64,
    /// Where each height of the segment before this one is, in rising order.
    pub previous: Vec<(Height, Place)>,
    /// The earlier records that still mattered, oldest first.
    pub alive: Vec<Place>,
    /// One for each of those, or none. They follow the rest, where releases before 0.4.1 do not look.
    #[serde(skip)]
    pub labels: Vec<Vec<u8>>,
}

#[derive(Debug)]
pub(crate) struct Segment {
    pub number: u32,
    pub path: PathBuf,
    pub file: File,
}

impl Segment {
    pub(crate) fn path(dir: &Path, number: u32) -> PathBuf {
        dir.join(format!("{number:010}.log"))
    }

    pub(crate) fn open(dir: &Path, number: u32) -> Result<Self> {
        let path = Self::path(dir, number);
        Ok(Self { number, file: File::open(&path).expected_at(&path, 0)?, path })
    }

    pub(crate) fn len(&self) -> Result<u64> {
        Ok(self.file.metadata().at(&self.path)?.len())
    }

    /// The bytes at `place`, unchecked.
    pub(crate) fn read(&self, place: Place) -> Result<Vec<u8>> {
        let (mut bytes, offset) = (vec![0; place.len as usize], place.start.offset.into());
        self.file.read_exact_at(&mut bytes, offset).expected_at(&self.path, offset)?;
        Ok(bytes)
    }

    pub(crate) fn opening(&self) -> Result<Opening> {
        let (start, mut header) = (Position::start_of(self.number), [0; HEADER]);
        self.file.read_exact_at(&mut header, 0).expected_at(&self.path, 0)?;
        let len = u64::from(frame::claimed_len(&header)).min(self.len()?) as u32;
        frame::payload(&self.read(Place { start, len })?, start)
            .and_then(|payload| postcard::take_from_bytes(payload).ok())
            .map(|(opening, rest)| Opening {
                labels: postcard::from_bytes(rest).unwrap_or_default(),
                ..opening
            })
            .ok_or_else(|| Error::damaged(&self.path, 0u64))
    }

    /// Visits the frames after the opening, and returns where the last good one ends. A bad frame ends
    /// the scan, unless it begins before `lenient_until` and its length leads on.
    pub(crate) fn scan(
        &self,
        lenient_until: Position,
        mut visit: impl FnMut(Place, &[u8]) -> Result<()>,
    ) -> Result<Position> {
        let file_len = self.len()?;
        let mut file = BufReader::with_capacity(256 << 10, &self.file);
        file.rewind().at(&self.path)?;
        let (mut start, mut bytes) = (Position::start_of(self.number), Vec::new());
        let mut end = start;
        loop {
            let (left, mut header) = (file_len - u64::from(start.offset), [0; HEADER]);
            if left < HEADER as u64 {
                return Ok(end);
            }
            file.read_exact(&mut header).at(&self.path)?;
            let place = Place { start, len: frame::claimed_len(&header) };
            if !(HEADER as u64..=left).contains(&place.len.into()) {
                return Ok(end);
            }
            bytes.resize(place.len as usize, 0);
            bytes[..HEADER].copy_from_slice(&header);
            file.read_exact(&mut bytes[HEADER..]).at(&self.path)?;
            match frame::payload(&bytes, start) {
                None if start < lenient_until => {}
                None => return Ok(end),
                Some(payload) => {
                    if start.offset > 0 {
                        visit(place, payload)?;
                    }
                    end = place.end();
                }
            }
            start = place.end();
        }
    }
}
