//! The heights that one log should hold, and has been found unable to give.
//!
//! They count as a gap, so nothing is claimed of them and they are filled in again. The damaged
//! bytes stay where they are, and every read still tries them.

use parking_lot::Mutex;
use rustix::io::Errno;
use tallyrun_protocol::Height;

use crate::{Error, Heights, Result, heights::Range};

#[derive(Debug, Default)]
pub(crate) struct Damage(Mutex<Heights>);

impl Damage {
    /// Passes on the outcome of reading `height`.
    pub(crate) fn watch<T>(&self, height: Height, read: Result<T>) -> Result<T> {
        match &read {
            Err(Error::Io { cause, .. }) if !is_bad_sector(cause) => {}
            Err(error @ (Error::Damaged { .. } | Error::Io { .. })) => {
                let mut lost = self.0.lock();
                // A damaged file can hold thousands of heights in a row.
                if !(height.0.saturating_sub(1)..=height.0 + 1).any(|it| lost.contains(Height(it)))
                {
                    tracing::error!(height = height.0, "history cannot be read: {error}");
                }
                lost.add(height..=height);
            }
            _ => {}
        }
        read
    }

    pub(crate) fn note(&self, heights: Vec<Height>) {
        let mut lost = self.0.lock();
        *lost = lost.ranges().chain(heights.into_iter().map(|it| it..=it)).collect();
    }

    /// What is left of these heights.
    pub(crate) fn spares(&self, held: impl IntoIterator<Item = Range>) -> Heights {
        Heights::from_iter(held).without(&self.0.lock())
    }
}

pub(crate) fn is_bad_sector(cause: &std::io::Error) -> bool {
    Errno::from_io_error(cause) == Some(Errno::IO)
}
