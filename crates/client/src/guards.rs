//! Reads a series' head and a used id, and finds the turns that led to a head.

use std::time::Duration;

use tallyrun_protocol::{
    Certified, CertifiedGuard, CertifiedTurn, Digest, GuardKey, Height, OnceId, PartyId,
    SeriesName, Turn,
    api::{Code, Problem},
};
use tokio::time::Instant;

use crate::{
    Client, Failure, Question, ReadError, UnparsedBlock,
    exchange::{TRANSFER, decode},
    read::{OPEN_PAGES, OPEN_QUESTIONS},
};

/// Those of a block's turns that have run and are `wanted`, in order.
fn turns_in(block: &UnparsedBlock, wanted: impl Fn(&Turn) -> bool) -> Vec<CertifiedTurn> {
    let has_run = |(envelope, result): &_| CertifiedTurn::has_run(envelope, result, &wanted);
    let turns = Vec::from_iter(block.executed().filter(has_run));
    if turns.is_empty() {
        return Vec::new();
    }
    let notices = Vec::from_iter(block.notices());
    CertifiedTurn::certify(turns, (&block.results(), &notices), block.proof())
}

impl Client {
    /// How far a series has got, as fresh as an [account](Self::account). It needs protocol version 3.
    pub async fn series(
        &self,
        party: PartyId,
        name: &SeriesName,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        self.guard_from(GuardKey::of_series(party, name), Height(0), within).await
    }

    /// What became of the group that used an id, or proof that the ledger has no such id. After its date
    /// the ledger forgets an id, so then its absence does not show that it was never used.
    pub async fn used_id(
        &self,
        party: PartyId,
        id: &OnceId,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        self.guard_from(GuardKey::of_id(party, id), Height(0), within).await
    }

    /// Either of those, and also at or above a height that has not been verified.
    pub async fn guard_from(
        &self,
        key: GuardKey,
        min_height: Height,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        let ask = |validator, min_height| async move {
            self.if_fresh(self.ask_guard(validator, key, min_height).await?)
        };
        self.read_state(min_height, OPEN_QUESTIONS, within, ask).await
    }

    /// The turns of a series that ran in one block, in order. A party that may not read blocks gets only the
    /// one that led to `head`.
    ///
    /// To walk back from the head, begin at the series' height. The first turn of each block names the
    /// height of the [turn before](tallyrun_protocol::EnvelopeResult::previous_turn).
    pub async fn turns_at(
        &self,
        party: PartyId,
        name: &SeriesName,
        (height, head): (Height, Digest),
        within: Duration,
    ) -> Result<Vec<CertifiedTurn>, ReadError> {
        let started = Instant::now();
        let is_wanted = |turn: &Turn| turn.party == party && turn.name == *name;
        let ask = |validator| async move {
            match self.ask_page(validator, (height, 0), 1, started).await {
                Err(Failure::Refused(Problem { code: Code::Forbidden, .. })) => {
                    let path = format!("/v1/turns/{head}?height={height}");
                    let is_about = |turn: &CertifiedTurn| {
                        turn.envelope.content().turn().is_some_and(is_wanted)
                            && (turn.result.height(), turn.head()) == (height, head)
                    };
                    let question = Question::Get(&path);
                    let turn =
                        self.ask_within(TRANSFER, validator, question, None, decode, is_about);
                    Ok(vec![turn.await?])
                }
                page => Ok(turns_in(&page?[0], is_wanted)),
            }
        };
        self.read(false, OPEN_PAGES, within, ask).await
    }
}
