//! Which obligations the settler's keys may settle.

use foldhash::{HashMap, HashSet};
use tallyrun_client::AgreementError;
use tallyrun_protocol::{
    Appointment, Mark, Obligation, PartyId, PublicKey, Role, api::PartyStatus,
};

use crate::Settler;

/// Validators answer from different heights, so they agree only roughly on the work that a payer has left.
const WORK_STEPS: u64 = 256;

/// What the validators must agree on of each party.
#[derive(Clone, Copy, PartialEq)]
struct Party {
    role: Role,
    key: PublicKey,
    suspended: bool,
    /// Of today, in [steps](WORK_STEPS). It is 0 unless the settler has the key.
    work_left: u64,
}

impl Party {
    fn of(
        PartyStatus { role, key, suspended, quotas, used, .. }: PartyStatus,
        own: &[PublicKey],
    ) -> Self {
        let step = quotas.work_per_day / WORK_STEPS + 1;
        let left = quotas.work_per_day.saturating_sub(used.work_per_day / step * step);
        Self { role, key, suspended, work_left: if own.contains(&key) { left } else { 0 } }
    }
}

#[derive(Default)]
pub(crate) struct Authority {
    /// The places of the keys that it signs with. A key that is replaced or suspended would spoil each envelope.
    pub keys: Vec<usize>,
    /// What the first of those, which pays, has left of today's work.
    pub work_left: u64,
    /// The members for which one of its keys counts.
    represented: HashSet<PartyId>,
    with_settler: HashSet<PartyId>,
    suspended: HashSet<PartyId>,
    /// For each member, the keys with which somebody else can settle for it.
    pub other_keys: HashMap<PartyId, Vec<PublicKey>>,
}

impl Authority {
    pub(crate) async fn read(settler: &Settler) -> Result<Self, AgreementError> {
        let keys = Vec::from_iter(settler.keys.iter().map(|key| key.public()));
        let party = |status| Party::of(status, &keys);
        let parties = |list: Vec<_>| (0..).map(PartyId).zip(list.into_iter().map(party)).collect();
        let settlers = |list: Vec<Appointment>| {
            list.iter().filter(|it| it.settles).map(|it| ((it.member, it.venue), ())).collect()
        };
        let (parties, settlers) = tokio::try_join!(
            settler.client.agreed_list("/v1/parties", parties, settler.timeout),
            settler.client.agreed_list("/v1/appointments", settlers, settler.timeout),
        )?;
        let settlers = Vec::from_iter(settlers.into_iter().map(|(appointed, ())| appointed));
        Ok(Self::new(&parties.into_iter().collect(), &settlers, &keys))
    }

    /// `settlers` has each member with a venue that it has appointed to settle.
    fn new(
        parties: &HashMap<PartyId, Party>,
        settlers: &[(PartyId, PartyId)],
        keys: &[PublicKey],
    ) -> Self {
        let mut authority = Self::default();
        let owner = |key| parties.values().find(|party| party.key == key && !party.suspended);
        authority.keys.extend((0..keys.len()).filter(|&place| owner(keys[place]).is_some()));
        authority.work_left =
            keys.iter().find_map(|&key| owner(key)).map_or(0, |payer| payer.work_left);
        let numbered = || parties.iter().map(|(&id, party)| (id, party));
        authority.with_settler.extend(settlers.iter().map(|&(member, _)| member));
        authority
            .suspended
            .extend(numbered().filter(|(_, party)| party.suspended).map(|(id, _)| id));
        let members = numbered().filter(|(_, party)| party.role == Role::Member);
        let venues =
            settlers.iter().filter_map(|(member, venue)| Some((*member, parties.get(venue)?)));
        for (member, agent) in members.chain(venues).filter(|(_, agent)| !agent.suspended) {
            if keys.contains(&agent.key) {
                authority.represented.insert(member);
            } else {
                authority.other_keys.entry(member).or_default().push(agent.key);
            }
        }
        authority
    }

    pub(crate) fn members(&self) -> usize {
        self.represented.len()
    }

    pub(crate) fn may_settle(&self, obligation: &Obligation) -> bool {
        let is_needed = |member| obligation.trade.is_none() || self.with_settler.contains(member);
        let sides = obligation.sides();
        sides.iter().any(|side| self.represented.contains(&side.member))
            && sides.iter().all(|side| {
                side.mark != Mark::Stopped
                    && !side.withheld
                    && !self.suspended.contains(&side.member)
                    && (self.represented.contains(&side.member) || !is_needed(&side.member))
            })
    }

    pub(crate) fn other_keys(&self, member: PartyId) -> &[PublicKey] {
        self.other_keys.get(&member).map_or(&[], Vec::as_slice)
    }
}
