//! The frames that only a large or a busy network sends, which the recorded one of four never does. They are made
//! as validators make them, and each short form is kept beside what it stands for.

use std::{fs, path::Path};

use bytes::Bytes;
use serde::Serialize;
use serde_json::Value;
use tallyrun_columns::{Columns, notices};
use tallyrun_consensus::{Certificates, LaneAcks, Message, MessageKind, Proposal, ShortProposal};
use tallyrun_node::{Dialect, PeerMessage, SignOfLife, genesis_file};
use tallyrun_protocol::{
    AccountId, Batch, BatchBody, Block, BlockBody, CertifiedNotice, Committee, Digest, End, Ending,
    Entry, Envelope, Epoch, Genesis, Instruction, Notice, PartyId, Statement, Timestamp, Tip,
    Transaction, ValidatorId, View,
    api::share::Share,
    codec,
    development::{self, party_key, validator_keys},
    leader_election::{self, Backing, LEAST_VALIDATORS, Petition, Petitions, Plea, Verdict},
    validity::genesis_block,
};

use crate::{FIXTURES, decode, genesis, kind, recording::VECTORS};

const TIME: Timestamp = Timestamp(1_800_000_000_000);
const SENDER: ValidatorId = ValidatorId(9);
const PARTY: PartyId = PartyId(7);
const SALT: [u8; 16] = *b"sixteen bytes ok";

pub(crate) fn record(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    let genesis = development::genesis(LEAST_VALIDATORS as u16, 0, TIME);
    let genesis = Genesis { assets: genesis.assets[..2].to_vec(), ..genesis };
    genesis_file::write(&genesis, &folder.join("genesis.json")).unwrap();
    let committee = Committee::new(&genesis).unwrap();
    let vectors: Value = serde_json::from_str(VECTORS).unwrap();
    let batch = batch(&committee, &vectors);
    let frames = [
        PeerMessage::Columns(Epoch(0), Columns::of(&batch).unwrap().into()),
        PeerMessage::packed(Epoch(0), &batch, Dialect::Release0_4),
        PeerMessage::Share(share(committee.network())),
        PeerMessage::SignOfLife(sign_of_life(committee.network())),
    ];
    let messages = messages(&genesis, &committee, batch);
    for frame in messages.into_iter().map(|it| PeerMessage::Consensus(Epoch(0), it)).chain(frames) {
        save(&folder.join(format!("{}.bin", kind(&frame))), &frame);
    }
    let page = page_of_notices(&vectors);
    save(&folder.join("notices.page"), &page);
    fs::write(folder.join("notices.packed"), notices::pack(&page).unwrap()).unwrap();
}

fn save(path: &Path, value: &impl Serialize) {
    fs::write(path, codec::encode(value)).unwrap();
}

fn messages(genesis: &Genesis, committee: &Committee, batch: Batch) -> Vec<Message> {
    let (first, view) = (genesis_block(genesis, committee), View(1));
    let petition = |plea| {
        let back = |by| Backing::sign(committee, &validator_keys(by).identity, by, plea, view);
        Petition(
            committee.validators().take(leader_election::majority(committee)).map(back).collect(),
        )
    };
    let leader = leader_election::leader(committee, &first, view + 2);
    let verdict = Verdict { leader, complaints: petition(Plea::Complaint(leader)) };
    let consents = petition(Plea::Consent);
    let petitions = Petitions { verdict: Some(verdict.clone()), consents: Some(consents.clone()) };
    let author = leader_election::leader(committee, &first, view);
    let mut cut = first.cut.clone();
    cut[usize::from(SENDER.0)] = batch.tip();
    let block = Block::new(BlockBody {
        height: first.height + 1,
        view,
        author,
        parent: first.id(),
        cut,
        schedule: leader_election::after_with(committee, &first, view, author, petitions),
        ..BlockBody::clone(&first)
    });
    let claim = committee.digest(Statement::Proposal(block.id()));
    let signature = validator_keys(author).identity.sign(&claim);
    let proposal = Proposal { block, signature, certificates: Certificates::default() };
    let other_tip = Tip { sequence: 5_000, batch: Digest([0xa7; 32]), work: 1 << 30 };
    let acks =
        LaneAcks { tips: vec![(SENDER, batch.tip())], vouched: vec![(ValidatorId(2), other_tip)] };
    vec![
        Message::ShortProposal(ShortProposal::of(&proposal, &first).unwrap().into()),
        Message::Proposal(proposal),
        Message::ShortAcks(acks.shortened(SALT)),
        Message::LaneAcks(acks),
        Message::Complaint { leader, complaint: verdict.complaints.0[3] },
        Message::Verdict(verdict),
        Message::Consent(consents.0[3]),
        Message::Waiting(vec![(SENDER, batch.tip())]),
        Message::Batch(batch),
    ]
}

/// Their numbers give the columns each of their forms: constant, rising, few, even and skewed.
fn instructions(vectors: &Value) -> impl Iterator<Item = Instruction> {
    let usual: Instruction =
        serde_json::from_value(vectors["instruction"]["json"].clone()).unwrap();
    (0..96_u64).map(move |nth| {
        let random = nth.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(nth as u32);
        Instruction {
            account: AccountId([100, 90_000_100, 7_000_100][random as usize % 3]),
            quantity: 100 * (1 + random % 32),
            cash: 1 + (random >> (8 + random % 56)),
            trade: format!("TRD-2027-{:06}", 40_000 + nth).parse().unwrap(),
            valid_until: TIME + 25 * nth + nth % 3,
            ..usual
        }
    })
}

/// Every kind of transaction in the published vectors that has columns, and then a usual envelope.
fn batch(committee: &Committee, vectors: &Value) -> Batch {
    let sign = |entries| {
        let envelope = Envelope::sign(committee.network(), TIME, 0, entries, &[&party_key(PARTY)]);
        envelope.ok().map(|it| it.bytes().clone())
    };
    let key = validator_keys(SENDER).identity;
    let seal = |envelopes| BatchBody::seal(committee, &key, SENDER, Tip::START, envelopes);
    let published = ["clearing", "guards", "cover"].map(|it| &vectors[it]["envelope"]);
    let entries = [&vectors["envelopes"][1]].into_iter().chain(published).flat_map(|envelope| {
        serde_json::from_value::<Vec<Entry>>(envelope["json"]["content"]["entries"].clone())
            .unwrap()
    });
    let kinds = entries.filter_map(|it| sign(vec![Entry { linked: false, ..it }]));
    let kinds = kinds.filter(|it: &Bytes| Columns::of(&seal(vec![it.clone()])).is_some());
    let usual = instructions(vectors).map(|it| Entry::new(Transaction::Instruct(it.into())));
    seal(kinds.chain(sign(usual.collect())).collect())
}

fn page_of_notices(vectors: &Value) -> Vec<CertifiedNotice> {
    let bytes = hex::decode(vectors["notices"][0]["bytes"].as_str().unwrap()).unwrap();
    let published: CertifiedNotice = codec::decode(&bytes).unwrap();
    let ending = |(index, instruction): (u32, Instruction)| Ending {
        end: End::Settled { index, other_account: instruction.account },
        reference: u64::from(index).into(),
        instruction,
    };
    let endings = (0..).zip(instructions(vectors)).map(ending).collect();
    let long = Notice { endings, ..published.notice.clone() };
    vec![CertifiedNotice { notice: long, ..published.clone() }, published]
}

fn share(network: Digest) -> Share {
    let signature = party_key(PARTY).sign(&Share::claim(network, PARTY, TIME, 20_000));
    Share { party: PARTY, time: TIME, part: 20_000, signature }
}

fn sign_of_life(network: Digest) -> SignOfLife {
    let nonce = Digest([5; 32]);
    let signature = validator_keys(SENDER).identity.sign(&SignOfLife::claim(network, nonce));
    SignOfLife::Given { nonce, signature }
}

/// Those of protocol 3 and later.
fn folders() -> impl Iterator<Item = std::path::PathBuf> {
    FIXTURES[2..].iter().map(|it| it.join("large"))
}

fn frame(folder: &Path, kind: &str) -> PeerMessage {
    decode(&folder.join(format!("{kind}.bin")))
}

fn message(folder: &Path, kind: &str) -> Message {
    let PeerMessage::Consensus(_, message) = frame(folder, kind) else { panic!("{kind}") };
    message
}

#[test]
fn each_short_form_stands_for_what_it_did() {
    for folder in folders() {
        for form in ["Columns", "Packed"] {
            let batch = frame(&folder, form).unpacked().unwrap();
            assert!(batch.frame() == frame(&folder, "Batch").frame(), "{form}");
        }
        let read = |name| Bytes::from(fs::read(folder.join(name)).unwrap());
        assert!(notices::unpack(read("notices.packed"), 1 << 20) == Some(read("notices.page")));

        let Message::LaneAcks(acks) = message(&folder, "LaneAcks") else { panic!() };
        assert_eq!(message(&folder, "ShortAcks"), Message::ShortAcks(acks.shortened(SALT)));
        let Message::Proposal(proposal) = message(&folder, "Proposal") else { panic!() };
        let genesis = genesis(&folder);
        let first = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let short = ShortProposal::of(&proposal, &first).unwrap();
        assert_eq!(message(&folder, "ShortProposal"), Message::ShortProposal(short.into()));
    }
}

#[test]
fn petitions_shares_and_signs_of_life_verify() {
    for folder in folders() {
        let genesis = genesis(&folder);
        let committee = Committee::new(&genesis).unwrap();
        let (first, network) = (genesis_block(&genesis, &committee), committee.network());
        let Message::Proposal(Proposal { block, .. }) = message(&folder, "Proposal") else {
            panic!()
        };
        assert!(leader_election::is_lawful(&committee, &first, &block));
        let Message::Complaint { leader, complaint } = message(&folder, "Complaint") else {
            panic!()
        };
        assert!(complaint.is_authentic(&committee, Plea::Complaint(leader)));
        let Message::Consent(consent) = message(&folder, "Consent") else { panic!() };
        assert!(consent.is_authentic(&committee, Plea::Consent));
        let Message::Verdict(verdict) = message(&folder, "Verdict") else { panic!() };
        assert_eq!(block.schedule.petitions().unwrap().verdict, Some(verdict));
        let Message::Batch(batch) = message(&folder, "Batch") else { panic!() };
        assert_eq!(message(&folder, "Waiting"), Message::Waiting(vec![(SENDER, batch.tip())]));

        // Ed25519 gives one signature for one claim.
        let signed =
            [PeerMessage::Share(share(network)), PeerMessage::SignOfLife(sign_of_life(network))];
        assert!(signed.iter().all(|it| it.frame() == frame(&folder, &kind(it)).frame()));
    }
}

#[test]
fn the_newest_fixtures_have_every_kind_of_frame() {
    let newest = FIXTURES.last().unwrap();
    let files = ["frames", "large"].map(|it| fs::read_dir(newest.join(it)).unwrap());
    let files = files.into_iter().flatten().map(|it| it.unwrap().path());
    let frames = files.filter(|it| it.extension().is_some_and(|it| it == "bin"));
    let frames = Vec::from_iter(frames.map(|it| fs::read(it).unwrap()));
    // A known kind that ends after its number fails for being cut short.
    let cut_short = PeerMessage::parse(&[0]).unwrap_err();
    let is_known = |&kind: &u8| PeerMessage::parse(&[kind]).is_err_and(|it| it == cut_short);
    for kind in (0..).take_while(is_known) {
        assert!(frames.iter().any(|it| it[0] == kind), "no fixture of the frame numbered {kind}");
    }
    for (number, kind) in (0..).map_while(|it| Some((it, message_kind(it)?))) {
        assert!(frames.iter().any(|it| (it[0], it[2]) == (0, number)), "no fixture of {kind:?}");
    }
}

fn message_kind(number: u8) -> Option<MessageKind> {
    postcard::from_bytes(&[number]).ok()
}
