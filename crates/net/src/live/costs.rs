//! The most that each kind of record can cost its receiver, counted in allocations and bytes.

use std::time::{Duration, Instant};

use tallyrun_protocol::Urgency::{Bulk, Prompt};

use super::datagram::{Header, LONGEST_SHARD, Lack, Measures, Record, Report, Shard, Writer};
use super::incoming::MOST_FRAMES;
use super::parity::Shape;
use super::{Channel, DATAGRAM_BYTES};
use crate::LinkStatus;
use crate::outbox::{Class, Outbox};

const LONGEST: u32 = 2 << 20;
/// We send so much in each millisecond.
const OWN_BYTES: usize = 4_000;

/// Ways to write the `nth` record of a kind, each as costly as it can be made.
fn worst(kind: &Record) -> Vec<fn(&mut Writer, u32)> {
    fn shard(out: &mut Writer, parcel: u32, (length, bytes): (u32, usize), index: u32) {
        let shape = Shape { length, shard_bytes: bytes as u16 };
        out.shard(&Shard {
            parcel,
            is_bulk: false,
            shape,
            index: index as u16,
            bytes: &vec![0; bytes],
        });
    }
    /// It has heard all that we have sent, and lacks every parcel from `complete` on.
    fn report(out: &mut Writer, kept: u32, complete: u32, ms: u32) {
        let measures = Measures { echo: ms * 1_000, ..Measures::default() };
        out.report(&Report {
            kept,
            unseen: complete + 1,
            lacks: vec![Lack::all_of(complete)],
            measures,
        });
    }
    match kind {
        Record::Shard(_) => vec![
            // The smallest parcels, and those with the most frames.
            |out, nth| shard(out, nth, (4, 4), 0),
            |out, nth| shard(out, nth, (4 * MOST_FRAMES as u32, 4 * MOST_FRAMES), 0),
            // Parcels that need a repair, and numbers that leap.
            |out, nth| shard(out, nth / 2, (1_024, 512), 1 + nth % 2),
            |out, nth| shard(out, nth * 4_000, (4, 4), 0),
            // The longest parcels, each only begun, or with every other shard missing.
            |out, nth| shard(out, nth, (LONGEST, 512), 0),
            |out, nth| shard(out, nth / 2_048, (LONGEST, 512), nth % 2_048 * 2),
        ],
        // There are about 31 reports in a datagram, and one datagram in a millisecond.
        Record::Report(_) => vec![|out, nth| report(out, nth * 4_096, 0, 0), |out, nth| {
            report(out, 0, (nth / 31).saturating_sub(200), nth / 31)
        }],
    }
}

#[test]
fn no_record_costs_much_more_than_its_bytes_and_no_peer_more_than_triples_what_it_is_sent() {
    let shape = Shape { length: 1, shard_bytes: 1 };
    let kinds = [
        Record::Shard(Shard { parcel: 0, is_bulk: false, shape, index: 0, bytes: &[] }),
        Record::Report(Report::default()),
    ];
    for (case, write) in kinds.iter().flat_map(worst).enumerate() {
        let (mut now, mut nth, mut sent) = (Instant::now(), 0, 0);
        let mut channel = Channel::new(LONGEST as usize, now);
        let (mut outbox, mut status) = (Outbox::default(), LinkStatus::default());
        let (mut held, mut frames) = (0, Vec::with_capacity(DATAGRAM_BYTES));
        for _ in 0..5_000 {
            // A datagram with as many records as fit.
            let (mut datagram, first) = (Vec::new(), nth);
            while datagram.len() + (datagram.len() / (nth - first).max(1) as usize) < DATAGRAM_BYTES
            {
                let mut one = Writer::new(Header { stamp: 0, sent: 0 });
                write(&mut one, nth);
                datagram.extend(&one.finish()[if nth == first { 0 } else { 8 }..]);
                nth += 1;
            }
            let cost = allocation_counter::measure(|| {
                channel.receive(&datagram, now, &mut frames, &mut status).unwrap();
                assert!(frames.drain(..).count() <= datagram.len() / 4);
            });
            let (count, bytes) = (cost.count_total as usize, cost.bytes_total as usize);
            held += cost.bytes_current;
            assert!(count <= datagram.len() / 2, "case {case}: {count} allocations");
            assert!(bytes <= 100 * datagram.len(), "case {case}: {bytes} bytes");
            assert!(held < 4 * i64::from(LONGEST) + (4 << 20), "case {case}: holds {held} bytes");

            now += Duration::from_millis(1);
            outbox.push(vec![0; OWN_BYTES].into(), Prompt, Duration::ZERO, now);
            let room = (0, false);
            while let Some(reply) = (channel.next_datagram(&[Class::Data], room, &mut outbox, now))
                .or_else(|| channel.next_report(now))
            {
                sent += reply.len();
            }
        }
        // An honest peer is sent four shards for every three, since one is parity, and their headers.
        assert!(sent < 3 * 5_000 * OWN_BYTES * 7 / 5, "case {case}: {sent} bytes were sent");
    }
}

/// A first shard is sent without its zeros, so a record of 14 bytes can stand for one of any length.
#[test]
fn a_first_shard_of_zeros_costs_little_whatever_length_it_names() {
    for shard_bytes in [513, 1_169, 8_193, 65_529] {
        let now = Instant::now();
        let mut channel = Channel::new(LONGEST as usize, now);
        let shape = Shape { length: 3 * u32::from(shard_bytes) + 1, shard_bytes };
        let mut datagram = Writer::new(Header { stamp: 0, sent: 0 });
        for parcel in 0..80 {
            datagram.shard(&Shard { parcel, is_bulk: false, shape, index: 0, bytes: &[0] });
        }
        let datagram = datagram.finish();
        let cost = allocation_counter::measure(|| {
            let status = &mut LinkStatus::default();
            let taken = channel.receive(&datagram, now, &mut Vec::new(), status);
            assert!(taken.is_ok() || usize::from(shard_bytes) > LONGEST_SHARD);
        });
        let most = 110 * datagram.len() as u64;
        assert!(cost.bytes_total <= most, "{shard_bytes}: {} bytes", cost.bytes_total);
    }
}

#[test]
fn a_shard_of_another_shape_completes_no_parcel() {
    let now = Instant::now();
    let (mut channel, mut frames) = (Channel::new(LONGEST as usize, now), Vec::new());
    for (length, shard_bytes, index) in [(1_024, 512, 1), (600, 600, 0)] {
        let mut datagram = Writer::new(Header { stamp: 0, sent: 0 });
        let (shape, bytes) = (Shape { length, shard_bytes }, &vec![0; shard_bytes.into()]);
        datagram.shard(&Shard { parcel: 0, is_bulk: false, shape, index, bytes });
        channel.receive(&datagram.finish(), now, &mut frames, &mut LinkStatus::default()).unwrap();
    }
    assert!(frames.is_empty());
}

#[test]
fn a_peer_that_never_says_what_it_has_makes_us_keep_only_some_seconds_of_parcels() {
    const FRAME_BYTES: usize = 100_000;
    let mut now = Instant::now();
    let (mut channel, mut outbox) = (Channel::new(LONGEST as usize, now), Outbox::default());
    let cost = allocation_counter::measure(|| {
        for tenth in 0..1_000 {
            outbox.push(vec![0; FRAME_BYTES].into(), Prompt, Duration::ZERO, now);
            while channel.next_datagram(&[Class::Data], (0, false), &mut outbox, now).is_some() {}
            let mut datagram = Writer::new(Header { stamp: 0, sent: 0 });
            let measures = Measures { echo: tenth * 100_000, ..Measures::default() };
            datagram.report(&Report { measures, ..Report::default() });
            let status = &mut LinkStatus::default();
            channel.receive(&datagram.finish(), now, &mut Vec::new(), status).unwrap();
            now += Duration::from_millis(100);
        }
    });
    assert!(cost.bytes_max < 100 * FRAME_BYTES as u64, "it held {} bytes", cost.bytes_max);
}

/// The link is a little too slow for its batches, as a peer can make it, so the bulk frame is never finished.
#[test]
fn a_bulk_frame_that_gets_no_turn_makes_us_keep_only_some_seconds_of_the_parcels_after_it() {
    const FRAME_BYTES: usize = 100_000;
    const DATAGRAMS_IN_A_TENTH: usize = 84;
    let (mut now, classes) = (Instant::now(), [Class::Data, Class::Bulk]);
    let (mut channel, mut outbox) = (Channel::new(LONGEST as usize, now), Outbox::default());
    outbox.push(vec![0; FRAME_BYTES].into(), Bulk, Duration::ZERO, now);
    channel.next_datagram(&classes, (0, false), &mut outbox, now);
    let cost = allocation_counter::measure(|| {
        for tenth in 0..1_000 {
            outbox.push(vec![0; FRAME_BYTES].into(), Prompt, Duration::ZERO, now);
            outbox.drop_stale(true, now);
            for _ in 0..DATAGRAMS_IN_A_TENTH {
                channel.next_datagram(&classes, (0, false), &mut outbox, now);
            }
            let mut datagram = Writer::new(Header { stamp: 0, sent: 0 });
            let measures = Measures { echo: tenth * 100_000, ..Measures::default() };
            let lacks = vec![Lack::all_of(0)];
            datagram.report(&Report { kept: 0, unseen: u32::MAX, lacks, measures });
            let status = &mut LinkStatus::default();
            channel.receive(&datagram.finish(), now, &mut Vec::new(), status).unwrap();
            now += Duration::from_millis(100);
        }
    });
    // Ten seconds of frames may wait in the outbox, and eight of parcels are kept.
    assert!(cost.bytes_max < 200 * FRAME_BYTES as u64, "it held {} bytes", cost.bytes_max);
}

#[test]
fn a_parcel_takes_a_few_allocations_at_each_end_and_its_packets_none() {
    let now = Instant::now();
    let [mut sender, mut receiver] = [(); 2].map(|()| Channel::new(LONGEST as usize, now));
    let (mut outbox, mut frames) = (Outbox::default(), Vec::with_capacity(2));
    let [_warming_up, allocations] = [(); 2].map(|()| {
        outbox.push(vec![0; 18_000].into(), Prompt, Duration::ZERO, now);
        let cost = allocation_counter::measure(|| {
            while let Some(datagram) =
                sender.next_datagram(&[Class::Data], (0, false), &mut outbox, now)
            {
                receiver.receive(&datagram, now, &mut frames, &mut LinkStatus::default()).unwrap();
            }
        });
        cost.count_total
    });
    assert!(frames.len() == 2 && allocations <= 8, "{allocations} allocations for 16 packets");
}
