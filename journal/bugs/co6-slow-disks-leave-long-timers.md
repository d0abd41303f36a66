# CO6: After a spell of slow disks, one failed view can take 17 s

State: open

**Who found it.** The tester of the core. No fix has been tried; what follows is that report.

- **Class.** Other broken promise (time). It is worse than CO3 to CO5.
- **Promise.** B4 and P4: new transactions commit within 5 s of A5 holding again, by "timers that an outage does not lengthen". N17.
- **Trigger.** For 39 s each sync takes 10 s on all four disks. Just as that ends, the next leader is killed.
- **Seen.** Counted from when the last slow sync had returned, the next commit took 17.1 to 17.5 s: 4 of 5 runs. The cores were 93% idle. After a spell of 29 s it took 10.3 s (1 run). It did not show after 19 s, or with another victim (6 runs).
- **Control.** The kill alone: 0.2 and 0.6 s. The slow disks alone (`--no-kill`): 0.1 and 0.3 s.
- **Cause.** Δ includes the quicker of the last two syncs, however old they are (`consensus/src/liveness/delay.rs:46,63`). Only a new sync lowers it. Those who wait for a dead leader make none, and they refuse the envelopes that would cause one with `no_quorum`. So the leader counts as quiet only after 1.25Δ, up to 19 s (`pacemaker.rs:266`).
- **Fix.** Let those measurements expire, or ask for a sync every `resend_ms` while they raise Δ. The same Δ sets the limit on a view, which would be 82 s for a leader that is heard but whose view fails.

**Test.** [`co6_slow_disks_leave_long_timers.py`](../../tests/known-bugs/co6_slow_disks_leave_long_timers.py), which is expected to fail.
