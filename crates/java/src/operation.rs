//! What takes time, and so runs as a task whose result is an event.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::FutureExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tallyrun_client::{Client, Listed, Signer};
use tallyrun_protocol::{
    AccountId, Digest, Entry, Instruction, KeyUse, PartyId, ProvenKey, api::Whose,
};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Mutex,
    task::AbortHandle,
};

use crate::{
    error::Error,
    events,
    feed::Feed,
    hex_text::Hex,
    objects::{self, Id},
    signer::JavaSigner,
    views,
};

/// The process is somebody else's, and a client's work is light.
const MOST_THREADS: usize = 4;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores.min(MOST_THREADS)).thread_name("tallyrun").enable_all();
    builder.build().expect("threads can be started")
});

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Operation {
    Sign { entries: Vec<Entry>, signers: Vec<JavaSigner> },
    Prove { signer: JavaSigner, usage: KeyUse },
    Trust { checkpoint: Digest },
    Submit { envelope: Hex },
    Lookup { envelope: Hex },
    LookupId { id: Digest },
    Account { id: AccountId },
    Assets {},
    Ending { instruction: Instruction },
    Instructions { member: PartyId, whose: Whose },
    Item { follower: Id, nth: u64 },
}

/// Releasing it cancels the operation.
struct Running(AbortHandle);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Operation {
    pub(crate) fn start(self, id: Id, client: Arc<Client>, within: Duration) {
        let task = RUNTIME.spawn(async move {
            let result = AssertUnwindSafe(self.run(&client, within)).catch_unwind().await;
            let panicked = |_| Err(Error::Internal("the native library panicked".into()));
            events::send(id, &result.unwrap_or_else(panicked));
        });
        objects::keep(id, Running(task.abort_handle()));
    }

    async fn run(self, client: &Client, within: Duration) -> Result<Value, Error> {
        Ok(match self {
            Self::Sign { entries, signers } => {
                let signers = Vec::from_iter(signers.iter().map(|signer| signer as &dyn Signer));
                views::envelope(&client.sign_with(entries, &signers).await?)
            }
            Self::Prove { signer, usage } => {
                let (network, key) = (client.committee().network(), signer.public());
                let proof = signer.sign(usage.digest(network, key)).await?;
                let proven = ProvenKey { key, proof };
                if !proven.holds(network, usage) {
                    return Err(tallyrun_client::SignError::BadSignature(key).into());
                }
                json!(proven)
            }
            Self::Trust { checkpoint } => {
                let trusted = client.trust(checkpoint, within).await;
                json!(trusted.map_err(|error| Error::Deadline(error.to_string()))?)
            }
            Self::Submit { envelope } => {
                let envelope = envelope.envelope()?;
                views::verdict(client.submit(&envelope, within).await, Some(&envelope))
            }
            Self::Lookup { envelope } => {
                let envelope = envelope.envelope()?;
                views::verdict(client.lookup(&envelope, within).await, Some(&envelope))
            }
            Self::LookupId { id } => views::verdict(client.lookup_id(id, within).await, None),
            Self::Account { id } => views::account(&client.account(id, within).await?),
            Self::Assets {} => json!(client.assets(within).await?.assets()),
            Self::Ending { instruction } => {
                let certified = client.ending(&instruction, within).await?;
                let mut endings = certified.notice.endings.iter();
                let ending = endings.find(|ending| ending.instruction == instruction);
                let ending = ending.expect("the client has checked that");
                let time = certified.proof.checkpoint().time;
                views::ending(ending, certified.height(), time)
            }
            Self::Instructions { member, whose } => {
                let Listed { height, list } = client.instructions(member, whose, within).await?;
                json!({ "height": height, "list": list })
            }
            Self::Item { follower, nth } => {
                objects::get::<Mutex<Feed>>(follower)?.lock().await.item(nth, within).await?
            }
        })
    }
}
