//! `tallyrun iso`: ISO 20022 messages from a member's export. Those that come in are for `submit`.

pub(crate) mod names;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use tallyrun_export::DatabaseUrl;
use tallyrun_iso20022::outgoing::{Outbox, Period, Source};
use tallyrun_protocol::{AccountId, Height, Timestamp};

use crate::{
    assets::Assets,
    dates,
    output::{Exit, Output},
    parties::Party,
    session::Connection,
};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Write what is new since the last run: statuses (sese.024), confirmations (sese.025), and answers to cancellations (sese.027)
    ///
    /// Each appears once, also if the command is killed or you take files out of the folder.
    Advices {
        /// Go on although the export begins at a snapshot of this height, and cannot tell all that came before
        #[arg(long, value_name = "HEIGHT")]
        from_opening: Option<Height>,
        #[command(flatten)]
        target: Target,
    },
    /// Write each account's securities (semt.002) and their postings (semt.017)
    Statements {
        /// Only for this account of the ledger; repeat it for several
        #[arg(long)]
        account: Vec<AccountId>,
        /// The first day or time of the postings [default: the start of the last day, UTC]
        #[arg(long, value_name = "TIME", value_parser = dates::beginning)]
        from: Option<Timestamp>,
        /// The last day or time [default: as far as the export has got]
        #[arg(long, value_name = "TIME", value_parser = dates::deadline)]
        until: Option<Timestamp>,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
pub(crate) struct Target {
    /// Your own name or id
    #[arg(long)]
    member: Party,
    /// The database that `tallyrun export` keeps
    #[arg(long, env = "TALLYRUN_POSTGRES", hide_env_values = true, value_name = "URL")]
    postgres: DatabaseUrl,
    /// The folder to write to
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// What your messages call parties, accounts and securities, as for `submit`
    #[arg(long, value_name = "CSV")]
    names: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(command: Command, output: Output) -> Result<Exit> {
    let (Command::Advices { target, .. } | Command::Statements { target, .. }) = &command;
    let session = target.connection.open()?;
    let resolve = async |assets: &Assets| {
        Ok((assets.party(target.member)?, names::read(target.names.as_deref(), assets)?))
    };
    let (assets, (member, names)) = Assets::naming(&session, resolve).await?;
    let database = target.postgres.database()?;
    // First, since the wait for another writer would leave this one's reading behind it.
    let outbox = Outbox::open(&target.out)?;
    let export = database.read(&session.client, Some(member), session.timeout).await?;
    let source = Source {
        member,
        export: &export,
        names: &names,
        settlement_time_ms: assets.settlement_time_ms,
        client: &session.client,
        timeout: session.timeout,
    };
    let counts = match command {
        Command::Advices { from_opening, .. } => source.advise(outbox, from_opening).await?,
        Command::Statements { ref account, from, until, .. } => {
            source.state(account, Period { from, until }, outbox).await?
        }
    };
    let height = export.end.height;
    export.close().await;
    let mut tally = Vec::from_iter(counts.iter().map(|(kind, count)| format!("{count} {kind}")));
    tally.extend(tally.is_empty().then(|| "nothing".into()));
    output.print(
        &json!({ "height": height, "messages": counts }),
        format!("wrote {}, as of height {height}", tally.join(", ")),
    );
    Ok(Exit::Done)
}
