//! A member's sese.023, sese.020 or sese.030: any bytes, and the samples with pieces replaced or repeated. The same
//! bytes are read as a folder's note.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_iso20022::{
    identifiers::is_isin,
    incoming::{Refusal, Request},
    note::{Heading, Note},
    outgoing,
};
use tallyrun_protocol::codec;

const SAMPLES: [&[u8]; 4] = [
    include_bytes!("../../crates/iso20022/samples/sese.023.xml"),
    include_bytes!("../../crates/iso20022/samples/sese.020.xml"),
    include_bytes!("../../crates/iso20022/samples/sese.030.xml"),
    b" ",
];

fn text_of(document: &roxmltree::Document, name: &str) -> Option<String> {
    Some(document.descendants().find(|node| node.has_tag_name(name))?.text()?.into())
}

fuzz_target!(|input: (u8, Vec<(u8, Result<u8, &[u8]>)>)| {
    let sample = SAMPLES[usize::from(input.0) % SAMPLES.len()];
    let mut pieces = Vec::from_iter(sample.chunk_by(|&one, &next| one != b'>' && next != b'<'));
    for (place, edit) in input.1 {
        let count = pieces.len();
        pieces[usize::from(place) % count] = match edit {
            Ok(other) => pieces[usize::from(other) % count],
            Err(bytes) => bytes,
        };
    }
    let bytes = pieces.concat();
    if let Ok(note) = codec::decode::<Note>(&bytes) {
        assert_eq!(codec::encode(&note), bytes);
    }
    codec::decode::<Heading>(&bytes).ok();
    match Request::parse(&bytes) {
        Ok(Request::Instruct(instruction)) => {
            assert!(is_isin(&instruction.isin) && !instruction.counterparty_names.is_empty());
            let cash = instruction.payment.map(|payment| payment.amount);
            for number in cash.into_iter().chain([instruction.quantity]) {
                let digits = number.replacen('.', "", 1);
                assert!(digits.bytes().all(|digit| digit.is_ascii_digit()));
                assert!(!digits.trim_matches('0').is_empty());
            }
        }
        Err(Refusal { subject: Some(subject), reason, .. }) => {
            let answer = String::from_utf8(outgoing::rejection(subject, &reason).bytes).unwrap();
            let answer = roxmltree::Document::parse(&answer).unwrap();
            let names = ["AcctOwnrTxId", "CxlReqRef", "ReqRef"];
            let reference = names.into_iter().find_map(|name| text_of(&answer, name));
            assert_eq!(reference.unwrap(), subject.reference().as_str());
            assert!(text_of(&answer, "AddtlRsnInf").unwrap().chars().count() <= 210);
        }
        Ok(Request::Cancel(_) | Request::Hold(_)) | Err(_) => {}
    }
});
