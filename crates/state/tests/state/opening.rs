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
    // Only those rules give appointments, and only from protocol 2 on.
    let ruled = |protocol| State::genesis(&Genesis { protocol, ..genesis(20_000) }, None).unwrap();
    let no_guards = Some(GuardProof::section_root(0, Digest::ZERO));
    let sections = Sections::new(ruled(1).summary().instructions, &[None, None, no_guards]);
    let instructions = sections.digest();
    assert_eq!(state.summary(), StateSummary { instructions, ..ruled(3).summary() });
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

#[test]
fn a_long_file_may_have_any_line_ends_quotes_and_further_columns_and_its_faults_have_their_line() {
    let open = |header: &str, row: &dyn Fn(u64) -> String| {
        let text = header.to_owned() + &String::from_iter((0..150_000).map(row));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &text).unwrap();
        let opening = Opening::File { digest: Digest(blake3::hash(text.as_bytes()).into()) };
        let state = State::genesis(&Genesis { opening, ..genesis(0) }, Some(file.path()));
        state.map(|state| state.summary()).map_err(|error| error.to_string())
    };
    let header = "account,member,asset,amount\n";
    let plain = open(header, &|id| format!("{id},1,2,{id}\n"));
    assert_eq!(plain.as_ref().unwrap().accounts, 150_000);
    assert_eq!(
        open("\u{feff}amount,asset,member,account\r\n", &|id| format!("{id},2,1,{id}\r\n")),
        plain
    );
    let with_note = |id| format!("\"{id}\",1,2,{id},\"a\n7,7,7,7,\"\"\n\"\r\n");
    assert_eq!(open("account,member,asset,amount,note\r\n", &with_note), plain);

    let error = open(header, &|id| format!("{id},1,2,{}\n", if id == 140_000 { "" } else { "5" }));
    assert!(error.as_ref().is_err_and(|error| error.contains("line: 140002")), "{error:?}");
    for missing in [16_383, 16_384, 100_000] {
        let error = open(header, &|id| format!("{},1,2,5\n", id + u64::from(id >= missing)));
        let expected = format!("account {} is out of order", missing + 1);
        assert!(error.as_ref().is_err_and(|error| error.contains(&expected)), "{error:?}");
    }
}
