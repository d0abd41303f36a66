# R93: a validator whose disk hung was healthy

State: fixed

**How it showed.** While its syncs hung for 20 s, health was good and the log never named the disk. Each of its members' payments waited for a standby.

**Cause.** A sync was measured only once it had ended, and the other validators kept the chain going.

**Fix.** The disk's thread publishes when it last asked the disk. After 5 s health fails, and submissions and holds are refused with `disk_full`. A new code would be garbled to old clients.

**Tests.** `test_a_validator_whose_disk_hangs_says_so_and_sends_members_elsewhere`.

**Cost.** None.
