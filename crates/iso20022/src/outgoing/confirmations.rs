//! sese.025, the confirmation that an obligation has settled, wholly or in part.

use std::collections::{BTreeSet, HashMap};

use serde::Deserialize;
use tallyrun_protocol::{
    AccountId, AssetId, Digest, Height, PartyId, Reference, Side, Timestamp, TradeId,
};

use super::{
    Outbox, Source,
    directory::Directory,
    xml::{self, Message},
};
use crate::{Error, trade_id};

/// One leg of a `settle`, for one of the member's accounts. Amounts are what that account gains.
#[derive(Deserialize)]
struct Settlement {
    height: Height,
    index: u32,
    time: Timestamp,
    obligation: Digest,
    /// Absent in a net.
    trade: Option<TradeId>,
    reference: Option<Reference>,
    settle_at: Timestamp,
    account: AccountId,
    counterparty: PartyId,
    asset: AssetId,
    currency: AssetId,
    /// Whether a part has settled before.
    has_begun: bool,
    /// These two are unknown if it fell due before the export began.
    due_quantity: Option<i128>,
    due_cash: Option<i128>,
    remaining_quantity: i128,
    remaining_cash: i128,
}

#[derive(Deserialize)]
struct Posting {
    height: Height,
    obligation: Digest,
    account: AccountId,
    asset: AssetId,
    amount: i128,
}

impl Source<'_> {
    pub(super) async fn confirm(
        &self,
        first: Height,
        directory: &Directory<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        let query = format!(
            "SELECT height, index, (extract(epoch FROM time) * 1000)::bigint AS time,
                    encode(id, 'hex') AS obligation, trade, reference, account, counterparty, asset, currency,
                    (extract(epoch FROM settle_at) * 1000)::bigint AS settle_at,
                    -sign * event.quantity AS remaining_quantity, sign * event.cash AS remaining_cash,
                    -sign * due_quantity AS due_quantity, sign * due_cash AS due_cash, has_begun
             FROM obligation_events AS event
             CROSS JOIN LATERAL (SELECT * FROM written_obligations WHERE id = obligation LIMIT 1) AS owed
             CROSS JOIN LATERAL (VALUES (low_member, low_account, low_reference, high_member, 1),
                                        (high_member, high_account, high_reference, low_member, -1))
                 AS own (member, account, reference, counterparty, sign)
             CROSS JOIN LATERAL (
                 SELECT min(quantity) FILTER (WHERE change = 'due') AS due_quantity,
                        min(cash) FILTER (WHERE change = 'due') AS due_cash,
                        coalesce(bool_or(change = 'settled'), false) AS has_begun
                 FROM obligation_events WHERE obligation = owed.id AND height < event.height) AS earlier
             WHERE height >= {first} AND change = 'settled' AND member = {}
             ORDER BY height, index, id, account",
            self.member
        );
        let settlements: Vec<Settlement> = self.export.rows(&query).await?;
        let accounts = BTreeSet::from_iter(settlements.iter().map(|settlement| settlement.account));
        let accounts = Vec::from_iter(accounts.iter().map(AccountId::to_string)).join(",");
        let query = format!(
            "SELECT height, encode(obligation, 'hex') AS obligation, account, asset, amount
             FROM leg_postings WHERE height >= {first} AND account = ANY ('{{{accounts}}}'::bigint[])"
        );
        // A block settles an obligation once at most.
        let by_place = |Posting { height, obligation, account, asset, amount }| {
            ((height, obligation, account, asset), amount)
        };
        let moved: HashMap<_, _> =
            self.export.rows(&query).await?.into_iter().map(by_place).collect();
        for settlement @ &Settlement { height, obligation, account, asset, currency, .. } in
            &settlements
        {
            let gain =
                |asset| moved.get(&(height, obligation, account, asset)).copied().unwrap_or(0);
            let cash = if currency == asset { 0 } else { gain(currency) };
            outbox.add(&settlement.confirmation(gain(asset), cash, directory))?;
        }
        Ok(())
    }
}

impl Settlement {
    fn confirmation(&self, quantity: i128, cash: i128, directory: &Directory) -> Message {
        let Self { asset, currency, has_begun, .. } = *self;
        // A net can be a bare payment, whose payee stands where a seller would.
        let side =
            if quantity < 0 || quantity == 0 && cash > 0 { Side::Deliver } else { Side::Receive };
        let has_rest = (self.remaining_quantity, self.remaining_cash) != (0, 0);
        let earlier_quantity =
            self.due_quantity.map(|due| due - quantity - self.remaining_quantity);
        let earlier_cash = self.due_cash.map_or(0, |due| due - cash - self.remaining_cash);
        let part = if has_rest { Some("PAIN") } else { has_begun.then_some("PARC") };
        Message::new("sese.025.001.11", "SctiesSttlmTxConf", |xml| {
            xml.within("TxIdDtls", |xml| {
                xml.reference("AcctOwnrTxId", self.reference);
                xml.text("AcctSvcrTxId", format!("{}-{}", self.height, self.index));
                xml.obligation(Some(self.obligation));
                xml.movement(side, [cash, earlier_cash, self.remaining_cash] != [0; 3]);
                xml.optional("CmonId", self.trade.as_ref().and_then(trade_id::common_id));
            });
            xml.optional("AddtlParams/PrtlSttlm", part);
            xml.within("TradDtls", |xml| {
                xml.optional("TradId", self.trade);
                xml.date("SttlmDt/Dt/Dt", self.settle_at);
                xml.text("FctvSttlmDt/Dt/DtTm", xml::show(self.time));
                xml.optional("SttlmInstrPrcgAddtlDtls", directory.cash_in_words(currency, cash));
            });
            directory.security(xml, asset);
            xml.within("QtyAndAcctDtls", |xml| {
                directory.quantity(xml, "SttldQty/Qty", asset, quantity);
                if let Some(earlier_quantity) = earlier_quantity.filter(|_| has_begun) {
                    directory.quantity(xml, "PrevslySttldQty", asset, earlier_quantity);
                }
                if has_rest {
                    directory.quantity(xml, "RmngToBeSttldQty", asset, self.remaining_quantity);
                }
                directory.cash(xml, ["PrevslySttldAmt", "CdtDbtInd"], currency, earlier_cash);
                directory.cash(
                    xml,
                    ["RmngToBeSttldAmt", "CdtDbtInd"],
                    currency,
                    self.remaining_cash,
                );
                directory.account(xml, self.account);
            });
            xml.text(
                "SttlmParams/SctiesTxTp/Cd",
                if self.trade.is_some() { "TRAD" } else { "NETT" },
            );
            directory.chain(xml, Side::Deliver, side, self.counterparty);
            directory.chain(xml, Side::Receive, side, self.counterparty);
            directory.cash(xml, ["SttldAmt", "CdtDbtInd"], currency, cash);
        })
    }
}
