//! What a validator that holds a valid key can put into its datagrams, in any order and at any time.
//! The link may refuse it, but must not panic, deliver a frame over the limit, or overfill a packet.
//!
//! It also searches for the most cost for each byte, in the manner of PerfFuzz: an input is kept if it
//! reaches a new level of allocations, of bytes allocated, or of bytes sent in reply.

#![no_main]

use std::{
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::{Duration, Instant},
};

use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use tallyrun_net::{
    LinkStatus,
    internals::{Channel, Class, DATAGRAM_BYTES, Outbox},
};
use tallyrun_protocol::Urgency;

const MAX_FRAME_BYTES: usize = 100_000;

/// libFuzzer takes a counter that is set in this section for new coverage.
#[unsafe(link_section = "__libfuzzer_extra_counters")]
#[used]
static REACHED: [[AtomicU8; 65]; 3] = [const { [const { AtomicU8::new(0) }; 65] }; 3];

/// Fails if a cost is over its bound, and rewards each further 64th of the way there.
fn bound(nth: usize, what: &str, cost: usize, most: usize) {
    assert!(cost <= most, "{cost} {what}, where {most} are allowed");
    REACHED[nth][64 * cost / most.max(1)].store(1, Relaxed);
}

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Receive(&'a [u8]),
    /// A shard with small numbers, so that several of one parcel are likely to meet.
    ReceiveShard {
        parcel: u8,
        is_bulk: bool,
        shards: u8,
        /// How much longer each shard is than the shortest.
        longer: u8,
        index: u8,
        fill: u8,
    },
    /// Gives the peer something to report on.
    Send {
        bytes: u16,
        class: u8,
    },
    Wait {
        ms: u16,
    },
}

fuzz_target!(|steps: Vec<Step>| {
    let mut now = Instant::now();
    let mut channel = Channel::new(MAX_FRAME_BYTES, now);
    let (mut outbox, mut status) = (Outbox::default(), LinkStatus::default());
    let (mut received, mut own, mut sent, mut waits) = (0, 0, 0, 0);
    let (mut allocations, mut allocated, mut frames) = (0, 0, Vec::with_capacity(DATAGRAM_BYTES));
    for step in steps {
        let datagram = match step {
            Step::Receive(bytes) => Some(bytes.to_vec()),
            Step::ReceiveShard { parcel, is_bulk, shards, longer, index, fill } => {
                let mut bytes = vec![0; 8];
                bytes.extend([2 * u8::from(is_bulk), parcel, 0, 0, 0]);
                bytes.extend(((512 + u32::from(longer)) * u32::from(shards)).to_le_bytes());
                bytes.extend([longer, 2, index, 0]);
                bytes.extend(vec![fill; 512 + usize::from(longer)]);
                Some(bytes)
            }
            Step::Send { bytes, class } => {
                let urgency =
                    [Urgency::Urgent, Urgency::Prompt, Urgency::Bulk][usize::from(class % 3)];
                own += usize::from(bytes) + 64;
                outbox.push(vec![7; bytes.into()].into(), urgency, Duration::ZERO, now);
                None
            }
            Step::Wait { ms } => {
                waits += 1;
                now += Duration::from_millis(ms.into());
                None
            }
        };
        if let Some(datagram) = datagram {
            let mut is_sound = true;
            channel.count_received();
            let cost = allocation_counter::measure(|| {
                is_sound = channel.receive(&datagram, now, &mut frames, &mut status).is_ok();
            });
            assert!(frames.drain(..).all(|frame| frame.len() <= MAX_FRAME_BYTES));
            received += datagram.len();
            allocations += cost.count_total as usize;
            allocated += cost.bytes_total as usize;
            if !is_sound {
                break;
            }
        }
        while let Some(datagram) = (channel.next_datagram(
            &[Class::Urgent, Class::Data, Class::Bulk],
            (1 << 20, false),
            &mut outbox,
            now,
        ))
        .or_else(|| channel.next_report(now))
        {
            assert!(datagram.len() <= DATAGRAM_BYTES);
            channel.count_sent(datagram.len());
            sent += datagram.len();
        }
    }
    bound(0, "allocations", allocations, 8 + received / 2);
    bound(1, "bytes allocated", allocated, 4_096 + 100 * received + own);
    // A frame may go four times, and twice more with its parity, and a report goes whenever time has passed.
    bound(2, "bytes sent", sent, own * 17 / 2 + DATAGRAM_BYTES * (1 + waits));
});
