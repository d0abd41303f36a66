//! The files of one dividend or split. Any that is there may be partly paid, so none is ever changed, and claims
//! that a later run finds go into a further file.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{Digest, PartyId};

use super::claims::{HEADER, Row, Rows};
use crate::files;

const PAYMENTS: &str = "payments.csv";
const CLAIMS: &str = "claims";
const CORRECTIONS: &str = "corrections";

pub(super) struct Folder {
    path: PathBuf,
    /// Whether each new file begins with a row of the kind `file`.
    counts_rows: bool,
    /// By name, as are the next.
    present: BTreeMap<String, String>,
    /// Those that this run stands for, whether they are present or not.
    wanted: BTreeMap<String, String>,
}

fn file_name(kind: &str, member: PartyId, part: u32) -> String {
    match part {
        1 => format!("{kind}-{member}.csv"),
        _ => format!("{kind}-{member}-part{part}.csv"),
    }
}

fn member_of(kind: &str, name: &str) -> Option<PartyId> {
    let middle = name.strip_prefix(kind)?.strip_prefix('-')?.strip_suffix(".csv")?;
    let (member, part) = middle.split_once("-part").unwrap_or((middle, "1"));
    part.parse::<u32>().ok().and(member.parse().ok())
}

fn reference(line: &str) -> &str {
    line.rsplit(',').next().unwrap_or_default()
}

/// Without the heading, and without a row of the kind `file`.
fn rows_of(text: &str) -> impl Iterator<Item = &str> {
    text.lines().skip(1).filter(|line| !line.starts_with("file,"))
}

/// The same rows get the same reference, by which the ledger knows the file from any folder.
fn with_file_row(text: &str) -> String {
    let (heading, rows) = text.split_once('\n').expect("each file has a heading");
    let gap = ",".repeat(heading.split(',').count() - 2);
    let id = Digest::of_bytes("entitlements-file", rows.as_bytes()).to_string();
    format!("{heading}\nfile{gap}{},ENT-{id:.24}\n{rows}", rows.lines().count())
}

fn differs(path: &Path) -> String {
    format!(
        "{} is there already, and differs. If it was ever submitted, its rows may be paid, and a new file \
         would pay them again. Give another --out only for another dividend or split, with its own --event",
        path.display()
    )
}

impl Folder {
    pub(super) fn read(path: &Path, counts_rows: bool) -> Result<Self> {
        let unreadable = || format!("cannot read {}", path.display());
        let entries = match fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries.and_then(Iterator::collect).with_context(unreadable)?,
        };
        let mut present = BTreeMap::new();
        for entry in entries {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name == PAYMENTS
                || member_of(CLAIMS, &name).or(member_of(CORRECTIONS, &name)).is_some()
            {
                present.insert(name, String::from_utf8_lossy(&files::read(&entry.path())?).into());
            }
        }
        Ok(Self { path: path.into(), counts_rows, present, wanted: BTreeMap::new() })
    }

    pub(super) fn has_begun(&self) -> bool {
        !self.present.is_empty()
    }

    /// Fails if the folder is another dividend's. This one has these payments, and its claims have these references.
    pub(super) fn check(&self, payments: Option<&str>, references: &HashSet<String>) -> Result<()> {
        for (name, text) in &self.present {
            let is_its_own = match name.as_str() {
                PAYMENTS => payments.is_some_and(|own| rows_of(own).eq(rows_of(text))),
                _ => rows_of(text).all(|line| references.contains(reference(line))),
            };
            ensure!(is_its_own, differs(&self.path.join(name)));
        }
        Ok(())
    }

    pub(super) fn add_payments(&mut self, payments: Option<String>) {
        if let Some(text) = payments {
            self.want(PAYMENTS.into(), text);
        }
    }

    /// One that is present stays as it is.
    fn want(&mut self, name: String, text: String) {
        let new = || if self.counts_rows { with_file_row(&text) } else { text };
        let text = self.present.get(&name).cloned().unwrap_or_else(new);
        self.wanted.insert(name, text);
    }

    /// Fails if a file has a claim that is not among these.
    pub(super) fn add_claims(&mut self, rows: &Rows) -> Result<()> {
        let due = HashSet::<&str>::from_iter(rows.values().flatten().map(|row| row.line.as_str()));
        for (name, text) in
            self.present.iter().filter(|(name, _)| member_of(CLAIMS, name).is_some())
        {
            if let Some(line) = rows_of(text).find(|line| !due.contains(line)) {
                bail!(
                    "{} has {}, which is not due as it is written there. If the file was worked out with \
                     --ex-date, --cum or --ex, give the same again. Otherwise remove it if it was never \
                     submitted, or else give --correct",
                    self.path.join(name).display(),
                    tallyrun_protocol::printable(reference(line)),
                );
            }
        }
        self.add(CLAIMS, rows);
        Ok(())
    }

    pub(super) fn add_corrections(&mut self, rows: &Rows) {
        self.add(CORRECTIONS, rows);
    }

    fn add(&mut self, kind: &str, rows: &Rows) {
        let mut written = HashSet::new();
        for (name, text) in &self.present {
            let Some(member) = member_of(kind, name) else { continue };
            written.extend(rows_of(text).map(|line| (member, reference(line).to_owned())));
            self.wanted.insert(name.clone(), text.clone());
        }
        for (&member, rows) in rows {
            let is_new = |row: &&Row| !written.contains(&(member, reference(&row.line).to_owned()));
            let new = Vec::from_iter(rows.iter().filter(is_new));
            // A file with transfers is paid once because it is the same file, whenever it is worked out.
            let has_transfers = new.iter().any(|row| row.is_transfer);
            let (late, others): (Vec<&Row>, _) =
                new.iter().partition(|row| has_transfers && row.is_late);
            for rows in [others, late].into_iter().filter(|rows| !rows.is_empty()) {
                let mut names = (1..).map(|part| file_name(kind, member, part));
                let name = names
                    .find(|name| !self.wanted.contains_key(name))
                    .expect("there is no end to them");
                let lines = Vec::from_iter(rows.iter().map(|row| row.line.as_str()));
                self.want(name, format!("{HEADER}\n{}\n", lines.join("\n")));
            }
        }
    }

    /// Returns each file that this run stands for, and whether it is new.
    pub(super) fn write(&self) -> Result<Vec<(PathBuf, bool)>> {
        fs::create_dir_all(&self.path)
            .with_context(|| format!("cannot create {}", self.path.display()))?;
        let write = |(name, text): (&String, &String)| {
            let path = self.path.join(name);
            let is_new = files::create(&path, text.as_bytes())?;
            ensure!(is_new || files::read(&path)? == text.as_bytes(), differs(&path));
            Ok((path, is_new))
        };
        self.wanted.iter().map(write).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_files_count_their_rows_where_that_is_needed_and_old_ones_stay_as_they_are() {
        let payments = "kind,from,to,asset,quantity,reference\ntransfer,1,2,id:0,5,ENT-A\n";
        let written = |path: &Path, counts_rows| {
            let mut folder = Folder::read(path, counts_rows).unwrap();
            folder.check(Some(payments), &HashSet::new()).unwrap();
            folder.add_payments(Some(payments.into()));
            fs::read_to_string(&folder.write().unwrap()[0].0).unwrap()
        };
        let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for counts_rows in [false, true] {
            assert_eq!(written(old.path(), counts_rows), payments);
            assert!(written(new.path(), true).contains("reference\nfile,,,,1,ENT-"));
        }
    }
}
