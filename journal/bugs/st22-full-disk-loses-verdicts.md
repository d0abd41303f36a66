# ST22: After its disk was full, a validator gives no verdicts for the time before

State: fixed

**Who found it.** The tester of disks.

**How it showed.** Another program filled the disk for 4 s. Afterwards the validator was healthy, and said `unknown` of settled and of expired envelopes until it was restarted.

**Cause.** On a full disk, retention drops recent results even if their checkpoints find no space, and leaves both to be fetched. As in [ST20](st20-spared-results-not-mended.md), the filler believed that it still held those checkpoints.

**Fix.** That of ST20.

**Test.** That of ST20, in which the results are lost by damage. No test in CI loses them by a full disk.

**Cost.** None.
