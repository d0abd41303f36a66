//! sese.030, the request to hold a trade or to release it. No other condition can be changed.

use tallyrun_protocol::Reference;

use super::{
    Reason,
    fields::{Fields, YES_OR_NO, missing},
};

const REMARKS: &[&str] =
    &["AcctOwnr", "SfkpgAcct/Tp", "SfkpgAcct/Nm", "ReqDtls/Ref", "ReqDtls/HldInd/Rsn", "AddtlInf"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldRequest {
    /// The instruction's `TxId`.
    pub reference: Reference,
    pub account: Option<String>,
    /// If not, it asks for the release.
    pub hold: bool,
}

impl HoldRequest {
    pub(super) fn read(mut fields: Fields) -> Result<Self, Reason> {
        let path = "ReqDtls/Ref/AcctOwnrTxId";
        let reference = fields.reference(path)?.ok_or_else(|| missing(path, "REFE"))?;
        let account = fields.optional("SfkpgAcct/Id")?;
        let path = "ReqDtls/HldInd/Ind";
        let hold = fields.code(path, YES_OR_NO)?;
        fields.finish(REMARKS)?;
        Ok(Self { reference, account, hold: hold.ok_or_else(|| missing(path, "OTHR"))? })
    }
}
