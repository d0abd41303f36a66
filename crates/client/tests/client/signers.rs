use futures::future::BoxFuture;
use tallyrun_client::{SignError, Signer, Verdict};
use tallyrun_protocol::{
    AccountId, AssetId, Dated, Digest, Entry, Instruction, PartyId, PublicKey, SecretKey, Side,
    Signature, Timestamp, Transaction, api::Fate, development,
};

use crate::stage::{AMPLE, Act, Stage, envelope};

#[tokio::test]
async fn a_signer_is_asked_for_its_signature_and_a_wrong_one_is_caught() {
    struct Device {
        claims: PublicKey,
        key: SecretKey,
    }
    impl Signer for Device {
        fn public(&self) -> PublicKey {
            self.claims
        }

        fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
            Box::pin(async move { Ok(self.key.sign(&digest)) })
        }
    }
    let client = Stage::with_home(Act::Honest).await.client();
    let entries = envelope(&client).content().entries.clone();
    let [key, other] = [0, 1].map(|party| development::party_key(PartyId(party)));
    let mut device = Device { claims: key.public(), key };
    assert!(client.sign_with(entries.clone(), &[&device]).await.unwrap().is_well_signed());
    device.key = other;
    assert!(matches!(client.sign_with(entries, &[&device]).await, Err(SignError::BadSignature(_))));
}

#[tokio::test]
async fn a_signer_of_passes_that_hangs_holds_up_no_envelope_and_is_named_by_a_read() {
    struct Unplugged;
    impl Signer for Unplugged {
        fn public(&self) -> PublicKey {
            development::party_key(PartyId(0)).public()
        }

        fn sign(&self, _: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
            Box::pin(std::future::pending())
        }
    }
    let mut stage = Stage::with_home(Act::Honest).await;
    stage.config.reader = Some(std::sync::Arc::new(Unplugged));
    // This one has its result at once, so nothing is read.
    stage.script.lock().acts[0] = Act::ForgeFate(|_, result, _| Fate::Certified(result.into()));
    let client = stage.client();
    assert!(matches!(client.submit(&envelope(&client), AMPLE).await, Verdict::Certified(_)));

    let failure = client.account(AccountId(1), AMPLE / 100).await.unwrap_err().to_string();
    assert!(failure.contains("waiting for the reader's key"), "{failure}");
}

#[tokio::test]
async fn an_instruction_that_is_dated_in_seconds_is_not_signed() {
    let client = Stage::with_home(Act::Honest).await.client();
    let key = development::party_key(PartyId(0));
    let tomorrow = client.now() + Timestamp::DAY_MS;
    let seconds = tomorrow.0 / 1_000;
    let side = |date: u64| Instruction {
        member: PartyId(0),
        side: Side::Deliver,
        account: AccountId(100),
        counterparty: PartyId(1),
        asset: AssetId(101),
        quantity: 1,
        cash: 1,
        trade: format!("T@{date}").parse().unwrap(),
        valid_until: tomorrow,
        hold: false,
    };
    let plain = |date| vec![Entry::new(Transaction::Instruct(side(date).into()))];
    let dated = |date| {
        let side = side(tomorrow.0).dated(Dated::on(Timestamp(date)));
        vec![Entry::new(Transaction::InstructDated(side.into()))]
    };

    let advice = format!("{seconds}000");
    for entries in [plain(seconds), dated(seconds)] {
        let refusal = client.sign(entries.clone(), &[&key]).unwrap_err();
        assert!(refusal.to_string().ends_with(&advice), "{refusal}");
        let refusal = client.sign_with(entries, &[&key]).await.unwrap_err();
        assert!(refusal.to_string().ends_with(&advice), "{refusal}");
    }
    // Ten digits that are no near date may be a serial number.
    for entries in [plain(tomorrow.0), dated(tomorrow.0), plain(4_000_000_001), dated(0)] {
        assert!(client.sign(entries, &[&key]).is_ok());
    }
}
