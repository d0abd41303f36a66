//! A creditor's commands: lines, prices and the close-out. Each may take several envelopes.

mod close_out;
mod line;
pub(crate) mod list;
pub(crate) mod pledge;
mod price_file;
mod prices;
pub(crate) mod scale;
pub(crate) mod words;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use tallyrun_protocol::{Entry, Envelope, Line, PartyId, PriceList, PublicKey, Transaction};

use crate::{
    assets::Assets,
    draft::Draft,
    key,
    output::{self, Exit, Output},
    send::send,
    session::{Connection, Session},
    signers::Signers,
};

/// Leaves an envelope some for its signatures.
const MOST_WORK: u64 = Envelope::MAX_WORK - (8 << 10);

#[derive(Subcommand)]
pub(crate) enum Command {
    Line(line::Args),
    Prices(prices::Args),
    CloseOut(close_out::Args),
}

pub(crate) async fn run(command: Command, output: Output) -> Result<Exit> {
    match command {
        Command::Line(args) => line::run(args, output).await,
        Command::Prices(args) => prices::run(args, output).await,
        Command::CloseOut(args) => close_out::run(args, output).await,
    }
}

#[derive(clap::Args)]
struct Sending {
    #[command(flatten)]
    signers: Signers,
    /// Somebody else who must sign, by public key; repeat it for several
    #[arg(long = "cosigner", requires = "draft", value_name = "PUBLIC_KEY")]
    #[arg(help_heading = "Signing")]
    cosigners: Vec<PublicKey>,
    /// Write the envelope to this file for `tallyrun sign`, instead of sending it
    #[arg(long, value_name = "FILE", help_heading = "Signing")]
    draft: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Sending {
    fn open(&self) -> Result<Session> {
        self.connection.open_for(&self.signers)
    }

    /// One after another, as long as all has succeeded. None does harm if the command is run again.
    async fn send(
        &self,
        envelopes: Vec<Vec<Entry>>,
        session: &Session,
        assets: &Assets,
        output: Output,
    ) -> Result<Exit> {
        let all = envelopes.concat();
        all.iter().try_for_each(|entry| entry.transaction.check())?;
        let keys = self.signers.keys_for(&all, session, assets).await?;
        let signers = key::as_signers(&keys);
        let count = envelopes.len();
        if let Some(path) = &self.draft {
            ensure!(
                count == 1,
                "this takes {count} envelopes, and a draft holds one; do less at a time"
            );
            let envelope = session.client.sign_with(all, &signers).await?;
            let mut draft = Draft::new(envelope.content().clone(), &self.cosigners);
            draft.sign(&keys)?;
            return draft.create(path, session, output);
        }
        for (sent, entries) in envelopes.into_iter().enumerate() {
            let exit = match session.client.sign_with(entries, &signers).await {
                Ok(envelope) => send(envelope, session, assets, output).await,
                Err(error) if sent == 0 => return Err(error.into()),
                // An error would say that nothing was sent.
                Err(error) => {
                    output.error(&error.into());
                    Exit::NotSettled
                }
            };
            if exit != Exit::Done {
                if count > 1 {
                    output::note(format!(
                        "{sent} of {count} envelopes are done; run this again to finish"
                    ));
                }
                return Ok(exit);
            }
        }
        Ok(Exit::Done)
    }
}

/// In as few as they fit, and in their order.
pub(crate) fn into_envelopes(
    transactions: impl IntoIterator<Item = Transaction>,
) -> Vec<Vec<Entry>> {
    let mut envelopes = Vec::<Vec<Entry>>::new();
    let mut work = 0;
    for entry in transactions.into_iter().map(Entry::new) {
        work += entry.most_work();
        match envelopes.last_mut().filter(|_| work <= MOST_WORK) {
            Some(last) => last.push(entry),
            None => {
                work = entry.most_work();
                envelopes.push(vec![entry]);
            }
        }
    }
    envelopes
}

/// By what the client has last read.
pub(crate) fn has_lines(session: &Session) -> bool {
    session.client.committee().record().protocol >= 3
}

/// Reads the present state first, since the governors may just have raised the version.
async fn require_lines(session: &Session) -> Result<()> {
    let present = session.client.present_height(session.timeout).await;
    present.context("cannot read the ledger; see `tallyrun status`")?;
    ensure!(
        has_lines(session),
        "lines and prices need protocol version 3, and this network has an earlier one; see `tallyrun status`"
    );
    Ok(())
}

/// They are proven.
async fn prices_of(member: PartyId, session: &Session) -> Result<PriceList> {
    let read = session.client.prices(member, session.timeout).await;
    Ok(read.context("cannot read the prices; see `tallyrun status`")?.prices)
}

/// On one validator's word.
pub(crate) async fn lines_of(member: Option<PartyId>, session: &Session) -> Result<Vec<Line>> {
    if !has_lines(session) {
        return Ok(Vec::new());
    }
    let read = session.client.lines(member, session.timeout).await;
    Ok(read.context("cannot list the lines; see `tallyrun status`")?.list)
}
