//! The genesis on disk, as JSON.

use std::{fs, path::Path};

use anyhow::{Result, anyhow, ensure};
use tallyrun_protocol::{Genesis, GenesisError, PartyId, PublicKey, ValidatorId, development};

/// Takes the file on trust; [`check`] is for whoever is about to depend on it.
pub fn read(path: &Path) -> Result<Genesis> {
    let name = path.display();
    let bytes = fs::read(path)
        .map_err(|error| anyhow!("cannot read the genesis {name}: {error}; check the path"))?;
    serde_json::from_slice(&bytes).map_err(|error| {
        anyhow!(
            "{name} is not a genesis: {error}; get a fresh copy, or found the network anew if it is \
             of the withdrawn release 0.2.0"
        )
    })
}

pub fn write(genesis: &Genesis, path: &Path) -> Result<()> {
    fs::write(path, serde_json::to_string_pretty(genesis)? + "\n")
        .map_err(|error| anyhow!("cannot write the genesis {}: {error}", path.display()))
}

/// [`Genesis::check`], and that no development key has found its way into a real network.
pub fn check(genesis: &Genesis) -> Result<()> {
    genesis.check().map_err(|error| match error {
        GenesisError::LaterProtocol(_) => anyhow!(error),
        _ => anyhow!("the genesis is unsound: {error}; assemble it anew"),
    })?;
    if genesis.is_development() {
        return Ok(());
    }
    let used: Vec<_> = (genesis.validators.iter().map(|validator| validator.identity_key))
        .chain(genesis.parties.iter().map(|party| party.key))
        .chain(genesis.governors.keys.iter().copied())
        .collect();
    ensure!(
        !development_keys().any(|key| used.contains(&key)),
        "the genesis holds a development key, which everybody knows; assemble it from real keys"
    );
    Ok(())
}

/// The keys that any development network begins with.
pub fn development_keys() -> impl Iterator<Item = PublicKey> {
    let validators = (0..Genesis::MAX_VALIDATORS as u16)
        .map(|id| development::validator_keys(ValidatorId(id)).identity);
    let parties = (0..=development::ISSUER.0).map(|id| development::party_key(PartyId(id)));
    validators.chain(parties).chain([development::governor_key()]).map(|key| key.public())
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Digest, Opening, Timestamp};

    use super::*;

    #[test]
    fn a_genesis_of_the_withdrawn_release_is_refused_by_name() {
        let mut old = serde_json::json!(development::genesis(1, 100, Timestamp(0)));
        old["parties"][0].as_object_mut().unwrap().remove("name");
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, old.to_string()).unwrap();
        assert!(read(file.path()).unwrap_err().to_string().contains("release 0.2.0"));
    }

    #[test]
    fn a_real_network_refuses_development_keys() {
        let mut genesis = development::genesis(1, 100, Timestamp(0));
        check(&genesis).unwrap();
        genesis.opening = Opening::File { digest: Digest::ZERO };
        assert!(check(&genesis).unwrap_err().to_string().contains("development key"));
    }
}
