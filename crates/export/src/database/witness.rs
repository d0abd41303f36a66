//! A reader's second session, which shows whether its server still answers.
//!
//! A new login shows nothing behind a pooler, which answers that itself. Nor does a new query, which may wait for a
//! session or reach another server. A transaction that is already open does neither.

use std::sync::{Arc, OnceLock};

use tokio::task::JoinSet;
use tokio_postgres::Client;

use super::Server;

pub(crate) struct Witness {
    session: Arc<OnceLock<Client>>,
    /// Dropping it ends the task.
    _opening: JoinSet<Option<()>>,
}

impl Witness {
    /// Nothing waits for it, since a pool may have no second session. It counts only on the server with this `identity`.
    pub(crate) fn call(server: &Server, identity: Option<String>) -> Self {
        let session = Arc::new(OnceLock::new());
        let (server, place) = (server.clone(), session.clone());
        let mut opening = JoinSet::new();
        opening.spawn(async move {
            let (client, found) = server.connect().await.ok()?.into_snapshot().await.ok()?;
            if found != identity {
                return client.batch_execute("COMMIT").await.ok();
            }
            place.set(client).ok()
        });
        Self { session, _opening: opening }
    }

    pub(crate) fn session(&self) -> Option<&Client> {
        self.session.get().filter(|client| !client.is_closed())
    }
}
