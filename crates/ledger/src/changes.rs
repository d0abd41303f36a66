//! What a group's upkeep has changed so far, so that it can be taken back if the group fails.

use tallyrun_protocol::{AccountId, Asset, AssetId, Governors, Motion, MotionId, Outcome, PartyId};

use crate::mandate::Grant;
use crate::meter::Meter;
use crate::movement::require;
use crate::party::PartyRecord;
use crate::succession::Succession;
use crate::{Books, Holder, Registry, Standing};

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

/// Each method makes a change, and notes how to take it back.
#[derive(Default)]
pub(crate) struct Changes(Vec<Change>);

enum Change {
    OpenedAccount,
    /// With what it was before.
    Standing(AccountId, Standing),
    /// With what takes it back.
    InRegistry(Box<dyn FnOnce(&mut Registry)>),
}

impl Changes {
    pub(crate) fn on_undo(&mut self, undo: impl FnOnce(&mut Registry) + 'static) {
        self.0.push(Change::InRegistry(Box::new(undo)));
    }

    pub(crate) fn undo(self, books: &mut impl Books) {
        for change in self.0.into_iter().rev() {
            match change {
                Change::OpenedAccount => books.unopen_account(),
                Change::Standing(account, standing) => books.set_standing(account, standing),
                Change::InRegistry(undo) => undo(books.registry_mut()),
            }
        }
    }

    pub(crate) fn open_account(&mut self, books: &mut impl Books, member: PartyId) {
        books.open_account(member);
        self.0.push(Change::OpenedAccount);
        books.registry_mut().record_mut(member).accounts += 1;
        self.on_undo(move |registry| registry.record_mut(member).accounts -= 1);
    }

    pub(crate) fn set_standing(
        &mut self,
        books: &mut impl Books,
        account: AccountId,
        standing: Standing,
    ) {
        let before = books.standing(account).expect("the rule found the account");
        books.set_standing(account, standing);
        self.0.push(Change::Standing(account, before));
    }

    pub(crate) fn push_asset(&mut self, registry: &mut Registry, asset: Asset) {
        registry.push_asset(asset);
        self.on_undo(Registry::pop_asset);
    }

    pub(crate) fn set_supply(&mut self, registry: &mut Registry, asset: AssetId, supply: u64) {
        let before = registry.set_supply(asset, supply);
        self.on_undo(move |registry| _ = registry.set_supply(asset, before));
    }

    pub(crate) fn push_party(&mut self, registry: &mut Registry, record: PartyRecord) {
        registry.push_party(record);
        self.on_undo(Registry::pop_party);
    }

    pub(crate) fn edit_party(
        &mut self,
        registry: &mut Registry,
        party: PartyId,
        edit: impl FnOnce(&mut PartyRecord),
    ) {
        let mut record = *registry.record(party);
        edit(&mut record);
        let before = registry.replace_party(party, record);
        self.on_undo(move |registry| _ = registry.replace_party(party, before));
    }

    pub(crate) fn set_mandate(
        &mut self,
        registry: &mut Registry,
        member: PartyId,
        venue: PartyId,
        grant: Option<Grant>,
    ) {
        let before = registry.set_mandate(member, venue, grant);
        self.on_undo(move |registry| _ = registry.set_mandate(member, venue, before));
    }

    pub(crate) fn set_succession(&mut self, registry: &mut Registry, succession: Succession) {
        let before = std::mem::replace(&mut registry.succession, succession);
        self.on_undo(move |registry| registry.succession = before);
    }

    /// Those who stay keep what they have used of their quota.
    pub(crate) fn set_governors(&mut self, registry: &mut Registry, governors: Governors) {
        let meter = |key| match registry.holder(key) {
            Some(Holder::Governor(place)) => registry.governor_meters[place],
            _ => Meter::default(),
        };
        let meters = governors.keys.iter().map(meter).collect();
        let (before, their_meters) = (registry.governors.clone(), registry.governor_meters.clone());
        registry.seat_governors(governors, meters);
        self.on_undo(move |registry| registry.seat_governors(before, their_meters));
    }

    /// Opens, changes or closes a motion.
    pub(crate) fn set_motion(
        &mut self,
        registry: &mut Registry,
        id: MotionId,
        motion: Option<Motion>,
    ) {
        if motion.is_some() && id == registry.next_motion {
            registry.next_motion = MotionId(id.0 + 1);
            self.on_undo(move |registry| registry.next_motion = id);
        }
        let before = registry.set_motion(id, motion);
        self.on_undo(move |registry| _ = registry.set_motion(id, before));
    }
}
