# D25: Behind a pooler, the export made other programs' commits unsafe

State: fixed

**How it showed.** Through PgBouncer with a pool by transaction, another program with the same user and database lost 24 of 100
confirmed commits in five crashes of PostgreSQL.

**Cause.** The export's shards ran `SET synchronous_commit = off` once for each connection. A pooler lends that session to others
between transactions. Five more settings leaked in the same way. So could prepared statements: a row that outlived its transaction kept one,
and a member's part was read outside any transaction.

**Fix.** `Connection` offers nothing but a transaction, which begins with the export's settings as `SET LOCAL`. The same place sets the isolation
level and lifts `statement_timeout`, which the export used to inherit, and under which it could retry without end.

**Tests.** `test_the_export_leaves_nothing_in_the_sessions_of_a_pool` holds every session of a real pool at once, and reads its settings and
statements. `test_the_export_does_not_inherit_rules_that_are_meant_for_queries` covers the rest. Both failed before. In the trial with five crashes, all 100
commits now last.

**Cost.** One more round trip in each database transaction, and two in a shard's. A transaction holds a whole run of blocks.

**What the fix cannot undo.** A pooler keeps the sessions that release 0.3.0 has changed until it reconnects, so the changelog says to make it do so.

**A wrong guess.** The first test looked for settings whose `source` is `session`. PostgreSQL reports that for `transaction_isolation` after any
`SET TRANSACTION`, although the value is back. The test now compares the value too.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#d25-and-d26-the-export-behind-a-pooler-and-tls).
