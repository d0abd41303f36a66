//! `tallyrun epoch`.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Epoch, EpochChange, EpochRecord, Height};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    govern,
    output::{Output, table},
    session::Connection,
};

/// Every validator is asked, since one that lags or lies may keep quiet about the latest epochs.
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
    let session = connection.open()?;
    let client = &session.client;
    let ask = |place| timeout(PATIENCE, client.learn_epochs(place, Epoch(u64::MAX)));
    let deadline = Instant::now() + session.timeout;
    loop {
        let answers = join_all((0..session.network.validators.len()).map(ask)).await;
        // That no epoch follows is a validator's own word, so it takes an honest one among them. A list
        // that is out of date may not have as many as the latest epoch would ask for.
        let needed = 1 + client.committee().max_faulty().min(answers.len().saturating_sub(1) / 3);
        let answered = answers.iter().filter(|answer| matches!(answer, Ok(Ok(())))).count();
        let failure = answers.into_iter().flatten().find_map(Result::err);
        let example = failure.map(|failure| format!(" (one: {failure})")).unwrap_or_default();
        if answered >= needed && client.committee().epoch() >= wanted {
            break;
        }
        let has_time = Instant::now() < deadline;
        ensure!(
            has_time || answered >= needed,
            "{answered} validators showed their epochs, and it takes {needed}{example}; see `tallyrun status`"
        );
        ensure!(has_time, "epoch {wanted} has not begun; see `tallyrun motions`");
        sleep(PAUSE).await;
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
