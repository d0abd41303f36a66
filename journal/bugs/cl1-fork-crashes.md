# CL1: A forked Python process can crash or hang

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A parent kept a used client open, and its workers opened their own. Of 96 workers, 6 died of SIGSEGV and 2 hung.

**Cause.** `parking_lot` has one table of waiting threads for the whole process. The parent's collector was in it at the fork. The child's threads reused its stack, so the table dangled.

**Fix.** The client, the bridge and the token's signer use the standard library's locks, which share nothing. A child that closes or drops its parent's used client leaves that client's queue and sockets alone.

**Where else.** A Rust program that forks had it too. A JVM and the command line never fork without an `exec`.

**Test.** `test_workers_use_clients_of_their_own_while_their_parent_keeps_one_open`, and `test_the_extension_has_no_locks_that_share_a_table_of_threads`, which does not depend on chance.

**Cost.** Not measured. Both kinds of lock take one atomic operation unless they are contended.
