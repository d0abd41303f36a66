//! Floods a development network with envelopes of one transfer each, from 100 clients in one
//! process, and reports what that came to.
//!
//! `crowd DEVNET_DIR ENVELOPES_PER_SECOND SECONDS`

use std::{
    env,
    error::Error,
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use serde_json::Value;
use tallyrun_client::{Client, Config, Verdict, Verifier};
use tallyrun_protocol::{
    AccountId, AssetId, Entry, Envelope, PartyId, Transaction,
    development::{MEMBERS, party_key},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

const WITHIN: Duration = Duration::from_secs(40);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, dir, rate, seconds] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: crowd DEVNET_DIR ENVELOPES_PER_SECOND SECONDS".into());
    };
    let (rate, seconds): (u32, u32) = (rate.parse()?, seconds.parse()?);
    let read = |name| fs::read(Path::new(dir).join(name));
    let verifier = Verifier::new(&serde_json::from_slice(&read("genesis.json")?)?)?;
    let network: Value = serde_json::from_slice(&read("network.json")?)?;
    let validators = network["validators"].as_array().into_iter().flatten();
    let config = Config::new(validators.filter_map(|validator| validator["api"].as_str()));

    let (each, mut signing) = (rate * seconds / MEMBERS as u32, JoinSet::new());
    for member in 0..MEMBERS {
        let home = member as usize % config.urls.len();
        let client = Client::new(verifier.clone(), Config { home, ..config.clone() })?;
        signing.spawn_blocking(move || (sign(&client, member, each), client));
    }
    let (members, mut sending) = (signing.join_all().await, JoinSet::new());
    let (start, open, most) = (Instant::now(), Arc::new(AtomicUsize::new(0)), Arc::default());
    println!("sending");
    for (envelopes, client) in members {
        let (open, most) = (open.clone(), Arc::clone(&most));
        sending.spawn(async move {
            let (mut submissions, mut waits) = (JoinSet::new(), Vec::new());
            for (envelope, number) in envelopes.into_iter().zip(0..) {
                let due = start + Duration::from_secs(seconds.into()) * number / each;
                sleep_until(due).await;
                AtomicUsize::fetch_max(&most, open.fetch_add(1, Relaxed) + 1, Relaxed);
                let (client, open) = (client.clone(), open.clone());
                submissions.spawn(async move {
                    let verdict = client.submit(&envelope, WITHIN).await;
                    open.fetch_sub(1, Relaxed);
                    matches!(verdict, Verdict::Certified(_)).then(|| due.elapsed())
                });
                waits.extend(std::iter::from_fn(|| submissions.try_join_next()?.ok()).flatten());
            }
            waits.extend(submissions.join_all().await.into_iter().flatten());
            waits
        });
    }
    let mut waits = sending.join_all().await.concat();
    waits.sort();
    let at = |percent| waits.get(waits.len() * percent / 100).copied().unwrap_or_default();
    println!(
        "{} of {} certified in {:.1?}; p50 {:.2?}, p99 {:.2?}; {} at once",
        waits.len(),
        rate * seconds,
        start.elapsed(),
        at(50),
        at(99),
        most.load(Relaxed)
    );
    Ok(())
}

fn sign(client: &Client, member: u64, count: u32) -> Vec<Envelope> {
    let (from, to, key) = (AccountId(member), AccountId(member + 1), party_key(PartyId(member)));
    let transaction = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 1 };
    let entry = Entry::new(transaction);
    (0..count)
        .map(|_| client.sign(vec![entry.clone()], &[&key]).expect("it is well formed"))
        .collect()
}
