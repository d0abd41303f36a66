# O41: after an outage, a lane can take over 5 s to commit something new

State: open

**How it showed.** [K6](k6-laggard.md) had an expected failure that searched 1,001 seeds of `sim --early-absence --strict-lost-disk`. When other changes made its known seeds pass, it became a test of 203 seeds.
The other 800 were then run again.

| Commit | Seed | Validators | What is late |
|---|---|---|---|
| 5852b83 | 574 | 5 | The lane of the one that has lost its disk, with 6.3 s. It passes without `--strict-lost-disk` |
| 5852b83 | 666 | 10, of which 3 are twins | Five honest lanes. It fails without that option too |
| c53a65d | 232 | 10, all honest | One lane. It fails without that option too |

So about one seed in 500 fails, and any change to the protocol changes which.

**Cause.** Not established. In the last two, blocks commit throughout, and batches have up to 150 KB. In seed 232 the late lane has a backlog, and moves by 18 batches in 22 blocks. It stands still for six blocks in a row,
and later for four. Whether the links or the lane's credit hold it back was not measured.

**Test.** `sim-late-lane` in `.ci/seeds` searches until a seed fails for this reason. `sim-lost-disk` still demands that the first 200 pass, so a change can make it fail by chance.
