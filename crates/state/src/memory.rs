//! Memory for data that is touched at random: on huge pages, and asked for ahead of use.

#![expect(unsafe_code, reason = "a hint to the kernel, which changes no data")]

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
pub(crate) use tallyrun_executor::{prefetch, prefetch_unaligned};

const HUGE_PAGE: usize = 2 << 20;
const REGION: usize = 32 * HUGE_PAGE;
const CACHE_LINE: usize = 64;

/// Hands out zeroed memory from large regions. What is not yet touched costs nothing.
#[derive(Default)]
pub(crate) struct Arena(Mutex<BytesMut>);

impl Arena {
    /// The result is aligned to two cache lines, which processors fetch together.
    pub(crate) fn take(&self, len: usize) -> BytesMut {
        let len = len.next_multiple_of(2 * CACHE_LINE);
        let mut region = self.0.lock();
        if region.len() < len {
            *region = BytesMut::zeroed(REGION + HUGE_PAGE);
            let misalignment = region.as_ptr().align_offset(HUGE_PAGE);
            region.advance(misalignment);
            region.truncate(REGION);
            #[cfg(target_os = "linux")]
            // SAFETY: The range is ours, and this advice leaves its contents alone. If it is refused
            // the memory is merely slower.
            unsafe {
                libc::madvise(region.as_mut_ptr().cast(), region.len(), libc::MADV_HUGEPAGE);
            }
        }
        region.split_to(len)
    }
}
