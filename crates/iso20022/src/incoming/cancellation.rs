//! sese.020, the request to cancel an instruction.

use tallyrun_protocol::{Reference, Side, Timestamp};

use super::{
    Reason,
    fields::{Fields, missing},
    instruction::{self, Payment, When},
};

const REMARKS: &[&str] = &[
    "AcctSvcrTxId",
    "MktInfrstrctrTxId",
    "PrcrTxId",
    "AcctOwnr",
    "SfkpgAcct/Tp",
    "SfkpgAcct/Nm",
    "TxDtls",
    "CxlRsn",
    "FxCxl",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CancellationRequest {
    /// The instruction's `TxId`. The rest must agree with that instruction.
    pub reference: Reference,
    pub side: Side,
    pub is_against_payment: bool,
    pub account: Option<String>,
    pub details: Box<Details>,
}

/// What its `TxDtls` say of the terms that are matched, each in the form that an instruction has it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Details {
    pub isin: Option<String>,
    pub quantity: Option<String>,
    pub payment: Option<Payment>,
    pub trade_date: Option<Timestamp>,
    pub settlement: Option<When>,
    pub counterparty_names: Vec<String>,
}

impl CancellationRequest {
    pub(super) fn read(mut fields: Fields) -> Result<Self, Reason> {
        let path = "AcctOwnrTxId/SctiesSttlmTxId/TxId";
        let reference = fields.reference(path)?.ok_or_else(|| missing(path, "REFE"))?;
        let (side, is_against_payment) = fields.movement("AcctOwnrTxId/SctiesSttlmTxId")?;
        let account = fields.optional("SfkpgAcct/Id")?;
        // A sese.027 has no codes for terms.
        let details = Details::read(&mut fields, side).map_err(Reason::other)?.into();
        fields.finish(REMARKS)?;
        Ok(Self { reference, side, is_against_payment, account, details })
    }
}

impl Details {
    fn read(fields: &mut Fields, side: Side) -> Result<Self, Reason> {
        let mut details = Self::default();
        if fields.has("TxDtls/FinInstrmId/ISIN") {
            details.isin = Some(instruction::isin(fields, "TxDtls/FinInstrmId/ISIN")?);
        }
        if fields.has("TxDtls/SttlmQty") {
            details.quantity = Some(instruction::quantity(fields, "TxDtls")?.0);
        }
        if fields.has("TxDtls/TradDt/Dt") {
            details.trade_date = Some(instruction::trade_date(fields, "TxDtls")?);
        }
        if fields.has("TxDtls/SttlmDt/Dt") {
            details.settlement = Some(instruction::settlement(fields, "TxDtls")?);
        }
        if let Some(field) = fields.field("TxDtls/SttlmAmt/Amt")? {
            let amount = instruction::decimal(&field.text).unwrap_or(field.text);
            let currency = field.currency.unwrap_or_default();
            details.payment = (amount != "0").then_some(Payment { amount, currency });
        }
        let chain = match side {
            Side::Deliver => "TxDtls/RcvgSttlmPties",
            Side::Receive => "TxDtls/DlvrgSttlmPties",
        };
        details.counterparty_names = instruction::party(fields, chain)?;
        Ok(details)
    }
}
