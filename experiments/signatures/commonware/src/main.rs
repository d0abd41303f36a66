#[path = "../../harness.rs"]
mod harness;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;

fn parse(it: &harness::Signed) -> (VerifyingKey, Signature, &[u8]) {
    let key = VerifyingKey::decode(Copying(&it.key[..])).unwrap();
    (key, Signature::decode(Copying(&it.signature[..])).unwrap(), &it.message)
}

fn main() {
    harness::run(
        |seed| {
            let key = SigningKey::decode(Copying(&seed[..])).unwrap();
            let public = key.verifying_key()[..].try_into().unwrap();
            (key, public)
        },
        |key, message| key.sign(b"", message)[..].try_into().unwrap(),
        |it| {
            let (key, signature, message) = parse(it);
            key.verify(b"", message, &signature)
        },
        |all| {
            VerifyingKey::verify_batch(
                &mut rand::rng(),
                &all.iter().map(parse).collect::<Vec<_>>(),
                |_, (public_key, signature, message)| BatchEntry {
                    namespace: b"",
                    message,
                    public_key,
                    signature,
                },
                &Sequential,
            )
        },
    );
}
