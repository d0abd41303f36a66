# O41: after an outage, a lane can take over 5 s to commit something new

State: open

**How it showed.** [K6](k6-laggard.md) had an expected failure that searched 1,001 seeds of `sim --early-absence --strict-lost-disk`. When other changes made its known seeds pass, it became a test of 203 seeds.
The other 800 were then run again.

| Commit | Seed | Validators | What is late |
|---|---|---|---|
| 5852b83 | 574 | 5 | The lane of the one that has lost its disk, with 6.3 s. It passes without `--strict-lost-disk` |
| 5852b83 | 666 | 10, of which 3 are twins | Five honest lanes. It fails without that option too |
| c53a65d | 232 | 10, all honest | One lane. It fails without that option too |
| c53a65d | 570, 574 | 4 and 5 | One lane each. They were not tried without that option |

So two or three seeds in 1,000 fail, and any change to the protocol changes which.

Seed 910370, and seed 5542 of `--epochs --liars mute-leader --validators 5`, fail in the same way without a long chain.

**Cause.** All but 570 and 574, which are traced below, draw the simulator's tight limits. A block is then 512 KiB, and only two may be uncertified, so about every other block is empty, and the load is near what the chain can carry.
Validators still let [five blocks](c56-unsealed-backlog.md) wait, beside the f fullest lanes, as if that were a second's work. It takes three or four. With the default limits eight blocks may be uncertified.

**What has been tried,** on 250 seeds of ten validators that were all given those limits:

| | Over 5 s | p99, ms |
|---|---|---|
| As it is | 4 | 4,420 |
| A lane takes no more than it may seal | 4 | 4,440 |
| No more waits than may be uncertified | 0, and the worst took 4,920 ms | 4,000 |
| Both | 0, and the worst took 4,900 ms | 4,400 |

So the third row makes it rarer, and does not end it. It has not been taken yet, and is kept as [`backlog/uncertified`](../../experiments/backlog/uncertified.patch).

**Test.** `sim-late-lane` in `.ci/seeds` searches until a seed fails for this reason. `sim-lost-disk` still demands that the first 200 pass, so a change can make it fail by chance.

At 77c20ea, two of the seeds 5,310,000 to 5,314,999 had one lane late, each among ten validators of which three lied: 5310666 and 5314971. None forked. Both draw the tight limits, so they are this bug.
After the outage their blocks are full or empty, and two or three views fail besides.

## The seeds 570 and 574

These were the first that `sim-late-lane` found, until a change to restarts made that 960. Their cause is another. The late validator has just lost its disk, and executes the whole chain again, at the simulator's 120 blocks a second.

| ms after the healing | 570 | 574 |
|---|---|---|
| It has fetched and committed the chain, by | 2,037, at height 565 | 2,144, at height 791 |
| The height that it has executed at 4,000 | 393 | 483 |
| Its lane takes the first envelope | 4,700 | not within 5,000 |

A lane's credit is known only from execution (`Limits::at_least`), so the lane has no room until that is near the end. This is [K6's bound](k6-laggard.md#how-far-behind-5-s-are-possible), with execution as the slowest step.
To take envelopes without knowing the credit would break P5, since they might never be ordered. Its members' other validators are not held up.
