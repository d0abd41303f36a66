//! `tallyrun settler`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use serde_json::json;
use tallyrun_client::{Client, Signer};
use tallyrun_protocol::{PartyId, SecretKey, api::ObligationFilter, development};
use tallyrun_settler::{Event, Round, Settler};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    output::{self, Exit, Output},
    parties::Party,
    service::{Listen, Service},
    session::Connection,
    signers::Signers,
};

/// Settle obligations as they fall due and are funded, in rings and in parts, until Ctrl-C
///
/// It acts for the members whose keys it has, and for those that have appointed a venue whose key it has. It
/// keeps no file, may be killed at any time, and can run beside other settlers.
///
/// It plans freely for two members if each has the other's line, or is trusted. Otherwise all their due nets
/// settle whole and at once, or none does.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun upkeep grant-mandate --member birch --venue house-settler --cash-per-day 0 --units-per-day 0 --key birch.key
  tallyrun upkeep appoint --member birch --venue house-settler --settles --key birch.key
  tallyrun settler --trust house --key house-settler.key")]
pub(crate) struct Args {
    /// The most envelopes that it has on their way. It has fewer while results come late
    #[arg(long, default_value_t = Settler::DEFAULT_ENVELOPES as u16, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    envelopes: u16,
    /// A member, such as the house, whose gains may be paid before its losses although no line binds it; repeat it for several
    #[arg(long, value_name = "MEMBER")]
    trust: Vec<Party>,
    #[command(flatten)]
    signers: Signers,
    #[command(flatten)]
    listen: Listen,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<Exit> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        failed = settle(args, output) => match failed? {},
        _ = tokio::signal::ctrl_c() => {}
        _ = terminate.recv() => {}
    }
    Ok(Exit::Done)
}

async fn settle(mut args: Args, output: Output) -> Result<Infallible> {
    let mut session = args.connection.open_for(&args.signers)?;
    let metrics = Metrics::new(Service::start(&args.listen, &session.client).await?);
    let report = |event| {
        metrics.note(&event);
        report(event, output);
    };
    let mut keys = args.signers.given(&session.genesis)?;
    if keys.is_empty() {
        ensure!(session.genesis.is_development(), "give the key to sign with: --key FILE");
        keys.push(Arc::new(development_key().into()));
    }
    ensure!(keys.len() <= Settler::MAX_KEYS, "give at most {} keys", Settler::MAX_KEYS);
    let mut trusted = Vec::new();
    for member in &args.trust {
        trusted.push(member.id(&session).await?);
    }
    let mut settler = Settler {
        trusted,
        client: session.client.clone(),
        keys: keys.into_iter().map(|key| key as Arc<dyn Signer>).collect(),
        envelopes: args.envelopes.into(),
        timeout: session.timeout,
    };
    loop {
        let Err(error) = settler.run(&report).await;
        ensure!(error.is_forbidden(), error);
        report(Event::Waiting(error.to_string()));
        tokio::time::sleep(Duration::from_secs(1)).await;
        // Without `--reader` the first key reads, and it may have been replaced.
        if !args.signers.keys.is_empty() {
            args.signers.keys.rotate_left(1);
        }
        session = args.connection.open_for(&args.signers)?;
        settler.client = session.client.clone();
    }
}

/// It begins with the first obligation, so that a devnet without any is not followed block by block. It
/// trusts the network's house.
pub(crate) async fn run_for_a_devnet(
    client: Client,
    house: impl AsyncFn() -> Result<Option<PartyId>>,
) {
    let timeout = Duration::from_secs(30);
    let is_needed = async || {
        let listed = client.obligations(ObligationFilter::default(), timeout).await;
        listed.is_ok_and(|listed| !listed.list.is_empty())
    };
    while !is_needed().await {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let trusted = loop {
        match house().await {
            Ok(house) => break Vec::from_iter(house),
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    };
    let keys = vec![Arc::new(development_key()) as Arc<dyn Signer>];
    let settler = Settler { client, keys, trusted, envelopes: Settler::DEFAULT_ENVELOPES, timeout };
    let Err(error) = settler.run(drop).await;
    output::note(format!("the settler has stopped: {error}"));
}

fn development_key() -> SecretKey {
    development::party_key(development::VENUE)
}

struct Metrics {
    service: Arc<Service>,
    members: Gauge,
    due: Gauge,
    settled_legs: Counter,
    refused_legs: Counter,
    warnings: Counter,
}

impl Metrics {
    fn new(service: Arc<Service>) -> Self {
        Self {
            members: service
                .metric("settler_members", "The members that it could act for when it began"),
            due: service.metric("settler_due", "Obligations that are due, whoever may settle them"),
            settled_legs: service.metric("settler_settled_legs", "Legs that it has settled"),
            refused_legs: service
                .metric("settler_refused_legs", "Legs that the ledger has refused"),
            warnings: service
                .metric("settler_warnings", "Times that it has logged leaving something out"),
            service,
        }
    }

    fn note(&self, event: &Event) {
        match *event {
            Event::Started { members } => drop(self.members.set(members as i64)),
            Event::Followed { height, time, due } => {
                self.due.set(due as i64);
                self.service.reached(height, time);
            }
            Event::Round(Round { settled_legs, refused_legs, .. }) => {
                self.settled_legs.inc_by(settled_legs as u64);
                self.refused_legs.inc_by(refused_legs as u64);
            }
            Event::Waiting(ref reason) => self.service.waiting(reason),
            Event::Warning(_) => drop(self.warnings.inc()),
        }
    }
}

fn report(event: Event, output: Output) {
    match event {
        Event::Followed { .. } => {}
        Event::Started { members: 0 } => {
            output::note(
                "warning: no member has appointed this key yet; see `tallyrun upkeep appoint`",
            );
        }
        Event::Started { members } => output::note(format!("settling for {members} members")),
        Event::Waiting(reason) => output::note(format!("waiting: {reason}")),
        Event::Warning(text) => output::note(format!("warning: {text}")),
        Event::Round(Round { settled_legs, refused_legs, refusal, due }) => {
            let refused = refusal.map(|outcome| format!(", {refused_legs} refused ({outcome})"));
            let text = format!(
                "{settled_legs} legs settled{}; {due} obligations are due",
                refused.unwrap_or_default()
            );
            let value = json!({ "settled_legs": settled_legs, "refused_legs": refused_legs, "refusal": refusal, "due": due });
            output.print(&value, text);
        }
    }
}
