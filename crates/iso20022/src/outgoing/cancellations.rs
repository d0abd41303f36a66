//! sese.027, the answer to a request to cancel. On the ledger that request is a `cancel` or a `waive`.

use std::collections::BTreeSet;

use serde::Deserialize;
use tallyrun_protocol::{Height, Reference, Side};

use super::{Outbox, Source, opening::INHERITED_SIDES, statuses::Status, xml::Message};
use crate::Error;

const SIDE: &str = "id, obligation, height, index, status, trade, member, counterparty, account, reference, side, cash";

#[derive(Deserialize)]
struct Request {
    height: Height,
    index: u32,
    outcome: String,
    /// These three are the instruction's.
    reference: Option<Reference>,
    side: Side,
    is_against_payment: bool,
    /// That of the obligation if there is one, and otherwise that of the instruction.
    state: String,
    is_marked: bool,
}

impl Source<'_> {
    /// Returns the requests that still wait for the counterparty's.
    pub(super) async fn answer_requests(
        &self,
        first: Height,
        waiting: &BTreeSet<(Height, u32)>,
        outbox: &mut Outbox,
    ) -> Result<BTreeSet<(Height, u32)>, Error> {
        let heights =
            Vec::from_iter(waiting.iter().map(|(height, _)| height.to_string())).join(",");
        let indexes = Vec::from_iter(waiting.iter().map(|(_, index)| index.to_string())).join(",");
        // Anybody can send a request in the member's name, which fails. Of several for one instruction, a
        // success counts before a failure, since a `cancel` that comes too late is followed by a `waive`.
        // One whose mark was there already, such as the member's stop, stands as if it had set that.
        let query = format!(
            "WITH sent AS (
                 SELECT * FROM transactions WHERE height >= {first} AND kind IN ('cancel', 'waive')
                 UNION ALL
                 SELECT transactions.* FROM transactions
                 JOIN unnest('{{{heights}}}'::bigint[], '{{{indexes}}}'::integer[]) AS waiting (height, index) USING (height, index)),
             own AS MATERIALIZED (
                 SELECT height, index, coalesce(sent.trade, owed.trade) AS trade,
                        CASE outcome WHEN 'already_marked' THEN 'pending' ELSE outcome END AS outcome,
                        coalesce(counterparty, low_member + high_member - {0}) AS counterparty
                 FROM sent LEFT JOIN written_obligations AS owed ON id = decode(detail #>> '{{waive,obligation}}', 'hex')
                 WHERE (member = {0} OR detail #>> '{{waive,member}}' = '{0}' AND detail #>> '{{waive,mark}}' <> 'none')
                   AND (outcome IN ('settled', 'pending') OR (
                       SELECT bool_or(party = {0}) FROM signers WHERE (height, index) = (sent.height, sent.index)))),
             latest AS (
                 SELECT DISTINCT ON (side.id) own.height, own.index, outcome, reference, side.side,
                        side.cash > 0 AS is_against_payment, coalesce(state, status) AS state,
                        coalesce(CASE low_account WHEN account THEN low_mark ELSE high_mark END <> 'none', false) AS is_marked
                 FROM own CROSS JOIN LATERAL (
                     SELECT * FROM (
                         SELECT {SIDE} FROM written_dated_instructions
                         UNION ALL
                         SELECT {SIDE} FROM ({INHERITED_SIDES}) AS inherited) AS sides
                     WHERE (trade, member, counterparty) = (own.trade, {0}, own.counterparty)
                       AND (height, index) < (own.height, own.index)
                     ORDER BY height DESC, index DESC LIMIT 1) AS side
                 LEFT JOIN written_obligations AS owed ON owed.id = obligation
                 ORDER BY side.id, outcome IN ('settled', 'pending') DESC, own.height DESC, own.index DESC)
             SELECT * FROM latest ORDER BY height, index",
            self.member
        );
        let mut still_waiting = BTreeSet::new();
        for request in self.export.rows::<Request>(&query).await? {
            let place = (request.height, request.index);
            let status = request.last_word();
            if status.is_none() {
                still_waiting.insert(place);
            }
            if status.is_some() || !waiting.contains(&place) {
                let status = status.unwrap_or_else(|| Status::new("PdgCxl", "CONF"));
                let movement = Some((request.side, request.is_against_payment));
                outbox.add(&advice(request.reference.unwrap_or_default(), movement, &status))?;
            }
        }
        Ok(still_waiting)
    }
}

impl Request {
    fn last_word(&self) -> Option<Status> {
        Some(match (&*self.outcome, &*self.state) {
            ("settled", _) | ("pending", "waived") => Status::new("Canc", "CANI"),
            ("pending", "open" | "due") if self.is_marked => return None,
            ("pending", "open" | "due") => Status::new("Dnd", "OTHR").because("it was withdrawn"),
            (_, "settled") => Status::new("Dnd", "DSET"),
            (_, "cancelled" | "expired" | "waived" | "lapsed") => Status::new("Dnd", "DCAN"),
            (outcome, _) => Status::new("Rjctd", "OTHR").because(outcome),
        })
    }
}

pub(super) fn advice(
    reference: Reference,
    movement: Option<(Side, bool)>,
    status: &Status,
) -> Message {
    Message::new("sese.027.001.07", "SctiesTxCxlReqStsAdvc", |xml| {
        // A sese.020 has no id of its own.
        xml.reference("CxlReqRef", Some(reference));
        if let Some((side, is_against_payment)) = movement {
            xml.within("TxId/AcctOwnrTxId/SctiesSttlmTxId", |xml| {
                xml.reference("TxId", Some(reference));
                xml.movement(side, is_against_payment);
            });
        }
        status.write(xml, "PrcgSts");
    })
}
