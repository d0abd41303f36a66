use std::cell::Cell;

use tallyrun_protocol::{
    Aggregate, BatchBody, Block, BlockBody, Checkpoint, CheckpointProof, Committee, EnvelopeResult,
    Epoch, Genesis, Height, Notice, Outcome, PartyId, Qc, Signature, Statement, Timestamp,
    ValidatorId, bls, codec, development, validity::genesis_block,
};

use super::*;
use crate::{
    frames::backfill::{Reply, Request, Then, Wanted},
    sync::backfill::{
        fetcher::{Failure, Fetcher},
        filler,
        links::checkpoints,
        whole::foothold,
    },
};

struct Truth {
    genesis: Genesis,
    epochs: Epochs,
    /// The highest first.
    heights: Vec<WholeHeight>,
}

impl Truth {
    fn new() -> Self {
        Self::up_to(2)
    }

    /// Each block orders two batches of lane 0, and has two results and a notice.
    fn up_to(top: u64) -> Self {
        let genesis = development::genesis(4, 0, Timestamp(0));
        let committee = Committee::new(&genesis).unwrap();
        let (mut parent, mut heights) = (genesis_block(&genesis, &committee), Vec::new());
        let mut previous = None::<Checkpoint>;
        for height in (1..=top).map(Height) {
            let mut cut = parent.cut.clone();
            let batches = Vec::from([(); 2].map(|()| {
                let (lane, signature) = (ValidatorId(0), Signature([0; 64]));
                let batch = Batch::new(BatchBody {
                    epoch: Epoch(0),
                    lane,
                    parent: cut[0],
                    envelopes: vec![vec![0; 100].into()],
                    surcharge: 0,
                    signature,
                });
                cut[0] = batch.tip();
                batch
            }));
            let certificate = previous.map(|checkpoint| StateCertificate {
                checkpoint,
                quorum: sign(&committee, checkpoint.statement()),
            });
            let body = BlockBody::clone(&parent);
            let block = Block::new(BlockBody {
                height,
                parent: parent.id(),
                work: cut[0].work,
                cut,
                certificate,
                ..body
            });
            let vote = Statement::Vote { view: block.view, block: block.id() };
            let qc = Qc { view: block.view, block: block.id(), quorum: sign(&committee, vote) };
            let envelopes = vec![result(height.0 as u32), result(7)];
            let results = BlockResults { envelopes, notices: vec![notice(height.0)] };
            let checkpoint = Checkpoint {
                height,
                block: block.id(),
                time: block.time,
                work: block.work,
                results_root: results.tree().root(),
                state_root: Digest::ZERO,
                previous: previous.map_or(Digest::ZERO, |previous| previous.id()),
                ..Checkpoint::default()
            };
            (parent, previous) = (block.clone(), Some(checkpoint));
            let committed = CommittedBlock { block, qc: Some(qc), batches };
            heights.insert(0, WholeHeight { committed, checkpoint, results });
        }
        Self { genesis, epochs: Epochs::new(committee.into()), heights }
    }

    fn parts(&self) -> Vec<Part> {
        let mut parts = Vec::new();
        for (nth, whole) in self.heights.iter().enumerate() {
            let WholeHeight {
                committed: CommittedBlock { block, qc, batches },
                checkpoint,
                results,
            } = whole.clone();
            let parent = self.heights.get(nth + 1).map(|it| it.committed.block.clone());
            parts.push(Part::Heading(Heading { checkpoint, block, qc, parent }.into()));
            parts.extend(batches.into_iter().rev().map(Part::Batch));
            parts.extend(results.envelopes.into_iter().map(Part::Result));
            parts.extend(results.notices.into_iter().map(Part::Notice).chain([Part::End]));
        }
        parts
    }

    fn page(&self) -> Page<Whole<'_>> {
        Page::of(Whole::new(&self.epochs, self.heights[0].checkpoint.id()))
    }
}

fn result(first_index: u32) -> EnvelopeResult {
    let outcomes = vec![Outcome::Settled; 100];
    EnvelopeResult {
        envelope: Digest::ZERO,
        first_index,
        outcomes,
        created: Vec::new(),
        swept: Vec::new(),
    }
}

fn notice(number: u64) -> Notice {
    Notice { member: PartyId(0), number, endings: Vec::new(), events: Vec::new() }
}

fn sign(committee: &Committee, statement: Statement) -> Aggregate {
    let digest = committee.digest(statement);
    let sign = |signer| development::validator_keys(signer).voting.sign(&digest);
    let signature = bls::Signature::sum(&Vec::from_iter(committee.validators().map(sign))).unwrap();
    Aggregate { signers: committee.validators().collect(), signature }
}

fn encode(parts: &[Part]) -> Vec<u8> {
    parts.iter().fold(Vec::new(), codec::encode_into)
}

fn taken(page: Page<Whole>) -> Vec<WholeHeight> {
    page.heights.into_iter().map(|(whole, _)| whole).collect()
}

#[test]
fn no_flipped_bit_and_no_missing_or_repeated_part_gets_into_history() {
    let truth = Truth::new();
    let (parts, mut pages) = (truth.parts(), Vec::new());
    let bytes = encode(&parts);
    let mut page = truth.page();
    assert_eq!(page.receive(&bytes), Ok(()));
    assert_eq!(taken(page), truth.heights);

    for at in (0..bytes.len()).step_by(3) {
        pages.push(bytes.clone());
        pages.last_mut().unwrap()[at] ^= 1 << (at % 8);
    }
    for at in 0..parts.len() {
        pages.push(encode(&[&parts[..at], &parts[at + 1..]].concat()));
        pages.push(encode(&[&parts[..=at], &parts[at..]].concat()));
    }
    for bytes in pages {
        let mut page = truth.page();
        let _ = page.receive(&bytes);
        assert!(truth.heights.starts_with(&taken(page)));
    }
}

#[test]
fn retired_keys_cannot_give_a_true_block_a_qc_of_another_view() {
    let mut truth = Truth::new();
    let qc = truth.heights[0].committed.qc.as_mut().unwrap();
    qc.view = qc.view + 1_000;
    qc.quorum = sign(truth.epochs.latest(), qc.statement());
    assert_eq!(truth.page().receive(&encode(&truth.parts())), Err(Falsehood::Signatures));
}

#[test]
fn results_without_end_are_cut_off() {
    let truth = Truth::new();
    let mut page = truth.page();
    page.receive(&encode(&truth.parts()[..1])).unwrap();
    let more = encode(&vec![Part::Result(result(0)); 1_000]);
    let accepted = (0..).take_while(|_| page.receive(&more).is_ok()).count() * more.len();
    assert!(accepted as u64 <= 2 * truth.genesis.parameters.max_block_work);
}

#[test]
fn many_pages_are_on_their_way_and_one_honest_source_fills_the_holes_that_the_others_leave() {
    let [honest, short, false_, empty, mute] = [0, 1, 2, 3, 4].map(ValidatorId);
    let (truth, (answers, replies), requests) = (Truth::up_to(60), filler::queue(), Cell::new(0));
    let parts = truth.parts();
    let encode = |height: &[Part]| Vec::from_iter(height.iter().flat_map(codec::encode));
    let encoded =
        Vec::from_iter(parts.split_inclusive(|part| matches!(part, Part::End)).map(encode));
    let ask = |peer, Request { nonce, top, bottom, .. }| {
        requests.set(requests.get() + 1);
        let page = &encoded[60 - top.0 as usize..=60 - bottom.0 as usize];
        let parts = match peer {
            _ if peer == honest => page.concat(),
            _ if peer == short => page[0].clone(),
            _ if peer == false_ => encoded[if top.0 == 1 { 0 } else { 59 }].clone(),
            _ if peer == empty => Vec::new(),
            _ => return,
        };
        answers
            .offer(peer, Reply { nonce, position: 0, parts: parts.into(), then: Then::EndOfPage });
    };
    let (mut fetcher, mut filled) = (Fetcher::new(&ask, &replies), Vec::new());
    fetcher.begin_turn(vec![honest, short, false_, empty, mute]);
    // Each round brings a height or ends a turn, and a turn brings a height or loses a source.
    for _ in 0..2 * (truth.heights.len() + 5) {
        let Some(WholeHeight { checkpoint: next, .. }) = truth.heights.get(filled.len()) else {
            break;
        };
        let whole = || Whole::new(&truth.epochs, next.id());
        match fetcher.fetch((Wanted::Page, &(Height(1)..=next.height)), whole).unwrap() {
            Some((_, page)) => filled.extend(page.into_iter().map(|(whole, _)| whole)),
            None => fetcher.begin_turn(fetcher.sources.clone()),
        }
        assert!(requests.get() >= 15);
    }
    assert!(filled == truth.heights, "{} heights have come", filled.len());
    let mut failures = fetcher.failures;
    failures.sort_by_key(|&(peer, _)| peer);
    let lied = Failure::Lied(Falsehood::Checkpoint);
    assert_eq!(
        failures,
        [(false_, lied), (empty, Failure::DoesNotHoldIt), (mute, Failure::TooSlow)]
    );
}

#[test]
fn no_false_checkpoint_or_foothold_is_taken() {
    let peers @ [honest, forger, stray] = [0, 1, 2].map(ValidatorId);
    let (truth, (answers, replies)) = (Truth::up_to(6), filler::queue());
    let at = |height: usize| truth.heights[6 - height].checkpoint;
    let forged = Checkpoint { work: 1, ..at(4) };
    let proof = |link: Checkpoint| {
        let checkpoint = at(link.height.0 as usize + 1);
        let quorum = sign(truth.epochs.latest(), checkpoint.statement());
        CheckpointProof { links: vec![link], certificate: StateCertificate { checkpoint, quorum } }
    };
    let ask = |peer, Request { nonce, wanted, .. }| {
        let parts = match wanted {
            Wanted::Foothold if peer == honest => codec::encode(&proof(at(2))),
            Wanted::Foothold if peer == stray => codec::encode(&proof(at(5))),
            Wanted::Foothold => codec::encode(&proof(forged)),
            _ if peer == forger => codec::encode(&[forged, at(3)]),
            _ if peer == stray => codec::encode(&[at(3), at(2)]),
            _ => codec::encode(&[at(4), at(3), at(2), at(1)]),
        };
        answers
            .offer(peer, Reply { nonce, position: 0, parts: parts.into(), then: Then::EndOfPage });
    };
    let (gap, mut fetcher) = (Height(2)..=Height(4), Fetcher::new(&ask, &replies));
    for peer in peers {
        let foothold =
            fetcher.fetch_from(peer, (Wanted::Foothold, &gap), foothold(&gap, &truth.epochs));
        let checkpoints =
            fetcher.fetch_from(peer, (Wanted::Checkpoints, &gap), checkpoints(at(4).id()));
        let (foothold, checkpoints) = (foothold.unwrap(), checkpoints.unwrap());
        assert_eq!(
            foothold.map(|(_, page)| page[0].0.clone()),
            (peer == honest).then(|| proof(at(2)))
        );
        let checkpoints = checkpoints.map(|(_, page)| Vec::from_iter(page.iter().map(|it| it.0)));
        assert_eq!(checkpoints, (peer == honest).then(|| vec![at(4), at(3), at(2)]));
    }
}

#[test]
fn no_flipped_bit_gets_into_results_that_come_without_their_blocks() {
    let truth =
        Vec::from_iter(Truth::new().heights.into_iter().map(|it| (it.checkpoint, it.results)));
    let mut parts = Vec::new();
    for (nth, (checkpoint, results)) in truth.iter().cloned().enumerate() {
        parts.push(Part::Checkpoints((checkpoint, truth.get(nth + 1).map(|it| it.0)).into()));
        parts.extend(results.envelopes.into_iter().map(Part::Result));
        parts.extend(results.notices.into_iter().map(Part::Notice).chain([Part::End]));
    }
    let take = |bytes: &[u8]| {
        let mut page = Page::of(Results::new(truth[0].0.id()));
        page.receive(bytes).ok();
        Vec::from_iter(page.heights.into_iter().map(|(height, _)| height))
    };
    let bytes = encode(&parts);
    assert_eq!(take(&bytes), truth);
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        assert!(truth.starts_with(&take(&flipped)));
    }
}
