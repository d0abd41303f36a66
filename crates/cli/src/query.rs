//! The commands that only ask.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Subcommand;
use futures::future::join_all;
use serde_json::json;
use tallyrun_protocol::{
    AccountId, Digest, Epoch, ValidatorId,
    api::{NextProtocol, Status},
};
use tokio::time::timeout;

use crate::{
    assets::Assets,
    cover, epoch, instructions,
    notices::{self, Awaited},
    obligations,
    output::{Exit, Output, table},
    parties::Party,
    registry,
    report::{AccountReport, EnvelopeReport},
    session::{Connection, Session},
    statement,
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show an account's holdings, proven against the genesis
    Account {
        /// The account's id
        id: AccountId,
        #[command(flatten)]
        connection: Connection,
    },
    /// Find out what became of an envelope
    ///
    /// Anybody can find a result. An expiry is proven only for an envelope that you sent from this
    /// machine, as it takes the envelope itself.
    Result {
        /// The envelope's id, which is printed before it is sent
        id: Digest,
        #[command(flatten)]
        connection: Connection,
    },
    /// Wait for an instruction or an obligation to end, or find out how it did, with proof
    ///
    /// Exits with 0 if it settled, 3 if it ended in another way, and 6 if it has not ended in time. A dated
    /// instruction that matches is followed to the end of its obligation.
    Ending {
        /// The instruction's id, as `instruct` and `instructions` print it, or the obligation's
        id: Digest,
        /// For an obligation: the member whose notice you want, by name or id
        #[arg(long)]
        member: Option<Party>,
        #[command(flatten)]
        connection: Connection,
    },
    Statement(statement::Args),
    Instructions(instructions::list::Args),
    Obligations(obligations::Args),
    Cover(cover::list::Args),
    Notices(notices::Args),
    /// List the assets
    Assets(Connection),
    /// List the parties, with how much of each quota they have used, as one validator says
    Parties(Connection),
    /// List the mandates, with how much of each limit is used today, as one validator says
    Mandates(Connection),
    /// List the governors, and say how many it takes to decide, as one validator says
    Governors(Connection),
    /// List the governors' open motions, as one validator says
    Motions(Connection),
    /// Show the present validators, observers and parameters, proven against the genesis
    Epoch {
        /// Accept only epochs that lead to this checkpoint, which somebody you trust has from this command
        #[arg(long, value_name = "ID")]
        trust: Option<Digest>,
        /// Wait until this epoch has begun
        #[arg(long, default_value = "0", value_name = "EPOCH")]
        wait_for: Epoch,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show what each validator says of itself; fails unless a quorum is healthy
    Status(Connection),
}

pub(crate) async fn run(command: Command, output: Output) -> Result<Exit> {
    match command {
        Command::Account { id, connection } => {
            let session = connection.open()?;
            let report = AccountReport::of(session.account(id).await?);
            output.print(&report, report.text(&Assets::current(&session).await));
        }
        Command::Result { id, connection } => {
            let session = connection.open()?;
            let Session { client, memory, timeout, .. } = &session;
            let report = match memory.recall(id) {
                Some(envelope) => {
                    let verdict = client.lookup(&envelope, *timeout).await;
                    EnvelopeReport::in_full(envelope, verdict, &session).await
                }
                None => EnvelopeReport::of_id(id, client.lookup_id(id, *timeout).await),
            };
            output.print(&report, report.text(&Assets::of_genesis(&session.genesis)));
            return Ok(report.exit());
        }
        Command::Ending { id, member, connection } => {
            let session = connection.open()?;
            let member = Party::id_if_given(member, &session).await?;
            let awaited =
                member.map_or(Awaited::Instruction(id), |member| Awaited::Obligation(id, member));
            return notices::wait(awaited, &session, &Assets::current(&session).await, output)
                .await;
        }
        Command::Statement(args) => statement::run(args, output).await?,
        Command::Instructions(args) => instructions::list::run(args, output).await?,
        Command::Obligations(args) => obligations::run(args, output).await?,
        Command::Cover(args) => cover::list::run(args, output).await?,
        Command::Notices(args) => notices::run(args, output).await?,
        Command::Epoch { trust, wait_for, connection } => {
            epoch::show(&connection, trust, wait_for, output).await?;
        }
        Command::Mandates(connection) => registry::mandates(&connection.open()?, output).await?,
        Command::Assets(connection) => {
            let session = connection.open()?;
            let assets = session.client.assets(session.timeout).await;
            let assets = assets.context("cannot list the assets; see `tallyrun status`")?.assets();
            let mut rows = vec![["ID", "SYMBOL", "DECIMALS", "ISSUER"].map(String::from)];
            rows.extend(assets.iter().enumerate().map(|(id, asset)| {
                let (symbol, decimals, issuer) = (asset.symbol, asset.decimals, asset.issuer);
                [id.to_string(), symbol.to_string(), decimals.to_string(), issuer.to_string()]
            }));
            output.print(&assets, table(&rows));
        }
        Command::Parties(connection) => registry::parties(&connection.open()?, output).await?,
        Command::Governors(connection) => registry::governors(&connection.open()?, output).await?,
        Command::Motions(connection) => registry::motions(&connection.open()?, output).await?,
        Command::Status(connection) => return Ok(status(&connection.open()?, output).await),
    }
    Ok(Exit::Done)
}

/// A line on the protocol, by the validator that has executed most.
fn versions<E>(session: &Session, answers: &[Result<Status, E>]) -> Option<String> {
    let Status { protocol, next_protocol, .. } =
        answers.iter().flatten().max_by_key(|status| status.executed)?;
    let Some(NextProtocol { protocol: next, not_ready, .. }) = next_protocol else {
        return Some(format!("\nprotocol {protocol}"));
    };
    let committee = session.client.committee();
    let name = |id: &ValidatorId| {
        committee.record().seats.get(id.index()).map_or(id.to_string(), |seat| seat.name.clone())
    };
    Some(match Vec::from_iter(not_ready.iter().map(name)).join(", ") {
        names if names.is_empty() => format!("\nprotocol {protocol}; all are ready for {next}"),
        names => format!("\nprotocol {protocol}; not ready for {next}: {names}"),
    })
}

async fn status(session: &Session, output: Output) -> Exit {
    let (client, within) = (&session.client, STATUS_TIMEOUT.min(session.timeout));
    let listings = &session.network.validators;
    let ask = async |place| {
        let status = client.status(place, within).await.map_err(|it| it.to_string())?;
        if status.validator.index() != place {
            let seat = status.validator;
            return Err(format!("validator {seat} answers at this URL; correct network.json"));
        }
        // Who is a validator is for the ledger to say, and not for the network's file.
        timeout(within, client.learn_epochs(place, status.epoch)).await.ok();
        Ok(status)
    };
    let answers = join_all((0..listings.len()).map(ask)).await;
    let committee = client.committee();
    let voting = committee.validators().filter_map(|id| answers.get(id.index())?.as_ref().ok());
    let (healthy, quorum) =
        (voting.filter(|status| status.health.healthy).count(), committee.quorum());

    let header =
        ["VALIDATOR", "API", "SOFTWARE", "VIEW", "COMMITTED", "CERTIFIED", "LAST BLOCK", "HEALTH"];
    let (mut rows, mut validators) = (vec![header.map(String::from)], Vec::new());
    for (id, seat) in committee.record().occupied() {
        let listing = listings.get(id.index());
        let name = listing.map_or(&seat.name, |listed| &listed.name);
        let api = listing.map_or("-".into(), |listed| listed.api.to_string());
        let answer = match answers.get(id.index()) {
            Some(answer) => answer.as_ref().map_err(ToString::to_string),
            None => Err("it is not in network.json; add it there".into()),
        };
        let (status, error) = (answer.as_ref().ok(), answer.as_ref().err());
        validators.push(json!({ "name": name, "api": api, "status": status, "error": error }));
        let role = if committee.is_validator(id) { "" } else { " (observer)" };
        let (name, none) = (format!("{name}{role}"), || "-".to_owned());
        rows.push(match answer {
            Ok(status) => [
                name,
                api,
                status.release.software.clone(),
                status.view.to_string(),
                status.committed.to_string(),
                status.certified.to_string(),
                format!("{:.1} s ago", client.now().since(status.time) as f64 / 1e3),
                status.health.reason.clone().unwrap_or("healthy".into()),
            ],
            Err(failure) => [name, api, none(), none(), none(), none(), none(), failure],
        });
    }
    let record = committee.record();
    for (place, listing) in listings.iter().enumerate().take(record.seats.len()) {
        if !listing.gone && record.occupied().all(|(id, _)| id.index() != place) {
            let name = &listing.name;
            crate::output::note(format!(
                "{name} has left, and counts as down until it has `\"gone\": true` in network.json"
            ));
        }
    }
    let (name, network) = (&session.genesis.name, session.network.network);
    let text = format!(
        "network {name} {network}\n{}\n{healthy} of {} are healthy; it takes {quorum} to commit{}",
        table(&rows),
        committee.size(),
        versions(session, &answers).unwrap_or_default(),
    );
    let value = json!({ "network": network, "healthy": healthy, "quorum": quorum, "validators": validators });
    output.print(&value, text);
    if healthy >= quorum { Exit::Done } else { Exit::Error }
}
