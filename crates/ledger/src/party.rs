//! What the ledger knows of one party, and whose a key is.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Party, PartyId, PartyName, PublicKey, Quotas, Role, Series, Timestamp, ValidatorId,
    api::{MandateStatus, PartyStatus},
};

use crate::kept::Counts;
use crate::meter::Meter;

/// Whose a key is. No key has two holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Holder {
    Party(PartyId),
    /// It has a quota of its own, so that a thief cannot prevent a recovery by spending the party's.
    Recovery(PartyId),
    /// By its place among the present governors.
    Governor(usize),
    /// The identity key of a validator or an observer.
    Validator(ValidatorId),
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Party(party) => write!(f, "party {party}"),
            Self::Recovery(party) => write!(f, "the recovery key of party {party}"),
            Self::Governor(place) => write!(f, "governor {place}"),
            Self::Validator(id) => write!(f, "validator {id}"),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PartyRecord {
    pub name: PartyName,
    pub role: Role,
    pub key: PublicKey,
    pub suspended: bool,
    /// Whether `holdings` had reached its quota when this block began. Payments look at this and
    /// not at the count, which would make each of them depend on all before it.
    pub holdings_full: bool,
    pub recovery_key: Option<PublicKey>,
    pub quotas: Quotas,
    pub accounts: u64,
    pub holdings: u64,
    pub assets: u64,
    /// Those that are kept. Like `holdings`, it does not change while transactions run.
    pub instructions: Counts,
    /// How many it has been given.
    pub notices: u64,
    pub meter: Meter,
    pub recovery_meter: Meter,
    /// Those that count against its quota of instructions. It follows from the obligations, so it is
    /// neither hashed nor saved.
    #[serde(skip)]
    pub obligations: u64,
    /// How many of its venues may settle, which follows from the appointments.
    #[serde(skip)]
    pub settlers: u32,
    /// It follows from the guards. It is kept apart from `accounts`, by which a statement proves itself whole.
    #[serde(skip)]
    pub series: u64,
}

impl PartyRecord {
    pub(crate) fn new(&Party { name, role, key }: &Party, quotas: Quotas) -> Self {
        Self {
            name,
            role,
            key,
            suspended: false,
            holdings_full: quotas.holdings == 0,
            recovery_key: None,
            quotas,
            accounts: 0,
            holdings: 0,
            assets: 0,
            instructions: Counts::default(),
            notices: 0,
            meter: Meter::default(),
            recovery_meter: Meter::default(),
            obligations: 0,
            settlers: 0,
            series: 0,
        }
    }

    /// Of its quota of accounts.
    pub(crate) fn accounts_used(&self) -> u64 {
        self.accounts + self.series * Series::ACCOUNTS
    }

    /// Of its quota of instructions.
    #[inline]
    pub(crate) fn kept(&self) -> u64 {
        self.instructions.used() + self.obligations
    }

    /// Each obligation can open a holding above the quota. But a net can be turned round after it was
    /// opened, so without this a member could go on opening them for ever.
    #[inline]
    pub(crate) fn is_far_above_holdings_quota(&self) -> bool {
        self.holdings_full
            && self.holdings >= self.quotas.holdings.saturating_add(self.quotas.instructions)
    }

    pub(crate) fn keys(&self, id: PartyId) -> impl Iterator<Item = (PublicKey, Holder)> + use<> {
        let recovery = self.recovery_key.map(|key| (key, Holder::Recovery(id)));
        [(self.key, Holder::Party(id))].into_iter().chain(recovery)
    }

    pub(crate) fn status(&self, mandates: Vec<MandateStatus>, now: Timestamp) -> PartyStatus {
        let Self { role, key, suspended, recovery_key, quotas, holdings, assets, .. } = *self;
        let accounts = self.accounts_used();
        let work_per_day = self.meter.used(now, quotas.work_per_day);
        let used = Quotas { accounts, holdings, assets, instructions: self.kept(), work_per_day };
        PartyStatus {
            name: self.name,
            role,
            key,
            recovery_key,
            suspended,
            quotas,
            used,
            mandates,
            notices: self.notices,
        }
    }
}
