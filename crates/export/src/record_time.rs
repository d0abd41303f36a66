//! Who held an asset at some time, and who still owed it to whom. Dividends and splits go by that.

use tallyrun_protocol::{AccountId, AssetId, Digest, Height, Timestamp};
use tokio_postgres::Row;

use crate::{Database, Error, cells::Time, database::bigint, reading::Progress};

const HOLDINGS: &str = "
    SELECT account, amount::text FROM balances_at($2::text::timestamptz)
    WHERE asset = $1 AND amount > 0 ORDER BY account";
/// What `low` owes now, with what it has delivered since, and less the trades that came later.
const DEBTS: &str = "
    SELECT encode(id, 'hex'), CASE WHEN amount > 0 THEN low_account ELSE high_account END,
           CASE WHEN amount > 0 THEN high_account ELSE low_account END, abs(amount)::text
    FROM written_obligations AS owed
    LEFT JOIN (
        SELECT obligation AS id, account AS low_account, sum(amount) AS gained FROM leg_postings
        WHERE asset = $1 AND time > $2::text::timestamptz GROUP BY 1, 2) AS since USING (id, low_account)
    CROSS JOIN LATERAL (
        SELECT CASE owed.asset WHEN $1 THEN owed.quantity ELSE -owed.cash END - coalesce(gained, 0)
             - coalesce(sum(CASE from_account WHEN low_account THEN 1 ELSE -1 END
                            * CASE later.asset WHEN $1 THEN later.quantity ELSE -later.cash END), 0) AS amount
        FROM obligation_trades AS later
        WHERE obligation = owed.id AND time > $2::text::timestamptz) AS at_the_time
    WHERE $1 IN (asset, currency) AND amount <> 0 AND NOT EXISTS (
        SELECT FROM obligation_events
        WHERE obligation = owed.id AND time <= $2::text::timestamptz
          AND (change IN ('waived', 'lapsed') OR change = 'settled' AND (quantity, cash) = (0, 0)))
    ORDER BY id";

/// It counts only if the block at `height` is later than the record time.
pub struct Register {
    pub height: Height,
    /// The id of that block's checkpoint.
    pub checkpoint: Digest,
    pub holdings: Vec<(AccountId, u128)>,
    pub debts: Vec<Debt>,
}

pub struct Debt {
    pub obligation: Digest,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u128,
}

impl Database {
    pub async fn register(
        &self,
        network: Digest,
        asset: AssetId,
        time: Timestamp,
    ) -> Result<Register, Error> {
        let mut connection = self.connect().await.map_err(Error::Unreachable)?;
        let sql = connection.transaction().await?;
        let Progress { height, checkpoint, .. } = Progress::read(sql.client(), network).await?;
        let asset = bigint(asset.0);
        let time = Time(time).to_string();
        let is_too_early = "SELECT $1::text::timestamptz < opening_time FROM progress";
        if sql.query_one(is_too_early, &[&time]).await?.try_get(0)? {
            return Err(Error::BeforeOpening);
        }

        let holding = |row: Row| Ok((account(&row, 0)?, parsed(&row, 1)?));
        let debt = |row: Row| {
            Ok(Debt {
                obligation: parsed(&row, 0)?,
                from: account(&row, 1)?,
                to: account(&row, 2)?,
                amount: parsed(&row, 3)?,
            })
        };
        let holdings = sql.query(HOLDINGS, &[&asset, &time]).await?;
        let debts = sql.query(DEBTS, &[&asset, &time]).await?;
        Ok(Register {
            height,
            checkpoint,
            holdings: holdings.into_iter().map(holding).collect::<Result<_, Error>>()?,
            debts: debts.into_iter().map(debt).collect::<Result<_, Error>>()?,
        })
    }
}

fn account(row: &Row, column: usize) -> Result<AccountId, Error> {
    Ok(AccountId(row.try_get::<_, i64>(column)?.cast_unsigned()))
}

fn parsed<T: std::str::FromStr>(row: &Row, column: usize) -> Result<T, Error> {
    let text: &str = row.try_get(column)?;
    text.parse().map_err(|_| Error::Edited(text.into()))
}
