//! Searches for the frames that cost a validator of 100 most in one step, in the manner of PerfFuzz.
//!
//! It starts from small copies of the worst frames that we know, damages them, and stretches any list in
//! them up to the longest frame. Beside new coverage, an input is kept if it takes more pairings,
//! allocations or memory than any before it of its kind. It fails if a limit of the test of the same name
//! is broken, or if a pairing is done that teaches nothing and is charged to nobody.

#![no_main]

#[expect(dead_code)]
#[path = "../../crates/node/tests/peer_costs/cases.rs"]
mod cases;
#[expect(dead_code)]
#[path = "../../crates/node/tests/peer_costs/subject.rs"]
mod subject;

use std::sync::{
    LazyLock,
    atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
};

use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use tallyrun_consensus::Message;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{ValidatorId, codec};

use cases::{Case, LIARS, Maker};
use subject::{KINDS, NETWORK, Subject, VALIDATORS};

const MAX_BYTES: usize = Message::max_bytes(VALIDATORS as usize);
const MEASURES: [&str; 3] = ["pairings", "allocations", "bytes allocated"];
/// Each is a tenth more than the one before.
const LEVELS: usize = 256;

/// libFuzzer takes a counter that is set in this section for new coverage. The last kind is a refusal.
#[unsafe(link_section = "__libfuzzer_extra_counters")]
#[used]
static REACHED: [[[AtomicU8; LEVELS]; 3]; KINDS + 1] =
    [const { [const { [const { AtomicU8::new(0) }; LEVELS] }; 3] }; KINDS + 1];
static WORST: [[AtomicU64; 3]; KINDS + 1] = [const { [const { AtomicU64::new(0) }; 3] }; KINDS + 1];

static MODELS: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let (genesis, committee) = &*NETWORK;
    Maker { genesis, committee, sign: subject::sign, frame_bytes: 1 }.all()
});

#[derive(Arbitrary, Debug)]
struct Frame {
    model: u8,
    /// Whether the others first send what they send before the model.
    prepared: bool,
    liar: u8,
    edits: Vec<Edit>,
    stretches: Vec<Stretch>,
}

/// Takes the byte at `at` for the count of a list, and puts copies of an item at its front.
#[derive(Arbitrary, Debug)]
struct Stretch {
    at: u16,
    /// If it is empty, the item is as many of the bytes that follow.
    item: Vec<u8>,
    item_bytes: u16,
    /// The copies fill the longest frame, halved so many times.
    halvings: u8,
}

impl Stretch {
    fn apply(&self, bytes: &mut Vec<u8>) {
        let at = usize::from(self.at) % bytes.len().max(1);
        let Some((&count, rest)) = bytes.get(at..).and_then(<[u8]>::split_first) else { return };
        let following = &rest[..rest.len().min(self.item_bytes.into())];
        let item = if self.item.is_empty() { following } else { &self.item };
        let room = MAX_BYTES.saturating_sub(bytes.len() + 8) >> (self.halvings % 16);
        let copies = room / item.len().max(1);
        let stretched =
            [codec::encode(&(usize::from(count) + copies)), item.repeat(copies)].concat();
        bytes.splice(at..=at, stretched);
    }
}

fuzz_target!(|frames: Vec<Frame>| {
    let mut subject = Subject::new();
    for Frame { model, prepared, liar, edits, stretches } in frames.iter().take(4) {
        let Case { before, message, .. } = &MODELS[usize::from(*model) % MODELS.len()];
        for (from, message) in before.iter().filter(|_| *prepared) {
            subject.take(ValidatorId(*from), &message.frame());
        }
        let mut frame = edited(codec::encode(message), edits);
        stretches.iter().take(3).for_each(|stretch| stretch.apply(&mut frame));
        let cost = subject.take(ValidatorId(LIARS.start + u16::from(*liar) % 33), &frame);

        let kind = cost.kind.unwrap_or(KINDS);
        for step in cost.steps.iter().chain([&cost.decoding]) {
            for (measure, amount) in
                [step.pairings, step.allocations, step.allocated_bytes].into_iter().enumerate()
            {
                if amount > WORST[kind][measure].fetch_max(amount, Relaxed) {
                    REACHED[kind][measure][(amount as f64).log(1.1) as usize % LEVELS]
                        .store(1, Relaxed);
                    println!(
                        "kind {kind}: {amount} {}, by {} bytes",
                        MEASURES[measure],
                        frame.len()
                    );
                }
            }
        }
    }
});
