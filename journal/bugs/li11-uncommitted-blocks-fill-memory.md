# LI11: while one honest validator was down, a liar filled the others' memory

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** It gave up every other view and kept its endorsements, so blocks got QCs and none committed. Each cost 0.22 MiB, or 4 to 6 GiB an hour.

**Cause.** Execution keeps what it needs to undo each uncommitted block, and ran ahead without a bound.

**Fix.** It runs at most 64 blocks ahead. What the blocks themselves take is U20.

**Test.** `execution_runs_only_so_far_ahead_of_a_chain_that_does_not_commit`.
