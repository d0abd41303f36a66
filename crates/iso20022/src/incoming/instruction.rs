//! sese.023, the settlement instruction.

use jiff::{civil::Date, tz::Offset};
use tallyrun_protocol::{Reference, Side, Timestamp};

use super::{
    Reason,
    fields::{Fields, YES_OR_NO, missing},
};
use crate::identifiers::{is_isin, is_lei};

/// These say something about the trade, but not what is to settle, when or how.
const REMARKS: &[&str] = &[
    "NbCounts",
    "FinInstrmAttrbts",
    "OthrAmts",
    "OthrBizPties",
    "SttlmTpAndAddtlParams/CorpActnEvtId",
    "SttlmTpAndAddtlParams/ClntCollInstrId",
    "SttlmTpAndAddtlParams/ClntTrptyCollTxId",
    "SttlmTpAndAddtlParams/TrptyAgtSvcPrvdrCollTxId",
    "SttlmTpAndAddtlParams/TrptyAgtSvcPrvdrCollInstrId",
    "Lnkgs/MsgNb",
    "Lnkgs/Ref",
    "Lnkgs/RefOwnr",
    "TradDtls/TradId",
    "TradDtls/UnqTxIdr",
    "TradDtls/CollTxId",
    "TradDtls/PlcOfTrad",
    "TradDtls/PlcOfClr",
    "TradDtls/DealPric",
    "TradDtls/NbOfDaysAcrd",
    "TradDtls/OpngClsg",
    "TradDtls/InvstrCpcty",
    "TradDtls/TradOrgtrRole",
    "TradDtls/TpOfPric",
    "TradDtls/AffirmSts",
    "TradDtls/SttlmInstrPrcgAddtlDtls",
    "FinInstrmId/OthrId",
    "FinInstrmId/Desc",
    "QtyAndAcctDtls/AcctOwnr",
    "QtyAndAcctDtls/SfkpgAcct/Tp",
    "QtyAndAcctDtls/SfkpgAcct/Nm",
    "QtyAndAcctDtls/SfkpgPlc",
    "SttlmParams/HldInd/Rsn",
    "SttlmParams/SctiesTxTp",
    "SttlmParams/BnfclOwnrsh",
    "SttlmParams/CCPElgblty",
    "SttlmParams/XpsrTp",
    "SttlmParams/MktClntSd",
    "SttlmParams/NetgElgblty",
    "SttlmParams/SttlgCpcty",
    "SttlmParams/TaxCpcty",
    "SttlmParams/StmpDtyTaxBsis",
    "SttlmParams/ElgblForColl",
    "SttlmAmt/AcrdIntrstInd",
    "SttlmAmt/StmpDtyInd",
    "SttlmAmt/BrkrgAmtInd",
    "SttlmAmt/RsrchFeeInd",
    "SttlmAmt/OrgnlCcyAndOrdrdAmt",
];

/// Conditions, with the values in which they ask for what happens anyway.
const HARMLESS: &[(&str, &[&str])] = &[
    ("SttlmTpAndAddtlParams/RcncltnInd", &["false", "0"]),
    ("Lnkgs/PrcgPos/Cd", &["INFO"]),
    ("TradDtls/MtchgSts/Cd", &["NMAT"]),
    ("SttlmParams/Prty/Nmrc", &["0004"]),
    ("SttlmParams/SttlmTxCond/Cd", &["NOMC"]),
    ("SttlmParams/SttlmSysMtd/Cd", &["NSET"]),
    ("SttlmParams/AutomtcBrrwg/Cd", &["NBOR"]),
    ("SttlmParams/ModCxlAllwd/Ind", &["true", "1"]),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettlementInstruction {
    /// Its `TxId`.
    pub reference: Reference,
    pub common_id: Option<Reference>,
    /// The `TxId`s to which it is linked for information, as a correction is to what it replaces.
    pub earlier: Vec<Reference>,
    pub side: Side,
    /// That day's midnight, UTC.
    pub trade_date: Timestamp,
    pub settlement: When,
    pub isin: String,
    /// Digits, perhaps with a point, and no zeros at the end after that.
    pub quantity: String,
    pub is_face_amount: bool,
    pub payment: Option<Payment>,
    pub account: String,
    pub cash_account: Option<String>,
    /// All that the message calls its sender, which may be nothing.
    pub own_names: Vec<String>,
    pub counterparty_names: Vec<String>,
    pub whole: bool,
    /// It may match, but not settle until it is released.
    pub hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    /// Its midnight, UTC.
    Day(Timestamp),
    Exactly(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// In the form of the quantity.
    pub amount: String,
    pub currency: String,
}

impl SettlementInstruction {
    pub(super) fn read(mut fields: Fields) -> Result<Self, Reason> {
        let reference = fields.reference("TxId")?.ok_or_else(|| missing("TxId", "REFE"))?;
        let links = fields.all("Lnkgs/Ref/SctiesSttlmTxId");
        let links = links.iter().filter(|link| link.text != "NONREF");
        let earlier = Vec::from_iter(links.filter_map(|link| link.text.parse().ok()));
        check_conditions(&mut fields)?;
        let (side, is_against_payment) = fields.movement("SttlmTpAndAddtlParams")?;
        let (quantity, is_face_amount) = quantity(&mut fields, "QtyAndAcctDtls")?;
        let [own, other] = match side {
            Side::Deliver => ["DlvrgSttlmPties", "RcvgSttlmPties"],
            Side::Receive => ["RcvgSttlmPties", "DlvrgSttlmPties"],
        };
        let whole = fields.code("SttlmParams/PrtlSttlmInd", &[("PART", false), ("NPAR", true)])?;
        let instruction = Self {
            reference,
            common_id: fields
                .reference("SttlmTpAndAddtlParams/CmonId")?
                .filter(|id| id.as_str() != "NONREF"),
            earlier,
            side,
            trade_date: trade_date(&mut fields, "TradDtls")?,
            settlement: settlement(&mut fields, "TradDtls")?,
            isin: isin(&mut fields, "FinInstrmId/ISIN")?,
            quantity,
            is_face_amount,
            payment: payment(&mut fields, side, is_against_payment)?,
            account: fields.required("QtyAndAcctDtls/SfkpgAcct/Id", "SAFE")?,
            cash_account: match fields.optional("QtyAndAcctDtls/CshAcct/IBAN")? {
                None => fields.optional("QtyAndAcctDtls/CshAcct/Prtry")?,
                iban => iban,
            },
            own_names: party(&mut fields, own)?,
            counterparty_names: party(&mut fields, other)?,
            whole: whole.unwrap_or(false),
            hold: fields.code("SttlmParams/HldInd/Ind", YES_OR_NO)?.unwrap_or(false),
        };
        if instruction.counterparty_names.is_empty() {
            return Err(missing(&format!("{other}/Pty1"), "ICAG"));
        }
        let (When::Day(settles) | When::Exactly(settles)) = instruction.settlement;
        // A time east of Greenwich can lie before its own date's midnight, UTC.
        if settles + Timestamp::DAY_MS <= instruction.trade_date {
            return Err(Reason::new("DDAT", "TradDtls/SttlmDt: it is before the trade date"));
        }
        fields.finish(REMARKS)?;
        Ok(instruction)
    }
}

fn check_conditions(fields: &mut Fields) -> Result<(), Reason> {
    for (path, values) in HARMLESS {
        if let Some(other) = fields.all(path).iter().find(|field| !values.contains(&&*field.text)) {
            return Err(Reason::other(format!(
                "{path}: `{:.40}` is not honoured, only {}",
                other.text, values[0]
            )));
        }
    }
    Ok(())
}

pub(super) fn isin(fields: &mut Fields, path: &str) -> Result<String, Reason> {
    let isin = fields.required(path, "DSEC")?;
    if !is_isin(&isin) {
        return Err(Reason::new(
            "DSEC",
            format!("{path}: `{isin:.40}` has a wrong form or check digit"),
        ));
    }
    Ok(isin)
}

/// And whether it is a face amount.
pub(super) fn quantity(fields: &mut Fields, parent: &str) -> Result<(String, bool), Reason> {
    let units = &format!("{parent}/SttlmQty/Qty/Unit");
    for path in [units, &format!("{parent}/SttlmQty/Qty/FaceAmt")] {
        if let Some(text) = fields.optional(path)? {
            return Ok((above_zero(&text, path, "DQUA")?, path != units));
        }
    }
    Err(missing(units, "DQUA"))
}

fn payment(fields: &mut Fields, side: Side, is_expected: bool) -> Result<Option<Payment>, Reason> {
    let path = "SttlmAmt/Amt";
    let amount = fields.field(path)?;
    let payee =
        fields.code("SttlmAmt/CdtDbtInd", &[("CRDT", Side::Deliver), ("DBIT", Side::Receive)])?;
    if !is_expected {
        if amount.is_some_and(|amount| decimal(&amount.text).as_deref() != Some("0")) {
            return Err(Reason::new("DMON", "SttlmAmt: a delivery free of payment has no amount"));
        }
        return Ok(None);
    }
    let amount = amount.ok_or_else(|| missing(path, "DMON"))?;
    if payee != Some(side) {
        return Err(Reason::new(
            "DMON",
            "SttlmAmt/CdtDbtInd: a delivery must say CRDT, and a receipt DBIT",
        ));
    }
    let is_code =
        |code: &String| matches!(code.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z']);
    Ok(Some(Payment {
        amount: above_zero(&amount.text, path, "DMON")?,
        currency: amount
            .currency
            .filter(is_code)
            .ok_or_else(|| Reason::new("NCRR", "SttlmAmt/Amt: its Ccy is not three capitals"))?,
    }))
}

fn above_zero(text: &str, path: &str, code: &str) -> Result<String, Reason> {
    let number = decimal(text).filter(|number| number != "0");
    number.ok_or_else(|| {
        Reason::new(code, format!("{path}: `{text:.40}` is not a number above zero"))
    })
}

/// The shortest form of an `xs:decimal` that is not negative.
pub(super) fn decimal(text: &str) -> Option<String> {
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
    digits.peek()?;
    digits.all(|digit| digit.is_ascii_digit()).then(|| {
        let number = format!("{:0>1}.{fraction}", whole.trim_start_matches('0'));
        number.trim_end_matches('0').trim_end_matches('.').into()
    })
}

/// Of a time, only the date counts, as it is written.
pub(super) fn trade_date(fields: &mut Fields, parent: &str) -> Result<Timestamp, Reason> {
    let text = match fields.optional(&format!("{parent}/TradDt/Dt/DtTm"))? {
        Some(time) => time.split('T').take(1).collect(),
        None => fields.required(&format!("{parent}/TradDt/Dt/Dt"), "DTRD")?,
    };
    midnight(&text)
        .ok_or_else(|| Reason::new("DTRD", format!("{parent}/TradDt: `{text:.40}` is not a date")))
}

pub(super) fn settlement(fields: &mut Fields, parent: &str) -> Result<When, Reason> {
    let wrong =
        |text, form| Reason::new("DDAT", format!("{parent}/SttlmDt: `{text:.40}` is not {form}"));
    if let Some(text) = fields.optional(&format!("{parent}/SttlmDt/Dt/DtTm"))? {
        let time = text.parse().ok().and_then(block_time);
        return time.map(When::Exactly).ok_or_else(|| wrong(text, "a time with its zone"));
    }
    let text = fields.required(&format!("{parent}/SttlmDt/Dt/Dt"), "DDAT")?;
    midnight(&text).map(When::Day).ok_or_else(|| wrong(text, "a date"))
}

/// An `xs:date` may have a zone, which does not make it another day.
pub(super) fn midnight(text: &str) -> Option<Timestamp> {
    let (date, zone) = text.split_at_checked(10)?;
    if !matches!(zone.as_bytes(), [] | [b'Z'] | [b'+' | b'-', _, _, b':', _, _]) {
        return None;
    }
    let date = date.parse::<Date>().ok().filter(|parsed| parsed.to_string() == date)?;
    block_time(Offset::UTC.to_timestamp(date.into()).ok()?)
}

fn block_time(time: jiff::Timestamp) -> Option<Timestamp> {
    time.as_millisecond().try_into().ok().map(Timestamp)
}

/// The names of the first party of a chain. The depository, its account and its clients are remarks.
pub(super) fn party(fields: &mut Fields, chain: &str) -> Result<Vec<String>, Reason> {
    let mut names = Vec::new();
    for form in ["LEI", "Id/AnyBIC", "Id/PrtryId/Id", "Id/NmAndAdr/Nm"] {
        let path = format!("{chain}/Pty1/{form}");
        let Some(name) = fields.optional(&path)? else { continue };
        if form == "LEI" && !is_lei(&name) {
            return Err(Reason::new(
                "ICAG",
                format!("{path}: `{name:.40}` has a wrong form or check digits"),
            ));
        }
        names.push(name);
    }
    fields.skip_below(chain);
    Ok(names)
}
