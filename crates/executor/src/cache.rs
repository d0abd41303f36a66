//! Asking for memory ahead of its use, so that many waits for it overlap.

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// The same for one that may begin in the middle of a cache line, and so end in one more.
#[inline]
pub fn prefetch_unaligned<T: ?Sized>(value: &T) {
    prefetch(value);
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_line(start.wrapping_add(size_of_val(value).saturating_sub(1)));
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[expect(unsafe_code, reason = "a hint to the processor, which changes no data")]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 has this instruction, which accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const u8) {}
