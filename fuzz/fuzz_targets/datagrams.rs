//! What a validator that holds a valid key can put into its datagrams, in any order and at any time.
//! The link may refuse it, but must not panic, deliver a frame over the limit, or overfill a packet.

#![no_main]

use std::time::{Duration, Instant};

use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use tallyrun_net::{
    LinkStatus,
    internals::{Channel, Class, Outbox},
};
use tallyrun_protocol::Urgency;

const MAX_FRAME_BYTES: usize = 100_000;
const CAPACITY: usize = 1_200;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Receive(&'a [u8]),
    /// A shard with small numbers, so that several of one parcel are likely to meet.
    ReceiveShard {
        parcel: u8,
        shards: u8,
        index: u8,
        fill: u8,
    },
    /// Gives the peer something to ask for and to report on.
    Send {
        bytes: u16,
        urgent: bool,
    },
    Wait {
        ms: u16,
    },
}

fuzz_target!(|steps: Vec<Step>| {
    let mut now = Instant::now();
    let mut channel = Channel::new(MAX_FRAME_BYTES, now);
    let (mut outbox, mut status) = (Outbox::default(), LinkStatus::default());
    for step in steps {
        let datagram = match step {
            Step::Receive(bytes) => Some(bytes.to_vec()),
            Step::ReceiveShard { parcel, shards, index, fill } => {
                let mut bytes = vec![0; 9];
                bytes.extend([parcel, 0, 0, 0]);
                bytes.extend((512 * u32::from(shards)).to_le_bytes());
                bytes.extend([0, 2, index, 0]);
                bytes.extend([fill; 512]);
                Some(bytes)
            }
            Step::Send { bytes, urgent } => {
                let urgency = if urgent { Urgency::Urgent } else { Urgency::Prompt };
                outbox.push(vec![7; bytes.into()].into(), urgency, Duration::ZERO, now);
                None
            }
            Step::Wait { ms } => {
                now += Duration::from_millis(ms.into());
                None
            }
        };
        if let Some(datagram) = datagram {
            let mut frames = Vec::new();
            channel.count_received(false);
            if channel.receive(&datagram, now, &mut frames, &mut status).is_err() {
                return;
            }
            assert!(frames.iter().all(|frame| frame.len() <= MAX_FRAME_BYTES));
        }
        while let Some(datagram) = (channel.next_datagram(
            &[Class::Urgent, Class::Data],
            (CAPACITY, 1 << 20),
            &mut outbox,
            now,
        ))
        .or_else(|| channel.next_report(CAPACITY, now))
        {
            assert!(datagram.len() <= CAPACITY);
            channel.count_sent(datagram.len());
        }
    }
});
