use tallyrun_protocol::{
    Aggregate, BatchBody, Block, BlockBody, Checkpoint, Committee, EnvelopeResult, Epoch, Genesis,
    Height, Notice, Outcome, PartyId, Qc, Signature, Statement, Timestamp, ValidatorId, bls, codec,
    development, validity::genesis_block,
};

use super::*;

struct Truth {
    genesis: Genesis,
    epochs: Epochs,
    /// Heights 2 and 1.
    heights: Vec<WholeHeight>,
}

impl Truth {
    /// Each block orders two batches of lane 0, and has two results and a notice.
    fn new() -> Self {
        let genesis = development::genesis(4, 0, Timestamp(0));
        let committee = Committee::new(&genesis).unwrap();
        let (mut parent, mut heights) = (genesis_block(&genesis, &committee), Vec::new());
        let mut previous = None::<Checkpoint>;
        for height in [Height(1), Height(2)] {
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
                work: 0,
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

    fn page(&self) -> Page<'_> {
        Page::new(&self.epochs, self.heights[0].checkpoint.id())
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
    Notice { member: PartyId(0), number, endings: Vec::new() }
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

fn taken(page: Page) -> Vec<WholeHeight> {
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
fn results_without_end_are_cut_off() {
    let truth = Truth::new();
    let mut page = truth.page();
    page.receive(&encode(&truth.parts()[..1])).unwrap();
    let more = encode(&vec![Part::Result(result(0)); 1_000]);
    let accepted = (0..).take_while(|_| page.receive(&more).is_ok()).count() * more.len();
    assert!(accepted as u64 <= 2 * truth.genesis.parameters.max_block_work);
}
