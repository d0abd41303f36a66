//! Brings a database of an earlier release to this one's format, in place.
//!
//! Validators prune their history, so an export may be the only copy of it, and cannot be made anew.

use crate::{
    Database, Error,
    database::{Server, Transaction},
    gates,
};

/// That of release 0.3.0.
const OLDEST_FORMAT: i32 = 10;
/// The SQL that leads from each format to the next, from the oldest on. A new database gets `schema.sql`
/// and then all of them. `views.sql` is always of the newest format, and is run after any step. A step that was
/// released never changes.
pub(crate) const STEPS: &[&str] = &[
    include_str!("clearing.sql"),
    include_str!("inherited.sql"),
    concat!(
        // A step may have a file for each subject.
        include_str!("reached.sql"),
        include_str!("guards.sql"),
        include_str!("cover.sql"),
    ),
];
/// For each step, the tables that it locks against readers.
const ALTERED: [&[&str]; STEPS.len()] = [
    &["progress", "written_transactions"],
    &["written_obligations", "written_dated_instructions", "memory", "shards"],
    &[
        "progress",
        "accounts",
        "written_dated_instructions",
        "written_obligations",
        "obligation_events",
    ],
];
pub(crate) const VIEWS: &str = concat!(include_str!("views.sql"), include_str!("cover_views.sql"));
pub(crate) const FORMAT: i32 = OLDEST_FORMAT + STEPS.len() as i32;

/// Keeps two exporters from both finding the database empty, or old.
pub(crate) const LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('tallyrun export'))";

/// Those of `steps` that the database has not had. The caller holds the [`LOCK`].
pub(crate) async fn pending<'a>(
    sql: &Transaction<'_>,
    steps: &'a [&'a str],
) -> Result<&'a [&'a str], Error> {
    let format: i32 = sql.query_one("SELECT format FROM progress", &[]).await?.try_get(0)?;
    if format < OLDEST_FORMAT {
        return Err(Error::WithdrawnFormat(format));
    }
    steps.get((format - OLDEST_FORMAT) as usize..).ok_or(Error::LaterFormat(format))
}

/// Takes each lock that the `pending` steps and the views need, and that a reader could hold.
pub(crate) async fn lock_out_readers(
    sql: &Transaction<'_>,
    server: &Server,
    pending: &[&str],
) -> Result<(), Error> {
    let views = VIEWS.lines().filter_map(|line| line.strip_prefix("CREATE OR REPLACE VIEW "));
    let mut names = ALTERED[STEPS.len() - pending.len()..].concat();
    names.extend(views.filter_map(|rest| rest.split(' ').next()));
    let locks = include_str!("locks.sql").replace("NAMES", &names.join(","));
    sql.batch_execute(&locks.replace("INSISTS", "false")).await?;
    let outcome = "SELECT current_setting('tallyrun.has_locks', true) IS NOT DISTINCT FROM 'true'";
    let has_locks: bool = sql.query_one(outcome, &[]).await?.try_get(0)?;
    if !has_locks && !gates::lock(sql, server, &names).await? {
        sql.batch_execute(&locks.replace("INSISTS", "true")).await?;
    }
    Ok(())
}

/// In the caller's transaction, so that a crash or a failed step leaves the database as it was.
pub(crate) async fn apply(sql: &Transaction<'_>, pending: &[&str]) -> Result<(), Error> {
    for step in pending {
        // These come first: they wait for whatever is being written, and its writer can begin nothing else.
        sql.batch_execute("UPDATE progress SET format = format + 1").await?;
        sql.batch_execute("LOCK TABLE shards IN EXCLUSIVE MODE").await?;
        sql.batch_execute(step).await?;
    }
    Ok(())
}

impl Database {
    /// Migrates as a later release would, whose steps are this one's and then `later`. It is for tests.
    #[doc(hidden)]
    pub async fn migrate_beyond(&self, later: &[&str]) -> Result<(), Error> {
        let (_, mut connection) = self.connect().await?;
        let sql = connection.transaction().await?;
        sql.batch_execute(LOCK).await?;
        apply(&sql, pending(&sql, &[STEPS, later].concat()).await?).await?;
        Ok(sql.commit().await?)
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::Digest;

    use super::*;

    #[test]
    fn the_tables_and_views_change_only_with_the_format() {
        let files = [&[include_str!("schema.sql"), VIEWS], STEPS].concat();
        let statements =
            files.into_iter().flat_map(str::lines).filter(|line| !line.trim().starts_with("--"));
        let words = Vec::from_iter(statements.flat_map(str::split_whitespace));
        let digest = Digest::of("export-format", &words).to_string();
        assert_eq!(
            (FORMAT, &digest[..16]),
            (13, "ab563dc6c9a9c90f"),
            "add a step, and then pin both anew"
        );
    }
}
