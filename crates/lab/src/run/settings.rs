//! Which of a validator's settings differ from those that we ship. A figure means little without them.

use std::collections::BTreeSet;

use anyhow::Result;
use tallyrun_node::Config;
use toml::{Table, Value};

/// Each as `key = value (shipped: value)`. Paths and addresses, which every operator chooses, are left out.
pub(crate) fn differences(config: &Config) -> Result<BTreeSet<String>> {
    let Config { genesis, key, data, peers, api, .. } = config;
    let [genesis, key, data] = [genesis, key, data].map(|path| path.display().to_string());
    let (peer_address, api_address) = (peers.listen.to_string(), api.listen.to_string());
    let (addresses, urls) = (peers.addresses.clone(), api.urls.clone());
    let chosen = toml::toml! {
        genesis = genesis
        key = key
        data = data
        peers = { listen = peer_address, addresses = addresses }
        api = { listen = api_address, urls = urls }
    };
    let shipped: Config = chosen.try_into()?;
    let mut found = BTreeSet::new();
    compare("", &Table::try_from(config)?, &Table::try_from(shipped)?, &mut found);
    Ok(found)
}

fn compare(prefix: &str, ours: &Table, shipped: &Table, found: &mut BTreeSet<String>) {
    for (key, value) in ours {
        match (value, shipped.get(key)) {
            (Value::Table(ours), Some(Value::Table(shipped))) => {
                compare(&format!("{prefix}{key}."), ours, shipped, found);
            }
            (_, Some(usual)) if usual == value => {}
            (_, usual) => {
                let usual = usual.map_or("none".into(), Value::to_string);
                found.insert(format!("{prefix}{key} = {value} (shipped: {usual})"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_is_listed_only_if_it_is_not_the_shipped_one() {
        let least = "genesis = 'g'\nkey = 'k'\ndata = 'd'\napi.listen = '0.0.0.0:1'\n\
                     peers = { listen = '0.0.0.0:2', addresses = ['one:2'] }\n";
        let listed = |more: &str| {
            Vec::from_iter(
                differences(&toml::from_str(&format!("{least}{more}")).unwrap()).unwrap(),
            )
        };
        assert_eq!(listed("history.max_replay_mib = 512"), [""; 0]);
        assert_eq!(
            listed("history = { max_replay_mib = 1, retention_mib = 2 }"),
            [
                "history.max_replay_mib = 1 (shipped: 512)",
                "history.retention_mib = 2 (shipped: none)"
            ]
        );
    }
}
