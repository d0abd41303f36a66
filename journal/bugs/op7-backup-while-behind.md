# OP7: After more than 2f disks are lost, the network does not go on if the newest backup was taken while catching up

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Class.** Hang of the whole network, after a loss of more than 2f disks.
- **Promise.** backups.md#more-than-f-disks-are-lost: restore data folders "however old the copies are", confirm the newest. With three lost, "those that a survivor has are kept"; with all lost, only "all after the newest copy are lost".
- **Trigger.** A validator is stopped for 20 s under load. Its backup is taken while it catches up. All four are healthy afterwards. Then all disks are lost. With `--three`, it is the survivor, and the others are lost at that moment. A volume's snapshot on a timer can fall in such a moment too, and nothing marks the copy as bad.
- **Seen.** 4 of 4 (twice with delays, once without, and `--three`), each watched for 45 s. All four say `catching up: at height 42 of 229; waiting for block 43`. **It spreads:** the three sound folders are afterwards stuck too, restarted and confirmed without the fourth.
- **Control.** The backup is taken once it is healthy: the network goes on.
- **Cause.** The highest QC is made durable on joining (`consensus/src/steps/start_up.rs`, `Record::Safety`), and fetched blocks are stored up to 2,048 ahead of their batches (`steps/catch_up.rs`, `adopt`). So the folder proves commits whose batches no disk has. Probe replies hand that QC to the others, who store it. Nothing gives it up, which is right for safety.
- **Fix.** The runbook should say to back up only a healthy validator, and how to get out (unpacking the three older backups anew and starting this one empty worked, once; but a certified payment that the newest copy held was then called `expired`). `audit` should say when a folder knows of blocks that it lacks, and health that every peer lacks the block.

**Test.** [`op7_backup_while_behind.py`](../../tests/known-bugs/op7_backup_while_behind.py), which is expected to fail.
