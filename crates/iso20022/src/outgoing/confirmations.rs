//! sese.025, the confirmation that an obligation has settled, wholly or in part.

use std::collections::{BTreeSet, HashMap};

use serde::Deserialize;
use tallyrun_protocol::{
    AccountId, AssetId, Change, Digest, Event, Height, Obligation, PartyId, Reference, Side,
    Timestamp, TradeId,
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
    whole: bool,
    due_since: Timestamp,
    /// The export lacks these two if it fell due before the opening.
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
                    (extract(epoch FROM due_since) * 1000)::bigint AS due_since, whole,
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
        let mut settlements: Vec<Settlement> = self.export.rows(&query).await?;
        self.add_earlier_parts(&mut settlements).await?;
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

    /// What the export's snapshot hides is in the member's notices, as far as validators still hold those.
    async fn add_earlier_parts(&self, settlements: &mut [Settlement]) -> Result<(), Error> {
        let mut unclear = HashMap::<_, Vec<_>>::new();
        for settlement in settlements.iter_mut().filter(|it| it.may_hide_parts()) {
            unclear.entry(settlement.obligation).or_default().push(settlement);
        }
        let Some(since) = unclear.values().flatten().map(|it| it.due_since).min() else {
            return Ok(());
        };
        let &Self { client, member, timeout, .. } = self;
        let span = client.agreed_notices_since(member, |block| block.time >= since, timeout).await;
        let numbers = span?.numbers;
        let mut notices = client.notices(member, numbers.start);
        for _ in numbers {
            let certified = notices.next(timeout).await?;
            if certified.height() > self.export.opening.height {
                break;
            }
            for (change, owed) in certified.notice.events.iter().filter_map(Event::obligation) {
                for settlement in unclear.get_mut(&owed.id).into_iter().flatten() {
                    settlement.recall(change, owed);
                }
            }
        }
        Ok(())
    }
}

impl Settlement {
    fn may_hide_parts(&self) -> bool {
        !self.whole && self.due_quantity.is_none()
    }

    /// An event from before the export's opening.
    fn recall(&mut self, change: Change, owed: &Obligation) {
        self.has_begun |= change == Change::Settled;
        if change == Change::Due {
            let sign = if self.account == owed.low.account { 1 } else { -1 };
            self.due_quantity = Some(-sign * owed.quantity);
            self.due_cash = Some(sign * owed.cash);
        }
    }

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
        let doubt = (self.may_hide_parts() && !has_begun)
            .then(|| "earlier parts may have settled, of which no record is left".to_owned());
        let remarks = directory.cash_in_words(currency, cash).into_iter().chain(doubt);
        let remarks = remarks.reduce(|first, second| format!("{first}; {second}"));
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
                directory.settlement_date(xml, self.settle_at);
                xml.text("FctvSttlmDt/Dt/DtTm", xml::show(self.time));
                xml.optional("SttlmInstrPrcgAddtlDtls", remarks);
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
