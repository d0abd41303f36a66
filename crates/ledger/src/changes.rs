//! What a group's upkeep has changed so far, so that it can be taken back if the group fails.

use tallyrun_protocol::{AccountId, Asset, AssetId, Governors, Motion, MotionId, Outcome, PartyId};

use crate::mandate::Grant;
use crate::meter::Meter;
use crate::movement::require;
use crate::party::PartyRecord;
use crate::succession::Succession;
use crate::{Books, Holder, Registry};

/// What a transaction that did not fail came to.
#[derive(Clone, Copy)]
pub(crate) struct Done {
    pub outcome: Outcome,
    pub created: Option<u64>,
}

impl Done {
    pub(crate) const SETTLED: Self = Self { outcome: Outcome::Settled, created: None };

    pub(crate) fn created(id: u64) -> Self {
        Self { created: Some(id), ..Self::SETTLED }
    }
}

pub(crate) fn next_id(taken: u64, most: u64) -> Result<u64, Outcome> {
    require(taken < most, Outcome::LedgerFull).map(|()| taken)
}

/// Each method makes a change and notes what was there before.
#[derive(Default)]
pub(crate) struct Changes(Vec<Change>);

enum Change {
    OpenedAccount(PartyId),
    CreatedAsset,
    AdmittedParty,
    Frozen(AccountId, bool),
    Supply(AssetId, u64),
    Party(PartyId, Box<PartyRecord>),
    /// From a member to a venue.
    Mandate(PartyId, PartyId, Option<Box<Grant>>),
    Succession(Succession),
    Governors(Governors, Vec<Meter>),
    /// With the number that the next motion was to get.
    Motion(MotionId, Option<Box<Motion>>, MotionId),
}

impl Changes {
    pub(crate) fn open_account(&mut self, books: &mut impl Books, member: PartyId) {
        books.open_account(member);
        books.registry_mut().record_mut(member).accounts += 1;
        self.0.push(Change::OpenedAccount(member));
    }

    pub(crate) fn set_frozen(&mut self, books: &mut impl Books, account: AccountId, frozen: bool) {
        let before = books.standing(account).expect("the rule found the account");
        books.set_frozen(account, frozen);
        self.0.push(Change::Frozen(account, before.frozen));
    }

    pub(crate) fn push_asset(&mut self, registry: &mut Registry, asset: Asset) {
        registry.push_asset(asset);
        self.0.push(Change::CreatedAsset);
    }

    pub(crate) fn set_supply(&mut self, registry: &mut Registry, asset: AssetId, supply: u64) {
        self.0.push(Change::Supply(asset, registry.set_supply(asset, supply)));
    }

    pub(crate) fn push_party(&mut self, registry: &mut Registry, record: PartyRecord) {
        registry.push_party(record);
        self.0.push(Change::AdmittedParty);
    }

    pub(crate) fn edit_party(
        &mut self,
        registry: &mut Registry,
        party: PartyId,
        edit: impl FnOnce(&mut PartyRecord),
    ) {
        let mut record = *registry.record(party);
        edit(&mut record);
        self.0.push(Change::Party(party, Box::new(registry.replace_party(party, record))));
    }

    pub(crate) fn set_mandate(
        &mut self,
        registry: &mut Registry,
        member: PartyId,
        venue: PartyId,
        grant: Option<Grant>,
    ) {
        let before = registry.set_mandate(member, venue, grant);
        self.0.push(Change::Mandate(member, venue, before.map(Box::new)));
    }

    pub(crate) fn set_succession(&mut self, registry: &mut Registry, succession: Succession) {
        self.0.push(Change::Succession(std::mem::replace(&mut registry.succession, succession)));
    }

    /// Those who stay keep what they have used of their quota.
    pub(crate) fn set_governors(&mut self, registry: &mut Registry, governors: Governors) {
        let meter = |key| match registry.holder(key) {
            Some(Holder::Governor(place)) => registry.governor_meters[place],
            _ => Meter::default(),
        };
        let meters = governors.keys.iter().map(meter).collect();
        self.0
            .push(Change::Governors(registry.governors.clone(), registry.governor_meters.clone()));
        registry.seat_governors(governors, meters);
    }

    /// Opens, changes or closes a motion.
    pub(crate) fn set_motion(
        &mut self,
        registry: &mut Registry,
        id: MotionId,
        motion: Option<Motion>,
    ) {
        let next = registry.next_motion;
        if motion.is_some() && id == next {
            registry.next_motion = MotionId(id.0 + 1);
        }
        self.0.push(Change::Motion(id, registry.set_motion(id, motion).map(Box::new), next));
    }

    pub(crate) fn undo(self, books: &mut impl Books) {
        for change in self.0.into_iter().rev() {
            match change {
                Change::OpenedAccount(member) => {
                    books.unopen_account();
                    books.registry_mut().record_mut(member).accounts -= 1;
                }
                Change::CreatedAsset => books.registry_mut().pop_asset(),
                Change::AdmittedParty => books.registry_mut().pop_party(),
                Change::Frozen(account, frozen) => books.set_frozen(account, frozen),
                Change::Supply(asset, supply) => _ = books.registry_mut().set_supply(asset, supply),
                Change::Party(id, record) => _ = books.registry_mut().replace_party(id, *record),
                Change::Mandate(member, venue, grant) => {
                    books.registry_mut().set_mandate(member, venue, grant.map(|grant| *grant));
                }
                Change::Succession(succession) => books.registry_mut().succession = succession,
                Change::Governors(governors, meters) => {
                    books.registry_mut().seat_governors(governors, meters);
                }
                Change::Motion(id, motion, next) => {
                    books.registry_mut().set_motion(id, motion.map(|motion| *motion));
                    books.registry_mut().next_motion = next;
                }
            }
        }
    }
}
