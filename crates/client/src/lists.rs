//! Reads the lists that have no proof.
//!
//! A list is one validator's word, and so is the height that it states. That validator must then prove
//! a state that is as high, which raises the client's own height. So no later read goes back behind a
//! list, and a liar gains nothing by stating a height that never comes. No list is taken from below a height
//! that is proven to be within `max_age`.
//!
//! Such a list may be shown. Whatever is to be signed takes an [agreement](crate::agreement).

use std::time::Duration;

use serde::de::DeserializeOwned;
use tallyrun_protocol::{
    AccountId, Height, PartyId,
    api::{ListedObligation, ObligationFilter, PendingInstruction, PendingSide, Whose},
};

use crate::{Client, Failure, ReadError, read::OPEN_PAGES};

/// So many take 25 MB. A liar could otherwise send pages without end.
const MAX_INSTRUCTIONS: usize = 100_000;

/// A list, and the height of the state that it was taken from. Neither is proven.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed<T> {
    pub height: Height,
    pub list: T,
}

impl Client {
    /// The member's pending instructions without a date, or those that wait for it, oldest first. The height is that of
    /// the first thousand, and later ones may be of a later state. A list of over 100,000 is not taken.
    ///
    /// This is the word of whichever validator answers, and is not proven. Nothing needs to rest on
    /// it: an instruction is pending by its certified outcome, and has ended by its certified notice.
    pub async fn instructions(
        &self,
        member: PartyId,
        whose: Whose,
        within: Duration,
    ) -> Result<Listed<Vec<PendingInstruction>>, ReadError> {
        let Listed { height, list } = self.pending(member, (whose, false), within).await?;
        Ok(Listed { height, list: list.iter().map(|side| side.split().0).collect() })
    }

    /// The same, with the dated ones.
    pub async fn pending_sides(
        &self,
        member: PartyId,
        whose: Whose,
        within: Duration,
    ) -> Result<Listed<Vec<PendingSide>>, ReadError> {
        self.pending(member, (whose, true), within).await
    }

    /// One page of those, from the height and index at which the first arrived. A page of
    /// [`PendingInstruction::PAGE`] may have more after it.
    pub async fn pending_page(
        &self,
        member: PartyId,
        whose: Whose,
        from: (Height, u32),
        within: Duration,
    ) -> Result<Listed<Vec<PendingSide>>, ReadError> {
        let ask = |validator, min_height| async move {
            let page =
                self.ask_instructions(validator, member, (whose, true), from, min_height).await?;
            self.have_proven(validator, page.height).await?;
            Ok(page)
        };
        self.read_list(within, ask).await
    }

    /// One page of the obligations that have not ended, on the word of whichever validator answers. One of
    /// [`ListedObligation::PAGE`] may have more after it: ask again `after` the last one's place.
    ///
    /// What is proven is the events in a member's [notices](Self::notices).
    pub async fn obligations(
        &self,
        filter: ObligationFilter,
        within: Duration,
    ) -> Result<Listed<Vec<ListedObligation>>, ReadError> {
        let ask = |validator, min_height| async move {
            let listed = self.ask_obligations(validator, filter, min_height).await?;
            self.have_proven(validator, listed.height).await?;
            Ok(listed)
        };
        self.read_list(within, ask).await
    }

    async fn pending(
        &self,
        member: PartyId,
        whose: (Whose, bool),
        within: Duration,
    ) -> Result<Listed<Vec<PendingSide>>, ReadError> {
        let ask = |validator, mut min_height| async move {
            let (mut list, mut first) = (Vec::<PendingSide>::new(), None);
            loop {
                let from = list.last().map_or((Height(0), 0), |it| (it.height, it.index + 1));
                let page =
                    self.ask_instructions(validator, member, whose, from, min_height).await?;
                if list.len() + page.list.len() > MAX_INSTRUCTIONS {
                    return Err(Failure::TooManyInstructions(MAX_INSTRUCTIONS));
                }
                list.extend(&page.list);
                min_height = page.height;
                let height = *first.get_or_insert(page.height);
                if page.list.len() < PendingInstruction::PAGE {
                    self.have_proven(validator, page.height).await?;
                    return Ok(Listed { height, list });
                }
            }
        };
        self.read_list(within, ask).await
    }

    /// The JSON of a page such as `/v1/parties`, `/v1/governors` or `/v1/motions`, on the word of whichever validator answers.
    pub async fn list<T: DeserializeOwned>(
        &self,
        path: &str,
        within: Duration,
    ) -> Result<Listed<T>, ReadError> {
        let ask = |validator, min_height| async move {
            let listed = self.ask_list(validator, path, min_height).await?;
            self.have_proven(validator, listed.height).await?;
            Ok(listed)
        };
        self.read_list(within, ask).await
    }

    /// As [`Self::read_state`], with a least height that is within [`Config::max_age`](crate::Config::max_age).
    pub(crate) async fn read_list<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        within: Duration,
        ask: impl Fn(usize, Height) -> F,
    ) -> Result<T, ReadError> {
        let ask = &ask;
        let ask_if_fresh = |validator, min_height| async move {
            ask(validator, self.fresh_height(validator, min_height).await?).await
        };
        self.read_state(Height(0), OPEN_PAGES, within, ask_if_fresh).await
    }

    pub(crate) async fn have_proven(
        &self,
        validator: usize,
        height: Height,
    ) -> Result<(), Failure> {
        if height > self.0.verifier.memory().height() {
            self.ask_account(validator, AccountId::NONE, height).await?;
        }
        Ok(())
    }
}
