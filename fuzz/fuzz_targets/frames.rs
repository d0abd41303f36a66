//! The links' framing gives the same frames however the bytes are cut into reads.

#![no_main]

#[expect(dead_code, reason = "only the decoder is fuzzed")]
#[path = "../../crates/net/src/wire.rs"]
mod wire;

use libfuzzer_sys::fuzz_target;

fuzz_target!(|input: &[u8]| {
    let Some((&step, bytes)) = input.split_first() else { return };
    let decode = |step: usize| {
        let (mut decoder, mut frames) = (wire::Decoder::default(), Vec::new());
        let end = (bytes.chunks(step)).try_for_each(|read| {
            decoder.decode(read, wire::MAX_FRAME_BYTES, &mut frames).map(drop)
        });
        (frames, end)
    };
    assert_eq!(decode(usize::from(step) + 1), decode(usize::MAX));
});
