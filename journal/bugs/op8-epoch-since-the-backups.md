# OP8: After all disks are lost, backups from before an epoch's end start no network

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Class.** A runbook that ends in a hang. The refusal itself is rule 11, and safe.
- **Promise.** The same table. Also #what-to-back-up: the data folder "once after the first start, and then as often as you like", the proofs "after each change of epoch", and at a restore "leave `validator.key.epochs` as it is".
- **Trigger.** Cold backups of all four, one `set-parameters`, and then all data folders are lost, restored and confirmed.
- **Seen.** 2 of 2, watched for 40 s: `catching up: at height 10 of epoch 0, which has ended; waiting for block 11`. The older copies do not even fetch the blocks that the newest has. No validator becomes healthy, and no message says why it never will.
- **Control.** No epoch ends: healthy.
- **Cause.** `node/src/setup/key_epochs.rs` proves an end whose blocks nobody holds, and an ended epoch is fetched only from its end downwards.
- **Fix.** Say that the data must be backed up after each change of epoch too, and that otherwise a new network is needed. Health should say so as well.

**Test.** [`op8_epoch_since_the_backups.py`](../../tests/known-bugs/op8_epoch_since_the_backups.py), which is expected to fail.
