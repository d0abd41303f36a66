//! What a host can ask and have answered at once.

use std::{path::PathBuf, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tallyrun_client::{Client, Verdict, check_signable};
use tallyrun_pkcs11::{Pin, TokenKey, Uri};
use tallyrun_protocol::{
    CertifiedResult, Checkpoint, Height, PartyId, SecretKey, Signature, development,
};
use tallyrun_sender::Shape;
use tokio::sync::Mutex;

use crate::{
    Bridge,
    batcher::{Batcher, Patience},
    error::Error,
    feed::{Feed, Source},
    hex_text::Hex,
    memory_file,
    objects::Id,
    operation::Operation,
    outbox::Outbox,
    settings::{self, Settings},
    signer::Slot,
    views,
};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Request {
    DescribeGenesis {
        genesis: String,
    },
    DescribeEnvelope {
        envelope: Hex,
    },
    /// For a host that signs by itself.
    CheckSignable {
        content: Hex,
    },
    OpenBatcher {
        id: Id,
        client: Id,
        patience: Patience,
    },
    Gather {
        batcher: Id,
        number: u64,
        entry: Hex,
    },
    /// The numbers of the entries to sign now, by envelope, and those that are turned back.
    TakeGathered {
        batcher: Id,
        most_entries: usize,
        signers: usize,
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
    /// The memory's height, and a short value that changes whenever the rest of it does.
    MemoryStamp {
        client: Id,
    },
    Recall {
        client: Id,
        memory: Hex,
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
    CloseOutbox {
        id: Id,
    },
    /// That of an outbox's receipt, as `tallyrun verify` takes it.
    ProofOfReceipt {
        id: Id,
    },
    FollowBlocks {
        id: Id,
        client: Id,
        from: Height,
        #[serde(default)]
        index: u32,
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
    /// Whether anybody still waits for that signature.
    IsWanted {
        slot: Id,
    },
    /// Answers the wish for a signature.
    Signed {
        slot: Id,
        signature: Result<Signature, String>,
    },
    Release {
        id: Id,
    },
}

/// Where a token's key is.
#[derive(Deserialize)]
#[serde(untagged)]
pub(crate) enum Location {
    Uri(String),
    Labels { module: PathBuf, token: String, key: String, pin: String },
}

impl Location {
    fn open(self) -> Result<TokenKey, tallyrun_pkcs11::Error> {
        TokenKey::open(match self {
            Self::Uri(text) => text.parse()?,
            Self::Labels { module, token, key, pin } => Uri {
                module: Some(module),
                token: Some(token),
                object: Some(key),
                pin: Some(Pin::Value(pin)),
                ..Uri::default()
            },
        })
    }
}

impl Request {
    pub(crate) fn answer(self, bridge: &Bridge) -> Result<Value, Error> {
        let host = &bridge.host;
        let objects = &host.objects;
        match self {
            Self::DescribeGenesis { genesis } => {
                return Ok(views::genesis(&settings::genesis(&genesis, host.form)?));
            }
            Self::DescribeEnvelope { envelope } => {
                return Ok(views::envelope(&envelope.envelope()?));
            }
            Self::CheckSignable { content } => check_signable(&content.decode()?)?,
            Self::OpenBatcher { id, client, patience } => {
                objects.keep(id, Batcher::new(&*objects.get(client)?, patience));
            }
            Self::Gather { batcher, number, entry } => {
                objects.get::<Batcher>(batcher)?.add(number, entry.decode()?)?;
            }
            Self::TakeGathered { batcher, most_entries, signers } => {
                return Ok(objects.get::<Batcher>(batcher)?.take(Shape { most_entries, signers }));
            }
            Self::DevelopmentSeed { party } => {
                return Ok(json!(hex::encode(development::party_key(party).seed())));
            }
            Self::PublicKey { seed } => return Ok(json!(SecretKey::from_seed(seed).public())),
            Self::OpenClient { id, settings } => objects.keep(id, settings.client(host)?),
            Self::MinHeight { client } => {
                return Ok(json!(objects.get::<Client>(client)?.min_height()));
            }
            Self::Memory { client } => {
                let memory = objects.get::<Client>(client)?.verifier().memory();
                return Ok(json!(hex::encode(memory.to_bytes())));
            }
            Self::MemoryStamp { client } => {
                let memory = objects.get::<Client>(client)?.verifier().memory();
                let epochs = memory.epochs();
                let opening = epochs.latest_checkpoint().map(Checkpoint::id);
                let closing = epochs.closing().map(|end| end.checkpoint.id());
                return Ok(json!([memory.height().0, [opening, closing]]));
            }
            Self::Recall { client, memory } => {
                let client = objects.get::<Client>(client)?;
                client.verifier().recall(&memory.0).map_err(Error::invalid)?;
            }
            Self::OpenMemoryFile { id, client, path } => {
                let verifier = objects.get::<Client>(client)?.verifier().clone();
                let opened = memory_file::open(objects, id, path, verifier);
                return Ok(json!(opened.err().map(|error| error.to_string())));
            }
            Self::SaveMemoryFile { id } => {
                return Ok(json!(memory_file::save(id).err().map(|error| error.to_string())));
            }
            Self::CloseOutbox { id } => {
                objects.get::<Outbox>(id).map(|outbox| outbox.close()).ok();
                objects.release(id);
            }
            Self::ProofOfReceipt { id } => {
                let certified = CertifiedResult::clone(&*objects.get::<Arc<CertifiedResult>>(id)?);
                return Ok(json!(json!(Verdict::Certified(certified.into())).to_string()));
            }
            Self::FollowBlocks { id, client, from, index } => {
                let blocks = objects.get::<Client>(client)?.follow(from, index);
                objects.keep(id, Mutex::new(Feed::new(Source::Blocks(blocks))));
            }
            Self::FollowNotices { id, client, member, from } => {
                let notices = objects.get::<Client>(client)?.notices(member, from);
                objects.keep(id, Mutex::new(Feed::new(Source::Notices(notices))));
            }
            Self::Piece { follower, nth } => {
                let feed = objects.get::<Mutex<Feed>>(follower)?;
                let piece = feed.try_lock().ok().and_then(|feed| feed.piece(nth).map(hex::encode));
                return piece
                    .map(Value::String)
                    .ok_or(Error::invalid("a follower is for one thread"));
            }
            Self::OpenToken { id, location } => {
                let key = location.open()?;
                let public = json!(key.public());
                objects.keep(id, key);
                return Ok(public);
            }
            Self::SignInToken { token, message } => {
                return Ok(json!(objects.get::<TokenKey>(token)?.sign_message(message.0)?));
            }
            Self::Start { id, client, within_ms, operation } => {
                let within = Duration::from_millis(within_ms);
                operation.start(bridge, id, objects.get(client)?, within)?;
            }
            Self::IsWanted { slot } => return Ok(json!(objects.get::<Slot>(slot).is_ok())),
            Self::Signed { slot, signature } => {
                // The slot is gone if its operation was cancelled meanwhile.
                objects.get::<Slot>(slot).map(|slot| slot.set(signature)).ok();
            }
            Self::Release { id } => objects.release(id),
        }
        Ok(Value::Null)
    }
}
