# OP7: a backup that was taken while catching up started no network

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** All four disks were restored by the runbook. All then stayed at `catching up: at height 42 of 229; waiting for block 43`, 4 runs of 4.

**Cause.** The highest QC is stored before the blocks below it, and those before their batches. So the copy proved commits that no disk had, and handed that proof to the others.

**Fix.** `audit --backup` refuses such a folder, and the runbook copies only one that passes.

To give the QC up would order other blocks at heights that are proven to have committed, which is a fork. So if three disks of four are lost just while the fourth catches up, the network cannot go on, and the guide says so.

**Test.** `a_folder_must_hold_each_block_and_batch_below_its_qc`. A first test killed a real validator amid its catching up, and often missed that moment.
