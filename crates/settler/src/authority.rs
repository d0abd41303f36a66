//! Which obligations the settler's keys may settle. A wrong list costs only a refusal, or a delay.

use foldhash::{HashMap, HashSet};
use tallyrun_client::{Client, ReadError};
use tallyrun_protocol::{
    Appointment, Mark, Obligation, PartyId, PublicKey, Role, api::PartyStatus,
};

use crate::Settler;

#[derive(Default)]
pub(crate) struct Authority {
    /// The members for which one of its keys counts.
    represented: HashSet<PartyId>,
    with_settler: HashSet<PartyId>,
    suspended: HashSet<PartyId>,
    /// For each member, the keys with which somebody else can settle for it.
    other_keys: HashMap<PartyId, Vec<PublicKey>>,
}

impl Authority {
    pub(crate) async fn read(client: &Client, settler: &Settler) -> Result<Self, ReadError> {
        let (parties, appointments) = tokio::try_join!(
            client.list::<Vec<_>>("/v1/parties", settler.timeout),
            client.list::<Vec<_>>("/v1/appointments", settler.timeout),
        )?;
        let keys = Vec::from_iter(settler.keys.iter().map(|key| key.public()));
        Ok(Self::new(&parties.list, &appointments.list, &keys))
    }

    fn new(parties: &[PartyStatus], appointments: &[Appointment], keys: &[PublicKey]) -> Self {
        let mut authority = Self::default();
        let numbered = || (0..).map(PartyId).zip(parties);
        let settlers = appointments.iter().filter(|appointment| appointment.settles);
        authority.with_settler.extend(settlers.clone().map(|appointment| appointment.member));
        authority
            .suspended
            .extend(numbered().filter(|(_, party)| party.suspended).map(|(id, _)| id));
        let members = numbered().filter(|(_, party)| party.role == Role::Member);
        let venues = settlers.filter_map(|appointment| {
            Some((appointment.member, parties.get(usize::try_from(appointment.venue.0).ok()?)?))
        });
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
                    && !self.suspended.contains(&side.member)
                    && (self.represented.contains(&side.member) || !is_needed(&side.member))
            })
    }

    pub(crate) fn other_keys(&self, member: PartyId) -> &[PublicKey] {
        self.other_keys.get(&member).map_or(&[], Vec::as_slice)
    }
}
