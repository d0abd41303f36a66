//! Reads accounts as they stood at the close of a past day.

use std::time::Duration;

use tallyrun_protocol::{
    AccountId, CertifiedPositions, PositionsPage, ProofError, Timestamp, positions::Holder,
};

use crate::{
    Client, Failure, Question, ReadError,
    exchange::{TRANSFER, decode},
    read::OPEN_PAGES,
};

impl Client {
    /// The holder's accounts as of the block time `at`, which must be a day's last moment, or else at the
    /// height that a validator calls its latest close, which may be any. Only validators with `history.closings` can answer.
    ///
    /// Each account is proven. That none is missing shows only from the ledger's own count, which this
    /// crate cannot decode, so `is_whole` must check it with `tallyrun_ledger::statement::check`.
    pub async fn positions(
        &self,
        of: Holder,
        at: Option<Timestamp>,
        is_whole: impl Fn(&CertifiedPositions) -> bool,
        within: Duration,
    ) -> Result<CertifiedPositions, ReadError> {
        let is_whole = &is_whole;
        let ask = |validator| async move {
            let PositionsPage { mut positions, mut next } =
                self.ask_positions(validator, of, at, AccountId(0)).await?;
            while let Some(from) = next {
                let at = Some(positions.checkpoint.time);
                let page = self.ask_positions(validator, of, at, from).await?;
                if page.positions.checkpoint != positions.checkpoint {
                    return Err(Failure::Forged(ProofError::WrongSubject));
                }
                positions.sets.extend(page.positions.sets);
                // An epoch may have ended since the first page.
                positions.proof = page.positions.proof;
                next = page.next;
            }
            positions.hide_other_assets();
            let is_whole = is_whole(&positions);
            is_whole.then_some(positions).ok_or(Failure::Forged(ProofError::WrongSubject))
        };
        self.read(false, OPEN_PAGES, within, ask).await
    }

    /// Pages never overlap, so a liar can make the caller hold only what is true, and that once.
    async fn ask_positions(
        &self,
        validator: usize,
        of: Holder,
        at: Option<Timestamp>,
        from: AccountId,
    ) -> Result<PositionsPage, Failure> {
        let holder = match of {
            Holder::Account(id) => format!("account={id}"),
            Holder::Member(id) => format!("member={id}"),
        };
        let time = at.map_or(String::new(), |at| format!("&at={at}"));
        let path = format!("/v1/positions?{holder}&from={from}{time}");
        let is_about = |PositionsPage { positions, next }: &PositionsPage| {
            let end = next.unwrap_or(AccountId(u64::MAX));
            positions.of == of
                && at.is_none_or(|at| positions.period().contains(&at))
                && next.is_none_or(|next| from < next && next.0 < positions.summary.accounts)
                && positions.accounts().all(|(id, _)| (from..end).contains(id))
        };
        self.ask_within(TRANSFER, validator, Question::Get(&path), None, decode, is_about).await
    }
}
