# FI9: `--again` instructed a trade twice if its resend had failed too

State: fixed

**How it showed.** The tester of the connectors found it. An instruction and its resend under a new `TxId` both failed as `frozen`. After the thaw, `--again` sent both.

**Cause.** A retry was compared only with instructions that the ledger had accepted, and the oldest went first.

**Fix.** By [the folder's rule](../folder-rule.md) it is compared with all instructions of later runs, whatever became of them.

**Tests.** In `tests/test_folder.py`, `test_again_does_not_send_a_rejected_instruction_beside_what_may_be_its_correction`. It fails on 0.4.0.

**Cost.** Of two identical trades that were rejected in different runs, the first needs a new `TxId`.
