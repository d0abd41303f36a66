//! `tallyrun recover`: makes a journal whole with the turns that it lacks. It signs nothing.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::OptionFuture;
use serde_json::json;
use tallyrun_export::DatabaseUrl;
use tallyrun_protocol::{Certified, Digest, Entry, PublicKey, SeriesName, Timestamp};
use tallyrun_sender::{Archive, Book, Journal, Missing, Outbox, Sender, SeriesId, Stop};

use super::{
    exported::Exported,
    fates::{self, Fates},
    file::BulkFile,
    folder,
    naming::{self, Search},
    payer::Payer,
    totals::Totals,
};
use crate::{
    assets::Assets,
    files, instructions,
    output::{Exit, Output},
    parties::Party,
    session::{Connection, Session},
    signers::Signers,
};

/// Rebuild a lost or old journal from the turns that the ledger has run; it sends nothing
///
/// The turns are checked against the proven head of their series. Look at who signed them and when, and then
/// run `submit` or your program again.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun recover day.csv --party birch
  tallyrun recover inbox --party birch --postgres postgresql://localhost/mine")]
pub(crate) struct Args {
    /// The CSV file, the folder of ISO 20022 messages, or an outbox's folder
    path: PathBuf,
    /// Whose series it is, if the journal is lost [default: that of --key]
    #[arg(long, value_name = "PARTY")]
    party: Option<Party>,
    /// The series of a folder or an outbox, if the journal is lost [default for a folder: iso]
    #[arg(long, value_name = "NAME")]
    series: Option<SeriesName>,
    /// Which of several earlier files that begin like this one it is
    #[arg(long, value_name = "N", conflicts_with = "series")]
    number: Option<u64>,
    /// Your export, for turns that validators have pruned
    #[arg(long, alias = "export", value_name = "URL")]
    postgres: Option<DatabaseUrl>,
    /// A column of your own, which is to be skipped; repeat it for several
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
    #[command(flatten)]
    totals: Totals,
    #[command(flatten)]
    signers: Signers,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<Exit> {
    match recover(&args, output).await {
        Err(error) if matches!(error.downcast_ref(), Some(Stop::NotKnown(_))) => {
            output.error(&error);
            Ok(Exit::NotKnown)
        }
        ended => ended.map(|()| Exit::Done),
    }
}

async fn recover(args: &Args, output: Output) -> Result<()> {
    let session = &args.connection.open_for(&args.signers)?;
    let no_keys = Vec::new();
    let export = args.postgres.as_ref().map(|url| Exported::open(url, session));
    let export = OptionFuture::from(export).await.transpose()?;
    let archive = export.as_ref().map(|export| export as &dyn Archive);
    let sender =
        &Sender::new(session.client.clone(), &no_keys, session.timeout).with_archive(archive);
    ensure!(
        sender.has_turns().await?,
        "this network's protocol has no turns, so it cannot rebuild a journal"
    );
    session.client.present_height(session.timeout).await.map_err(Stop::from)?;
    if !args.path.is_dir() {
        return recover_file(args, sender, session, output).await;
    }
    let naming = folder::Naming { party: args.party, series: args.series };
    if let Some(mut journal) = naming.for_recovery(&args.path, &args.signers, session).await? {
        return append(sender.missing(&journal).await?, &mut journal, session, output);
    }
    let mut journal = Outbox::journal(&args.path, session.network.network)?;
    if let (Some(party), Some(name)) = (args.party, args.series) {
        journal.join(SeriesId { party: party.id(session).await?, name })?;
    }
    let missing = sender.missing(&journal).await?;
    append(missing, &mut journal, session, output)
}

async fn recover_file(
    args: &Args,
    sender: &Sender<'_>,
    session: &Session,
    output: Output,
) -> Result<()> {
    ensure!(args.series.is_none(), "--series is for a folder, and {} is none", args.path.display());
    let (mut file, assets, begun) =
        BulkFile::open(&args.path, args.totals, &args.ignore, session).await?;
    let is_plain = |journal: &Journal<_>| journal.series().is_none() && journal.sent.has_signed();
    ensure!(
        !begun.as_ref().is_some_and(is_plain),
        "this file was begun without turns, so the ledger cannot tell what its journal lacks"
    );
    let series = match begun.as_ref().filter(|journal| journal.sent.turns() > 0) {
        Some(journal) => journal.series().expect("it has turns").clone(),
        None => find_series(args, (&file, &assets), begun.as_ref(), sender, session).await?,
    };
    let is_new = begun.is_none();
    let mut journal = begun.map_or_else(|| file.begin_journal(session), Ok)?;
    journal.join(series)?;
    let checked = async {
        let mut missing = sender.missing(&journal).await?;
        check_rows(&mut missing, &mut file, &journal.book)?;
        anyhow::Ok(missing)
    };
    match checked.await {
        Ok(missing) => append(missing, &mut journal, session, output),
        // An empty journal would bind the name to a file that may be the wrong one.
        Err(error) if is_new => files::remove(&file.journal_path).and(Err(error)),
        Err(error) => Err(error),
    }
}

async fn find_series(
    args: &Args,
    (file, assets): (&BulkFile, &Assets),
    journal: Option<&Journal<Fates>>,
    sender: &Sender<'_>,
    session: &Session,
) -> Result<SeriesId> {
    let payer = Payer { signers: &args.signers, session, assets, envelopes_at_once: 1 };
    let party = match args.party {
        Some(party) => party.id(session).await?,
        None => naming::party(file, journal, &payer).await.context("give --party")?,
    };
    let Search { series, is_own, mut earlier } =
        naming::search(file, (party, false), journal, sender).await?;
    let all = naming::stories(&earlier);
    earlier.retain(|earlier| args.number.is_none_or(|number| number == earlier.number));
    match &earlier[..] {
        [only] => Ok(only.series.clone()),
        [] if all.is_empty() && (is_own || journal.and_then(Journal::series) == Some(&series)) => {
            Ok(series)
        }
        [] if all.is_empty() => bail!("party {party} has sent no file like this one in turns"),
        _ => bail!("say with --number which of these files it is: {all}"),
    }
}

/// A note can say anything, so each entry must be the very row that it is said to be.
fn check_rows(missing: &mut Missing, file: &mut BulkFile, fates: &Fates) -> Result<()> {
    let hash = |entry: &Entry| Digest::of("bulk-row", entry).0.first_chunk::<16>().copied();
    let links = file.halves.all_links();
    let mut rows = Vec::new();
    for (row, entry) in file.spool.entries()?.enumerate() {
        let mut entry = entry?;
        entry.linked |= links.contains(&row);
        rows.push(hash(&entry));
    }
    let mut next = fates.next;
    let mut reached = fates.reached();
    for turn in missing.turns() {
        let (batch, result) = turn?;
        for (row, entry) in fates::rows_of(&batch, next).into_iter().zip(batch.entries()) {
            ensure!(
                row <= reached && rows.get(row) == Some(&hash(entry)),
                "the turn at height {} has sent a row {} that this file lacks, so it was of another file or a \
                 longer one. Recover that one, and put only rows that it lacks into a new file",
                result.height(),
                row.saturating_add(1)
            );
            next = row + 1;
            reached = reached.max(next);
        }
    }
    Ok(())
}

/// The turns of one payer.
struct Signed {
    turns: usize,
    entries: usize,
    first: Timestamp,
    last: Timestamp,
}

fn append(
    mut missing: Missing,
    journal: &mut Journal<impl Book>,
    session: &Session,
    output: Output,
) -> Result<()> {
    session.also_keep_epochs(journal.keeper())?;
    let mut by_key = BTreeMap::<PublicKey, Signed>::new();
    for turn in missing.turns() {
        let (batch, result) = turn?;
        let time = result.proof().checkpoint().time;
        for &key in batch.envelope().iter().flat_map(|envelope| &envelope.content().signers) {
            let signed = by_key.entry(key).or_insert(Signed {
                turns: 0,
                entries: 0,
                first: time,
                last: time,
            });
            signed.turns += 1;
            signed.entries += batch.entries().len();
            signed.last = time;
        }
    }
    let restored = missing.restored();
    let before = journal.sent.turns();
    journal.append(missing)?;
    let turns = journal.sent.turns() - before;
    if turns > 0 {
        journal.unsent.iter().chain(&journal.failed).try_for_each(|results| results.remove())?;
    }

    let series = journal.series().expect("it was recovered");
    let mut text = format!("recovered {turns} turns and {restored} lost results of {series}");
    let mut signers = Vec::new();
    for (key, Signed { turns, entries, first, last }) in by_key {
        let (from, to) = (instructions::show_time(first), instructions::show_time(last));
        text +=
            &format!("\n{key} signed {turns} of them, with {entries} entries, from {from} to {to}");
        signers.push(
            json!({ "key": key, "turns": turns, "entries": entries, "first": first, "last": last }),
        );
    }
    output.print(
        &json!({ "series": series, "turns": turns, "restored": restored, "signers": signers }),
        text,
    );
    Ok(())
}
