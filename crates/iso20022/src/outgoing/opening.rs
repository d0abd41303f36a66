//! What advices can make of an export that begins at a snapshot.
//!
//! A snapshot has each obligation as it stands. It lacks the instructions that have matched, the parts that have
//! settled, and the requests to cancel.

use serde::Deserialize;
use tallyrun_protocol::Height;

use super::Source;
use crate::Error;

/// Both sides of each trade that has an obligation of its own in the snapshot, as if they were instructions.
pub(super) const INHERITED_SIDES: &str = "
    SELECT id, id AS obligation, 0 AS height, 0 AS index, 'matched' AS status, false AS withheld,
           trade, member, counterparty, account, reference, asset, currency, settle_at,
           CASE WHEN sign * opening_quantity > 0 THEN 'deliver' ELSE 'receive' END AS side,
           abs(opening_quantity) AS quantity, abs(opening_cash) AS cash
    FROM written_obligations
    CROSS JOIN LATERAL (VALUES (low_member, low_account, low_reference, high_member, 1),
                               (high_member, high_account, high_reference, low_member, -1))
        AS own (member, account, reference, counterparty, sign)
    WHERE opening_quantity IS NOT NULL AND trade IS NOT NULL";

/// The condition that the obligation `owed` had not ended before this height.
pub(super) fn unfinished_at(height: Height) -> String {
    format!(
        "(owed.state IN ('open', 'due') OR (
             SELECT max(height) >= {height} FROM obligation_events WHERE obligation = owed.id))"
    )
}

#[derive(Deserialize)]
struct Unclear {
    nets: u64,
    divisible: u64,
}

impl Source<'_> {
    /// What an export from the genesis would tell, and this one cannot. The folder has been told all up to `told`,
    /// and the oldest request that it still has to answer is of the height `asked`.
    pub(super) async fn untellable(
        &self,
        told: Option<Height>,
        asked: Option<Height>,
    ) -> Result<Vec<String>, Error> {
        let opening = self.export.opening.height;
        let query = format!(
            "SELECT count(*) FILTER (WHERE trade IS NULL) AS nets,
                    count(*) FILTER (WHERE due_since IS NOT NULL AND NOT whole AND NOT EXISTS (
                        SELECT FROM obligation_events WHERE obligation = owed.id AND change = 'due')) AS divisible
             FROM written_obligations AS owed
             WHERE opening_quantity IS NOT NULL AND {} IN (low_member, high_member) AND {}",
            self.member,
            unfinished_at(told.unwrap_or(opening) + 1)
        );
        let Unclear { nets, divisible } = self.export.rows(&query).await?.remove(0);
        let lacks = [
            told.filter(|&told| told < opening).map(|told| {
                format!("what has happened since height {told}, which this folder was last told of")
            }),
            asked
                .filter(|&asked| asked <= opening)
                .map(|asked| format!("the answer to a request to cancel of height {asked}")),
            (divisible > 0).then(|| {
                format!("whether {divisible} obligations that were due had settled in part")
            }),
            (nets > 0).then(|| format!("which instructions had gone into {nets} nets")),
        ];
        Ok(lacks.into_iter().flatten().collect())
    }
}
