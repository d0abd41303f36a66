# OP8: backups from before an epoch's end started no network

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** After one `set-parameters`, all data folders were restored and confirmed. All stayed at `waiting for block 11`, and the runbook had promised that any age would do.

**Cause.** The proofs beside the key show an end whose blocks nobody holds. To go on would be the second chain that rule 11 is there to prevent, so the fault was the runbook's.

**Fix.** It asks for a copy of the data after each change of epoch, and `audit --backup` refuses an older one. One new copy among the restored is enough.

**Test.** `tests/test_backups.py`, which follows the mended runbook.
