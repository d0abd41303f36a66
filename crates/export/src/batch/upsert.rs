//! Many rows that may be there already, in few statements.

use serde_json::Value;
use tallyrun_protocol::{Digest, Reference};

use crate::{Error, database};

/// The server parses a statement's rows all at once.
const ROWS_PER_STATEMENT: usize = 4_096;

/// Each row is an object with the table's columns. `assignments` are for one whose id the table has.
pub(super) async fn upsert(
    sql: &database::Transaction<'_>,
    table: &str,
    rows: impl Iterator<Item = Value>,
    assignments: &str,
) -> Result<(), Error> {
    upsert_by(sql, table, "id", rows, assignments).await
}

/// The same for a table whose primary key has other columns.
pub(super) async fn upsert_by(
    sql: &database::Transaction<'_>,
    table: &str,
    key: &str,
    mut rows: impl Iterator<Item = Value>,
    assignments: &str,
) -> Result<(), Error> {
    let statement = format!(
        "INSERT INTO {table} AS stored SELECT * FROM json_populate_recordset(NULL::{table}, $1::text::json)
         ON CONFLICT ({key}) DO UPDATE SET {assignments}"
    );
    loop {
        let some = Vec::from_iter(rows.by_ref().take(ROWS_PER_STATEMENT));
        if some.is_empty() {
            return Ok(());
        }
        sql.execute(&statement, &[&Value::Array(some).to_string()]).await?;
    }
}

pub(super) fn bytea(id: Digest) -> String {
    format!(r"\x{id}")
}

/// An empty one is NULL.
pub(super) fn reference(reference: Reference) -> Option<Reference> {
    (reference != Reference::default()).then_some(reference)
}
