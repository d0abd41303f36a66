use futures::future::BoxFuture;
use tallyrun_client::{SignError, Signer};
use tallyrun_protocol::{
    AccountId, AssetId, Dated, Decision, Digest, Entry, Instruction, NewMark, PartyId, PublicKey,
    Side, Signature, Timestamp, Transaction, Waiver, development,
};

use crate::stage::{Act, Stage};

const PAYMENT: Transaction = Transaction::Transfer {
    from: AccountId(100),
    to: AccountId(101),
    asset: AssetId::CASH,
    quantity: 1,
};
const WAIVED: NewMark = NewMark::Waived { quantity: 1, cash: 1, last: false };

fn side(member: u64) -> Instruction {
    Instruction {
        member: PartyId(member),
        side: if member == 0 { Side::Deliver } else { Side::Receive },
        account: AccountId(100 + member),
        counterparty: PartyId(1 - member),
        asset: AssetId(101),
        quantity: 1,
        cash: 1,
        trade: "T@1803945600000".parse().unwrap(),
        valid_until: Timestamp(1_803_945_600_000),
        hold: false,
    }
}

fn instruct(member: u64) -> Transaction {
    Transaction::Instruct(side(member).into())
}

fn dated(member: u64) -> Transaction {
    Transaction::InstructDated(side(member).dated(Dated::on(Timestamp(0))).into())
}

fn cancel(member: u64) -> Transaction {
    Transaction::Cancel(side(member).cancellation().into())
}

fn waive(member: u64, mark: NewMark) -> Transaction {
    Transaction::Waive(Waiver { member: PartyId(member), obligation: Digest::ZERO, mark }.into())
}

fn linked(transactions: &[Transaction]) -> Vec<Entry> {
    let entry = |(place, transaction): (usize, &Transaction)| Entry {
        linked: place + 1 < transactions.len(),
        ..Entry::new(transaction.clone())
    };
    transactions.iter().enumerate().map(entry).collect()
}

struct NotToBeAsked;

impl Signer for NotToBeAsked {
    fn public(&self) -> PublicKey {
        development::party_key(PartyId(0)).public()
    }

    fn sign(&self, _: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        panic!("a signature was asked for")
    }
}

#[tokio::test]
async fn a_linked_group_that_could_settle_by_half_is_not_signed() {
    let client = Stage::with_home(Act::Honest).await.client();
    let key = development::party_key(PartyId(0));
    let motion = Transaction::Propose { decision: Decision::Suspend { party: PartyId(1) }.into() };
    for group in [
        vec![PAYMENT, instruct(0)],
        vec![dated(0), PAYMENT],
        vec![PAYMENT, motion],
        vec![PAYMENT, waive(0, WAIVED)],
        vec![PAYMENT, waive(0, NewMark::Stopped), waive(1, NewMark::Stopped)],
        vec![PAYMENT, dated(0), cancel(0), dated(1)],
    ] {
        // What would complete it counts for nothing in another group.
        let entries = [linked(&[instruct(1)]), linked(&group), linked(&[dated(1)])].concat();
        let refusal = client.sign(entries.clone(), &[&key]).unwrap_err();
        assert!(refusal.to_string().contains("by half"), "{group:?}: {refusal}");
        let refusal = client.sign_with(entries, &[&NotToBeAsked]).await.unwrap_err();
        assert!(refusal.to_string().contains("by half"), "{group:?}: {refusal}");
    }
}

#[tokio::test]
async fn repos_close_outs_and_replacements_are_signed() {
    let client = Stage::with_home(Act::Honest).await.client();
    let key = development::party_key(PartyId(0));
    for group in [
        vec![PAYMENT, PAYMENT],
        vec![PAYMENT, dated(0), dated(1)],
        vec![instruct(0), instruct(1), PAYMENT],
        vec![PAYMENT, waive(0, WAIVED), waive(1, WAIVED)],
        vec![PAYMENT, waive(0, NewMark::Stopped), waive(1, WAIVED)],
        vec![PAYMENT, waive(0, NewMark::Waived { quantity: 1, cash: 1, last: true })],
        vec![waive(0, NewMark::Stopped), waive(1, NewMark::Stopped)],
        vec![cancel(0), instruct(0)],
    ] {
        assert!(client.sign(linked(&group), &[&key]).is_ok(), "{group:?}");
    }
}

#[tokio::test]
async fn no_device_is_asked_to_sign_what_no_validator_would_parse() {
    let client = Stage::with_home(Act::Honest).await.client();
    let entries = vec![Entry::new(waive(0, NewMark::Stopped)); 1_100];
    let signed = client.sign_with(entries, &[&NotToBeAsked]).await;
    assert!(matches!(signed, Err(SignError::Malformed(_))));
}
