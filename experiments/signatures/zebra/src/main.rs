#[path = "../../harness.rs"]
mod harness;

use ed25519_zebra::{SigningKey, VerificationKey, batch};

fn main() {
    harness::run(
        |seed| (SigningKey::from(seed), VerificationKey::from(&SigningKey::from(seed)).into()),
        |key, message| key.sign(message).into(),
        |it| {
            let key = VerificationKey::try_from(it.key);
            key.and_then(|key| key.verify(&it.signature.into(), &it.message)).is_ok()
        },
        |all| {
            let mut verifier = batch::Verifier::new();
            for it in all {
                verifier.queue((it.key.into(), it.signature.into(), &it.message));
            }
            verifier.verify(rand::rng()).is_ok()
        },
    );
}
