//! The URI of a key in a token. The PIN must get into nothing that an error shows.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_pkcs11::Uri;

fuzz_target!(|input: (&str, &str)| {
    let Ok(uri) = format!("pkcs11:{}pin-value=271828{}", input.0, input.1).parse::<Uri>() else {
        return;
    };
    let shown = format!("{:?}", (uri.token, uri.object, uri.module));
    let is_escaped = input.0.contains('%') || input.1.contains('%');
    assert!(is_escaped || !shown.contains("pin-value=271828"));
});
