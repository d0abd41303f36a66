//! sese.024, the status of an instruction.

use serde::Serialize;
use tallyrun_client::FailReason;
use tallyrun_protocol::{Mark, Reference, Side, Timestamp};

use super::{
    directory::Directory,
    trades::{Owed, Trade},
    unmatched::{self, Counterparts},
    xml::{Message, Xml},
};
use crate::trade_id;

/// An element such as `Rjctd`, with the codes of its reasons and a text for each.
#[derive(Serialize)]
pub(super) struct Status {
    name: &'static str,
    codes: Vec<String>,
    text: Option<String>,
}

/// All that one advice says.
#[derive(Default, Serialize)]
pub(super) struct Standing {
    processing: Option<Status>,
    matching: Option<Status>,
    settlement: Option<Status>,
    /// Whether more may be said later.
    pub is_open: bool,
}

impl Status {
    pub(super) fn new(name: &'static str, code: &str) -> Self {
        Self { name, codes: vec![code.into()], text: None }
    }

    pub(super) fn bare(name: &'static str) -> Self {
        Self { name, codes: Vec::new(), text: None }
    }

    /// The text may quote anything, so it is cut to what XML and the schemas allow.
    pub(super) fn because(self, text: &str) -> Self {
        let plain = |character: char| {
            if character.is_control() || character > '\u{fffd}' { '?' } else { character }
        };
        Self { text: Some(text.chars().take(210).map(plain).collect()), ..self }
    }

    pub(super) fn write(&self, xml: &mut Xml, parent: &str) {
        let path = format!("{parent}/{}", self.name);
        if matches!(self.name, "Mtchd" | "CxlReqd" | "Cmpltd") {
            return xml.text(&path, "");
        }
        xml.within(&path, |xml| {
            xml.optional("NoSpcfdRsn", self.codes.is_empty().then_some("NORE"));
            for code in &self.codes {
                xml.within("Rsn", |xml| {
                    xml.text("Cd/Cd", code);
                    xml.optional("AddtlRsnInf", self.text.as_ref());
                });
            }
        });
    }
}

impl Standing {
    pub(super) fn of(trade: &Trade, counterparts: &Counterparts, now: Timestamp) -> Self {
        let ended = |status| Self { processing: Some(status), ..Self::default() };
        match (&*trade.status, &trade.owed) {
            ("pending", _) => Self {
                processing: Some(Status::bare("AckdAccptd")),
                matching: Some(Status::new("Umtchd", counterparts.reason(trade))),
                settlement: trade.withheld.then(|| Status::new("Pdg", "PREA")),
                is_open: true,
            },
            ("matched", owed) => {
                let standing = owed.as_ref().map(|owed| Self::of_obligation(trade, owed, now));
                Self { matching: Some(Status::bare("Mtchd")), ..standing.unwrap_or_default() }
            }
            ("cancelled", _) => ended(Status::new("Canc", "CANI")),
            ("replaced", _) => {
                ended(Status::new("Canc", "CANI").because("a correction has replaced it"))
            }
            ("expired", _) => {
                ended(Status::new("Canc", "CANS").because("it has not matched in time"))
            }
            (outcome, _) => Self {
                matching: unmatched::mismatch(outcome).map(|code| Status::new("Umtchd", code)),
                ..ended(Status::new("Rjctd", rejection_code(outcome)).because(outcome))
            },
        }
    }

    fn of_obligation(trade: &Trade, owed: &Owed, now: Timestamp) -> Self {
        let is_late = now.0 / Timestamp::DAY_MS > trade.settle_at.0 / Timestamp::DAY_MS;
        let name = if is_late { "Flng" } else { "Pdg" };
        let settlement = match &*owed.state {
            "open" => {
                let codes = [
                    ("FUTU", true),
                    ("PRCY", owed.is_withheld_by_the_other),
                    ("PREA", owed.is_withheld),
                ];
                let codes =
                    codes.into_iter().filter(|&(_, holds)| holds).map(|(code, _)| code.into());
                Status { codes: codes.collect(), ..Status::bare("Pdg") }
            }
            "due" => Status { codes: reasons_of_a_fail(trade, owed), ..Status::bare(name) },
            ended => {
                let code = if ended == "lapsed" { "CXLR" } else { "CANI" };
                let processing = (ended != "settled").then(|| Status::new("Canc", code));
                return Self { processing, ..Self::default() };
            }
        };
        let processing = match (owed.own_mark, owed.other_mark) {
            (Mark::None, Mark::None) => None,
            (Mark::None, _) => Some(Status::bare("CxlReqd")),
            _ => Some(Status::bare("PdgCxl")),
        };
        Self { processing, matching: None, settlement: Some(settlement), is_open: true }
    }

    pub(super) fn advice(&self, trade: &Trade, directory: &Directory) -> Message {
        message(|xml| {
            xml.within("TxId", |xml| {
                xml.reference("AcctOwnrTxId", trade.reference);
                xml.obligation(trade.owed.as_ref().map(|owed| owed.id));
                xml.optional("CmonId", trade_id::common_id(&trade.trade));
            });
            let parts = [
                ("PrcgSts", &self.processing),
                ("MtchgSts", &self.matching),
                ("SttlmSts", &self.settlement),
            ];
            for (parent, status) in parts {
                status.iter().for_each(|status| status.write(xml, parent));
            }
            details(xml, trade, directory);
        })
    }
}

fn reasons_of_a_fail(trade: &Trade, owed: &Owed) -> Vec<String> {
    let mut codes = Vec::new();
    for (side, reason) in &owed.reasons {
        let code = match (reason, Some(side.account) == trade.account) {
            (FailReason::LacksSecurities, true) => "LACK",
            (FailReason::LacksSecurities, false) => "CLAC",
            (FailReason::LacksCash, true) => "MONY",
            (FailReason::LacksCash, false) => "CMON",
            (FailReason::Frozen | FailReason::Suspended | FailReason::ClosedOut, _) => "BLOC",
            (FailReason::Withheld, true) => "PREA",
            (FailReason::Withheld, false) => "PRCY",
            (FailReason::Stopped | FailReason::LacksCover | FailReason::PricesExpired, _) => "OTHR",
        };
        codes.push(code.to_owned());
    }
    codes.sort();
    codes.dedup();
    codes
}

fn rejection_code(outcome: &str) -> &'static str {
    match outcome {
        "unknown_account" | "unauthorized" | "frozen" => "SAFE",
        "unknown_asset" => "DSEC",
        "unknown_party" => "ICAG",
        "duplicate_instruction" => "REFE",
        "sent_too_late" | "validity_ended" => "LATE",
        "too_far_ahead" => "DDAT",
        _ => "OTHR",
    }
}

fn details(xml: &mut Xml, trade: &Trade, directory: &Directory) {
    let &Trade {
        account: Some(account),
        asset: Some(asset),
        currency: Some(currency),
        counterparty: Some(counterparty),
        side,
        ..
    } = trade
    else {
        return;
    };
    let gain = i128::from(trade.cash) * if side == Side::Deliver { 1 } else { -1 };
    xml.within("TxDtls", |xml| {
        xml.text("TradId", trade.trade);
        directory.account(xml, account);
        directory.security(xml, asset);
        directory.quantity(xml, "SttlmQty/Qty", asset, trade.quantity.into());
        directory.cash(xml, ["SttlmAmt", "CdtDbtInd"], currency, gain);
        directory.settlement_date(xml, trade.settle_at);
        xml.movement(side, gain != 0);
        xml.text("SttlmParams/SctiesTxTp/Cd", "TRAD");
        directory.chain(xml, Side::Receive, side, counterparty);
        directory.chain(xml, Side::Deliver, side, counterparty);
        xml.optional("SttlmInstrPrcgAddtlDtls", directory.cash_in_words(currency, gain));
    });
}

pub(super) fn rejection(reference: Reference, status: &Status) -> Message {
    message(|xml| {
        xml.reference("TxId/AcctOwnrTxId", Some(reference));
        status.write(xml, "PrcgSts");
    })
}

fn message(content: impl FnOnce(&mut Xml)) -> Message {
    Message::new("sese.024.001.12", "SctiesSttlmTxStsAdvc", content)
}
