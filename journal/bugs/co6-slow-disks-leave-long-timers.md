# CO6: after a spell of slow disks, one failed view took 17 s

State: fixed

**Who found it.** The tester of the core.

**How it showed.** Each sync took 10 s for 39 s. As that ended, the next leader was killed. The next commit took 17 s, 4 runs of 5.

**Cause.** Δ includes the quicker of the last two syncs, and those who wait for a leader make no new one.

**Fix.** While its syncs alone exceed the setting, a validator writes and syncs after each 2 s without one. The same case took 0.2, 1.3 and 1.9 s. To let the measurement merely expire would shorten Δ on disks that are still slow, and fail every view there.

**Cost.** On a disk that stays slow, a vote can wait behind one more sync.

**Test.** `slow_syncs_stop_counting_soon_after_the_disk_is_quick_again`.
