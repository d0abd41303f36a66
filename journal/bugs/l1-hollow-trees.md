# L1: one member could fill every validator's memory with empty trees

State: fixed

**How it showed.** A linked group passed 11,000 securities through an account that held 17, and failed at its end. The account
then took 272,136 bytes for good, where the manual allows 3,550, and its payments took 270 times as long.

**Cause.** A portfolio's forks were taken down only while they were hashed, and hashing does not descend into a fork of 17 to 20
holdings.

**Fix.** `Portfolio::set` takes a fork down as soon as it has 16 holdings, so a tree's size follows its content.

**Tests.** `securities_that_have_passed_through_an_account_leave_no_memory_behind` and
`holds_that_were_taken_back_leave_no_memory_behind`, in `crates/state/tests/state/footprint.rs`. Both failed before the fix.

**Cost.** No root changes. An account that crosses between 16 and 21 holdings several times in one block rebuilds its fork each
time, and no longer once a block.

**Review.** A reading of `portfolio.rs` found no way to keep a fork with 16 holdings or fewer, also below the top. `shapes.rs`, which grows and shrinks deep portfolios across
undone blocks and snapshots, is now among the tests and found no difference.
