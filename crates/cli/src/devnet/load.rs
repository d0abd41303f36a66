//! Traffic to look at. Measuring is the business of `tallyrun-lab`.

use std::{sync::Arc, time::Duration};

use rand::random_range;
use tallyrun_client::Client;
use tallyrun_protocol::{
    AccountId, AssetId, Entry, PartyId, Transaction,
    development::{self, MARKET_ACCOUNTS, MEMBERS, VENUE},
};
use tokio::{
    sync::Semaphore,
    time::{MissedTickBehavior, interval},
};

const TICKS_PER_SECOND: u64 = 40;
const ENVELOPE_ENTRIES: u64 = 100;
const MAX_IN_FLIGHT: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(10);

/// Sends `rate` transactions a second for ever. `clients` has one for each validator.
pub(crate) async fn generate(clients: Vec<Client>, accounts: u64, rate: u32) {
    let keys = Vec::from_iter((0..=VENUE.0).map(|party| development::party_key(PartyId(party))));
    let in_flight = Arc::new(Semaphore::new(MAX_IN_FLIGHT));
    let mut ticks = interval(Duration::from_secs(1) / TICKS_PER_SECOND as u32);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut sent = 0;
    for tick in 1.. {
        ticks.tick().await;
        let due = tick * u64::from(rate) / TICKS_PER_SECOND;
        while sent < due {
            let references = sent..due.min(sent + ENVELOPE_ENTRIES);
            sent = references.end;
            let Ok(permit) = in_flight.clone().try_acquire_owned() else { continue };
            let member = random_range(0..MEMBERS.min(accounts));
            let entry =
                |number: u64| Entry::new(draw(member, accounts)).with_reference(number.into());
            let client = clients[member as usize % clients.len()].clone();
            let signers = [&keys[member as usize], &keys[VENUE.0 as usize]];
            let envelope = client.sign(references.map(entry).collect(), &signers);
            let envelope = envelope.expect("what is drawn is well formed");
            tokio::spawn(async move {
                client.submit(&envelope, PATIENCE).await;
                drop(permit);
            });
        }
    }
}

/// Accounts buy their own security from the market as often as they sell it, so few run dry.
fn draw(member: u64, accounts: u64) -> Transaction {
    let own = AccountId(member + MEMBERS * random_range(0..(accounts - member).div_ceil(MEMBERS)));
    let other_below = |bound| {
        let drawn = random_range(0..bound);
        AccountId(if drawn == own.0 { (drawn + 1) % bound } else { drawn })
    };
    let (market, asset) =
        (other_below(MARKET_ACCOUNTS.min(accounts)), development::security_of(own));
    let quantity = random_range(1..=5);
    let cash = quantity * random_range(5_000..5_500);
    match random_range(0..3) {
        0 => Transaction::Trade { from: own, to: market, asset, quantity, cash },
        1 => Transaction::Trade { from: market, to: own, asset, quantity, cash },
        _ => {
            let to = other_below(accounts);
            Transaction::Transfer { from: own, to, asset: AssetId::CASH, quantity: cash }
        }
    }
}
