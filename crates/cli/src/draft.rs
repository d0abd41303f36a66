//! An envelope that goes from one signer's machine to the next.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyrun_client::now;
use tallyrun_protocol::{Content, Envelope, PublicKey, SecretKey, Signature};

use crate::{
    assets::Assets,
    files,
    output::{Exit, Output},
    report::describe,
    send::send,
    session::Connection,
    signers::Signers,
};

/// Sign a draft, and send it once everybody has
///
/// Without --key, shows what an unfinished draft would do. A finished one is sent, and can be sent
/// any number of times: it settles once.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun trade 10 ACME --from 0 --to 1 --cash 523 --key seller.key \\
      --cosigner BUYERS_PUBLIC_KEY --draft trade.json
  tallyrun sign trade.json                    # read it
  tallyrun sign trade.json --key buyer.key    # sign and send it")]
pub struct Args {
    /// A file written with --draft
    draft: PathBuf,
    #[command(flatten)]
    signers: Signers,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize, Deserialize)]
pub struct Draft {
    content: Content,
    signatures: Vec<Option<Signature>>,
}

pub async fn run(args: Args, output: Output) -> Result<Exit> {
    let mut draft: Draft = files::read_json(&args.draft, "a draft")?;
    let session = args.connection.open()?;
    ensure!(draft.content.network == session.network.network, "the draft is for another network");
    let assets = Assets::current(&session).await;
    for entry in &draft.content.entries {
        eprintln!("{}", describe(&entry.transaction, &assets));
    }
    if !draft.missing().is_empty() {
        ensure!(now() < draft.content.expiry, "the draft has expired unsigned; ask for a new one");
        draft.sign(&args.signers.given(&session.genesis)?)?;
    }
    if !draft.missing().is_empty() {
        return draft.save(&args.draft, output);
    }
    files::write_json(&args.draft, &draft)?;
    let envelope = Envelope::new(draft.content, draft.signatures.into_iter().flatten().collect())?;
    Ok(send(envelope, &session, &assets, output).await)
}

impl Draft {
    pub fn new(mut content: Content, cosigners: &[PublicKey]) -> Self {
        content.signers.extend(cosigners);
        Self { signatures: vec![None; content.signers.len()], content }
    }

    pub fn sign(&mut self, keys: &[SecretKey]) -> Result<()> {
        let id = self.content.id();
        for key in keys {
            let mut places = self.content.signers.iter().zip(&mut self.signatures);
            let Some((_, signature)) = places.find(|(signer, _)| **signer == key.public()) else {
                anyhow::bail!("the draft does not name {} as a signer", key.public());
            };
            *signature = Some(key.sign(&id));
        }
        Ok(())
    }

    pub fn save(&self, path: &Path, output: Output) -> Result<Exit> {
        files::write_json(path, self)?;
        let (id, expiry, missing) = (self.content.id(), self.content.expiry, self.missing());
        let waiting = missing.iter().map(|signer| format!("\n  waiting for {signer}"));
        let text = format!(
            "draft {id}: run `tallyrun sign {}` within {} s{}",
            path.display(),
            expiry.since(now()) / 1_000,
            String::from_iter(waiting)
        );
        output.print(&json!({ "id": id, "expiry": expiry, "missing": missing }), text);
        Ok(Exit::Done)
    }

    fn missing(&self) -> Vec<PublicKey> {
        let places = self.content.signers.iter().zip(&self.signatures);
        places.filter(|(_, signature)| signature.is_none()).map(|(signer, _)| *signer).collect()
    }
}
