//! What Java can ask and have answered at once.

use std::{path::PathBuf, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tallyrun_client::{Client, Config, Failure, Observation, Observer, Signer, Verifier};
use tallyrun_protocol::{Genesis, Height, PartyId, SecretKey, Signature, development};
use tokio::sync::Mutex;

use crate::{
    error::Error,
    events,
    feed::{self, Feed, Source},
    hex_text::Hex,
    memory_file,
    objects::{self, Id},
    operation::Operation,
    pkcs11::{Location, TokenKey},
    signer::{JavaSigner, Slot},
    views,
};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Request {
    /// The genesis is the text of its file, here and in [`Settings`].
    DescribeGenesis {
        genesis: String,
    },
    DescribeEnvelope {
        envelope: Hex,
    },
    DevelopmentSeed {
        party: PartyId,
    },
    PublicKey {
        #[serde(with = "hex")]
        seed: [u8; 32],
    },
    OpenClient {
        id: Id,
        settings: Settings,
    },
    MinHeight {
        client: Id,
    },
    /// All that the client has verified, for [`Settings`] to take back.
    Memory {
        client: Id,
    },
    /// This and the next answer with what went wrong with the file, if anything did.
    OpenMemoryFile {
        id: Id,
        client: Id,
        path: PathBuf,
    },
    SaveMemoryFile {
        id: Id,
    },
    FollowBlocks {
        id: Id,
        client: Id,
        from: Height,
    },
    FollowNotices {
        id: Id,
        client: Id,
        member: PartyId,
        from: u64,
    },
    /// Of the follower's last block.
    Piece {
        follower: Id,
        nth: usize,
    },
    Unpack {
        piece: Hex,
    },
    OpenToken {
        id: Id,
        location: Location,
    },
    SignInToken {
        token: Id,
        message: Hex,
    },
    /// The result goes to the listener `id`, unless `id` is released first.
    Start {
        id: Id,
        client: Id,
        within_ms: u64,
        operation: Operation,
    },
    /// Answers a [`JavaSigner`].
    Signed {
        slot: Id,
        signature: Result<Signature, String>,
    },
    Release {
        id: Id,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Settings {
    genesis: String,
    urls: Vec<String>,
    home: usize,
    lifetime_ms: Option<u64>,
    patience_ms: Option<u64>,
    max_age_ms: Option<u64>,
    authorities: Option<PathBuf>,
    reader: Option<JavaSigner>,
    memory: Option<Hex>,
    /// The listener that hears of each false answer.
    forgeries: Id,
}

impl Request {
    pub(crate) fn answer(self) -> Result<Value, Error> {
        match self {
            Self::DescribeGenesis { genesis } => return Ok(views::genesis(&parse(&genesis)?)),
            Self::DescribeEnvelope { envelope } => {
                return Ok(views::envelope(&envelope.envelope()?));
            }
            Self::DevelopmentSeed { party } => {
                return Ok(json!(hex::encode(development::party_key(party).seed())));
            }
            Self::PublicKey { seed } => return Ok(json!(SecretKey::from_seed(seed).public())),
            Self::OpenClient { id, settings } => objects::keep(id, settings.client()?),
            Self::MinHeight { client } => {
                return Ok(json!(objects::get::<Client>(client)?.min_height()));
            }
            Self::Memory { client } => {
                let memory = objects::get::<Client>(client)?.verifier().memory();
                return Ok(json!(hex::encode(memory.to_bytes())));
            }
            Self::OpenMemoryFile { id, client, path } => {
                let verifier = objects::get::<Client>(client)?.verifier().clone();
                let opened = memory_file::open(id, path, verifier);
                return Ok(json!(opened.err().map(|error| error.to_string())));
            }
            Self::SaveMemoryFile { id } => {
                return Ok(json!(memory_file::save(id).err().map(|error| error.to_string())));
            }
            Self::FollowBlocks { id, client, from } => {
                let blocks = objects::get::<Client>(client)?.follow(from, 0);
                objects::keep(id, Mutex::new(Feed::new(Source::Blocks(blocks))));
            }
            Self::FollowNotices { id, client, member, from } => {
                let notices = objects::get::<Client>(client)?.notices(member, from);
                objects::keep(id, Mutex::new(Feed::new(Source::Notices(notices))));
            }
            Self::Piece { follower, nth } => {
                let feed = objects::get::<Mutex<Feed>>(follower)?;
                let piece = feed.try_lock().ok().and_then(|feed| feed.piece(nth).map(hex::encode));
                return piece
                    .map(Value::String)
                    .ok_or(Error::invalid("a follower is for one thread"));
            }
            Self::Unpack { piece } => return feed::unpack(&piece.0),
            Self::OpenToken { id, location } => {
                let key = TokenKey::open(location)?;
                let public = json!(key.public);
                objects::keep(id, key);
                return Ok(public);
            }
            Self::SignInToken { token, message } => {
                return Ok(json!(hex::encode(objects::get::<TokenKey>(token)?.sign(&message.0)?)));
            }
            Self::Start { id, client, within_ms, operation } => {
                operation.start(id, objects::get(client)?, Duration::from_millis(within_ms));
            }
            Self::Signed { slot, signature } => {
                // The slot is gone if its operation was cancelled meanwhile.
                objects::get::<Slot>(slot).map(|slot| slot.set(signature)).ok();
            }
            Self::Release { id } => objects::release(id),
        }
        Ok(Value::Null)
    }
}

impl Settings {
    fn client(self) -> Result<Client, Error> {
        let defaults = Config::new(self.urls);
        let config = Config {
            home: self.home,
            lifetime: self.lifetime_ms.map_or(defaults.lifetime, Duration::from_millis),
            patience: self.patience_ms.map(Duration::from_millis),
            max_age: self.max_age_ms.map_or(defaults.max_age, Duration::from_millis),
            authorities: self.authorities,
            reader: self.reader.map(|signer| Arc::new(signer) as Arc<dyn Signer>),
            observer: Some(report_forgeries(self.forgeries)),
            ..defaults
        };
        let verifier = Verifier::new(&parse(&self.genesis)?).map_err(Error::invalid)?;
        if let Some(Hex(saved)) = self.memory {
            verifier.recall(&saved).map_err(Error::invalid)?;
        }
        Client::new(verifier, config).map_err(Error::invalid)
    }
}

fn report_forgeries(listener: Id) -> Observer {
    Arc::new(move |Observation { validator, failure, .. }| {
        if let Some(Failure::Forged(reason)) = failure {
            events::send(
                listener,
                &json!({ "validator": validator, "reason": reason.to_string() }),
            );
        }
    })
}

fn parse(genesis: &str) -> Result<Genesis, Error> {
    serde_json::from_str(genesis).map_err(|error| Error::invalid(format!("not a genesis: {error}")))
}
