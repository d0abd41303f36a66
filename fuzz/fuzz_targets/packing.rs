//! No stored bytes panic the unpacking of notices, and whatever it gives is packed without loss.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::Timestamp;

#[path = "../../crates/store/src/results/packing.rs"]
mod packing;

const TIME: Timestamp = Timestamp(1_000_000);

fuzz_target!(|bytes: &[u8]| {
    let Some(notices) = packing::unpack(bytes, TIME) else { return };
    let packed = packing::pack(&notices, TIME, Executor::serial().team(0)).concat();
    assert_eq!(packing::unpack(&packed, TIME), Some(notices));
});
