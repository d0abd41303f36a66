# OP35: The runbook never backed up a folder that had seen a second chain

State: fixed

**Who found it.** The tester of the fixes to backups and clocks.

**How it showed.** After a real fork, the runbook's loop stopped and started the validator every 10 s for ever. The folder, which may hold the only record of certified payments, was never copied.

**Cause.** [OP32](op32-audit-passes-a-foreign-backup.md)'s fix made `audit --backup` refuse a folder with a note `FORKED`. The loop takes every refusal for one that will pass.

**Fix.** That refusal is undone. The note is in the copy, so a validator that is restored from it still answers nobody until a chain is chosen.

**Test.** `test_a_copy_is_refused_for_another_owner_but_not_for_a_second_chain`.
