//! Sends the pings that the policy asks for, while any envelope is on its way.

use std::{sync::Arc, time::Duration};

use tokio::{task::AbortHandle, time::sleep};

use crate::{Client, policy::TICK_MS};

/// Shared by all of a client's couriers. It stops when the last of them drops it.
pub(crate) struct Watcher(AbortHandle);

impl Watcher {
    pub(crate) fn of(client: &Client) -> Arc<Self> {
        let mut current = client.0.watcher.lock();
        current.upgrade().unwrap_or_else(|| {
            let watcher = Arc::new(Self(tokio::spawn(watch(client.clone())).abort_handle()));
            *current = Arc::downgrade(&watcher);
            watcher
        })
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn watch(client: Client) {
    loop {
        sleep(Duration::from_millis(TICK_MS)).await;
        let tick = client.0.directory.lock().tick(client.0.ms());
        if tick.lead_fell_silent {
            tracing::info!("a validator has fallen silent, so its envelopes go to others too");
        }
        if tick.lead_fell_silent || tick.lead_was_passed {
            client.0.news_of_a_lead.notify_waiters();
        }
        // The policy waits for the outcome of each ping, so those outlive the watcher.
        for validator in tick.pings {
            tokio::spawn(ping(client.clone(), validator));
        }
    }
}

async fn ping(Client(shared): Client, validator: usize) {
    let sent_ms = shared.ms();
    let on_progress = |age: Duration| {
        shared.directory.lock().uploading(validator, age.as_millis() as u64, shared.ms());
    };
    let was_answered = shared.links[validator].ping(on_progress).await.is_ok();
    let mut directory = shared.directory.lock();
    let now_ms = shared.ms();
    directory.pinged(validator, was_answered, now_ms);
    // A survey is made once, in a busy moment, and adds its spread. Each millisecond of that delays a verdict by four.
    if was_answered && validator == shared.config.home {
        directory.measure(validator, now_ms - sent_ms);
    }
}
