//! Finds where a member's notices reach a height or a time.

use std::{collections::HashSet, ops::Range, time::Duration};

use tallyrun_protocol::{
    Checkpoint, PartyId,
    api::{Code, PartyStatus, Problem},
};

use crate::{AgreementError, Client, Failure, ReadError, locks::Mutex, read::OPEN_PAGES};

/// Some of a member's notices, up to its newest.
pub struct NoticeSpan {
    pub numbers: Range<u64>,
    /// False if the notice before them has been pruned, so that it may belong to them too.
    pub is_whole: bool,
}

impl Client {
    /// The notices from the first block on that `is_reached` holds for. It searches back from the newest, since
    /// validators may have pruned the oldest. That there is no newer one is a validator's word. `within` is for each read.
    pub async fn notices_since(
        &self,
        member: PartyId,
        is_reached: impl Fn(&Checkpoint) -> bool,
        within: Duration,
    ) -> Result<NoticeSpan, ReadError> {
        let parties = self.list::<Vec<PartyStatus>>("/v1/parties", within).await?.list;
        let count = parties.get(member.0 as usize).map_or(0, |party| party.notices);
        self.search_notices(member, count, is_reached, within).await
    }

    /// The same, and f+1 validators agree that there was no newer one at [`Self::min_height`].
    pub async fn agreed_notices_since(
        &self,
        member: PartyId,
        is_reached: impl Fn(&Checkpoint) -> bool,
        within: Duration,
    ) -> Result<NoticeSpan, AgreementError> {
        let count = self.agreed_notice_count(member, within).await?;
        Ok(self.search_notices(member, count, is_reached, within).await?)
    }

    /// No two validators may state the same count for a busy member. So they agree on bounds, from the highest bit down.
    async fn agreed_notice_count(
        &self,
        member: PartyId,
        within: Duration,
    ) -> Result<u64, AgreementError> {
        let (mut count, mut open_bits) = (0, u64::BITS);
        while open_bits > 0 {
            let bounds = |parties: Vec<PartyStatus>| {
                let stated = parties.get(member.0 as usize).map_or(0, |party| party.notices);
                Vec::from_iter((0..open_bits).map(|bit| (bit, stated >= count + (1 << bit))))
            };
            let agreed = self.agreed_list("/v1/parties", bounds, within).await?;
            let reached =
                agreed.into_iter().filter_map(|(bit, is_reached)| is_reached.then_some(bit));
            let Some(bit) = reached.max() else { break };
            (count, open_bits) = (count + (1 << bit), bit);
        }
        Ok(count)
    }

    async fn search_notices(
        &self,
        member: PartyId,
        count: u64,
        is_reached: impl Fn(&Checkpoint) -> bool,
        within: Duration,
    ) -> Result<NoticeSpan, ReadError> {
        let mut candidates = 0..count;
        let mut step = 1;
        let mut is_whole = true;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let probe = candidates.end.saturating_sub(step).max(middle);
            let block = self.block_of_notice(member, probe, within).await?;
            if block.as_ref().is_some_and(&is_reached) {
                candidates.end = probe;
                step = step.saturating_mul(2);
            } else {
                candidates.start = probe + 1;
                is_whole = block.is_some();
            }
        }
        Ok(NoticeSpan { numbers: candidates.end..count, is_whole })
    }

    /// Nothing, if so many have pruned it that the others may all be down.
    async fn block_of_notice(
        &self,
        member: PartyId,
        number: u64,
        within: Duration,
    ) -> Result<Option<Checkpoint>, ReadError> {
        let addresses = self.0.confirmer.voices.len();
        let enough = addresses - (addresses - 1) / 3;
        let have_pruned = &Mutex::new(HashSet::new());
        let ask = |validator| async move {
            match self.ask_notices(validator, member, number).await {
                Ok(notices) => {
                    let message = format!("notice {number} is not certified yet");
                    let behind = Problem { code: Code::Behind, message, retry_after_ms: Some(0) };
                    let first = notices.first().ok_or(Failure::Refused(behind))?;
                    Ok(Some(*first.proof.checkpoint()))
                }
                Err(Failure::Refused(problem)) if problem.code == Code::Pruned => {
                    let mut have_pruned = have_pruned.lock();
                    have_pruned.insert(validator);
                    (have_pruned.len() >= enough).then_some(None).ok_or(Failure::Refused(problem))
                }
                Err(failure) => Err(failure),
            }
        };
        self.read(false, OPEN_PAGES, within, ask).await
    }
}
