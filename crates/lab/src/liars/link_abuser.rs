//! Lies in the links' own datagrams, below the messages. `docs/links.md` has their layout.
//!
//! It goes on voting, so that nobody has a reason to ignore it. Beside that it sends the packets that
//! cost most to take, asks for everything again, confirms nothing, and has its victims ask for parcels
//! that never were. Every other one of the gang also reports that its path is full.

use bytes::{Buf, BufMut, Bytes};
use tallyrun_net::Tamper;

/// Its own parcels get every such number, and those between are junk.
const STRIDE: u32 = 16;
/// As many as a parcel may hold. An empty frame takes four bytes.
const JUNK_FRAMES: usize = 256;
/// Within what a receiver keeps track of.
const PHANTOM_PARCELS: u32 = 2_000;
/// As many as fit in a datagram.
const REQUESTS: u32 = 120;

const SHARD: u8 = 0;
const REPORT: u8 = 1;
const REQUEST: u8 = 2;

pub(super) fn abuse(feigns_congestion: bool) -> Tamper {
    let mut newest = None;
    Box::new(move |honest| {
        let (header, mut records) = honest.split_at(8);
        let (mut own, mut more) = (header.to_vec(), Vec::new());
        while let Ok(kind) = records.try_get_u8() {
            own.push(kind);
            if kind == SHARD {
                let parcel = records.get_u32_le() * STRIDE;
                let rest = 8 + usize::from((&records[4..]).get_u16_le());
                own.put_u32_le(parcel);
                own.put((&mut records).take(rest));
                if parcel == 0 || Some(parcel) > newest {
                    newest = Some(parcel);
                    more.extend((parcel + 1..parcel + STRIDE).map(|number| junk(header, number)));
                }
            } else if kind == REPORT {
                let [kept, finished, complete, echo, held, transit, sent, received, marked] =
                    [(); 9].map(|()| records.get_u32_le());
                let (queue, marked) =
                    if feigns_congestion { (echo, received) } else { (0, marked) };
                let parcels = [kept * STRIDE, finished * STRIDE + PHANTOM_PARCELS, 0];
                let measures = [echo, held, transit.wrapping_add(queue), sent, received, marked];
                parcels.into_iter().chain(measures).for_each(|number| own.put_u32_le(number));
                more.push(requests(header, complete));
            } else {
                own.put((&mut records).take(8));
            }
        }
        [own].into_iter().chain(more).map(Bytes::from).collect()
    })
}

/// A whole parcel of empty frames.
fn junk(header: &[u8], parcel: u32) -> Vec<u8> {
    let (mut datagram, length) = (header.to_vec(), 4 * JUNK_FRAMES);
    datagram.push(SHARD);
    datagram.put_u32_le(parcel);
    datagram.put_u32_le(length as u32);
    datagram.put_u16_le(length as u16);
    datagram.put_bytes(0, 2 + length);
    datagram
}

/// Asks for all of the last parcels that have come, and for each of them several times.
fn requests(header: &[u8], complete: u32) -> Vec<u8> {
    let mut datagram = header.to_vec();
    for nth in 0..REQUESTS {
        datagram.push(REQUEST);
        datagram.put_u32_le(complete.saturating_sub(nth / 4));
        datagram.put_u32_le(u32::MAX);
    }
    datagram
}
