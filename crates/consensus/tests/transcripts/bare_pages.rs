//! Pages of blocks that come without a QC count only once one above them vouches for them.

use std::collections::BTreeSet;

use tallyrun_consensus::Message;
use tallyrun_protocol::{Block, Height};

use crate::stage::{DELAY_MS, Stage, sibling};

const PAGE: usize = 384;

/// So many pages and a few blocks more from `first` on, none of which commits.
fn chain(s: &Stage, first: Block, pages: usize) -> Vec<Block> {
    let next = |parent: &Block| Some(s.block(parent, parent.view.0 + 2));
    std::iter::successors(Some(first), next).take(pages * PAGE + 5).collect()
}

/// Returns the highest block that the subject then holds.
fn send(s: &mut Stage, from: u16, blocks: &[Block], with_qc: bool) -> Height {
    let qc = blocks.last().filter(|_| with_qc).map(|last| s.qc(last));
    s.hear(from, Message::Blocks { blocks: blocks.to_vec(), qc });
    s.status().proposed
}

#[test]
fn a_page_without_a_qc_is_taken_only_after_a_qc_on_its_own_descendant() {
    let mut s = Stage::new();
    let first = s.block(&s.tip, 11);
    let (forged, true_chain) = (chain(&s, sibling(&first), 1), chain(&s, first, 1));
    let (held, (page, rest)) = (s.status().proposed, true_chain.split_at(PAGE));
    s.show(1, s.certificates(&rest[4], None));

    // A liar sends its own page, the true end of the chain, and its page again.
    for (blocks, with_qc) in [(&forged[..PAGE], false), (rest, true), (&forged[..PAGE], false)] {
        assert_eq!(send(&mut s, 3, blocks, with_qc), held);
    }
    // Nor can it put its page in the place of one that is proven.
    assert_eq!(send(&mut s, 2, page, false), held);
    s.wait(4 * DELAY_MS);
    assert_eq!(send(&mut s, 2, &rest[4..], true), held);
    assert_eq!(send(&mut s, 2, rest, true), held);
    assert_eq!(send(&mut s, 2, &forged[..PAGE], false), held);

    send(&mut s, 2, page, false);
    s.wait(5);
    assert_eq!(s.status().proposed, rest[4].height);
}

#[test]
fn several_pages_without_qcs_are_fetched_although_every_other_answer_is_lost() {
    fetch_bare_pages(Stage::new(), PAGE);
}

#[test]
fn so_are_the_shorter_pages_that_petitions_make() {
    fetch_bare_pages(Stage::with_roster(), PAGE / 2);
}

fn fetch_bare_pages(mut s: Stage, page_length: usize) {
    let blocks = chain(&s, s.block(&s.tip, 11), 3);
    let (first, top) = (blocks[0].height, blocks.last().unwrap());
    s.show(1, s.certificates(top, None));
    let mut lost = BTreeSet::new();
    for _ in 0..100 {
        let asked = s.sent().filter_map(|(to, message)| match message {
            Message::FetchBlocks { after, .. } if to.iter().any(|it| it.0 == 1) => Some(*after),
            _ => None,
        });
        let asked = Vec::from_iter(asked);
        s.transcript();
        for after in asked {
            let after = if after.0 == u64::MAX { Height(top.height.0 - 1) } else { after };
            // A request for what lies beyond the end of the chain has no answer.
            if after < top.height && !lost.insert(after) && lost.remove(&after) {
                let rest = &blocks[(after + 1).since(first) as usize..];
                send(&mut s, 1, &rest[..page_length.min(rest.len())], rest.len() <= page_length);
            }
        }
        s.hear(1, Message::Certificates(s.certificates(top, None)));
        s.wait(DELAY_MS);
        if s.status().proposed == top.height {
            return;
        }
    }
    panic!("it has got to {} of {}", s.status().proposed, top.height);
}

/// Otherwise the block that this vote helps to commit could be abandoned on the strength of that timeout.
#[test]
fn a_vote_on_a_block_that_came_by_a_walk_binds_every_later_timeout() {
    let mut s = Stage::leading(4);
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    s.show(3, s.certificates(&b10, None));
    let made_up = chain(&s, sibling(&b10), 1);
    send(&mut s, 3, &made_up[..PAGE], false);
    send(&mut s, 3, std::slice::from_ref(&b11), true);
    send(&mut s, 3, &[b10.clone(), b11.clone()], false);
    s.propose_with(&b11, s.certificates(&b10, None));
    s.wait(DELAY_MS);
    s.show(3, s.certificates(&b10, Some(11)));
    for from in [2, 3] {
        s.hear(from, s.timeout(from, 12, &b10));
    }
    let early = s.sent().find_map(|(_, message)| match message {
        Message::Proposal(it) if it.block.parent == b11.id() => Some(it.block.id()),
        _ => None,
    });
    let early = early.expect("it proposes on the block that it has voted for");
    let has_voted =
        s.sent().any(|(_, it)| matches!(it, Message::Vote(vote) if vote.block == early));
    let named = if has_voted { "timeout 12 qc 11" } else { "timeout 12 qc 10" };
    assert_eq!(s.transcript().last().unwrap(), named);
}
