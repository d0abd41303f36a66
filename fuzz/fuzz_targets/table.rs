//! The reader of users' tables: any bytes, and any cells in every form that it takes.

#![no_main]
#![allow(dead_code)]

use std::path::Path;

use libfuzzer_sys::fuzz_target;
use table::{Others, Table};

#[path = "../../crates/cli/src/problems.rs"]
mod problems;
#[path = "../../crates/cli/src/table/mod.rs"]
mod table;

const TABLE: Table =
    Table { columns: &["a", "b"], required: &["a"], amounts: &["a", "b"], others: Others::All };

fn read(bytes: &[u8]) -> anyhow::Result<Vec<[String; 2]>> {
    let mut rows = Vec::new();
    TABLE.read(Path::new("file"), bytes, |cells| {
        if let Ok(Some(amount)) = cells.amount("a") {
            assert_eq!(amount.replace(',', "."), cells.text("a").unwrap().replace(',', "."));
        }
        let _ = (cells.flag("b"), cells.get::<u64>("b"));
        rows.push(["a", "b"].map(|column| cells.text(column).unwrap_or_default().to_owned()));
        Ok(())
    })?;
    Ok(rows)
}

fuzz_target!(|bytes: &[u8]| {
    let _ = read(bytes);
    let [form, rest @ ..] = bytes else { return };
    let form = usize::from(*form);
    let separator = [",", ";", "\t"][form % 3];
    let line_end = ["\n", "\r\n", "\r"][form / 3 % 3];
    let mut text = format!("\u{feff}A{separator} b {line_end}");
    let _ = read(&[text.as_bytes(), rest].concat());

    let content = String::from_utf8_lossy(rest).replace('\r', "");
    let cells = Vec::from_iter(content.split('|').map(str::trim));
    let could_be_rows = |cell: &&str| cell.contains('\n') && cell.contains(separator);
    let mut meant = Vec::new();
    for row in cells.as_chunks::<2>().0.iter().filter(|row| **row != ["", ""]) {
        text += &row.map(|cell| format!("\"{}\"", cell.replace('"', "\"\""))).join(separator);
        text += line_end;
        meant.push(*row);
    }
    if meant.iter().flatten().any(could_be_rows) {
        return assert!(read(text.as_bytes()).is_err());
    }
    assert_eq!(read(text.as_bytes()).unwrap(), meant);
    let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read(&utf16).unwrap(), meant);
});
