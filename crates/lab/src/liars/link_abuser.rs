//! Lies in the links' own datagrams, below the messages. `crates/net/README.md` has their layout.
//!
//! It goes on voting, so that nobody has a reason to ignore it. Beside that it sends the packets that
//! cost most to take, and reports that it lacks every parcel, so that each is sent as often as it can be.
//! Every other one of the gang also reports that its path is full.
//!
//! A link abuser's frames are empty, which gives it away. A chatterer's are true messages that say nothing.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use tallyrun_consensus::Message;
use tallyrun_net::Tamper;
use tallyrun_node::PeerMessage;
use tallyrun_protocol::Epoch;

use super::Kind;

/// Its own parcels get every such number, and those between are junk.
const STRIDE: u32 = 16;
/// Room for as many empty frames as a parcel may hold.
const JUNK_BYTES: usize = 1_024;
/// It says that it lacks all parcels since this many reports ago, which is more than it may be sent again.
const LAG: usize = 8;

const REPORT: u8 = 1;
const PADDING: u8 = 3;

pub(super) fn abuse(kind: Kind, feigns_congestion: bool) -> Tamper {
    let frame = match kind {
        Kind::Chatterer => PeerMessage::Consensus(Epoch(0), Message::Batches(Vec::new())).frame(),
        _ => Bytes::new(),
    };
    let frame = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat();
    let frames = frame.repeat(JUNK_BYTES / frame.len());
    let (mut newest, mut progress) = (None, VecDeque::from([0; LAG]));
    Box::new(move |honest| {
        let (header, mut records) = honest.split_at(8);
        let (mut own, mut more) = (header.to_vec(), Vec::new());
        while let Ok(kind) = records.try_get_u8()
            && kind != PADDING
        {
            own.push(kind);
            if kind != REPORT {
                let parcel = records.get_u32_le() * STRIDE;
                let rest = 8 + shard_bytes(records);
                own.put_u32_le(parcel);
                own.put((&mut records).take(rest));
                if parcel == 0 || Some(parcel) > newest {
                    newest = Some(parcel);
                    more.extend(
                        (parcel + 1..parcel + STRIDE).map(|number| junk(header, number, &frames)),
                    );
                }
            } else {
                let [kept, unseen, echo, held, transit, sent, received] =
                    [(); 7].map(|()| records.get_u32_le());
                let lacks = records.get_u8();
                records.advance(8 * usize::from(lacks));
                let (queue, received) = if feigns_congestion { (echo, 0) } else { (0, received) };
                progress.push_back(unseen);
                let parcels = [kept * STRIDE, progress.pop_front().unwrap_or_default()];
                let measures = [echo, held, transit.wrapping_add(queue), sent, received];
                parcels.into_iter().chain(measures).for_each(|number| own.put_u32_le(number));
                own.put_u8(0);
            }
        }
        [own].into_iter().chain(more).map(Bytes::from).collect()
    })
}

/// How many bytes follow a shard's lengths and its index.
fn shard_bytes(mut shard: &[u8]) -> usize {
    let length = shard.get_u32_le() as usize;
    let whole = usize::from(shard.get_u16_le());
    let zeros = if shard.get_u16_le() == 0 { length.next_multiple_of(whole) - length } else { 0 };
    whole - zeros / 8 * 8
}

/// A whole parcel of these frames.
fn junk(header: &[u8], parcel: u32, frames: &[u8]) -> Vec<u8> {
    let (mut datagram, length) = (header.to_vec(), frames.len());
    datagram.push(0);
    datagram.put_u32_le(parcel);
    datagram.put_u32_le(length as u32);
    datagram.put_u16_le(length as u16);
    datagram.put_u16_le(0);
    datagram.put_slice(frames);
    datagram
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_padded_datagram_is_passed_on_like_any_other() {
        let plain = junk(&[0; 8], 0, &[0; 4]);
        let padded = [&plain[..], &[PADDING; 3]].concat();
        assert_eq!(abuse(Kind::LinkAbuser, false)(padded.into())[0], plain);
    }
}
