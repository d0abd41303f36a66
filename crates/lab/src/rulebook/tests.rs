use tallyrun_protocol::development::{VENUE, opening_account, party_key};

use super::*;
use crate::{keyring::Keyring, market::Market, trace::sender};

fn trade(from: u64, to: u64, asset: u64, quantity: u64, cash: u64) -> Transaction {
    let (from, to, asset) = (AccountId(from), AccountId(to), AssetId(asset));
    Transaction::Trade { from, to, asset, quantity, cash }
}

fn outcome(rulebook: &mut Rulebook, signers: &[PublicKey], transaction: Transaction) -> Outcome {
    let mut outcomes = Vec::new();
    rulebook.run(&[Entry::new(transaction)], signers, &mut outcomes, &mut Vec::new());
    rulebook.log.clear();
    outcomes[0]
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
        assert_eq!(outcome(&mut rulebook, signers, transaction), expected);
    }
    for id in [0, 20, 21].map(AccountId) {
        assert_eq!(rulebook.account(id), Some(opening_account(id)));
    }
    assert_eq!(outcome(&mut rulebook, &[seller, buyer], trade(20, 21, 21, 9, 5)), Settled);
    assert_eq!(rulebook.account(AccountId(21)).unwrap().balance(AssetId(21)), 9);
}

/// With so few accounts, each is as busy as the busiest in a long run on millions.
#[test]
fn the_market_workload_does_not_run_dry() {
    let genesis = development::genesis(1, Market::MIN_ACCOUNTS, Timestamp(0));
    let (mut rulebook, key) =
        (Rulebook::new(&genesis), |id: PartyId| genesis.parties[id.0 as usize].key);
    let transactions = Market::new(Market::MIN_ACCOUNTS, 3).unwrap().take(5_000_000);
    let settled = transactions.filter(|transaction| {
        let signers = [key(sender(transaction)), key(VENUE)];
        outcome(&mut rulebook, &signers, transaction.clone()) == Settled
    });
    assert!(settled.count() > 4_750_000);
}

#[test]
fn a_new_day_brings_a_new_quota_of_work() {
    let mut genesis = development::genesis(1, 1_000, Timestamp(0));
    genesis.quotas.work_per_day = 400;
    let (mut rulebook, keyring) = (Rulebook::new(&genesis), Keyring::new(genesis.network()));
    let midnight = Timestamp(Timestamp::DAY_MS);
    let outcomes = [Timestamp(1), Timestamp(2), midnight + Timestamp::DAY_MS].map(|time| {
        let entries = vec![Entry::new(trade(20, 21, 21, 1, 1))];
        let envelope = keyring.seal(PartyId(20), time, 0, entries).unwrap();
        rulebook.execute(time, &[envelope]).envelopes[0].outcomes[0]
    });
    assert_eq!(outcomes, [Settled, WorkQuota, Settled]);
}
