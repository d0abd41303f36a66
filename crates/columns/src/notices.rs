//! A page of notices, for a client that has asked for it packed.
//!
//! A packed page begins with a zero and goes on, which no list does. So a client can ask any validator, and one that
//! knows no packing answers as ever.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{CertifiedNotice, codec};

use crate::{Layout, Table};

const MARK: u8 = 0;
/// With fewer, the columns' headings take most of what they save.
const FEWEST_ENDINGS: usize = 32;
/// So many of the longest notices fit in a table.
const NOTICES_IN_A_PART: usize = 8;

#[derive(Serialize, Deserialize)]
struct Part {
    notices: Table,
    /// For each notice, its path, and its proof unless that is the same as the last one.
    rests: Vec<(Bytes, Option<Bytes>)>,
}

pub fn is_worth_packing(page: &[CertifiedNotice]) -> bool {
    page.iter().map(|it| it.notice.endings.len()).sum::<usize>() >= FEWEST_ENDINGS
        && page.iter().all(|it| it.notice.events.is_empty())
}

/// Absent if the page tells of anything but the ends of instructions that have no date of settlement.
pub fn pack(page: &[CertifiedNotice]) -> Option<Vec<u8>> {
    let (mut packed, mut last_proof) = (vec![MARK], None);
    for some in page.chunks(NOTICES_IN_A_PART) {
        let encode = |it: &CertifiedNotice| {
            codec::encode_into(Vec::with_capacity(it.notice.most_bytes()), &it.notice).into()
        };
        let notices = Vec::from_iter(some.iter().map(encode));
        let rests = some.iter().map(|CertifiedNotice { path, proof, .. }| {
            let is_new = last_proof.replace(proof) != Some(proof);
            (codec::encode(path).into(), is_new.then(|| codec::encode(proof).into()))
        });
        let part = Part { notices: Table::of(&notices, Layout::Notice)?, rests: rests.collect() };
        packed = codec::encode_into(packed, &part);
    }
    Some(packed)
}

/// The page's canonical bytes, whether it is packed or not. Absent if it is packed badly, or unpacks to over
/// `most_bytes`.
pub fn unpack(body: Bytes, most_bytes: usize) -> Option<Bytes> {
    let [MARK, rest @ ..] = &body[..] else { return Some(body) };
    let (mut rest, mut items, mut count, mut proof) = (rest, Vec::new(), 0_usize, Bytes::new());
    while !rest.is_empty() {
        let (Part { notices, rests }, after) = postcard::take_from_bytes(rest).ok()?;
        let notices = notices.join(Layout::Notice).filter(|it| it.len() == rests.len())?;
        for (notice, (path, new_proof)) in notices.iter().zip(rests) {
            proof = new_proof.unwrap_or(proof);
            [notice, &path, &proof].into_iter().for_each(|bytes| items.extend_from_slice(bytes));
            (items.len() <= most_bytes).then_some(())?;
        }
        count += Some(notices.len()).filter(|&more| more > 0)?;
        rest = after;
    }
    Some([codec::encode(&count), items].concat().into())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tallyrun_protocol::{
        AccountId, Aggregate, Checkpoint, CheckpointProof, Digest, End, Ending, Height, Notice,
        PartyId, StateCertificate, bls, merkle,
    };

    use super::*;
    use crate::batch::tests::instruction;

    /// Three notices are of each block.
    fn page(notices: u64, endings: u32) -> Vec<CertifiedNotice> {
        let dice = &mut StdRng::seed_from_u64(1);
        let notice = |number| {
            let ending = |nth| {
                let (index, other_account) = (9 * nth, AccountId(dice.random_range(0..1 << 28)));
                let ends = [End::Expired, End::Cancelled { index }];
                let end = *ends.get(nth as usize).unwrap_or(&End::Settled { index, other_account });
                let instruction = instruction(&format!("T{}", 700_000 + index), dice);
                Ending { instruction, reference: u64::from(5_000 + nth).into(), end }
            };
            let endings = (0..endings).map(ending).collect();
            let checkpoint = Checkpoint { height: Height(number / 3), ..Checkpoint::default() };
            let quorum = Aggregate { signers: <_>::default(), signature: bls::Signature([1; _]) };
            let certificate = StateCertificate { checkpoint, quorum };
            CertifiedNotice {
                notice: Notice { member: PartyId(1), number, endings, events: Vec::new() },
                path: merkle::Path {
                    index: number,
                    siblings: vec![[Digest::of("", &number); 3]; 5],
                },
                proof: CheckpointProof { links: Vec::new(), certificate },
            }
        };
        (0..notices).map(notice).collect()
    }

    #[test]
    fn a_page_takes_under_half_of_its_bytes_and_comes_back_whole() {
        let page = page(20, 128);
        let (packed, plain) = (pack(&page).unwrap(), codec::encode(&page));
        assert!(2 * packed.len() < plain.len(), "{} of {}", packed.len(), plain.len());
        assert_eq!(unpack(packed.clone().into(), plain.len()).unwrap(), plain);
        assert_eq!(unpack(packed.into(), plain.len() - 10), None);
    }

    /// Clients and validators of different releases read each other's columns.
    #[test]
    fn the_bytes_of_a_packed_page_never_change() {
        let digest = Digest::of("page", &pack(&page(2, 128)));
        assert_eq!(format!("{digest:.16}"), "8e1b2dbff4ed5c47");
    }

    #[test]
    fn a_short_page_is_not_packed_and_one_that_is_not_packed_is_left_as_it_is() {
        assert!(!is_worth_packing(&page(3, 10)) && is_worth_packing(&page(3, 11)));
        for plain in [page(0, 0), page(3, 10)].map(|page| Bytes::from(codec::encode(&page))) {
            assert_eq!(unpack(plain.clone(), usize::MAX), Some(plain));
        }
    }

    #[test]
    fn a_page_that_is_cut_short_is_refused_and_no_changed_byte_panics() {
        let packed = pack(&page(2, 16)).unwrap();
        for at in 2..packed.len() {
            assert_eq!(unpack(packed[..at].to_vec().into(), 1 << 20), None);
            let mut changed = packed.clone();
            changed[at] ^= 0x81;
            unpack(changed.into(), 1 << 20);
        }
    }
}
