//! Beside the members' load, the venue books nets on a house's lines for one date, and then settles them.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tallyrun_client::{Client, Signer, Verdict};
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Entry, LineRule, LineTerms, PartyId, PriceUpdate, Quote,
    SecretKey, Timestamp, Transaction,
    api::ObligationFilter,
    development::{self, MARKET_ACCOUNTS, MEMBERS, SECURITIES, VENUE},
};
use tallyrun_settler::{Event, Settler};
use tokio::time::{sleep, timeout};

use super::context::Run;

const HOUSE: AccountId = AccountId(0);
const PER_ENVELOPE: u64 = 500;
const LINES_PER_ENVELOPE: usize = 7;
/// Of a share. The house's band reaches this margin to either side.
const PRICE: u64 = 100;
const MARGIN: u64 = 5;
const PATIENCE: Duration = Duration::from_secs(60);
/// After their date.
const SETTLED_WITHIN: Duration = Duration::from_secs(120);

pub(super) fn house() -> PartyId {
    development::member_of(HOUSE)
}

/// A scenario's `load.clearing`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Clearing {
    /// In each, one account buys one security from the house.
    pub nets: u64,
    /// The second of the load. They are booked in the first three quarters of that time.
    pub due_at: f64,
}

impl Clearing {
    pub(crate) fn accounts(self) -> u64 {
        MARKET_ACCOUNTS + self.nets.div_ceil(SECURITIES)
    }

    /// It has a runtime of its own, since a member would be late while the settler planned on theirs.
    #[tokio::main(flavor = "multi_thread", worker_threads = 2)]
    pub(crate) async fn conduct(self, run: Arc<Run>) -> Result<()> {
        let client =
            Client::new(run.verifier.clone(), run.config_of(VENUE, run.plan.home_of(VENUE)))?;
        let due_us = (self.due_at * 1e6) as u64;
        self.give_lines(&client).await?;
        self.book(&run, &client, due_us).await?;
        let keys = vec![Arc::new(development::party_key(VENUE)) as Arc<dyn Signer>];
        let envelopes = Settler::DEFAULT_ENVELOPES;
        let trusted = vec![house()];
        let settler =
            Settler { client: client.clone(), keys, trusted, envelopes, timeout: PATIENCE };
        let none_is_left = async || {
            let left = client.obligations(ObligationFilter::default(), PATIENCE).await;
            left.is_ok_and(|left| left.list.is_empty())
        };
        let all_settled = async {
            run.clock.reach(due_us).await;
            let polling = async {
                while !none_is_left().await {
                    sleep(Duration::from_millis(500)).await;
                }
            };
            timeout(SETTLED_WITHIN, polling).await
        };
        let mut first_result_us = None;
        let on_event = |event| {
            if matches!(event, Event::Round(_)) {
                first_result_us.get_or_insert(run.clock.now_us());
            }
        };
        tokio::select! {
            failed = settler.run(on_event) => match failed? {},
            in_time = all_settled => in_time.with_context(|| format!("nets are left {SETTLED_WITHIN:?} after their date"))?,
        }
        let after_the_date = |time_us: u64| time_us.saturating_sub(due_us) as f64 / 1e6;
        let first = after_the_date(first_result_us.unwrap_or(due_us));
        let last = after_the_date(run.clock.now_us());
        eprintln!("{} nets settled between {first:.1} and {last:.1} s after their date", self.nets);
        Ok(())
    }

    /// Each member's credit is just what the purchases of the busiest take.
    async fn give_lines(self, client: &Client) -> Result<()> {
        let member = house();
        let credit = Some((self.nets.div_ceil(SECURITIES * MEMBERS) * SECURITIES * MARGIN).into());
        let others = (0..MEMBERS).map(PartyId).filter(|&other| other != member);
        let line =
            |other| Transaction::Line(LineTerms { member, other, credit, existing: false }.into());
        let lines = Vec::from_iter(others.map(line));
        let quote = |asset, bid, ask| Quote { asset: AssetId(asset), bid, ask, pledge_limit: 0 };
        let shares = (1..=SECURITIES).map(|asset| quote(asset, PRICE - MARGIN, PRICE + MARGIN));
        let quotes = Vec::from_iter([quote(0, 1, 1)].into_iter().chain(shares));
        let (good_until, key) = (client.now() + Timestamp::DAY_MS, development::party_key(member));
        let posting = async {
            for (quotes, number) in quotes.chunks(PriceUpdate::MAX_ASSETS).zip(1..) {
                let update = PriceUpdate {
                    member,
                    number,
                    good_until,
                    quotes: quotes.into(),
                    remove: Vec::new(),
                };
                send(client, [Transaction::Prices(update.into())].into_iter(), &key).await?;
            }
            Ok(())
        };
        let rule = [Transaction::RequireLines(LineRule { member, on: true })];
        let parts = lines.chunks(LINES_PER_ENVELOPE).chain([&rule[..]]);
        let giving = try_join_all(parts.map(|part| send(client, part.iter().cloned(), &key)));
        tokio::try_join!(posting, giving).map(drop)
    }

    /// Through all validators in turn.
    async fn book(self, run: &Run, client: &Client, due_us: u64) -> Result<()> {
        let (settle_at, key) = (run.clock.start() + due_us / 1_000, development::party_key(VENUE));
        let clients = Vec::from_iter((0..run.urls.len()).map(|nth| client.elsewhere(nth)));
        let firsts = (0..self.nets).step_by(PER_ENVELOPE as usize);
        let sending = firsts.zip(clients.iter().cycle()).map(async |(first, client)| {
            run.clock.reach(due_us * 3 / 4 * first / self.nets).await;
            let nets = first..self.nets.min(first + PER_ENVELOPE);
            send(client, nets.map(|nth| purchase(nth, settle_at)), &key).await
        });
        try_join_all(sending).await.map(drop)
    }
}

/// In one envelope, of which nothing may fail.
async fn send(
    client: &Client,
    transactions: impl Iterator<Item = Transaction>,
    key: &SecretKey,
) -> Result<()> {
    let envelope = client.sign(transactions.map(Entry::new).collect(), &[key])?;
    match client.submit(&envelope, PATIENCE).await {
        Verdict::Certified(certified) => {
            let failure = certified.result.outcomes.iter().find(|outcome| outcome.is_failure());
            ensure!(failure.is_none(), "a transaction of the clearing came to {failure:?}");
            Ok(())
        }
        other => bail!("an envelope of the clearing came to {other:?}"),
    }
}

fn purchase(nth: u64, settle_at: Timestamp) -> Transaction {
    let (to, asset) =
        (AccountId(MARKET_ACCOUNTS + nth / SECURITIES), AssetId(1 + nth % SECURITIES));
    let currency = AssetId::CASH;
    Transaction::Book(
        Booking { from: HOUSE, to, asset, quantity: 1, currency, cash: PRICE, settle_at }.into(),
    )
}
