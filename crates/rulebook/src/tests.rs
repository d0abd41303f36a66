use tallyrun_protocol::{
    Content, Signature,
    development::{self, VENUE, opening_account, party_key},
};

use super::*;

fn trade(from: u64, to: u64, asset: u64, quantity: u64, cash: u64) -> Transaction {
    let (from, to, asset) = (AccountId(from), AccountId(to), AssetId(asset));
    Transaction::Trade { from, to, asset, quantity, cash }
}

#[test]
fn the_outcome_is_the_first_that_applies_and_a_failure_changes_nothing() {
    let mut rulebook = Rulebook::new(&development::genesis(1, 1_000, Timestamp(0)));
    let [seller, buyer, venue] = [PartyId(20), PartyId(21), VENUE].map(|id| party_key(id).public());
    for (signers, transaction, expected) in [
        (&[][..], trade(20, 1_000, 1_001, 1, 1), UnknownAccount),
        (&[], trade(20, 21, 1_001, 1, 1), UnknownAsset),
        (&[seller], trade(20, 21, 21, 1_001, 1), Unauthorized),
        (&[venue], trade(20, 21, 21, 1_001, u64::MAX), InsufficientSecurities),
        (&[venue], trade(20, 21, 21, 1_000, 100_000_001), InsufficientCash),
    ] {
        assert_eq!(rulebook.run_alone(transaction, signers), expected);
    }
    for id in [0, 20, 21].map(AccountId) {
        assert_eq!(rulebook.account(id), Some(opening_account(id)));
    }
    assert_eq!(rulebook.run_alone(trade(20, 21, 21, 9, 5), &[seller, buyer]), Settled);
    assert_eq!(rulebook.account(AccountId(21)).unwrap().balance(AssetId(21)), 9);
}

#[test]
fn a_new_day_brings_a_new_quota_of_work() {
    let mut genesis = development::genesis(1, 1_000, Timestamp(0));
    genesis.quotas.work_per_day = 400;
    let mut rulebook = Rulebook::new(&genesis);
    let midnight = Timestamp(Timestamp::DAY_MS);
    let outcomes = [Timestamp(1), Timestamp(2), midnight + Timestamp::DAY_MS].map(|time| {
        let content = Content {
            network: genesis.network(),
            expiry: time,
            nonce: 0,
            signers: vec![party_key(PartyId(20)).public(), party_key(VENUE).public()],
            entries: vec![Entry::new(trade(20, 21, 21, 1, 1))],
        };
        let envelope = Envelope::new(content, vec![Signature([0; 64]); 2]).unwrap();
        rulebook.execute(time, &[envelope]).envelopes[0].outcomes[0]
    });
    assert_eq!(outcomes, [Settled, WorkQuota, Settled]);
}
