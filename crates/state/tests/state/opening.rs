use tallyrun_protocol::*;
use tallyrun_state::{OpeningError, State};

use crate::chain::*;

fn open_with(rows: &str, signed_rows: &str) -> Result<State, OpeningError> {
    let [text, signed] =
        [rows, signed_rows].map(|rows| format!("account,member,asset,amount\n{rows}"));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let opening = Opening::File { digest: Digest(blake3::hash(signed.as_bytes()).into()) };
    State::genesis(&Genesis { opening, ..genesis(0) }, Some(file.path()))
}

#[test]
fn a_file_builds_the_same_state_as_the_rules_it_was_written_from() {
    let rows_of = |id| {
        let Account { member, holdings, .. } = development::opening_account(AccountId(id));
        holdings
            .into_iter()
            .rev()
            .map(move |held| format!("{id},{member},{},{}\n", held.asset, held.amount))
    };
    let rows: String = (0..20_000).flat_map(rows_of).collect();
    let state = open_with(&rows, &rows).unwrap();
    assert_eq!(state.summary(), Chain::new(20_000, 1).state.summary());
    assert_eq!(
        state.registry().supply(AssetId::CASH),
        16 * 10_u64.pow(15) + 19_984 * 10_u64.pow(8)
    );
}

#[test]
fn a_bad_file_is_refused_with_the_reason() {
    for (rows, reason) in [
        ("1,0,0,5", "out of order"),
        ("0,0,0,5\n1,0,0,5\n0,0,1,5", "out of order"),
        ("0,0,0,5\n0,1,1,5", "two members"),
        ("0,0,0,5\n0,0,0,5", "two rows"),
        ("0,100,0,5", "not a member"),
        ("0,0,1001,5", "does not exist"),
        ("0,0,3,18446744073709551615\n1,0,3,1", "asset 3 add up"),
        ("0,0,0,five", "line: 2"),
    ] {
        let error = open_with(rows, rows).err().unwrap().to_string();
        assert!(error.contains(reason), "{error}");
    }
    assert!(matches!(open_with("0,0,0,6", "0,0,0,5"), Err(OpeningError::WrongFile(_))));
}
