//! The rows of a bulk file, and how they are cut into envelopes.

use std::{ops::Range, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use tallyrun_protocol::{Entry, Envelope, Malformed};

use super::{
    doubts,
    row::Row,
    totals::{Sum, Totals},
};
use crate::{
    assets::{self, Assets},
    files, linked,
};

/// What an envelope has for entries beside the most signers, each with a key and a signature.
const ENVELOPE_WORK: usize = Envelope::MAX_BYTES - 100 * Envelope::MAX_SIGNERS;
/// However short the rows are, so that an interrupted run has little in doubt.
const ENVELOPE_ROWS: usize = 3_500;

/// Checks every row, so that a mistake in the last one is found before the first is paid. A file is new until
/// its journal has begun, and only then are [`doubts`] raised.
pub(crate) fn parse(
    path: &Path,
    bytes: &[u8],
    assets: &Assets,
    totals: Totals,
    is_new: bool,
) -> Result<Vec<Entry>> {
    let (mut number, mut group_rows, mut group_work) = (0, 0, 0);
    let mut group = linked::Group::default();
    let mut total = Sum::default();
    let entries = files::parse_csv(path, bytes, |mut row: Row, unended| {
        number += 1;
        let flags = [("linked", row.linked), ("hold", row.hold)];
        let entry = Entry {
            reference: row.reference.unwrap_or(number.into()),
            to_reference: row.to_reference.map(Box::new),
            linked: row.linked.unwrap_or(false),
            transaction: row.transaction(assets)?,
        };
        let amounts = row.written_amounts(assets)?;
        if is_new {
            doubts::check_amounts(&entry.transaction, &amounts)?;
            group.add(&entry.transaction).context("linked")?;
            if let Some(column) = unended {
                doubts::check_end(column, &entry.transaction, &amounts, totals)?;
                if flags.contains(&(column, None)) {
                    doubts::check_missing_flag(column, &entry.transaction, totals)?;
                }
            }
        }
        for (text, _) in [amounts.quantity, amounts.cash].into_iter().flatten() {
            if totals.total.is_some() && !assets::is_free(text) {
                total.add(text.parse()?);
            }
        }
        (group_rows, group_work) = (group_rows + 1, group_work + entry.most_work() as usize);
        ensure!(
            group_rows <= ENVELOPE_ROWS && group_work <= ENVELOPE_WORK,
            "a linked group may have at most {ENVELOPE_ROWS} rows and {ENVELOPE_WORK} work"
        );
        if !entry.linked {
            (group_rows, group_work) = (0, 0);
            std::mem::take(&mut group).finish().context("linked")?;
        }
        Ok(entry)
    })?;
    ensure!(group_rows == 0, "{}: {}", path.display(), Malformed::OpenLink);
    ensure!(!entries.is_empty(), "{} has no rows below its header", path.display());
    let remedy = if is_new {
        "get the whole file, or correct that option"
    } else {
        "this file has begun, so do not replace it: correct that option, or leave it out"
    };
    let checked = totals.check(entries.len(), total);
    checked.map_err(|error| anyhow!("{}: {error}; {remedy}", path.display()))?;
    Ok(entries)
}

/// The rows from `start` that go into one envelope, which never splits a linked group.
pub(crate) fn next_envelope(entries: &[Entry], start: usize) -> Range<usize> {
    let mut work = 0;
    let fitting = entries[start..].iter().take(ENVELOPE_ROWS).take_while(|entry| {
        work += entry.most_work() as usize;
        work <= ENVELOPE_WORK
    });
    let most = &entries[start..][..fitting.count()];
    let last = most.iter().rposition(|entry| !entry.linked).expect("parse bounds the groups");
    start..start + last + 1
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::*;

    use super::*;

    fn read(text: &str, totals: Totals, is_new: bool) -> Result<Vec<Entry>> {
        let assets = Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)));
        parse(Path::new("rows.csv"), text.as_bytes(), &assets, totals, is_new)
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
        ];
        for last in 0..cells.len() {
            let mut cells = cells;
            cells.swap(last, 5);
            let row = cells.map(|(_, cell)| cell).join(",");
            let whole = format!("{}\r\n{row}\r\n{row}\r\n", cells.map(|(name, _)| name).join(","));
            let meant = rows(&whole).unwrap();
            let stated = Totals { rows: Some(2), total: Some("27501.50".parse().unwrap()) };
            assert_eq!(read(&whole, stated, true).unwrap(), meant);
            for cut in (0..whole.len()).map(|kept| &whole[..kept]) {
                assert!(rows(cut).ok().is_none_or(|entries| meant.starts_with(&entries)), "{cut}");
                assert!(
                    read(cut, stated, true).ok().is_none_or(|entries| entries == meant),
                    "{cut}"
                );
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
        rows(&format!("{PAYMENTS},reference\ntransfer,1,2,S1,12,INV-1")).unwrap();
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
        let group = |rows: &[&str]| {
            format!("{INSTRUCTIONS},cash,from,to,linked\n{},\n", rows.join(",true\n"))
        };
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
            (
                format!("{PAYMENTS},cash,settle_on\ntrade,1,2,S1,5,7,2027-03-01\n"),
                "has no `settle_on`",
            ),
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
            let entries =
                rows(&format!("kind,obligation,member,asset,quantity,cash,mark\n{row}\n"));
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
        assert!(
            parse("deliver,0,100,1,007,S1,5,0,,").unwrap_err().ends_with("needs `valid_until`")
        );
        assert!(parse("cancel,0,,1,007,,,,,101").unwrap_err().ends_with("has no `to`"));
        assert!(parse("cancel,0,,1,007,,,,,").is_ok());
        assert!(parse("cancel,0,,1,007,,2,,,").unwrap_err().ends_with("has no `quantity`"));
    }

    #[test]
    fn the_fullest_envelope_fits_and_splits_no_group() {
        let (from, to, asset) = (AccountId(u64::MAX), AccountId(u64::MAX - 1), AssetId(u64::MAX));
        let transaction = Transaction::Trade { from, to, asset, quantity: !0, cash: !0 };
        let mut entries = vec![Entry::new(transaction).with_reference(u64::MAX.into()); 5_000];
        let keys: Vec<_> =
            (0..Envelope::MAX_SIGNERS as u64).map(|n| development::party_key(PartyId(n))).collect();
        let fullest = entries[next_envelope(&entries, 0)].to_vec();
        let network = tallyrun_protocol::Digest::ZERO;
        Envelope::sign(network, Timestamp(!0), !0, fullest, &Vec::from_iter(&keys)).unwrap();

        let last = next_envelope(&entries, 0).end - 1;
        entries[last].linked = true;
        assert_eq!(next_envelope(&entries, 0), 0..last);
    }
}
