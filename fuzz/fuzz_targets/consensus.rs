//! Four cores, of which the fuzzer rewrites one's messages and signs them anew with its keys.

#![no_main]

mod cores;

use std::sync::LazyLock;

use cores::{Lie, Network};

static NETWORK: LazyLock<Network> = LazyLock::new(|| Network::of(4));

libfuzzer_sys::fuzz_target!(|lies: Vec<Lie>| NETWORK.play(&lies));
