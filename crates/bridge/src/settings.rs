//! How a host describes the client that it wants.

use std::{path::PathBuf, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::json;
use tallyrun_client::{Client, Config, Failure, Observation, Observer, Signer, Verifier};
use tallyrun_protocol::{Genesis, Height, codec};

use crate::{Form, Host, error::Error, hex_text::Hex, objects::Id, signer::Lent};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Settings {
    genesis: String,
    urls: Vec<String>,
    #[serde(default)]
    gone: Vec<usize>,
    home: usize,
    lifetime_ms: Option<u64>,
    patience_ms: Option<u64>,
    max_age_ms: Option<u64>,
    min_height: Option<Height>,
    authorities: Option<PathBuf>,
    #[serde(default)]
    authority_certificates: Vec<Hex>,
    reader: Option<Lent>,
    memory: Option<Hex>,
    /// The listener that hears of each false answer.
    forgeries: Id,
}

impl Settings {
    pub(crate) fn client(self, host: &Arc<Host>) -> Result<Client, Error> {
        let defaults = Config::new(self.urls);
        let certificates = self.authority_certificates.into_iter();
        let config = Config {
            gone: self.gone,
            home: self.home,
            lifetime: self.lifetime_ms.map_or(defaults.lifetime, Duration::from_millis),
            patience: self.patience_ms.map(Duration::from_millis),
            max_age: self.max_age_ms.map_or(defaults.max_age, Duration::from_millis),
            min_height: self.min_height.unwrap_or(defaults.min_height),
            authorities: self.authorities,
            authority_certificates: certificates.map(|Hex(bytes)| bytes).collect(),
            reader: self.reader.map(|signer| Arc::new(signer.by(host)) as Arc<dyn Signer>),
            observer: Some(report_forgeries(host, self.forgeries)),
            ..defaults
        };
        let verifier =
            Verifier::new(&genesis(&self.genesis, host.form)?).map_err(Error::invalid)?;
        if let Some(Hex(saved)) = self.memory {
            verifier.recall(&saved).map_err(Error::invalid)?;
        }
        Client::new(verifier, config).map_err(Error::invalid)
    }
}

fn report_forgeries(host: &Arc<Host>, listener: Id) -> Observer {
    let host = Arc::downgrade(host);
    Arc::new(move |Observation { validator, failure, .. }| {
        if let Some(Failure::Forged(reason)) = failure
            && let Some(host) = host.upgrade()
        {
            let forgery = json!({ "validator": validator, "reason": reason.to_string() });
            host.events.send(listener, &forgery, Vec::new());
        }
    })
}

/// `text` is that of the file, or else the canonical bytes in hexadecimal.
pub(crate) fn genesis(text: &str, form: Form) -> Result<Genesis, Error> {
    let parse = || -> Result<_, Box<dyn std::error::Error>> {
        match form {
            Form::Views => Ok(serde_json::from_str(text)?),
            Form::Canonical => Ok(codec::decode(&hex::decode(text)?)?),
        }
    };
    parse().map_err(|error| Error::invalid(format!("not a genesis: {error}")))
}
