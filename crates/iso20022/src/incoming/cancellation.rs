//! sese.020, the request to cancel an instruction.

use tallyrun_protocol::{Reference, Side};

use super::{
    Reason, Refusal, Subject,
    fields::{Fields, missing},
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
}

impl CancellationRequest {
    pub(super) fn read(mut fields: Fields) -> Result<Self, Refusal> {
        let path = "AcctOwnrTxId/SctiesSttlmTxId/TxId";
        let reference = fields.reference(path)?.ok_or_else(|| missing(path, "REFE"))?;
        Self::read_the_rest(reference, fields)
            .map_err(|reason| Subject::Cancellation(reference).refused(reason))
    }

    fn read_the_rest(reference: Reference, mut fields: Fields) -> Result<Self, Reason> {
        let (side, is_against_payment) = fields.movement("AcctOwnrTxId/SctiesSttlmTxId")?;
        let account = fields.optional("SfkpgAcct/Id")?;
        fields.finish(REMARKS)?;
        Ok(Self { reference, side, is_against_payment, account })
    }
}
