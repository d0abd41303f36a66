//! A member's sese.023 or sese.020: any bytes, and the samples with pieces replaced or repeated.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_iso20022::{
    identifiers::is_isin,
    incoming::{Refusal, Request},
    outgoing,
};

const SAMPLES: [&[u8]; 3] = [
    include_bytes!("../../crates/iso20022/samples/sese.023.xml"),
    include_bytes!("../../crates/iso20022/samples/sese.020.xml"),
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
    match Request::parse(&pieces.concat()) {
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
            let reference = text_of(&answer, "AcctOwnrTxId").or(text_of(&answer, "CxlReqRef"));
            assert_eq!(reference.unwrap(), subject.reference().as_str());
            assert!(text_of(&answer, "AddtlRsnInf").unwrap().chars().count() <= 210);
        }
        Ok(Request::Cancel(_)) | Err(_) => {}
    }
});
