//! The parties, their mandates and the assets: who may do what.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Asset, AssetId, Digest, Genesis, Governors, Mandate, Party, PartyId, PublicKey, Role, Symbol,
    Transaction,
};

use crate::assets::Assets;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("party {0} has the same key as an earlier party")]
    KeyInUse(usize),
    #[error("the mandate from party {} to party {} is not from a member to a venue", .0.member, .0.venue)]
    Mandate(Mandate),
    #[error(
        "asset {0} needs a symbol of its own, at most 18 decimals, and a party that is an issuer"
    )]
    Asset(Symbol),
    #[error("there must be at least one asset, which is cash")]
    NoCash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registry {
    governors: Governors,
    /// Each party, with the venues that it has mandated.
    parties: Vec<(Party, BTreeSet<PartyId>)>,
    keys: BTreeMap<PublicKey, PartyId>,
    assets: Assets,
}

impl Registry {
    /// The registry that a genesis describes, with every supply still zero.
    pub fn new(genesis: &Genesis) -> Result<Self, RegistryError> {
        let mut registry = Self {
            governors: genesis.governors.clone(),
            parties: Vec::new(),
            keys: BTreeMap::new(),
            assets: Assets::default(),
        };
        for (position, party) in genesis.parties.iter().enumerate() {
            if registry.party_with_key(&party.key).is_some() {
                return Err(RegistryError::KeyInUse(position));
            }
            registry.push_party(party.clone());
        }
        for &mandate in &genesis.mandates {
            if !registry.has_role(mandate.member, Role::Member)
                || !registry.has_role(mandate.venue, Role::Venue)
            {
                return Err(RegistryError::Mandate(mandate));
            }
            registry.set_mandate(mandate, true);
        }
        for asset in &genesis.assets {
            if registry.has_symbol(asset.symbol)
                || asset.decimals > Transaction::MAX_DECIMALS
                || !registry.has_role(asset.issuer, Role::Issuer)
            {
                return Err(RegistryError::Asset(asset.symbol));
            }
            registry.push_asset(asset.clone());
        }
        if registry.has_asset(AssetId::CASH) { Ok(registry) } else { Err(RegistryError::NoCash) }
    }

    pub fn digest(&self) -> Digest {
        let Self { governors, parties, keys, assets } = self;
        Digest::of("registry", &(governors, parties, keys, assets.digest()))
    }

    /// In the order of their ids.
    pub fn parties(&self) -> impl ExactSizeIterator<Item = &Party> {
        self.parties.iter().map(|(party, _)| party)
    }

    #[inline]
    pub fn party(&self, id: PartyId) -> Option<&Party> {
        Some(&self.parties.get(usize::try_from(id.0).ok()?)?.0)
    }

    pub fn party_with_key(&self, key: &PublicKey) -> Option<PartyId> {
        self.keys.get(key).copied()
    }

    /// Whether the key is a party's or a governor's, and so could authorise something.
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.keys.contains_key(key) || self.governors.keys.contains(key)
    }

    pub fn has_role(&self, id: PartyId, role: Role) -> bool {
        self.party(id).is_some_and(|party| party.role == role)
    }

    /// In the order of their ids.
    pub fn assets(&self) -> impl ExactSizeIterator<Item = &Asset> {
        self.assets.listings().map(|(asset, _)| asset)
    }

    #[inline]
    pub fn has_asset(&self, id: AssetId) -> bool {
        id.0 < self.assets.len() as u64
    }

    pub(crate) fn issuer_of(&self, id: AssetId) -> Option<PartyId> {
        self.has_asset(id).then(|| self.assets.listing(id).0.issuer)
    }

    pub(crate) fn has_symbol(&self, symbol: Symbol) -> bool {
        self.assets.has_symbol(symbol)
    }

    /// How much of an asset, which must exist, all accounts hold together.
    pub fn supply(&self, asset: AssetId) -> u64 {
        self.assets.listing(asset).1
    }

    /// Returns the supply that there was.
    pub fn set_supply(&mut self, asset: AssetId, supply: u64) -> u64 {
        std::mem::replace(self.assets.supply_mut(asset), supply)
    }

    #[inline]
    pub(crate) fn signed(&self, party: PartyId, signers: &[PublicKey]) -> bool {
        self.party(party).is_some_and(|party| signers.contains(&party.key))
    }

    /// Whether the member signed, or a venue that it has mandated did.
    #[inline]
    pub(crate) fn agreed_to_trade(&self, member: PartyId, signers: &[PublicKey]) -> bool {
        self.signed(member, signers)
            || self.parties[member.0 as usize].1.iter().any(|&venue| self.signed(venue, signers))
    }

    pub(crate) fn governors_signed(&self, signers: &[PublicKey]) -> bool {
        let Governors { keys, threshold } = &self.governors;
        keys.iter().filter(|key| signers.contains(key)).count() >= usize::from(*threshold)
    }

    pub(crate) fn push_party(&mut self, party: Party) {
        self.keys.insert(party.key, PartyId(self.parties.len() as u64));
        self.parties.push((party, BTreeSet::new()));
    }

    pub(crate) fn pop_party(&mut self) {
        let (party, _) = self.parties.pop().expect("a party was pushed");
        self.keys.remove(&party.key);
    }

    pub(crate) fn push_asset(&mut self, asset: Asset) {
        self.assets.push(asset, 0);
    }

    pub(crate) fn pop_asset(&mut self) {
        self.assets.pop();
    }

    /// Returns the key that the party had.
    pub(crate) fn set_key(&mut self, party: PartyId, key: PublicKey) -> PublicKey {
        let old = std::mem::replace(&mut self.parties[party.0 as usize].0.key, key);
        self.keys.remove(&old);
        self.keys.insert(key, party);
        old
    }

    /// Returns whether the mandate was in force.
    pub(crate) fn set_mandate(
        &mut self,
        Mandate { member, venue }: Mandate,
        in_force: bool,
    ) -> bool {
        let venues = &mut self.parties[member.0 as usize].1;
        if in_force { !venues.insert(venue) } else { venues.remove(&venue) }
    }
}
