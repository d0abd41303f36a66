# RE22: after a pause, a validator is healthy for a moment while far behind

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** After a pause of 15 s, health was good for some 50 ms, 140 to 174 blocks behind.

**Cause.** Health went by when the validator last committed, and it first commits the old blocks that waited for it. After a pause of under 10 s it needed no commit at all, since its last status said that it heard a quorum.

**Fix.** A validator was away if it has not committed for 3.2 s, and either did not run or heard no quorum. It is then unhealthy until block time has gone on by as much as its own monotonic clock, less those 3.2 s,
which is what health allows anybody to lag. Since block time need not keep step, the doubt ends after 5 s at the latest. Admission is as it was.

**Options.** To go by the block's date would fail health under a wrong clock with the wrong reason. To count every gap between commits would fail it everywhere under slow leaders.

**What it costs.** After an outage, health waits for a fresh block.

**Tests.** Those in `admission/absence.rs`, and `test_it_is_not_healthy_before_it_has_caught_up` in `tests/test_paused_validator.py`. Without the fix that is a race, and failed four times in six.
