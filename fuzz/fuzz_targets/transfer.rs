//! What peers say about snapshots. No frame panics, a changed offer is refused or still true, and a
//! request gets the right bytes of the file or none.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_node::{
    PeerMessage,
    snapshot_message::{PIECE_BYTES, Piece, PieceId, Reply, Request},
};
use tallyrun_protocol::{
    Aggregate, Checkpoint, CheckpointProof, Committee, Epochs, Height, StateCertificate, bls,
    development, validity::genesis_block,
};
use tallyrun_state::{Seal, SnapshotFile, State};
use tempfile::NamedTempFile;

struct Truth {
    epochs: Epochs,
    offer: Seal,
    file: SnapshotFile,
    chunks: Vec<Vec<u8>>,
    /// One honest frame of each kind.
    frames: [Vec<u8>; 4],
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let genesis = tallyrun_fuzz::genesis(4);
    let epochs = Epochs::new(tallyrun_protocol::Committee::new(&genesis).unwrap().into());
    let committee = epochs.latest().clone();
    let mut state = State::genesis(&genesis, None).unwrap();
    let chunks = state.snapshot().unwrap().into_chunks().collect();
    let saved = NamedTempFile::new().unwrap();
    state.snapshot().unwrap().save(saved.path()).unwrap();
    let file = SnapshotFile::open(saved.path()).unwrap();

    let block = genesis_block(&genesis, &committee);
    let checkpoint = Checkpoint { block: block.id(), ..state.checkpoint() };
    let later = Checkpoint { height: Height(1), previous: checkpoint.id(), ..checkpoint };
    let proof =
        CheckpointProof { links: vec![checkpoint], certificate: certify(later, &committee) };
    let offer = Seal { proof, block };
    assert!(offer.is_genuine(&epochs));

    let id = PieceId { snapshot: Height(0), chunk: 0, piece: 0 };
    let messages = [
        PeerMessage::SnapshotRequest(Request::Offer { above: Height(0) }),
        PeerMessage::SnapshotRequest(Request::Piece(id)),
        PeerMessage::SnapshotReply(Reply::Offer(offer.clone().into())),
        PeerMessage::SnapshotReply(Reply::Piece(Piece::read(&file, id).unwrap().unwrap())),
    ];
    Truth { epochs, offer, file, chunks, frames: messages.map(|it| it.frame().into()) }
});

fuzz_target!(|input: (u8, Vec<Edit>)| {
    let Truth { epochs, offer: true_offer, file, chunks, frames } = &*TRUTH;
    let frame = edited(frames[usize::from(input.0) % frames.len()].clone(), &input.1);
    let Ok(message) = PeerMessage::parse(&frame) else { return };
    assert_eq!(message.frame(), frame, "a message has one encoding");
    match message {
        PeerMessage::SnapshotRequest(Request::Piece(id)) => {
            let Some(piece) = Piece::read(file, id).unwrap() else { return };
            let mut pieces = chunks[id.chunk as usize].chunks(PIECE_BYTES);
            assert_eq!(piece.bytes, pieces.nth(id.piece as usize).unwrap_or_default());
        }
        PeerMessage::SnapshotReply(Reply::Offer(offer) | Reply::OfferBesideBlocks(offer))
            if offer.is_genuine(epochs) =>
        {
            assert_eq!(offer.block.id(), true_offer.block.id());
            let certified = &true_offer.proof.certificate.checkpoint;
            assert!([true_offer.checkpoint(), certified].contains(&offer.checkpoint()));
        }
        _ => {}
    }
});

fn certify(checkpoint: Checkpoint, committee: &Committee) -> StateCertificate {
    let digest = committee.digest(checkpoint.statement());
    let sign = |signer| development::validator_keys(signer).voting.sign(&digest);
    let signature = bls::Signature::sum(&Vec::from_iter(committee.validators().map(sign))).unwrap();
    let quorum = Aggregate { signers: committee.validators().collect(), signature };
    StateCertificate { checkpoint, quorum }
}
