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
    internals::{Channel, Intake, Outbox},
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
        length: u8,
        half_bytes: u8,
        parity: u8,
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
    let mut channel = Channel::new(4, MAX_FRAME_BYTES, now);
    let (mut outbox, mut status) = (Outbox::default(), LinkStatus::default());
    for step in steps {
        let datagram = match step {
            Step::Receive(bytes) => Some(bytes.to_vec()),
            Step::ReceiveShard { parcel, length, half_bytes, parity, index, fill } => {
                let shard_bytes = 2 * u16::from(half_bytes);
                let mut bytes = vec![0; 5];
                bytes.extend([parcel, length].into_iter().flat_map(|it| [it, 0, 0, 0]));
                bytes.extend(shard_bytes.to_le_bytes());
                bytes.extend([parity, 0, index, 0]);
                bytes.extend(vec![fill; shard_bytes.into()]);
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
            let mut intake = Intake::default();
            channel.count_received(datagram.len(), false);
            if channel.receive(&datagram, now, &mut intake, &mut status).is_err() {
                return;
            }
            assert!(intake.frames.iter().all(|frame| frame.len() <= MAX_FRAME_BYTES));
        }
        while let Some(datagram) = (channel.next_datagram(CAPACITY, &mut outbox, now))
            .or_else(|| channel.next_report(CAPACITY, now))
        {
            assert!(datagram.len() <= CAPACITY);
            channel.count_sent(datagram.len(), now);
        }
    }
});
