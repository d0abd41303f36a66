//! A file of one linked group that several parties must sign, such as a repo or a close-out, becomes a draft.

use std::{io::Seek, path::Path};

use anyhow::{Result, ensure};

use super::{Args, journal, rows::Reading};
use crate::{
    assets::Assets,
    draft::Draft,
    files, key,
    output::{Exit, Output},
    premises::Premises,
};

pub(super) async fn draft(args: &Args, path: &Path, output: Output) -> Result<Exit> {
    let name = args.file.display();
    ensure!(!args.file.is_dir(), "a draft is made of a CSV file, and {name} is a folder");
    let session = args.connection.open_for(&args.signers)?;
    let mut file = files::open(&args.file)?;
    ensure!(
        !tallyrun_sender::has_begun(&journal::of_file(&args.file)?)?,
        "{name} has been submitted, so a draft of it could pay twice. Ask with --status, and if its rows \
         have failed, put them into a new file"
    );
    let read = async |assets: &Assets| {
        let reading = Reading {
            path: &args.file,
            assets,
            totals: args.totals,
            ignored: &args.ignore,
            is_new: true,
        };
        let mut entries = Vec::new();
        let mut premises = Premises::default();
        let mut groups = 0;
        file.rewind()?;
        let summary = reading.read(&mut file, |entry, written| {
            if groups == 0 {
                entries.push(entry.clone());
                premises.add(entry, written);
            }
            groups += usize::from(!entry.linked);
            Ok(())
        })?;
        // The file gets no journal, so a row that needs no cosigner could be paid again by submitting it.
        ensure!(
            groups == 1,
            "a draft holds one linked group; in {name}, link each row but the last"
        );
        Ok((entries, premises, summary.receivers))
    };
    let (assets, (entries, premises, receivers)) = Assets::naming(&session, read).await?;
    receivers.check(&session, &assets).await?;
    premises.check(entries.iter().cloned().map(Ok), &session, &assets).await?;
    let keys = args.signers.keys_for(&entries, &session, &assets).await?;
    let envelope = session.client.sign_with(entries, &key::as_signers(&keys)).await?;
    let mut draft = Draft::new(envelope.content().clone(), &args.cosigners);
    draft.sign(&keys)?;
    draft.create(path, &session, output)
}
