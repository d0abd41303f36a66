//! A CSV file that has been read and checked, with its journal if it has one.

use std::{
    io::Seek,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use tallyrun_protocol::{Digest, Entry, Reference};
use tallyrun_sender::{Journal, Subject};

use super::{
    fates::Fates,
    halves::Halves,
    journal,
    repeats::{self, Beginning},
    rows::{Reading, Summary},
    spool::{self, Spool},
    totals::Totals,
};
use crate::{
    assets::Assets,
    files,
    premises::{Broken, Premises},
    session::Session,
};

/// Networks that were founded under this protocol or a later one take no file that could have been cut.
const COUNTS_FROM_PROTOCOL: u32 = 3;
pub(super) const UNCOUNTED: &str = "does not say how many rows it has, so a cut between two would not show; begin it \
                                    with a row of the kind `file`, or give --rows";

pub(crate) fn needs_count(session: &Session) -> bool {
    !session.genesis.is_development() && session.genesis.protocol >= COUNTS_FROM_PROTOCOL
}

pub(super) struct BulkFile {
    pub path: PathBuf,
    pub journal_path: PathBuf,
    /// Of its bytes.
    pub digest: Digest,
    pub spool: Spool,
    pub premises: Premises,
    pub halves: Halves,
    /// The groups with a date in seconds, which an earlier release has let pass.
    pub unsignable: Vec<Broken>,
    /// That of its `file` row.
    pub reference: Option<Reference>,
    pub is_counted: bool,
    pub opens_accounts: bool,
    pub beginning: Beginning,
    /// The first row that the ledger would take twice, or else the very first.
    pub first: Entry,
}

impl BulkFile {
    pub(super) async fn open(
        path: &Path,
        totals: Totals,
        ignored: &[String],
        session: &Session,
    ) -> Result<(Self, Assets, Option<Journal<Fates>>)> {
        let (mut copy, digest) = spool::private_copy(files::open(path)?, path)?;
        // The journal comes first, so that nobody is told to mend a file whose rows may have been paid.
        let journal_path = journal::of_file(path)?;
        let open = || open_journal(&journal_path, Subject { file: digest, rows: None }, session);
        let begun = tallyrun_sender::has_begun(&journal_path)?.then(open).transpose()?;
        let is_new = begun.is_none();
        let read = async |assets: &Assets| {
            let mut spool = Spool::beside(path)?;
            let mut premises = Premises::default();
            let mut halves = Halves::default();
            copy.rewind()?;
            let reading = Reading { path, assets, totals, ignored, is_new };
            let summary = reading.read(&mut copy, |entry, written| {
                premises.add(entry, written);
                halves.add(entry);
                spool.push(entry)
            })?;
            Ok((spool, premises, halves, summary))
        };
        let (assets, (mut spool, premises, halves, summary)) =
            Assets::naming(session, read).await?;
        let Summary { reference, unsignable, receivers, opens_accounts } = summary;
        let is_counted = reference.is_some() || totals.rows.is_some();
        ensure!(is_counted || !is_new || !needs_count(session), "{} {UNCOUNTED}", path.display());
        receivers.check(session, &assets).await?;
        let beginning = Beginning::of(path, &mut spool)?;
        let repeatable = repeats::repeatable(&mut spool)?.next();
        let first = repeatable.or(spool.entries()?.next()).expect("a file has rows")?;
        let path = path.into();
        let file = Self {
            path,
            journal_path,
            digest,
            spool,
            premises,
            halves,
            unsignable,
            reference,
            is_counted,
            opens_accounts,
            beginning,
            first,
        };
        Ok((file, assets, begun))
    }

    pub(super) fn begin_journal(&self, session: &Session) -> Result<Journal<Fates>> {
        let subject = Subject { file: self.digest, rows: Some(self.beginning.rows.clone()) };
        open_journal(&self.journal_path, subject, session)
    }
}

fn open_journal(path: &Path, subject: Subject, session: &Session) -> Result<Journal<Fates>> {
    let journal = Journal::open(path, session.network.network, subject)?;
    session.also_keep_epochs(journal.keeper())?;
    Ok(journal)
}
