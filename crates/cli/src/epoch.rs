//! `tallyrun epoch`.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Epoch, EpochChange, EpochRecord, Height};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    govern,
    output::{Output, table},
    session::Connection,
    signers::Signers,
};

/// While it waits for an epoch every validator is asked, since one that lags or lies may keep quiet about it.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    #[serde(flatten)]
    record: EpochRecord,
    /// The last height of the epoch before, and its checkpoint.
    after_height: Option<Height>,
    checkpoint: Option<Digest>,
    /// All since the genesis, for `tallyrun verify --epochs`.
    pub proofs: Vec<Arc<EpochChange>>,
}

pub(crate) async fn show(
    connection: &Connection,
    trust: Option<Digest>,
    wanted: Epoch,
    output: Output,
) -> Result<()> {
    if let Some(checkpoint) = trust {
        connection.trust(checkpoint).await?;
    }
    let session = connection.open_unconfirmed(&Signers::default())?;
    let client = &session.client;
    let deadline = Instant::now() + session.timeout;
    if let Some(checkpoint) = trust {
        // It is remembered by now, and this spares it the addresses' consent.
        client.trust(checkpoint, session.timeout).await?;
    }
    let confirmed = client.ask_around(session.timeout).await;
    confirmed.context("cannot find out which epoch is the latest; see `tallyrun status`")?;
    let ask = |place| timeout(PATIENCE, client.learn_epochs(place, wanted));
    while client.committee().epoch() < wanted {
        ensure!(Instant::now() < deadline, "epoch {wanted} has not begun; see `tallyrun motions`");
        sleep(PAUSE).await;
        join_all(client.places().into_iter().map(ask)).await;
    }

    let epochs = client.verifier().epochs();
    let last = epochs.latest_checkpoint();
    let report = Report {
        record: epochs.latest().record().clone(),
        after_height: last.map(|it| it.height),
        checkpoint: last.map(|it| it.id()),
        proofs: epochs.changes().to_vec(),
    };
    let EpochRecord { epoch, protocol, parameters, seats, clock_ahead_ms } = &report.record;
    let start = last.map_or("the genesis".into(), |it| {
        format!("height {}, whose checkpoint is {}", it.height, it.id())
    });
    let mut rows = vec![["ID", "NAME", "STATUS", "KEY", "ADDRESS"].map(String::from)];
    rows.extend(seats.iter().enumerate().map(|(id, seat)| {
        let address = seat.address.clone().unwrap_or("as at the genesis".into());
        let status = format!("{:?}", seat.status).to_lowercase();
        [id.to_string(), seat.name.clone(), status, seat.identity_key.to_string(), address]
    }));
    let (parameters, table) = (govern::describe_parameters(parameters), table(&rows));
    let clock = match clock_ahead_ms {
        0 => String::new(),
        ms => format!("block time is kept {} s ahead of true time\n", *ms as f64 / 1e3),
    };
    let text =
        format!("epoch {epoch}, after {start}\nprotocol {protocol}, {parameters}\n{clock}{table}");
    output.print(&report, text);
    Ok(())
}
