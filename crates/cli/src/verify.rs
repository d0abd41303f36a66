//! Checks a saved answer against the genesis, without a network.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyrun_client::Verdict;
use tallyrun_node::genesis_file;
use tallyrun_protocol::{
    CertifiedAccount, CertifiedNotice, CertifiedResult, Committee, Digest, Envelope, Epochs,
    ExpiryStatement, Genesis, ProofError,
};

use crate::{
    assets::Assets,
    epoch, files,
    instructions::EndingReport,
    memory::Memory,
    network::NetworkArg,
    output::{Exit, Output},
    report::{AccountReport, EnvelopeReport},
};

/// Check a saved result, ending, expiry or read offline, against the genesis
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun transfer 1 USD --from 100 --to 101 --json > receipt.json
  tallyrun verify receipt.json")]
pub(crate) struct Args {
    /// What a command printed with --json, or what the API answered
    file: PathBuf,
    /// The genesis, in place of the one that --network names
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// What `tallyrun epoch --json` printed, for a proof of an epoch that your commands have not seen
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArg,
}

#[derive(Deserialize)]
struct SavedEnvelope {
    envelope: Option<Envelope>,
    certified: Option<Box<CertifiedResult>>,
    expired: Option<Vec<ExpiryStatement>>,
}

pub(crate) fn run(args: Args, output: Output) -> Result<Exit> {
    let genesis = match &args.genesis {
        Some(path) => genesis_file::read(path)?,
        None => args.network.read()?.1,
    };
    genesis_file::check(&genesis)?;
    let (epochs, assets) = (epochs(&genesis, &args)?, Assets::of_genesis(&genesis));
    let saved: Value = files::read_json(&args.file, "JSON")?;
    let (proven, text) = match saved.get("state") {
        Some(_) => account(&saved, &epochs)
            .and_then(|report| Ok((agreed(&saved, &report)?, report.text(&assets)))),
        None if saved.get("notice").is_some() => ending(&saved, &epochs)
            .and_then(|report| Ok((agreed(&saved, &report)?, report.text(&assets)))),
        None => envelope(&saved, &epochs)
            .and_then(|report| Ok((agreed(&saved, &report)?, report.text(&assets)))),
    }
    .with_context(|| format!("{} does not verify", args.file.display()))?;
    let network = genesis.network();
    output.print(
        &json!({ "verified": true, "network": network, "proven": proven }),
        format!("verified against network {} {network}\n{text}", genesis.name),
    );
    Ok(Exit::Done)
}

fn epochs(genesis: &Genesis, args: &Args) -> Result<Epochs> {
    let mut epochs = Epochs::new(Committee::new(genesis)?.into());
    let given = args
        .epochs
        .as_ref()
        .map(|path| files::read_json::<epoch::Report>(path, "a list of epochs"));
    let remembered = Memory { network: genesis.network() }.epochs();
    for change in
        remembered.into_iter().chain(given.transpose()?.into_iter().flat_map(|it| it.proofs))
    {
        let epoch = change.next.epoch;
        epochs.extend(change).with_context(|| format!("the proof of epoch {epoch} is false"))?;
    }
    Ok(epochs)
}

fn account(saved: &Value, epochs: &Epochs) -> Result<AccountReport> {
    let certified = CertifiedAccount::deserialize(saved)?;
    certified.verify_inclusion()?;
    epochs.verify(&certified.proof.certificate)?;
    Ok(AccountReport::of(certified))
}

fn ending(saved: &Value, epochs: &Epochs) -> Result<EndingReport> {
    let certified = CertifiedNotice::deserialize(saved)?;
    certified.verify_inclusion()?;
    epochs.verify(&certified.proof.certificate)?;
    let id = saved.get("id").map(Digest::deserialize).transpose()?;
    Ok(EndingReport::of(id, certified).ok_or(ProofError::WrongSubject)?)
}

fn envelope(saved: &Value, epochs: &Epochs) -> Result<EnvelopeReport> {
    let SavedEnvelope { envelope, certified, expired } = SavedEnvelope::deserialize(saved)?;
    match (certified, expired) {
        (Some(certified), _) => {
            certified.verify_inclusion()?;
            epochs.verify(&certified.proof.certificate)?;
            let epoch = certified.proof.certificate.checkpoint.epoch;
            let (id, verdict) = (certified.result.envelope, Verdict::Certified(certified));
            let Some(envelope) = envelope else { return Ok(EnvelopeReport::of_id(id, verdict)) };
            ensure!(envelope.id() == id, ProofError::WrongSubject);
            epochs.could_have_ordered(epoch, envelope.content().expiry)?;
            Ok(EnvelopeReport::of(envelope, verdict))
        }
        (None, Some(statements)) => {
            // Validators attest to whatever expiry they are asked about, even of a settled envelope.
            let envelope = envelope
                .context("an expiry is proven only beside its envelope; ask for that too")?;
            epochs.verify_expired(&statements)?;
            let subject = (statements[0].envelope, statements[0].expiry);
            ensure!(
                subject == (envelope.id(), envelope.content().expiry),
                ProofError::WrongSubject
            );
            Ok(EnvelopeReport::of(envelope, Verdict::Expired(statements)))
        }
        (None, None) => bail!("it holds no proof of a result, an expiry or an account"),
    }
}

/// The report as JSON, if the file claims nothing else: a reader may well look only at the summary.
fn agreed(saved: &Value, report: &impl Serialize) -> Result<Value> {
    let proven = serde_json::to_value(report)?;
    for (field, claim) in saved.as_object().into_iter().flatten() {
        ensure!(proven.get(field) == Some(claim), "the proof does not bear out its `{field}`");
    }
    Ok(proven)
}
