# EX12: An exporter that freezes in a `COPY` locks out the next

State: fixed

**Found by** the tester of the export.

**How it showed.** After SIGSTOP during a `COPY`, the successor still waited for that shard 350 s later.

**Cause.** `idle_in_transaction_session_timeout` does not run inside a statement.

**Fix.** Every transaction of an exporter shares one advisory lock, by which the others know it. While one blocks another, the waiting exporter looks every 10 s at those that wait for their client, and ends each that has got no further in three looks. To end an exporter's session is always safe. That covers the opening's `COPY` too. The script's successor now goes on after 41 s.

Keep-alives would not do, since a stopped process's kernel answers them.

**Test.** `test_an_exporter_that_has_frozen_in_a_copy_does_not_lock_out_the_next` in `tests/test_export_troubles.py`. It failed now and then even after this fix, which led to [the lock on the user's memory](ex16-frozen-with-the-users-memory.md).

**Cost.** The successor needs the same role, and from a pool a second session. It does not recognise a frozen exporter of 0.4.0.
