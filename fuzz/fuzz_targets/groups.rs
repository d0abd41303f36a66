//! Groups of envelopes, and the stream of reports on them, however it is cut into chunks.

#![no_main]

use bytes::BytesMut;
use libfuzzer_sys::fuzz_target;
use tallyrun_protocol::{
    api::group::{Group, MAX_FATE_BYTES, MAX_ITEMS, Offer, Report, Subject},
    codec,
};

fuzz_target!(|input: &[u8]| {
    let Some((&chunk_bytes, bytes)) = input.split_first() else { return };
    if let Ok(group) = codec::decode::<Group<Offer>>(bytes) {
        assert!(group.0.len() <= MAX_ITEMS && codec::encode(&group) == bytes);
    }
    if let Ok(group) = codec::decode::<Group<Subject>>(bytes) {
        assert!(group.0.len() <= MAX_ITEMS && codec::encode(&group) == bytes);
    }

    let mut arrived = BytesMut::new();
    let mut written_again = Vec::new();
    for chunk in bytes.chunks(1 + usize::from(chunk_bytes)) {
        arrived.extend_from_slice(chunk);
        while let Ok(Some(report)) = Report::take(&mut arrived) {
            assert!(report.body.len() <= MAX_FATE_BYTES);
            report.append_to(&mut written_again);
        }
    }
    assert_eq!([&written_again, &arrived[..]].concat(), bytes, "no byte is lost or changed");
});
