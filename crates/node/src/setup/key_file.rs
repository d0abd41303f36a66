//! A secret key on disk, which only its owner and its group may read.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Genesis, PartyId, SecretKey, ValidatorId, ValidatorKeys, development};

use crate::setup::{config::parse_toml, key_path::KeyPath};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    pub purpose: Purpose,
    /// Everybody knows this key, so only a development network accepts it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub development: bool,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Validator,
    /// A member, a venue, an issuer or a governor.
    Party,
}

impl KeyFile {
    pub fn generate(purpose: Purpose) -> Self {
        Self { purpose, development: false, seed: rand::random() }
    }

    pub fn development_validator(validator: ValidatorId) -> Self {
        let seed = development::validator_seed(validator);
        Self { purpose: Purpose::Validator, development: true, seed }
    }

    pub fn development_party(party: PartyId) -> Self {
        let seed = development::party_key(party).seed();
        Self { purpose: Purpose::Party, development: true, seed }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let name = KeyPath(path);
        let unreadable = |error| {
            anyhow!("cannot read the key {name}: {error}; check the path, and who may read it")
        };
        let text = fs::read_to_string(path).map_err(unreadable)?;
        // The parser's own message could quote the secret.
        let key: Self = parse_toml(&text)
            .map_err(|_| anyhow!("{name} is not a key file; restore it from its backup"))?;
        let mode = fs::metadata(path).map_err(unreadable)?.permissions().mode();
        // Kubernetes mounts a secret as root's, and lets the pod's group read it.
        ensure!(
            key.development || mode & 0o037 == 0,
            "others have access to the key {name}; run `chmod 600 {name}`"
        );
        Ok(key)
    }

    /// Never replaces a file: it may hold the only copy of another key.
    ///
    /// A service often reads its key as a member of the file's group. So `FILE.next` gets the owner,
    /// the group and the mode of `FILE`, which it is to replace.
    pub fn write(&self, path: &Path) -> Result<()> {
        let warning = match self.development {
            true => "DEVELOPMENT KEY. Everybody knows it, so it protects nothing.",
            false => "A Tallyrun secret key. Whoever reads this file can sign as its owner.",
        };
        let text = format!("# {warning}\n{}", toml::to_string(self)?);
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        file.and_then(|mut file| {
            let is_next = path.extension().is_some_and(|extension| extension == "next");
            if is_next && let Ok(present) = fs::metadata(path.with_extension("")) {
                fchown(&file, Some(present.uid()), Some(present.gid()))?;
                file.set_permissions(fs::Permissions::from_mode(present.mode() & 0o640))?;
            }
            file.write_all(text.as_bytes())?;
            if self.development {
                return Ok(());
            }
            // Its public key is about to be published, so the file and its name must both last.
            file.sync_all()?;
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
        })
        .map_err(|error| {
            anyhow!("cannot create the key {}: {error}; choose another path", KeyPath(path))
        })
    }

    pub fn validator_keys(&self) -> Result<ValidatorKeys> {
        ensure!(self.purpose == Purpose::Validator, "this is a party's key; give a validator's");
        Ok(ValidatorKeys::from_seed(self.seed))
    }

    pub fn party_key(&self) -> Result<SecretKey> {
        ensure!(self.purpose == Purpose::Party, "this is a validator's key; give a party's");
        Ok(SecretKey::from_seed(self.seed))
    }

    /// What signs passes: a party's key, or a validator's identity key.
    pub fn reader_key(&self) -> SecretKey {
        match self.purpose {
            Purpose::Validator => ValidatorKeys::from_seed(self.seed).identity,
            Purpose::Party => SecretKey::from_seed(self.seed),
        }
    }

    pub fn check_fit_for(&self, genesis: &Genesis) -> Result<()> {
        ensure!(
            !self.development || genesis.is_development(),
            "everybody knows a development key, and `{}` is a real network; generate a real key",
            genesis.name
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_private_and_is_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("member.key");
        let key = KeyFile::generate(Purpose::Party);
        key.write(&path).unwrap();
        assert!(KeyFile::generate(Purpose::Party).write(&path).is_err());
        assert_eq!(KeyFile::read(&path).unwrap().seed, key.seed);

        for (mode, accepted) in [(0o440, true), (0o640, true), (0o660, false), (0o604, false)] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            let refusal = KeyFile::read(&path).err().map(|error| error.to_string());
            assert_eq!(refusal.is_none(), accepted, "{mode:o}");
            assert!(refusal.is_none_or(|it| it.contains("chmod 600")));
        }
    }
}
