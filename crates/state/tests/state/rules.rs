//! Each rule of the ledger, as a table. Every table runs twice: a block for each row on one thread,
//! and all rows in one block on several.

use tallyrun_ledger::{Holder, Registry};
use tallyrun_protocol::Outcome::*;
use tallyrun_protocol::Transaction::*;
use tallyrun_protocol::*;

use crate::chain::*;

const CASH: u64 = 100_000_000;
const VENUE: u64 = development::VENUE.0;
const ISSUER: u64 = development::ISSUER.0;

/// The signers, one linked group, and its outcomes.
pub(crate) type Row<'a> = (&'a [PublicKey], &'a [Transaction], &'a [Outcome]);

/// Accounts 0 to 199 exist. Account 20 belongs to member 20 and holds 1,000 of security 21.
#[track_caller]
pub(crate) fn check(rows: &[Row]) -> (Chain, Vec<u64>) {
    check_on(genesis(200), rows)
}

/// A row's first signer pays for it, and so must have held its key when the block began.
#[track_caller]
pub(crate) fn check_on(genesis: Genesis, rows: &[Row]) -> (Chain, Vec<u64>) {
    let (mut slow, mut fast) = (Chain::begin(genesis.clone(), 1), Chain::begin(genesis, 4));
    let mut envelopes = Vec::new();
    for (number, &(signers, group, outcomes)) in rows.iter().enumerate() {
        let envelope = slow.envelope(signers, group, true);
        // A failure changes nothing but the bytes that its payer has used.
        let (before, mut registry) = (slow.state.summary(), Registry::clone(slow.state.registry()));
        let payer = registry.holder(&signers[0]).unwrap();
        registry.pay(&registry.bill(&envelope, payer, START).unwrap());
        let before = StateSummary { registry: registry.digest(), ..before };
        assert_eq!(slow.execute(&[envelope]).results[0].outcomes, outcomes, "row {number}");
        let unchanged = StateSummary { seen: before.seen, ..slow.state.summary() } == before;
        assert!(
            !outcomes[0].is_failure() || unchanged,
            "row {number} failed but changed something"
        );
        envelopes.push(fast.envelope(signers, group, true));
    }
    let results = fast.execute(&envelopes).results;
    assert!(results.iter().map(|result| &result.outcomes[..]).eq(rows.iter().map(|row| row.2)));
    let summary = fast.state.summary();
    assert_eq!(StateSummary { seen: summary.seen, ..slow.state.summary() }, summary);
    (fast, results.into_iter().flat_map(|result| result.created).collect())
}

#[test]
fn a_transfer_gets_the_first_outcome_that_applies() {
    let (chain, _) = check(&[
        (&[key(21)], &[transfer(20, 200, 1001, CASH + 1)], &[UnknownAccount]),
        (&[key(21)], &[transfer(u64::MAX, 20, 0, 1)], &[UnknownAccount]),
        (&[key(21)], &[transfer(20, 21, 1 << 32, CASH + 1)], &[UnknownAsset]),
        (&[key(21), key(VENUE)], &[transfer(20, 21, 0, CASH + 1)], &[Unauthorized]),
        (&[key(20)], &[transfer(20, 21, 0, CASH + 1)], &[InsufficientCash]),
        (&[key(20)], &[transfer(20, 21, 21, 1_001)], &[InsufficientSecurities]),
        (&[key(20)], &[transfer(20, 21, 0, CASH)], &[Settled]),
        (&[key(20)], &[transfer(20, 21, 0, 1)], &[InsufficientCash]),
    ]);
    assert_eq!([chain.balance(20, 0), chain.balance(21, 0)], [0, 2 * CASH]);
}

#[test]
fn a_trade_needs_both_sides_and_moves_both_legs_or_neither() {
    let revoke = || RevokeMandate { member: PartyId(21), venue: PartyId(VENUE) };
    let grant = GrantMandate { member: PartyId(21), venue: PartyId(VENUE), limits: Box::default() };
    let sale = || trade(20, 21, 21, 10, 500);
    let (chain, _) = check(&[
        (&[key(20)], &[sale()], &[Unauthorized]),
        (&[key(21)], &[sale()], &[Unauthorized]),
        (&[key(VENUE)], &[trade(20, 21, 21, 1_001, CASH + 1)], &[InsufficientSecurities]),
        (&[key(VENUE)], &[trade(20, 21, 21, 10, CASH + 1)], &[InsufficientCash]),
        (&[key(VENUE)], &[sale()], &[Settled]),
        (&[key(VENUE)], &[revoke()], &[Unauthorized]),
        (&[key(21)], &[revoke()], &[Settled]),
        (&[key(20), key(VENUE)], &[sale()], &[Unauthorized]),
        (&[key(20), key(21)], &[sale()], &[Settled]),
        (
            &[key(21)],
            &[GrantMandate { member: PartyId(21), venue: PartyId(20), limits: Box::default() }],
            &[UnknownParty],
        ),
        (&[key(21)], &[grant], &[Settled]),
        (&[key(VENUE)], &[sale()], &[Settled]),
    ]);
    assert_eq!([chain.balance(21, 21), chain.balance(20, 0)], [30, CASH + 1_500]);
}

#[test]
fn a_sweep_moves_whatever_is_there_at_its_turn() {
    let (chain, _) = check(&[
        (&[key(20)], &[sweep(20, 21, 5)], &[Settled]),
        (&[key(22)], &[transfer(22, 20, 0, 7)], &[Settled]),
        (&[key(21)], &[sweep(20, 21, 0)], &[Unauthorized]),
        (&[key(20)], &[sweep(20, 21, 0)], &[Settled]),
        (&[key(22)], &[transfer(22, 20, 0, 3)], &[Settled]),
    ]);
    assert_eq!([chain.balance(20, 0), chain.balance(21, 0)], [3, 2 * CASH + 7]);
}

#[test]
fn nothing_moves_into_or_out_of_a_frozen_account() {
    let account = AccountId(20);
    check(&[
        (&[key(21)], &[Freeze { account }], &[Unauthorized]),
        (&[key(20)], &[Freeze { account }], &[Settled]),
        (&[key(21)], &[transfer(20, 21, 0, 1)], &[Unauthorized]),
        (&[key(20)], &[transfer(20, 21, 0, CASH + 1)], &[Frozen]),
        (&[key(21)], &[sweep(21, 20, 0)], &[Frozen]),
        (&[key(VENUE)], &[trade(0, 20, 1, 1, 1)], &[Frozen]),
        (&[key(ISSUER)], &[Issue { to: account, asset: AssetId(1), quantity: 1 }], &[Frozen]),
        (&[key(20)], &[Unfreeze { account }], &[Settled]),
        (&[key(20)], &[transfer(20, 21, 0, 1)], &[Settled]),
    ]);
}

#[test]
fn a_linked_group_settles_whole_or_leaves_no_trace() {
    let both = [key(20), key(21)];
    let everyone = [key(ISSUER), key(20), governor()];
    let upkeep = [
        open(20),
        CreateAsset { issuer: PartyId(ISSUER), symbol: "NEW".parse().unwrap(), decimals: 0 },
        Issue { to: AccountId(200), asset: AssetId(1001), quantity: 9 },
        admit(Role::Venue, new_key(7)),
        GrantMandate { member: PartyId(20), venue: PartyId(102), limits: Box::default() },
        Freeze { account: AccountId(200) },
        rotate(20, new_key(8)),
        open(20),
    ];
    let mut last_fails = [LinkedFailure; 8];
    last_fails[7] = Unauthorized;
    let (_, created) = check(&[
        (
            &both,
            &[transfer(20, 21, 21, 5), transfer(21, 22, 21, 6)],
            &[LinkedFailure, InsufficientSecurities],
        ),
        (
            &both,
            &[transfer(21, 22, 21, 6), transfer(22, 20, 0, 1)],
            &[InsufficientSecurities, LinkedFailure],
        ),
        (&both, &[transfer(20, 21, 21, 5), sweep(21, 22, 21)], &[Settled; 2]),
        (&everyone, &upkeep, &last_fails),
        (&everyone, &upkeep[..7], &[Settled; 7]),
    ]);
    assert_eq!(created, [200, 1001, 102]);
}

#[test]
fn supply_is_capped_and_only_issuer_and_holder_together_redeem() {
    let (asset, account, issuer) = (AssetId(1001), AccountId(20), PartyId(ISSUER));
    let create =
        |issuer, symbol: &str| CreateAsset { issuer, symbol: symbol.parse().unwrap(), decimals: 2 };
    let issue = |quantity| Issue { to: account, asset, quantity };
    let redeem = |quantity| Redeem { from: account, asset, quantity };
    let (chain, _) = check(&[
        (&[key(20)], &[create(PartyId(20), "GOLD")], &[UnknownParty]),
        (&[key(20)], &[create(issuer, "GOLD")], &[Unauthorized]),
        (&[key(ISSUER)], &[create(issuer, "USD")], &[SymbolInUse]),
        (&[key(ISSUER)], &[issue(1)], &[UnknownAsset]),
        (&[key(ISSUER)], &[create(issuer, "GOLD")], &[Settled]),
        (&[key(20)], &[issue(1)], &[Unauthorized]),
        (&[key(ISSUER)], &[issue(u64::MAX)], &[Settled]),
        (&[key(ISSUER)], &[issue(1)], &[SupplyExceeded]),
        (&[key(ISSUER)], &[redeem(1)], &[Unauthorized]),
        (&[key(20)], &[redeem(1)], &[Unauthorized]),
        (&[key(20), key(ISSUER)], &[redeem(u64::MAX - 4)], &[Settled]),
        (&[key(20), key(ISSUER)], &[redeem(5)], &[InsufficientSecurities]),
    ]);
    assert_eq!([chain.balance(20, 1001), chain.state.registry().supply(asset)], [4, 4]);
}

#[test]
fn governors_admit_parties_and_a_rotated_key_stops_working_at_once() {
    let (governor, payer, stranger, new) = (governor(), key(21), new_key(7), new_key(8));
    let admit = |key| admit(Role::Member, key);
    let (chain, created) = check(&[
        (&[key(20)], &[admit(stranger)], &[Unauthorized]),
        (&[governor], &[admit(key(20))], &[KeyInUse]),
        (&[payer, stranger], &[open(102)], &[UnknownParty]),
        (&[governor], &[admit(stranger)], &[Settled]),
        (&[payer, stranger], &[open(102)], &[Settled]),
        (&[key(20)], &[transfer(20, 200, 0, 9)], &[Settled]),
        (&[governor], &[rotate(102, new)], &[Unauthorized]),
        (&[payer, stranger], &[rotate(102, key(20))], &[KeyInUse]),
        (&[payer, stranger], &[rotate(102, governor)], &[KeyInUse]),
        (&[payer, stranger], &[rotate(102, new)], &[Settled]),
        (&[payer, stranger], &[transfer(200, 20, 0, 1)], &[Unauthorized]),
        (&[payer, new], &[transfer(200, 20, 0, 1)], &[Settled]),
    ]);
    assert_eq!(created, [102, 200]);
    assert_eq!(chain.state.registry().holder(&new), Some(Holder::Party(PartyId(102))));
}

#[test]
fn only_live_and_new_envelopes_of_this_network_get_indexes() {
    let mut chain = Chain::new(200, 1);
    let content = chain.content(&[key(20)], &vec![transfer(20, 21, 0, 1); 2], false);
    let expiring = |after_ms| seal(Content { expiry: START + after_ms, ..content.clone() });
    let foreign = seal(Content { network: Digest::ZERO, ..content.clone() });
    let envelopes = [
        foreign,
        expiring(999),
        expiring(1_000),
        expiring(121_000),
        expiring(1_000),
        expiring(121_001),
    ];

    let first = chain.execute(&envelopes);
    assert_eq!(first.kept, [2, 3]);
    assert_eq!([first.results[0].first_index, first.results[1].first_index], [0, 2]);
    assert_eq!(
        first.checkpoint.results_root,
        tallyrun_protocol::results_tree(&first.results, &[]).root()
    );
    assert_eq!(chain.execute(&envelopes).kept, [5]);
    assert!((0..125).all(|_| chain.execute(&envelopes).kept.is_empty()));
    assert_eq!(chain.balance(21, 0), CASH + 6);
}

#[test]
fn a_result_says_what_each_settled_sweep_moved() {
    for threads in [1, 4] {
        let mut chain = Chain::new(200, threads);
        let (opening, keys) = (chain.balance(20, 0), [key(20), key(21)]);
        let undone = [sweep(20, 22, 0), transfer(20, 21, 0, 1)];
        // Each sweep depends on what comes before it, so its first run sees the wrong balance.
        let chained = [
            transfer(20, 22, 0, 5),
            sweep(20, 21, 0),
            sweep(22, 21, 0),
            sweep(20, 21, 0),
            sweep(21, 20, 0),
        ];
        let envelopes =
            [chain.envelope(&keys, &undone, true), chain.envelope(&keys, &chained, false)];
        let results = chain.execute(&envelopes).results;
        assert!(results[0].swept.is_empty());
        assert_eq!(results[1].outcomes[2], Unauthorized);
        assert_eq!(results[1].swept, [opening - 5, 0, 2 * opening - 5]);
    }
}
