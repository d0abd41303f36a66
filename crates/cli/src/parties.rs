//! Parties by name, wherever an id is taken.
//!
//! Digits alone are an id. A name that is all digits is written as `name:123`.

use std::{collections::HashMap, str::FromStr};

use anyhow::{Context, Error, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{Genesis, PartyId, PartyName, api::PartyStatus};

use crate::{assets::Unproven, session::Session};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Party {
    Id(PartyId),
    Name(PartyName),
}

impl FromStr for Party {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = || text.strip_prefix("name:").unwrap_or(text).parse().ok().map(Self::Name);
        let party = text.parse().ok().map(Self::Id).or_else(name);
        party.with_context(|| format!("`{text}` is neither a party's id nor a name"))
    }
}

impl Party {
    pub(crate) async fn id(self, session: &Session) -> Result<PartyId> {
        match Names::of_genesis(&session.genesis).id(self) {
            Err(_) => Names::agreed(session).await.id(self),
            found => found,
        }
    }

    pub(crate) async fn id_if_given(
        party: Option<Self>,
        session: &Session,
    ) -> Result<Option<PartyId>> {
        match party {
            Some(party) => party.id(session).await.map(Some),
            None => Ok(None),
        }
    }
}

pub(crate) struct Names {
    ids: HashMap<PartyName, PartyId>,
    by_id: HashMap<PartyId, PartyName>,
    /// Whether it has those of the parties that were admitted later.
    is_whole: bool,
}

impl Names {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        let ids = genesis.parties.iter().map(|party| party.name).zip((0..).map(PartyId));
        let by_id = ids.clone().map(|(name, id)| (id, name)).collect();
        Self { ids: ids.collect(), by_id, is_whole: false }
    }

    /// The list of parties has no proof, and a false id would send an instruction or a mandate to a stranger.
    /// So a later name counts once more than f validators give it the same id. Names never change.
    pub(crate) async fn agreed(session: &Session) -> Self {
        let (client, mut names) = (&session.client, Self::of_genesis(&session.genesis));
        let path = format!("/v1/parties?min_height={}", client.min_height());
        let count = session.network.validators.len();
        let most_liars = (count - 1) / 3;
        let ask = |validator| client.unverified(validator, &path, session.timeout);
        let mut answers = FuturesUnordered::from_iter((0..count).map(ask));
        let (mut votes, mut answered) = (HashMap::<_, usize>::new(), 0);
        while answered < count - most_liars
            && let Some(answer) = answers.next().await
        {
            let parse = |body: &[u8]| serde_json::from_slice::<Vec<PartyStatus>>(body).ok();
            let Some(parties) = answer.ok().and_then(|body| parse(&body)) else { continue };
            answered += 1;
            for claim in parties.iter().map(|party| party.name).zip((0..).map(PartyId)) {
                *votes.entry(claim).or_default() += 1;
            }
        }
        for ((name, id), _) in votes.into_iter().filter(|&(_, votes)| votes > most_liars) {
            names.ids.entry(name).or_insert(id);
            names.by_id.entry(id).or_insert(name);
        }
        Self { is_whole: answered == count - most_liars, ..names }
    }

    pub(crate) fn name(&self, id: PartyId) -> Option<&PartyName> {
        self.by_id.get(&id)
    }

    pub(crate) fn id(&self, party: Party) -> Result<PartyId> {
        let name = match party {
            Party::Id(id) => return Ok(id),
            Party::Name(name) => name,
        };
        self.ids.get(&name).copied().ok_or_else(|| match self.is_whole {
            true => Error::msg(format!("no party is named `{name}`; see `tallyrun parties`")),
            false => Error::msg(Unproven(format!(
                "the genesis has no party named `{name}`, and too few validators have listed the later ones"
            ))),
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    #[test]
    fn digits_are_an_id_even_if_a_party_has_them_as_its_name() {
        let mut genesis = development::genesis(1, 100, Timestamp(0));
        genesis.parties[5].name = "7".parse().unwrap();
        let id = |text: &str| Names::of_genesis(&genesis).id(text.parse().ok()?).ok();
        assert_eq!(["7", "name:7", "member-9"].map(id), [7, 5, 9].map(|id| Some(PartyId(id))));
        assert_eq!(["birch", "", "a b"].map(id), [None; 3]);
    }
}
