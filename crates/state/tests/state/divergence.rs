use tallyrun_protocol::*;
use tallyrun_state::{Divergence, Execution};

use crate::chain::*;

/// The suspect pays `suspect_amount` where both were told to pay 5, and believes it did as told.
fn compare(suspect_amount: u64) -> Option<Divergence> {
    let run = |amount| {
        let mut chain = Chain::new(40_000, 1);
        let payments = [transfer(20, 21, 0, 1), transfer(20_020, 39_000, 0, amount)];
        let envelopes = [chain.envelope(&[key(20)], &payments, false)];
        (chain.execute(&envelopes).results, chain.state, envelopes)
    };
    let ((results, state, envelopes), (mut suspect_results, suspect, _)) =
        (run(5), run(suspect_amount));
    suspect_results[0].envelope = results[0].envelope;
    let expected = Execution { results: &results, state: Some(&state) };
    Divergence::find(
        Height(1),
        &envelopes,
        expected,
        Execution { results: &suspect_results, state: Some(&suspect) },
    )
}

#[test]
fn the_first_differing_transaction_and_account_are_named() {
    assert_eq!(compare(5), None);
    for (amount, outcome, holds) in
        [(6, "is settled in both", 99_999_994), (u64::MAX, "but is insufficient_cash", 100_000_000)]
    {
        let text = compare(amount).unwrap().to_string();
        assert!(text.contains("transaction 1 ") && text.contains(outcome), "{text}");
        assert!(
            text.contains(&format!(
                "account 20020 should hold 99999995 of asset 0 but holds {holds}"
            )),
            "{text}"
        );
    }
}

#[test]
fn an_account_of_the_differing_transaction_is_named_before_those_that_it_spoiled_later() {
    let run = |amount| {
        let mut chain = Chain::new(200, 1);
        let envelopes = [chain.envelope(&[key(50)], &[transfer(50, 51, 0, amount)], false)];
        let results = chain.execute(&envelopes).results;
        let later = chain.envelope(&[key(51)], &[sweep(51, 20, 0)], false);
        chain.execute(&[later]);
        (results, chain.state, envelopes)
    };
    let ((results, state, envelopes), (suspect_results, suspect, _)) = (run(5), run(u64::MAX));
    let expected = Execution { results: &results, state: Some(&state) };
    let found = Execution { results: &suspect_results, state: Some(&suspect) };
    let text = Divergence::find(Height(1), &envelopes, expected, found).unwrap().to_string();
    assert!(text.contains("at height 2, account 50 should hold 99999995"), "{text}");
}
