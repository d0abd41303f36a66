//! Memory for data that is touched at random: on huge pages, and asked for ahead of use.

#![expect(unsafe_code, reason = "two hints to the machine, neither of which changes any data")]

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;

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

/// Starts to bring `value` into the cache.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// The same for one that may begin in the middle of a cache line, and so end in one more.
#[inline]
pub(crate) fn prefetch_unaligned<T: ?Sized>(value: &T) {
    prefetch(value);
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_line(start.wrapping_add(size_of_val(value).saturating_sub(1)));
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 has this instruction, which accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const u8) {}
