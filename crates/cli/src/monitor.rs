//! `tallyrun monitor`: a party's standing on the ledger, as metrics.

use std::{convert::Infallible, sync::atomic::AtomicU64, time::Duration};

use anyhow::{Context, Result, ensure};
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use tallyrun_protocol::{
    AccountId, Line, PartyId, Quotas, Role, Timestamp,
    api::{ListedObligation, ObligationFilter, PartyStatus},
};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

use crate::{
    output::{self, Exit},
    parties::Party,
    service::{Listen, Service},
    session::{Connection, Session},
};

/// Serve metrics of parties' quotas, fails and cover, for alerts that come before a refusal does
///
/// It reads the lists of one validator, which are unverified, and signs nothing but passes. deploy/alerts.yml
/// has the alerts.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tallyrun monitor --party alder --listen 127.0.0.1:8652 --reader alder.key"
)]
pub(crate) struct Args {
    /// A party to watch, by name or id; repeat it for several
    #[arg(long, required = true, value_name = "PARTY")]
    party: Vec<Party>,
    /// How long to rest between two readings, at most 20s
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = humantime::parse_duration)]
    every: Duration,
    #[command(flatten)]
    listen: Listen,
    #[command(flatten)]
    connection: Connection,
}

type Labels = Vec<(&'static str, String)>;
type Series = Family<Labels, Gauge<f64, AtomicU64>>;

/// The name and the help of each series, in the order of [`Figure`].
const SERIES: [(&str, &str); 8] = [
    ("party_quota", "Each of the party's quotas"),
    ("party_quota_used", "How much of it is used"),
    ("party_suspended", "1 if the governors have suspended it"),
    ("party_fails", "Its obligations that are due and have not settled"),
    ("party_oldest_fail_seconds", "How long ago the first of those fell due"),
    ("party_cover", "The cover of each line that it gives or is given, in the unit of the prices"),
    ("party_collateral", "That line's credit and pledges, in the same unit"),
    ("party_prices_left_seconds", "How long the prices of that line's creditor stay current"),
];

#[derive(Clone, Copy)]
enum Figure {
    Quota,
    QuotaUsed,
    Suspended,
    Fails,
    OldestFail,
    Cover,
    Collateral,
    PricesLeft,
}

type Reading = Vec<(Figure, Labels, f64)>;

pub(crate) async fn run(args: Args) -> Result<Exit> {
    ensure!(args.listen.listen.is_some(), "give the address to serve the metrics at: --listen");
    ensure!(args.every <= Duration::from_secs(20), "--every can be at most 20s");
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        failed = watch(args) => match failed? {},
        _ = tokio::signal::ctrl_c() => {}
        _ = terminate.recv() => {}
    }
    Ok(Exit::Done)
}

async fn watch(args: Args) -> Result<Infallible> {
    let session = args.connection.open()?;
    let service = Service::start(&args.listen, &session.client).await?;
    let series = SERIES.map(|(name, help)| service.metric::<Series>(name, help));
    let mut parties = Vec::new();
    for party in &args.party {
        parties.push(party.id(&session).await?);
    }
    let mut shown = Reading::new();
    loop {
        match read(&parties, &session, &service).await {
            Ok(reading) => {
                for (figure, labels, value) in &reading {
                    series[*figure as usize].get_or_create(labels).set(*value);
                }
                let has = |figure: Figure, labels: &Labels| {
                    reading.iter().any(|new| new.0 as usize == figure as usize && new.1 == *labels)
                };
                for (figure, labels, _) in shown.iter().filter(|old| !has(old.0, &old.1)) {
                    series[*figure as usize].remove(labels);
                }
                shown = reading;
            }
            Err(error) => {
                let reason = format!("{error:#}");
                output::note(format!("waiting: {reason}"));
                service.waiting(&reason);
            }
        }
        sleep(args.every).await;
    }
}

async fn read(parties: &[PartyId], session: &Session, service: &Service) -> Result<Reading> {
    let Session { client, timeout, .. } = session;
    let block = *session.account(AccountId::NONE).await?.proof.checkpoint();
    let all = client.list::<Vec<PartyStatus>>("/v1/parties", *timeout).await?.list;
    let protocol = client.committee().record().protocol;
    let mut reading = Reading::new();
    for &id in parties {
        let party = all.get(id.0 as usize).with_context(|| format!("there is no party {id}"))?;
        let labels = vec![("party", party.name.to_string())];
        for (figure, quotas) in [(Figure::Quota, party.quotas), (Figure::QuotaUsed, party.used)] {
            for (quota, value) in by_name(quotas) {
                reading.push((figure, with(&labels, "quota", quota), value as f64));
            }
        }
        reading.push((Figure::Suspended, labels.clone(), party.suspended.into()));
        if party.role == Role::Member && protocol >= 2 {
            let (count, since) = fails(id, session).await?;
            let age_ms = since.map_or(0, |since| block.time.since(since));
            reading.push((Figure::Fails, labels.clone(), count as f64));
            reading.push((Figure::OldestFail, labels.clone(), age_ms as f64 / 1e3));
        }
        if party.role == Role::Member && protocol >= 3 {
            let name = |id: PartyId| {
                all.get(id.0 as usize).map_or(id.to_string(), |it| it.name.to_string())
            };
            let mut lines = client.lines(Some(id), *timeout).await?.list;
            lines.retain(|line| line.credit.is_some());
            for of_creditor in lines.chunk_by(|one, next| one.creditor == next.creditor) {
                let creditor = of_creditor[0].creditor;
                let labels = with(&labels, "creditor", &name(creditor));
                let until = client.prices(creditor, *timeout).await?.prices.terms.good_until;
                let left_ms = until.0 as f64 - block.time.0 as f64;
                reading.push((Figure::PricesLeft, labels.clone(), left_ms / 1e3));
                for &Line { debtor, credit, pledged, cover, .. } in of_creditor {
                    let labels = with(&labels, "debtor", &name(debtor));
                    let collateral = credit.unwrap_or(0) as f64 + approximately(pledged)?;
                    reading.push((Figure::Cover, labels.clone(), approximately(cover)?));
                    reading.push((Figure::Collateral, labels, collateral));
                }
            }
        }
    }
    service.reached(block.height, block.time);
    Ok(reading)
}

/// How many there are, and when the first fell due.
async fn fails(member: PartyId, session: &Session) -> Result<(usize, Option<Timestamp>)> {
    let filter = ObligationFilter { member: Some(member), due: Some(true), ..Default::default() };
    let (mut count, mut since) = (0, None);
    let take = |page: Vec<ListedObligation>| {
        count += page.len();
        since = page.iter().filter_map(|listed| listed.obligation.due_since).chain(since).min();
    };
    session.client.page_through_obligations(filter, |_| false, take, session.timeout).await?;
    Ok((count, since))
}

fn by_name(quotas: Quotas) -> [(&'static str, u64); 5] {
    let Quotas { accounts, holdings, assets, instructions, work_per_day } = quotas;
    [
        ("accounts", accounts),
        ("holdings", holdings),
        ("assets", assets),
        ("instructions", instructions),
        ("work_per_day", work_per_day),
    ]
}

fn with(labels: &Labels, name: &'static str, value: &str) -> Labels {
    labels.iter().cloned().chain([(name, value.to_owned())]).collect()
}

fn approximately(worth: tallyrun_protocol::Worth) -> Result<f64> {
    Ok(worth.to_string().parse()?)
}
