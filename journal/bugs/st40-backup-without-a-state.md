# ST40: `audit --backup` passed a copy from which no state could be made

State: fixed

**Who found it.** The tester of the later fixes of the validator, by reading.

**How it showed.** A pruned folder passed with a flipped bit in each snapshot. Had the other disks been lost, so would the ledger.

**Cause.** The check read only the end of the chain.

**Fix.** It checks the chunks of the newest snapshot against their manifest, falls back as a start would, and reads every block after that state.

**Test.** `a_pruned_folder_without_a_sound_snapshot_makes_no_backup`.

**Cost.** It reads a snapshot and the blocks since, while the validator is stopped if the runbook's first way is taken.
