use tallyrun_protocol::*;

use super::*;
use crate::problems::Problems;

fn read(text: &str, totals: Totals, is_new: bool) -> Result<Vec<Entry>> {
    read_bytes(text.as_bytes(), totals, is_new)
}

fn read_bytes(bytes: &[u8], totals: Totals, is_new: bool) -> Result<Vec<Entry>> {
    let assets = Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)));
    let ignored = &["note".into()];
    let mut entries = Vec::new();
    let reading = Reading { path: Path::new("rows.csv"), assets: &assets, totals, ignored, is_new };
    reading.read(bytes, |entry, _| {
        entries.push(entry.clone());
        Ok(())
    })?;
    Ok(entries)
}

fn rows(text: &str) -> Result<Vec<Entry>> {
    read(text, Totals::default(), true)
}

/// A new file is refused with words that begin so, and one that has begun is read.
#[track_caller]
fn is_doubted(text: &str, words: &str) {
    let error = format!("{:#}", rows(text).unwrap_err());
    assert!(error.starts_with(&format!("rows.csv, {words}")), "{error}");
    read(text, Totals::default(), false).unwrap();
}

const PAYMENTS: &str = "kind,from,to,asset,quantity";
const INSTRUCTIONS: &str = "kind,member,account,counterparty,trade,valid_until,asset,quantity";
const TERMS: &str = "0,100,1,T,2027-03-01T16:00:00Z,S1,5";

#[test]
fn a_delivery_is_free_only_if_it_says_so() {
    let trade = rows(&format!("{PAYMENTS},cash\ntrade,1,2,S1,5,\n")).unwrap_err();
    assert!(format!("{trade:#}").contains("line 2: cash: a trade needs an amount"));
    for side in ["deliver", "receive"] {
        let (header, row) = (INSTRUCTIONS, format!("{side},{TERMS}"));
        let with = |cash| format!("{header},cash\n{row},{cash}\n");
        is_doubted(&format!("{header}\n{row}\n"), "line 2: cash: it is empty");
        is_doubted(&with(""), "line 2: cash: it is empty");
        let begun = read(&with(""), Totals::default(), false).unwrap();
        for free in ["0", "0.00", "free", "FREE"] {
            assert_eq!(rows(&with(free)).unwrap(), begun);
        }
    }
}

#[test]
fn a_point_between_thousands_is_not_taken_for_decimals() {
    let trade = |amounts| format!("{PAYMENTS},cash\ntrade,1,2,S1,{amounts}\n");
    is_doubted(&trade("1.000,5"), "line 2: quantity: `1.000` has more");
    is_doubted(&trade("1,231.500"), "line 2: cash: `231.500` has more");
    let begun = read(&trade("1.000,231.500"), Totals::default(), false).unwrap();
    assert_eq!(begun, rows(&trade("1,231.50")).unwrap());
}

#[test]
fn a_file_that_is_cut_anywhere_is_refused_or_has_only_true_rows() {
    let cells = [
        ("kind", "trade"),
        ("from", "123"),
        ("to", "456"),
        ("asset", "S101"),
        ("quantity", "1250"),
        ("cash", "12500.75"),
        ("reference", "INV-12"),
        ("to_reference", "ORDER-34"),
    ];
    for last in 0..cells.len() {
        let mut cells = cells;
        cells.swap(last, 7);
        let row = cells.map(|(_, cell)| cell).join(",");
        let whole = format!("{}\r\n{row}\r\n{row}\r\n", cells.map(|(name, _)| name).join(","));
        let meant = rows(&whole).unwrap();
        let stated = Totals { rows: Some(2), total: Some("27501.50".parse().unwrap()) };
        assert_eq!(read(&whole, stated, true).unwrap(), meant);
        for cut in (0..whole.len()).map(|kept| &whole[..kept]) {
            assert!(rows(cut).ok().is_none_or(|entries| meant.starts_with(&entries)), "{cut}");
            assert!(read(cut, stated, true).ok().is_none_or(|entries| entries == meant), "{cut}");
        }
    }
}

#[test]
fn a_last_line_without_its_end_is_refused_only_where_it_could_go_on() {
    for row in ["transfer,1,2,USD,12.50", "transfer,1,2,S1,\"12\"", "sweep,1,2,USD,"] {
        rows(&format!("{PAYMENTS}\n{row}")).unwrap();
    }
    for row in ["transfer,1,2,S1,12,", "transfer,1,2,S1,12,0"] {
        rows(&format!("{PAYMENTS},cash\n{row}")).unwrap();
    }
    rows(&format!("{INSTRUCTIONS},cash\ndeliver,{TERMS},free")).unwrap();
    for cells in ["USD,12", "USD,12.5", "USD,\"12", "S1,12", "id:0,12"] {
        let text = format!("{PAYMENTS}\r\n\r\ntransfer,1,2,{cells}");
        is_doubted(&text, "line 3: quantity: the file stops");
    }
    is_doubted("kind,member,counterparty,trade\ncancel,0,1,T-1", "line 2: trade: the file");
}

#[test]
fn a_cut_just_before_a_last_flag_loses_no_link_and_no_hold() {
    let group = format!("{PAYMENTS},linked\ntransfer,1,2,S1,5,true\ntransfer,2,1,USD,9.00,");
    let (half, _) = group.split_once("true").unwrap();
    is_doubted(half, "line 2: linked: the file stops");
    let two = Totals { rows: Some(2), total: None };
    assert!(read(half, two, true).is_err());
    assert_eq!(read(&group, two, true).unwrap(), rows(&format!("{group}false")).unwrap());

    let held = format!("{INSTRUCTIONS},cash,hold\ndeliver,{TERMS},9.00,");
    is_doubted(&held, "line 2: hold: the file stops");
    rows(&format!("{held}true")).unwrap();
}

#[test]
fn totals_vouch_for_the_end_and_are_checked_whenever_they_are_given() {
    let text = format!("{PAYMENTS},cash\ntransfer,1,2,S1,3,free\ntrade,1,2,S1,10,12.5");
    let totals = |rows, total: Option<&str>| Totals {
        rows,
        total: total.map(|total| total.parse().unwrap()),
    };
    assert!(read(&text, totals(Some(2), None), true).is_err());
    for is_new in [true, false] {
        for text in [text.clone(), format!("{text}\n")] {
            assert!(read(&text, totals(Some(2), Some("25.50")), is_new).is_ok());
            assert!(read(&text, totals(Some(3), Some("25.50")), is_new).is_err());
            assert!(read(&text, totals(Some(2), Some("25.55")), is_new).is_err());
        }
    }
}

#[test]
fn no_instruction_is_linked_to_anything_else_that_moves_assets() {
    let instruct = format!("deliver,{TERMS},9,,");
    let transfer = "transfer,,,,,,USD,1,,1,2";
    let cancel = "cancel,0,,1,U,,,,,,";
    let group =
        |rows: &[&str]| format!("{INSTRUCTIONS},cash,from,to,linked\n{},\n", rows.join(",true\n"));
    is_doubted(&group(&[&instruct, &instruct]), "line 3: linked: ");
    is_doubted(&group(&[&instruct, transfer]), "line 3: linked: ");
    is_doubted(&group(&[transfer, cancel, &instruct]), "line 4: linked: ");
    rows(&format!("{}{transfer},\n", group(&[cancel, &instruct]))).unwrap();
    rows(&format!("{}{instruct},\n", group(&[transfer, transfer]))).unwrap();
}

const DATED: &str = "kind,member,account,counterparty,trade,valid_until,asset,quantity,cash,settle_on,from,to,linked";
const FAR_LEG: &str = "R@1803916800000,2027-03-01T16:00:00Z,S1,5,9.10,2027-03-30,,";

#[test]
fn a_repo_is_refused_unless_its_group_has_both_sides_of_the_far_leg() {
    let near = "trade,,,,,,S1,5,9,,100,101,true";
    let ours = format!("receive,member-0,100,member-1,{FAR_LEG}");
    let theirs = format!("deliver,1,101,0,{FAR_LEG}");
    is_doubted(&format!("{DATED}\n{near}\n{ours},\n"), "line 3: linked: ");
    is_doubted(
        &format!("{DATED}\n{ours},true\n{},\n", ours.replace("R@", "Q@")),
        "line 3: linked: ",
    );
    let repo = rows(&format!("{DATED}\n{near}\n{ours},true\n{theirs},\n")).unwrap();
    let (own, dated) = repo[1].transaction.instruction().unwrap();
    assert_eq!(
        (own.counterparty, dated.unwrap().settle_at),
        (PartyId(1), Timestamp(1_806_364_800_000))
    );
}

#[test]
fn the_cash_has_the_decimals_of_its_currency_and_a_currency_needs_a_date() {
    let booked =
        rows(&format!("{PAYMENTS},cash,currency,settle_on\nbook,1,2,USD,5,7,S2,2027-03-01\n"));
    let Transaction::Book(booking) = &booked.unwrap()[0].transaction else { panic!() };
    assert_eq!((booking.quantity, booking.currency, booking.cash), (500, AssetId(2), 7));
    for (text, words) in [
        (format!("{PAYMENTS},cash,currency\ntrade,1,2,S1,5,7,S2\n"), "has no `currency`"),
        (format!("{PAYMENTS},cash,settle_on\ntrade,1,2,S1,5,7,2027-03-01\n"), "has no `settle_on`"),
        (format!("{INSTRUCTIONS},cash,currency\ndeliver,{TERMS},7,S2\n"), "needs `settle_on`"),
    ] {
        assert!(format!("{:#}", rows(&text).unwrap_err()).ends_with(words), "{text}");
    }
}

#[test]
fn a_dated_row_that_is_cut_anywhere_is_refused() {
    let terms = "deliver,0,100,1,T@1803916800000,2027-03-01T16:00:00Z,S1,5,7";
    for (columns, cells) in [
        ("settle_on", "2027-03-01T16:00:00Z"),
        ("settle_on,currency", "2027-03-01,S22"),
        ("settle_on,revision", "2027-03-01,12"),
        ("settle_on,net", "2027-03-01,true"),
        ("settle_on,whole", "2027-03-01,true"),
    ] {
        let whole = format!("{INSTRUCTIONS},cash,{columns}\n{terms},{cells}\n");
        let meant = rows(&whole).unwrap();
        for cut in (0..whole.len()).map(|kept| &whole[..kept]) {
            assert!(rows(cut).ok().is_none_or(|entries| entries == meant), "{cut}");
        }
    }
}

#[test]
fn a_row_settles_a_part_or_a_set_and_a_waiver_names_signed_amounts() {
    let [one, other] = [Digest([1; 32]), Digest([2; 32])];
    let read = |row: String| {
        let entries = rows(&format!("kind,obligation,member,asset,quantity,cash,mark\n{row}\n"));
        entries.ok().map(|mut entries| entries.remove(0).transaction)
    };
    let settle = |legs| Some(Transaction::Settle(SettlementSet { legs }));
    let waive = |mark| {
        Some(Transaction::Waive(Waiver { member: PartyId(3), obligation: one, mark }.into()))
    };
    assert_eq!(
        read(format!("settle,{one} {other},,,,,")),
        settle(SettlementSet::all_of([one, other]).legs)
    );
    assert_eq!(
        read(format!("settle,{one},,USD,5.50,,")),
        settle(vec![SettlementLeg { obligation: one, part: 550 }])
    );
    assert_eq!(
        read(format!("waive,{one},3,S1,-4,2.00,last")),
        waive(NewMark::Waived { quantity: -4, cash: 200, last: true })
    );
    assert_eq!(read(format!("waive,{one},3,,,,stopped")), waive(NewMark::Stopped));
    for wrong in [
        "settle,ID,,S1,0,,",
        "settle,ID,,S1,,,",
        "settle,ID ID,,,,,",
        "waive,ID,3,,,,",
        "waive,ID,3,S1,4,,stopped",
    ] {
        assert_eq!(read(wrong.replace("ID", &one.to_string())), None, "{wrong}");
    }
}

#[test]
fn a_trace_and_a_file_with_symbols_can_say_the_same() {
    let trace = rows("at_us,kind,from,to,asset,quantity,cash\n25,trade,7,3,212,10,52300\n");
    let symbols = rows("kind,from,to,asset,quantity,cash\ntrade,7,3,S212,10,523.00\n");
    assert_eq!(trace.unwrap(), symbols.unwrap());
}

#[test]
fn a_bad_row_is_named_by_its_line() {
    for bad in ["gift,1,2,USD,1", "transfer,1,1,USD,1", "sweep,1,2,USD,1", "transfer,1,2,X,1"] {
        let text = format!("kind,from,to,asset,quantity\ntransfer,1,2,USD,1\n{bad}\n");
        assert_eq!(rows(&text).unwrap_err().to_string(), "rows.csv, line 3");
    }
}

#[test]
fn a_column_that_the_kind_lacks_or_does_not_use_is_named() {
    let header = "kind,member,account,counterparty,trade,asset,quantity,cash,valid_until,to";
    let parse = |row| rows(&format!("{header}\n{row}\n")).map_err(|error| format!("{error:#}"));
    assert!(parse("deliver,0,100,1,007,S1,5,0,2027-03-01T16:00:00Z,").is_ok());
    assert!(parse("deliver,0,100,1,007,S1,5,0,,").unwrap_err().ends_with("needs `valid_until`"));
    assert!(parse("cancel,0,,1,007,,,,,101").unwrap_err().ends_with("has no `to`"));
    assert!(parse("cancel,0,,1,007,,,,,").is_ok());
    assert!(parse("cancel,0,,1,007,,2,,,").unwrap_err().ends_with("has no `quantity`"));
}

#[test]
fn a_file_row_states_the_reference_and_shows_any_cut() {
    let whole =
        format!("{PAYMENTS},reference\nfile,,,,2,PAY-7\n{}", "transfer,1,2,USD,1.00,\n".repeat(2));
    let references = Vec::from_iter(rows(&whole).unwrap().iter().map(|entry| entry.reference));
    assert_eq!(references, [1.into(), 2.into()]);
    for end in 0..whole.len() - 1 {
        assert!(rows(&whole[..end]).is_err(), "{}", &whole[..end]);
    }
    for (text, words) in [
        (whole.replace(",2,PAY", ",3,PAY"), "has 2 rows below its `file` row, which says 3"),
        (whole.replace("PAY-7", ""), "line 2: reference: it is empty"),
        (whole.replace("file,,", "file,1,"), "line 2: this kind of row has no `from`"),
        (format!("{whole}file,,,,2,PAY-8\n"), "line 5: kind: only the first row can be `file`"),
    ] {
        assert!(problems(&text)[0].contains(words), "{:?}", problems(&text));
    }
}

#[test]
fn an_id_that_a_spreadsheet_has_spoilt_is_refused() {
    let payment = |column, id| format!("{PAYMENTS},{column}\ntransfer,1,2,USD,1.00,\"{id}\"\n");
    let instruction = |id| {
        format!("{INSTRUCTIONS},cash\ndeliver,{},0\n", TERMS.replace(",T,", &format!(",\"{id}\",")))
    };
    for id in [
        "2.02701E+13",
        "2,02701E+13",
        "1e+15",
        "#N/A",
        "#REF!",
        "#NAME?",
        "#DIV/0!",
        "Err:502",
        "###",
    ] {
        for column in ["reference", "to_reference"] {
            is_doubted(&payment(column, id), &format!("line 2: {column}: `{id}` is a"));
        }
        is_doubted(&instruction(id), &format!("line 2: trade: `{id}` is a"));
    }
    is_doubted(&instruction("2.02701E+13@1803916800000"), "line 2: trade: `2.02701E+13@");
    for id in ["20270110000417", "12E45", "#417", "TYPE+1", "1.5"] {
        rows(&payment("reference", id)).unwrap();
        rows(&instruction(id)).unwrap();
    }
}

#[test]
fn a_row_withholds_a_side_or_lets_it_go() {
    let obligation = Digest([7; 32]);
    for (kind, on) in [("withhold", true), ("unwithhold", false)] {
        let read = rows(&format!("kind,member,obligation\n{kind},3,{obligation}\n")).unwrap();
        let withholding = Withholding { member: PartyId(3), obligation, on };
        assert_eq!(read[0].transaction, Transaction::Withhold(withholding.into()));
        let part = format!("kind,member,obligation,quantity\n{kind},3,{obligation},5\n");
        assert!(problems(&part)[0].ends_with("has no `quantity`"));
        is_doubted(&format!("kind,obligation,member\n{kind},{obligation},3"), "line 2: member: ");
    }
}

const DAY: &str = "kind,member,account,counterparty,trade,valid_until,asset,quantity,cash,hold\n\
    deliver,0,100,1,7,2027-03-01T16:00:00Z,S1,5,523.10,true\n\
    receive,0,100,2,8,2027-03-01T23:59:59.999Z,S2,1000,12500.00,false\n";

fn problems(text: &str) -> Vec<String> {
    let error = rows(text).unwrap_err();
    let several = Problems::within(&error);
    let all = if several.is_empty() { std::slice::from_ref(&error) } else { several };
    all.iter().map(|problem| format!("{problem:#}")).collect()
}

#[test]
fn the_forms_in_which_spreadsheets_save_a_file_say_the_same() {
    let semicolons = DAY.replace(',', ";");
    for form in [
        DAY.to_uppercase(),
        DAY.replace("valid_until", "Valid Until"),
        DAY.replace(',', "\t"),
        DAY.replace(',', " ,\t"),
        DAY.replace('\n', ",\r\n"),
        DAY.replace('\n', "\r"),
        DAY.replacen('\n', ",\n", 1),
        DAY.replace('\n', "\n,,,,\n   \n\n"),
        DAY.replace("T16:00:00Z", " 17:00+01:00"),
        DAY.replace("T16:00:00Z", "T11:00:00-05:00"),
        DAY.replace("T23:59:59.999Z", ""),
        format!("\u{feff}\n{semicolons}"),
        semicolons.replace("e\n", "e;\n"),
        semicolons.replace(".10", ",1").replace(".00", ",00"),
        semicolons,
    ] {
        assert_eq!(rows(&form).expect(&form), rows(DAY).unwrap(), "{form}");
    }
    let text = format!("\u{feff}{}", DAY.replace(',', "\t"));
    let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read_bytes(&utf16, Totals::default(), true).unwrap(), rows(DAY).unwrap());
}

#[test]
fn what_could_mean_two_things_is_refused_with_its_line_and_column() {
    let semicolons = DAY.replace(',', ";");
    for (form, words) in [
        (semicolons.replace("12500.00", "12,500"), "line 3: cash: `12,500` may have"),
        (semicolons.replace("1000", "1.000"), "line 3: quantity: `1.000` may have"),
        (semicolons.replace("12500.00", "12.500,00"), "line 3: cash: `12.500,00` is not"),
        (DAY.replace("12500.00", "\"12,50\""), "line 3: cash: `12,50` is not"),
        (
            DAY.replace("T16:00:00Z", " 16:00:00"),
            "line 2: valid_until: `2027-03-01 16:00:00` has no zone",
        ),
        (
            DAY.replace("2027-03-01T16:00:00Z", "01/03/2027"),
            "line 2: valid_until: `01/03/2027` is not",
        ),
        (DAY.replace("hold", "CASH"), "line 1: cash: two columns"),
        (DAY.replace("cash", "csah"), "line 1: the column `csah`"),
        (DAY.replace(",5,", ",,"), "line 2: quantity: it is empty"),
        (DAY.replace(",8,", ",T@1803916800,"), "line 3: trade: `T@1803916800` ends in seconds"),
        (DAY.replace("false", "false,"), "line 3: it has 11 cells"),
        (
            format!("{PAYMENTS},reference\ntransfer,1,2,USD,12,50,\n"),
            "line 2: quantity: the row has more",
        ),
        (format!("{PAYMENTS},\ntransfer,1,2,USD,12,50\n"), "line 2: cell 6: "),
        (format!("{PAYMENTS},reference\ntransfer,1,2,USD,1,Zürich\n"), "line 2: reference: "),
    ] {
        let found = problems(&form);
        assert!(
            found.len() == 1 && found[0].starts_with(&format!("rows.csv, {words}")),
            "{found:?}"
        );
    }
}

#[test]
fn all_bad_rows_are_shown_and_an_ignored_column_may_hold_anything() {
    let text = format!(
        "{PAYMENTS},Note\r\ntransfer,x,2,USD,1,\"two\r\nlines\"\r\n\r\ntransfer,1,2,USD,1,\r\ngift,1,2,USD,1,"
    );
    let found = problems(&text);
    assert_eq!(found.len(), 2);
    assert!(found[0].starts_with("rows.csv, line 2: from: "), "{found:?}");
    assert!(found[1].starts_with("rows.csv, line 6: kind: "), "{found:?}");
    let latin = [PAYMENTS.as_bytes(), b",note\ntransfer,1,2,USD,1,Z\xfcrich\n"].concat();
    read_bytes(&latin, Totals::default(), true).unwrap();
}

#[test]
fn a_cut_after_an_opening_quote_or_within_a_time_is_refused() {
    is_doubted(
        &format!("{PAYMENTS},linked\ntransfer,1,2,S1,5,\""),
        "line 2: linked: the file stops",
    );
    let header = "kind,member,account,counterparty,trade,asset,quantity,cash,valid_until";
    is_doubted(
        &format!("{header}\ndeliver,0,100,1,T,S1,5,0,2027-03-01"),
        "line 2: valid_until: the file stops",
    );
}
