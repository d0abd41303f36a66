//! A host's outbox: the sending engine's if it has a series, and otherwise [a file for each name](EnvelopeFiles).

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use serde::Deserialize;
use serde_json::json;
use tallyrun_client::{Client, SignError, Signer, Verdict};
use tallyrun_protocol::{Checkpoint, Digest, Entry, PublicKey, Signature};
use tallyrun_sender::{Options, OutboxError, Receipt, SeriesId, Signers, Stop};
use tokio::time::timeout;

use crate::{
    Form, Host,
    batcher::Patience,
    envelope_files::EnvelopeFiles,
    error::{Error, Kind},
    form::Answer,
    hex_text::Hex,
    objects::Id,
    operation::LEAST_SIGNING_TIME,
    signer::{HostSigner, Lent},
    views,
};

pub(crate) struct Outbox {
    engine: Option<tallyrun_sender::Outbox>,
    files: EnvelopeFiles,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Opening {
    id: Id,
    folder: PathBuf,
    series: Option<SeriesId>,
    signers: Vec<Lent>,
    /// Its [memory file](crate::memory_file), if it is to sign without a series.
    #[serde(default)]
    memory: Id,
    #[serde(default)]
    patience: Patience,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Call {
    outbox: Id,
    key: String,
    /// Where the envelope is that was signed for this key without a series.
    file: Option<PathBuf>,
    #[serde(default)]
    entries: Vec<Entry>,
    /// The same in canonical bytes.
    encoded: Option<Hex>,
    #[serde(default)]
    signers: Vec<Lent>,
    /// Under this number the host can ask for the proof, which many calls share. It must release that.
    proof: Option<Id>,
}

impl Opening {
    pub(crate) async fn open(
        self,
        host: &Arc<Host>,
        client: &Client,
        within: Duration,
    ) -> Result<(), Error> {
        let Self { id, folder, series, signers, memory, patience } = self;
        let engine = match series {
            Some(series) => {
                let (signers, patience) = (bounded(signers, host), patience.into());
                let options = Options { series, signers, timeout: within, patience };
                Some(tallyrun_sender::Outbox::open(&folder, client.clone(), options).await?)
            }
            None if folder.join(tallyrun_sender::Outbox::JOURNAL).exists() => {
                let text =
                    format!("{} has sent turns, so open it with its series", folder.display());
                return Err(Error::invalid(text));
            }
            None => None,
        };
        host.objects.keep(id, Outbox { engine, files: EnvelopeFiles::new(memory) });
        Ok(())
    }
}

impl Outbox {
    /// It has let go of the folder when this returns.
    pub(crate) fn close(&self) {
        self.files.close();
        if let Some(engine) = &self.engine {
            futures::executor::block_on(engine.close());
        }
    }
}

impl Call {
    /// It is queued before this returns, so calls keep their order.
    pub(crate) fn start(
        self,
        host: Arc<Host>,
        client: Arc<Client>,
        within: Duration,
    ) -> Result<BoxFuture<'static, Result<Answer, Error>>, Error> {
        let Self { outbox, key, file, entries, encoded, signers, proof } = self;
        let outbox = host.objects.get::<Outbox>(outbox)?;
        let entries = encoded.map_or(Ok(entries), |encoded| encoded.decode())?;
        let file = file.filter(|file| outbox.engine.is_none() || may_exist(file));
        let Some(file) = file else {
            let engine =
                outbox.engine.as_ref().ok_or(Error::invalid("it needs a series or a file"))?;
            return Ok(in_turn(engine, &key, entries, signers, proof, host, within).boxed());
        };
        Ok(async move {
            let Outbox { engine, files } = &*outbox;
            let _name = files.reserve(&file).await;
            if let Some((verdict, envelope)) = files.saved(&file, &entries, &client, within).await?
            {
                return Ok(views::verdict(verdict, Some(&envelope)).into());
            }
            if let Some(engine) = engine {
                // Its expiry may be beyond proof by the next call.
                files.remove(file).await?;
                return in_turn(engine, &key, entries, signers, proof, host, within).await;
            }
            let signers = Vec::from_iter(signers.into_iter().map(|signer| signer.by(&host)));
            let signers = Vec::from_iter(signers.iter().map(|signer| signer as &dyn Signer));
            let envelope = files.sign_and_save(file, entries, &signers, &client, within).await?;
            Ok(views::verdict(client.submit(&envelope, within).await, Some(&envelope)).into())
        }
        .boxed())
    }
}

/// A key can be too long for the name of a file, and was then never sent without a series.
fn may_exist(file: &Path) -> bool {
    file.try_exists().unwrap_or_else(|error| error.kind() != ErrorKind::InvalidFilename)
}

fn in_turn(
    engine: &tallyrun_sender::Outbox,
    key: &str,
    entries: Vec<Entry>,
    signers: Vec<Lent>,
    proof: Option<Id>,
    host: Arc<Host>,
    within: Duration,
) -> impl Future<Output = Result<Answer, Error>> + use<> {
    let (sent, engine) = (engine.send(key, entries, bounded(signers, &host)), engine.clone());
    async move {
        let Ok(receipt) = timeout(within, sent).await else {
            let unknown = Verdict::Unknown { refusal: None, last_failure: engine.trouble() };
            return Ok(views::verdict(unknown, None).into());
        };
        let Receipt { outcomes, created, swept, offset, certified, is_repeat } = receipt?;
        let Checkpoint { height, time, .. } = *certified.proof.checkpoint();
        let mut view = json!({
            "envelope": certified.result.envelope, "height": height, "time": time,
            "first_index": certified.result.first_index as usize + offset,
            "outcomes": outcomes, "created": created,
            "swept": Vec::from_iter(swept.iter().map(u64::to_string)),
        });
        if host.form == Form::Canonical {
            view["is_repeat"] = json!(is_repeat);
        }
        if let Some(id) = proof {
            host.objects.keep(id, certified);
        }
        Ok(json!({ "certified": view }).into())
    }
}

/// All later turns wait for a signature, so one that never comes must fail.
struct Bounded(HostSigner);

fn bounded(signers: Vec<Lent>, host: &Arc<Host>) -> Signers {
    signers.into_iter().map(|signer| Arc::new(Bounded(signer.by(host))) as _).collect()
}

impl Signer for Bounded {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        let late =
            || SignError::Signer(format!("it has not answered in {LEAST_SIGNING_TIME:?}").into());
        timeout(LEAST_SIGNING_TIME, self.0.sign(digest))
            .map(move |signed| signed.map_err(|_| late())?)
            .boxed()
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        Kind::Stopped.because(format!("{stop:#}"))
    }
}

impl From<OutboxError> for Error {
    fn from(error: OutboxError) -> Self {
        match error {
            OutboxError::Invalid(_) | OutboxError::KeyInUse => Self::invalid(error),
            OutboxError::TurnedBack(_) => Kind::TurnedBack.because(error),
            OutboxError::Closed => Kind::Closed.because(error),
            OutboxError::ResultLost | OutboxError::Interrupted(_) => Kind::Stopped.because(error),
        }
    }
}
