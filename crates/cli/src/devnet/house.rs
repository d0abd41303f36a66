//! The development network's clearing house, which gives every member a line without credit.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{
    AccountId, Appointment, AssetId, Decision, Entry, KeyUse, LineRule, LineTerms, PartyId,
    PriceUpdate, ProvenKey, Quote, Role, SecretKey, Timestamp, Transaction,
    development::{self, ISSUER, MEMBERS, SECURITIES, VENUE},
};

use crate::cover::{into_envelopes, scale::Scale};

/// The first party after the genesis' own.
const HOUSE: PartyId = PartyId(ISSUER.0 + 1);
const NAME: &str = "house";
const WORKING_CASH: u64 = 100_000_000;
const PATIENCE: Duration = Duration::from_secs(60);

/// The house, if this network has one.
pub(super) async fn find(client: &Client) -> Result<Option<PartyId>> {
    let names = client.agreed_names(PATIENCE).await?;
    Ok(names.iter().any(|(id, name)| *id == HOUSE && name.as_str() == NAME).then_some(HOUSE))
}

/// Gives the house's account, unless the network has had its house already.
pub(super) async fn found(client: &Client) -> Result<Option<AccountId>> {
    ensure!(client.committee().record().protocol >= 3, "a house needs protocol version 3");
    let key = development::party_key(HOUSE);
    if find(client).await?.is_none() {
        let parties = client.agreed_names(PATIENCE).await?.len() as u64;
        ensure!(parties == HOUSE.0, "this network has admitted other parties; give another --dir");
        let usage = KeyUse::Admission { role: Role::Member };
        let proven = ProvenKey::new(client.committee().network(), usage, &key);
        let name = NAME.parse().expect("it is a valid name");
        let decision = Decision::AdmitParty { name, role: Role::Member, key: proven }.into();
        send(client, [Transaction::Propose { decision }], &development::governor_key()).await?;
    }
    let terms = client.prices(HOUSE, PATIENCE).await?.prices.terms;
    if terms.requires_lines {
        return Ok(None);
    }

    let good_until = client.now() + 365 * Timestamp::DAY_MS;
    for (quotes, number) in quotes().chunks(PriceUpdate::MAX_ASSETS).zip(terms.number + 1..) {
        let update = PriceUpdate {
            member: HOUSE,
            number,
            good_until,
            quotes: quotes.into(),
            remove: Vec::new(),
        };
        send(client, [Transaction::Prices(update.into())], &key).await?;
    }
    let line = |other| LineTerms { member: HOUSE, other, credit: Some(0), existing: false };
    let lines = (0..MEMBERS).map(|other| Transaction::Line(line(PartyId(other)).into()));
    send(client, lines, &key).await?;
    let appointment = Appointment {
        member: HOUSE,
        venue: VENUE,
        books: true,
        settles: true,
        currency: AssetId::CASH,
    };
    let opening = [
        Transaction::OpenAccount { member: HOUSE },
        Transaction::RequireLines(LineRule { member: HOUSE, on: true }),
        Transaction::GrantMandate { member: HOUSE, venue: VENUE, limits: Box::default() },
        Transaction::Appoint(appointment),
    ];
    let created = send(client, opening, &key).await?;
    let account = AccountId(*created.first().context("the house has got no account")?);
    let from = AccountId(0);
    let cash =
        Transaction::Transfer { from, to: account, asset: AssetId::CASH, quantity: WORKING_CASH };
    send(client, [cash], &development::party_key(development::member_of(from))).await?;
    Ok(Some(account))
}

/// Each security counts for 47.50 to 52.50.
fn quotes() -> Vec<Quote> {
    let cent = Scale::USUAL.cash_price();
    let cash = Quote { asset: AssetId::CASH, bid: cent, ask: cent, pledge_limit: u64::MAX };
    let share = |id| Quote {
        asset: AssetId(id),
        bid: 4_750 * cent,
        ask: 5_250 * cent,
        pledge_limit: 1_000,
    };
    [cash].into_iter().chain((1..=SECURITIES).map(share)).collect()
}

/// Returns the ids that they have created.
async fn send(
    client: &Client,
    transactions: impl IntoIterator<Item = Transaction>,
    key: &SecretKey,
) -> Result<Vec<u64>> {
    let send_one = async |entries: Vec<Entry>| {
        let Verdict::Certified(certified) =
            client.submit(&client.sign(entries, &[key])?, PATIENCE).await
        else {
            bail!("an envelope has no result");
        };
        if let Some(failure) = certified.result.outcomes.iter().find(|outcome| outcome.is_failure())
        {
            bail!("a transaction came to `{failure}`");
        }
        Ok(certified.result.created.clone())
    };
    Ok(try_join_all(into_envelopes(transactions).into_iter().map(send_one)).await?.concat())
}
