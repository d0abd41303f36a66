//! A secret key, wherever it is kept: in a file, or in a PKCS#11 token.

use std::{
    ffi::OsString,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use tallyrun_client::{SignError, Signer};
use tallyrun_node::{KeyFile, Purpose};
use tallyrun_pkcs11::{TokenKey, Uri};
use tallyrun_protocol::{Digest, Genesis, PublicKey, SecretKey, Signature, ed25519};

/// A file's name, or a URI that begins with `pkcs11:`.
#[derive(Clone)]
pub(crate) struct KeyArg {
    place: OsString,
    /// So that a command logs in to a token once.
    opened: OnceLock<Arc<Key>>,
}

pub(crate) struct Key {
    secret: Secret,
    file: Option<KeyFile>,
}

enum Secret {
    InMemory(Box<SecretKey>),
    InToken(TokenKey),
}

impl From<OsString> for KeyArg {
    fn from(place: OsString) -> Self {
        Self { place, opened: OnceLock::new() }
    }
}

impl KeyArg {
    pub(crate) fn open(&self) -> Result<Arc<Key>> {
        if let Some(key) = self.opened.get() {
            return Ok(key.clone());
        }
        let key = match uri(self.place.as_ref()) {
            Some(uri) => Key { secret: Secret::InToken(TokenKey::open(uri.parse()?)?), file: None },
            None => KeyFile::read(self.place.as_ref())?.into(),
        };
        Ok(self.opened.get_or_init(|| key.into()).clone())
    }

    /// That of a member, a venue, an issuer or a governor.
    pub(crate) fn open_as_party(&self) -> Result<Arc<Key>> {
        let key = self.open()?;
        key.file.as_ref().map(KeyFile::party_key).transpose()?;
        Ok(key)
    }
}

/// Also after a slip, such as capitals or a space before it.
pub(crate) fn resembles_a_uri(place: &Path) -> bool {
    place.to_string_lossy().to_lowercase().contains(Uri::SCHEME)
}

fn uri(place: &Path) -> Option<&str> {
    place.to_str().filter(|text| text.starts_with(Uri::SCHEME))
}

pub(crate) fn read_validators(place: &Path) -> Result<KeyFile> {
    ensure!(uri(place).is_none(), "a validator's key must be a file, since no token has BLS keys");
    KeyFile::read(place)
}

impl From<KeyFile> for Key {
    fn from(file: KeyFile) -> Self {
        Self { secret: Secret::InMemory(file.reader_key().into()), file: Some(file) }
    }
}

impl From<SecretKey> for Key {
    fn from(secret: SecretKey) -> Self {
        Self { secret: Secret::InMemory(secret.into()), file: None }
    }
}

impl Key {
    pub(crate) fn public(&self) -> PublicKey {
        self.signer().public()
    }

    /// It blocks while a token signs.
    pub(crate) fn sign_now(&self, digest: &Digest) -> Result<Signature> {
        let signature = match &self.secret {
            Secret::InMemory(secret) => secret.sign(digest),
            Secret::InToken(token) => token.sign_message(ed25519::message(digest))?,
        };
        ensure!(self.public().verifies(digest, &signature), SignError::BadSignature(self.public()));
        Ok(signature)
    }

    pub(crate) fn purpose(&self) -> Purpose {
        self.file.as_ref().map_or(Purpose::Party, |file| file.purpose)
    }

    pub(crate) fn is_development(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.development)
    }

    pub(crate) fn check_fit_for(&self, genesis: &Genesis) -> Result<()> {
        self.file.iter().try_for_each(|file| file.check_fit_for(genesis))
    }

    fn signer(&self) -> &dyn Signer {
        match &self.secret {
            Secret::InMemory(secret) => &**secret,
            Secret::InToken(token) => token,
        }
    }
}

impl Signer for Key {
    fn public(&self) -> PublicKey {
        self.signer().public()
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        self.signer().sign(digest)
    }
}

pub(crate) fn as_signers(keys: &[Arc<Key>]) -> Vec<&dyn Signer> {
    keys.iter().map(|key| key.signer()).collect()
}
