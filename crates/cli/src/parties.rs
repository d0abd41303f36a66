//! Parties by name, wherever an id is taken.
//!
//! Digits alone are an id. No new party can have them as its name, but an older one may. Such digits are
//! refused as ambiguous, and are written as `id:123` or `name:123`.

use std::{collections::HashMap, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use tallyrun_protocol::{Genesis, PartyId, PartyName};

use crate::{assets::Unproven, session::Session};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Party {
    Id(PartyId),
    /// An id, unless it is another party's name.
    Digits(PartyId),
    Name(PartyName),
}

impl FromStr for Party {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = || text.strip_prefix("name:").unwrap_or(text).parse().ok().map(Self::Name);
        let id = || text.strip_prefix("id:")?.parse().ok().map(Self::Id);
        let party = text.parse().ok().map(Self::Digits).or_else(id).or_else(name);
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

/// For a party that is to be founded or admitted.
pub(crate) fn new_name(text: &str) -> Result<PartyName> {
    let name: PartyName = text.parse().map_err(Error::msg)?;
    ensure!(!name.is_numeric(), "`{name}` would be taken for an id; add a letter to the name");
    Ok(name)
}

pub(crate) struct Names {
    /// None for a name that validators give two ids, which takes more liars than there may be.
    ids: HashMap<PartyName, Option<PartyId>>,
    by_id: HashMap<PartyId, PartyName>,
    /// Whether it has those of the parties that were admitted later.
    is_whole: bool,
}

impl Names {
    pub(crate) fn of_genesis(genesis: &Genesis) -> Self {
        let ids = genesis.parties.iter().map(|party| party.name).zip((0..).map(PartyId));
        let by_id = ids.clone().map(|(name, id)| (id, name)).collect();
        Self { ids: ids.map(|(name, id)| (name, Some(id))).collect(), by_id, is_whole: false }
    }

    /// The list of parties has no proof, and a false id would send an instruction or a mandate to a stranger.
    /// So a later name counts once more than f validators give it the same id. Names never change.
    pub(crate) async fn agreed(session: &Session) -> Self {
        let names = Self::of_genesis(&session.genesis);
        match session.client.agreed_names(session.timeout).await {
            Ok(agreed) => names.with_later(agreed),
            Err(_) => names,
        }
    }

    fn with_later(mut self, agreed: Vec<(PartyId, PartyName)>) -> Self {
        let founders = self.by_id.len() as u64;
        for (id, name) in agreed.into_iter().filter(|(id, _)| id.0 >= founders) {
            self.ids.entry(name).and_modify(|known| *known = None).or_insert(Some(id));
            self.by_id.insert(id, name);
        }
        Self { is_whole: true, ..self }
    }

    pub(crate) fn name(&self, id: PartyId) -> Option<&PartyName> {
        self.by_id.get(&id)
    }

    pub(crate) fn id(&self, party: Party) -> Result<PartyId> {
        let name = match party {
            Party::Id(id) => return Ok(id),
            Party::Digits(id) => {
                let named = id.to_string().parse().ok().and_then(|name| self.ids.get(&name));
                ensure!(
                    named.is_none_or(|&named| named == Some(id)),
                    "`{id}` is also the name of another party; write `id:{id}` or `name:{id}`"
                );
                return Ok(id);
            }
            Party::Name(name) => name,
        };
        let known = self.ids.get(&name).ok_or_else(|| match self.is_whole {
            true => Error::msg(format!("no party is named `{name}`; see `tallyrun parties`")),
            false => Error::msg(Unproven(format!(
                "the genesis has no party named `{name}`, and too few validators have listed the later ones"
            ))),
        })?;
        // Unproven, so that a folder keeps the message for a later run.
        known.ok_or_else(|| {
            Error::msg(Unproven(format!(
                "validators give the name `{name}` two ids; give the party's id"
            )))
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};

    use super::*;

    #[test]
    fn digits_that_are_another_partys_name_must_say_which_they_mean() {
        let mut genesis = development::genesis(1, 100, Timestamp(0));
        genesis.parties[5].name = "7".parse().unwrap();
        let id = |text: &str| Names::of_genesis(&genesis).id(text.parse().ok()?).ok();
        assert_eq!(
            ["id:7", "name:7", "member-9", "8"].map(id),
            [7, 5, 9, 8].map(|id| Some(PartyId(id)))
        );
        assert_eq!(["7", "birch", "", "a b"].map(id), [None; 4]);
    }

    #[test]
    fn a_name_with_two_ids_is_refused() {
        let listed = [(900, "elm"), (901, "oak"), (902, "elm")];
        let listed = listed.map(|(id, name)| (PartyId(id), name.parse().unwrap()));
        let genesis = development::genesis(1, 100, Timestamp(0));
        let names = Names::of_genesis(&genesis).with_later(listed.into());
        let id = |text: &str| names.id(text.parse().unwrap()).ok();
        assert_eq!(["elm", "oak"].map(id), [None, Some(PartyId(901))]);
    }
}
