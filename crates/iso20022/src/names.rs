//! What a member's messages call the ledger's parties, accounts and securities.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
};

use tallyrun_protocol::{AccountId, AssetId, PartyId};

#[derive(Default)]
pub struct Names {
    /// By BIC, LEI or any other id.
    pub parties: Aliases<PartyId>,
    pub accounts: Aliases<AccountId>,
    /// By ISIN.
    pub securities: Aliases<AssetId>,
    /// Those of them whose quantity is a face amount, and not a number of units.
    pub bonds: Aliases<AssetId>,
    /// What statements take for cash, whatever its symbol and its decimals.
    pub currencies: HashSet<AssetId>,
}

/// A thing may have several names, of which the first is written.
#[derive(Default)]
pub struct Aliases<Id> {
    ids: HashMap<String, Id>,
    names: HashMap<Id, String>,
}

impl<Id: Copy + Eq + Hash> Aliases<Id> {
    pub fn add(&mut self, name: &str, id: Id) -> Result<(), &'static str> {
        if !(1..=35).contains(&name.chars().count())
            || name.contains(|it: char| it.is_control() || it > '\u{fffd}')
        {
            return Err("a name has 1 to 35 printable characters");
        }
        if *self.ids.entry(name.into()).or_insert(id) != id {
            return Err("an earlier row gives this name another meaning");
        }
        self.names.entry(id).or_insert_with(|| name.into());
        Ok(())
    }

    pub fn id(&self, name: &str) -> Option<Id> {
        self.ids.get(name).copied()
    }

    pub fn name(&self, id: Id) -> Option<&str> {
        self.names.get(&id).map(String::as_str)
    }
}

impl Names {
    /// A BIC of eight characters is the same as with `XXX` added.
    pub fn party(&self, name: &str) -> Option<PartyId> {
        self.parties.id(name).or_else(|| match name.len() {
            8 => self.parties.id(&format!("{name}XXX")),
            11 => self.parties.id(name.strip_suffix("XXX")?),
            _ => None,
        })
    }

    /// A member that lists any account may have numbers of its own, so digits are then no id of the ledger's.
    pub fn account(&self, name: &str) -> Option<AccountId> {
        if self.accounts.ids.is_empty() { name.parse().ok() } else { self.accounts.id(name) }
    }
}
