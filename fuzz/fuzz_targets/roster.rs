//! Sixteen cores, which have a roster. The fuzzer rewrites the messages of one that has a seat, and signs them anew.

#![no_main]

mod cores;

use std::sync::LazyLock;

use cores::{Lie, Network};

static NETWORK: LazyLock<Network> = LazyLock::new(|| Network::of(16));

libfuzzer_sys::fuzz_target!(|lies: Vec<Lie>| NETWORK.play(&lies));
