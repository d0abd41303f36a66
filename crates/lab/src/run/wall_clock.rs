//! Steps one validator's wall clock, as a time service does, without touching the machine's.
//!
//! A step must reach all that reads the clock, libraries too, and also the times with which the kernel
//! stamps arriving packets. So this program defines the two functions of the C library through which
//! those come, and the linker prefers ours. Until a step is ordered they change nothing.

#![expect(unsafe_code, reason = "it stands between the program and the C library")]

use std::{
    ffi::{CStr, c_int, c_uint, c_void},
    mem::transmute,
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
};

use nix::libc::{self, clockid_t, mmsghdr, timespec};

type GetTime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
type Receive = unsafe extern "C" fn(c_int, *mut mmsghdr, c_uint, c_int, *mut timespec) -> c_int;

const SECOND_NS: i64 = 1_000_000_000;

/// The true time of the latest step, and how far the clock was ahead before and after it.
static STEPPED_AT_NS: AtomicI64 = AtomicI64::new(0);
static BEFORE_NS: AtomicI64 = AtomicI64::new(0);
static AFTER_NS: AtomicI64 = AtomicI64::new(0);

// SAFETY: the C library's function of that name has this signature.
static GET_TIME: LazyLock<GetTime> = LazyLock::new(|| unsafe { transmute(real(c"clock_gettime")) });
// SAFETY: as above.
static RECEIVE: LazyLock<Receive> = LazyLock::new(|| unsafe { transmute(real(c"recvmmsg")) });

/// From now on the wall clock is this far ahead of the true time, or behind it.
pub(crate) fn set_ahead(ms: i64) {
    let mut now = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is valid for writing.
    unsafe { GET_TIME(libc::CLOCK_REALTIME, &raw mut now) };
    // In this order, a thread that reads meanwhile sees either the old offset or the new.
    BEFORE_NS.store(AFTER_NS.load(SeqCst), SeqCst);
    STEPPED_AT_NS.store(nanoseconds(now), SeqCst);
    AFTER_NS.store(ms * 1_000_000, SeqCst);
}

fn real(name: &CStr) -> *mut c_void {
    // SAFETY: the name ends with a zero.
    let function = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) };
    assert!(!function.is_null(), "the C library is linked dynamically");
    function
}

fn nanoseconds(time: timespec) -> i64 {
    time.tv_sec * SECOND_NS + time.tv_nsec
}

/// What the clock showed at a true time. A packet that came before the step keeps its old stamp.
fn shown_at(time: timespec) -> timespec {
    let true_ns = nanoseconds(time);
    let ahead = if true_ns < STEPPED_AT_NS.load(SeqCst) { &BEFORE_NS } else { &AFTER_NS };
    let shown_ns = true_ns + ahead.load(SeqCst);
    timespec { tv_sec: shown_ns / SECOND_NS, tv_nsec: shown_ns % SECOND_NS }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller keeps the contract of the real function, which fills `time` if it succeeds.
    unsafe {
        let result = GET_TIME(clock, time);
        if result == 0 && clock == libc::CLOCK_REALTIME {
            *time = shown_at(*time);
        }
        result
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmmsg(
    socket: c_int,
    messages: *mut mmsghdr,
    room: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    // SAFETY: the caller keeps the contract of the real function, which fills in as many messages as
    // it returns. A control message of this level and type holds one `timespec`.
    unsafe {
        let received = RECEIVE(socket, messages, room, flags, timeout);
        for nth in 0..received.max(0) as usize {
            let header = &raw const (*messages.add(nth)).msg_hdr;
            let mut control = libc::CMSG_FIRSTHDR(header);
            while !control.is_null() {
                let kind = ((*control).cmsg_level, (*control).cmsg_type);
                if kind == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) {
                    let stamp = libc::CMSG_DATA(control).cast::<timespec>();
                    stamp.write_unaligned(shown_at(stamp.read_unaligned()));
                }
                control = libc::CMSG_NXTHDR(header, control);
            }
        }
        received
    }
}
