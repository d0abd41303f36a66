//! Tells a member what has changed since it was last told.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Height};

use super::{
    Outbox, Source, directory::Directory, opening::INHERITED_SIDES, statuses::Standing,
    trades::Trade, unmatched::Counterparts,
};
use crate::Error;

/// It grows only with what is unfinished.
#[derive(Default, Serialize, Deserialize)]
struct Told {
    /// Absent before the first time, when even what an export has from its opening is news.
    height: Option<Height>,
    /// Where the export began that it was last told from.
    #[serde(default)]
    opening: Height,
    /// By one of [`Trade::ids`].
    open: BTreeMap<String, LastAdvice>,
    /// The heights and indexes of the requests to cancel that wait for the counterparty.
    requests: BTreeSet<(Height, u32)>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct LastAdvice {
    standing: Digest,
    was_matched: bool,
}

impl Source<'_> {
    /// Returns how many messages there were of each kind. It fails if the export begins too late to tell all,
    /// unless the height of its opening is `accepted`.
    pub async fn advise(
        &self,
        mut outbox: Outbox,
        accepted: Option<Height>,
    ) -> Result<BTreeMap<&'static str, usize>, Error> {
        let name =
            format!("advices of member {} in {}", self.member, self.client.committee().network());
        let told: Told = outbox.told(&name)?;
        let first = told.height.map_or(Height(0), |height| height + 1);
        self.check_span(&told, accepted).await?;
        let directory = Directory::load(self).await?;
        let trades = self.trades_to_tell_of(first, &told).await?;
        let waits = trades.iter().any(|trade| trade.status == "pending");
        let counterparts = if waits {
            Counterparts::new(&self.others_trades().await?)
        } else {
            Counterparts::default()
        };

        let mut open = BTreeMap::new();
        // A trade may have settled in part before its rest was given up.
        let mut given_up = Vec::new();
        let now = self.client.now();
        for trade in &trades {
            let standing = Standing::of(trade, &counterparts, now);
            let advice = LastAdvice {
                standing: Digest::of("iso20022-status", &standing),
                was_matched: trade.owed.is_some(),
            };
            let last = trade.ids().find_map(|id| told.open.get(&id));
            match trade.owed.as_ref().map(|owed| &*owed.state) {
                Some("settled") if last.is_some_and(|last| last.was_matched) => {}
                Some("waived" | "lapsed") => given_up.push(standing.advice(trade, &directory)),
                _ if last == Some(&advice) => {}
                _ => outbox.add(&standing.advice(trade, &directory))?,
            }
            open.extend(trade.ids().next().filter(|_| standing.is_open).zip(Some(advice)));
        }
        self.confirm(first, &directory, &mut outbox).await?;
        let requests = self.answer_requests(first, &told.requests, &mut outbox).await?;
        given_up.iter().try_for_each(|advice| outbox.add(advice))?;
        let (height, opening) = (Some(self.export.end.height), self.export.opening.height);
        outbox.commit(&name, &Told { height, opening, open, requests })
    }

    /// Fails unless the export goes on from what has been told.
    async fn check_span(&self, told: &Told, accepted: Option<Height>) -> Result<(), Error> {
        let (opening, end) = (self.export.opening.height, self.export.end.height);
        if let Some(told) = told.height.filter(|&told| told > end) {
            return Err(Error::Behind { export: end, told });
        }
        if told.opening == opening || accepted == Some(opening) {
            return Ok(());
        }
        let asked = told.requests.first().map(|&(height, _)| height);
        let lacks = self.untellable(told.height, asked).await?;
        if lacks.is_empty() { Ok(()) } else { Err(Error::BeginsLate { opening, lacks }) }
    }

    async fn trades_to_tell_of(&self, first: Height, told: &Told) -> Result<Vec<Trade>, Error> {
        // The ids come from a file, so nothing but their digits goes into the query.
        let ids = told.open.keys().filter_map(|id| id.strip_prefix("\\x")?.parse::<Digest>().ok());
        let ids = Vec::from_iter(ids.map(|id| format!(r"\\x{id}"))).join(",");
        let any = format!("ANY ($${{{ids}}}$$::bytea[])");
        let open = format!("(side.id = {any} OR side.obligation = {any})");
        // An instruction that was merely sent twice must not be reported as rejected, whatever the second failed of.
        // A folder that has lost its journal may number identical trades anew, so a repeat may have its twin's id.
        let is_renumbered = "side.status = 'duplicate_instruction'
             AND (kept.reference, kept.account, kept.counterparty, kept.side, kept.asset)
               = (side.reference, side.account, side.counterparty, side.side, side.asset)
             AND (kept.quantity, kept.currency, kept.cash, kept.settle_at)
               = (side.quantity, side.currency, side.cash, side.settle_at)";
        let new = format!(
            "side.height >= {first} AND (side.id IS NOT NULL OR NOT EXISTS (
                 SELECT FROM written_dated_instructions AS kept
                 WHERE (kept.trade, kept.member, kept.reference) = (side.trade, side.member, side.reference)
                   AND (side.status = 'duplicate_instruction'
                        OR (kept.counterparty, kept.revision) = (side.counterparty, side.revision)
                           AND (kept.height, kept.index) < (side.height, side.index))
                 UNION ALL
                 SELECT FROM written_dated_instructions AS kept WHERE {is_renumbered}
                 UNION ALL
                 SELECT FROM ({INHERITED_SIDES}) AS kept WHERE {is_renumbered}
                 UNION ALL
                 SELECT FROM ({INHERITED_SIDES}) AS kept
                 WHERE (kept.trade, kept.member, kept.counterparty, kept.reference)
                     = (side.trade, side.member, side.counterparty, side.reference)))"
        );
        let mut trades = self.inherited_trades(first).await?;
        trades.extend(self.own_trades(&open).await?);
        trades.extend(self.own_trades(&new).await?);
        self.explain_fails(&mut trades).await?;
        Ok(trades)
    }
}
