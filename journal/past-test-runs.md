# Long runs of the tests, and what they found

[How it is tested](../docs/internals/how-it-is-tested.md) says what each test checks. These runs are of earlier code, at the commits that they name.

## The simulator

Seeds 0 to 99,999 ran on the first version's core, at 8121d37: 302 simulated hours and four million
faults, with **no violation**. Recovery took 869 ms on average, 3,000 in one seed in a thousand, and at
worst the whole 5,000, in seed 8796, where three twins lead in a row. Earlier runs of these seeds had up to
three that missed the 5 s, and each led to a fix below. We have therefore learned from these very seeds, and
others may yet find a slow one. None ever broke a safety rule.

With the present liveness and the harder liars, seeds 3,000 to 22,999 ran just before 9c00e24. None broke a rule of safety or a
promise to members, but **six missed the 5 s**. In 5553 and 6901, validators whose slow clocks had been put right disbelieved
that, and the turns of the few who believed it failed. In 8467, 15527 and 17653, faulty views came on top of restarts. In 15540 a
validator had 250 blocks to fetch first. One faulty view may take 3 s, so the protocol's bounds do not imply the 5 s. [Two of the
causes](liveness.md#three-faults-that-ordinary-seeds-found-later) were removed in a2642d5. With that change one of seeds 23,000 to
28,999 missed, through two slow leaders among seven, and 15540 still does.

## Weakened rules

The table is of the first version, which had 26 such weakenings; those of endorsing and of epochs came later. The simulator caught
25 within 1,400 seeds of four validators. The other, which logs every batch unasked, took until seed 12,614, and has a transcript too.

| Rule | Weakening | Caught by | Harm within 2,000 seeds |
|---|---|---|---|
| 1 | join timeouts for a later view | Durability | none |
| 1 | believe a sum unchecked; count a TC's signer twice | Rules | the chain stops |
| 1 | take one signature less for a quorum | Rules | none |
| 2 | vote twice | Fairness | an honest validator is accused |
| 2 | vote on a parent without a QC | Rules | a fork |
| 2 | vote on an old parent without a TC; ignore the QCs in a TC | Rules | none |
| 3 | vote after timing out; name no QC in a timeout | Rules | none |
| 4 | vote before the sync | Durability | none |
| 4 | do not store the highest QC; vote without the data | Durability | the chain or a lane stops |
| 5 | commit across a gap in the views | Rules | none |
| 5 | commit on one QC | Rules | a fork |
| 6 | keep out of no view, or of one only | Rules | an honest validator is accused |
| 6 | wait for one answer less; ignore the nonce; answer from the last proven commit | Freshness | stale answers |
| | six more, of lanes and block time | Data, Order, Bounds, Progress, Validity, Rules | not run |

The last column is why each signature is audited: a fork needs a broken rule and then a rare schedule.

With one twin too many (`sim --seeds 0..300 --validators 4 --twins 2 --no-audit`), 14 seeds fork and
171 fail in other ways.

## Changes of epoch

Seeds 0 to 74,999 ran with the thief, at 0.14 core-seconds each. **None forked the chain or broke a rule,** but 42 missed the 5 s, and two
found [faults in carrying envelopes over](ended-epochs.md#what-75000-seeds-found), which are mended. Of the 28 slow ones that we timed, 27
took at most 7.1 s and one 11.2 s. Seeds 100,000 to 199,999 ran at 3b97e18, and none forked the chain or broke a rule either. But **58 failed:** 57 missed the 5 s,
and in seed 121702 a validator that was paused across a boundary took an envelope just before it learnt that it had lost its vote, and dropped it. That is mended. Of seeds 430,000 to 435,999 at 1757b5f,
three still missed the 5 s, all with liars ([why](rules-of-liveness.md#recoveries-that-take-over-5-s)). `--stricter-ms` shortens the limit, to compare designs by their near misses.
Before there was a thief, at bc2a09b, seeds 0 to 2,499 made 8,709 changes with **no violation**. At a1c3ac5, with longer deadlines, seeds 0 to 199 pass with `--absence` too. With `--early-absence` one of them
fails, seed 5, in which an observer is too slow to catch up on 617 blocks among withholders.

| Rule | Weakening | First caught at a8c5ce6 by |
|---|---|---|
| 8 | commit beyond the closing block | Agreement, seed 3 |
| 8 | endorse beyond the closing block | Rules, seed 1 |
| 8 | send the last endorsement only once | Progress, seed 790 |
| 9 | believe a change without its signatures | Agreement, seed 3 |
| 9 | believe a record that the checkpoint does not name | Agreement, seed 0 |
| 9 | leave the epoch out of signatures | Rules, seed 3 |
| 9 | drop the envelopes that wait | Progress, seed 0 |
| 10 | begin every epoch afresh | Freshness, seed 1 |
| 10 | begin afresh although the start found a closing block | a transcript only; 7,343 seeds missed it |

| Rule | Weakening | First caught, since there is a thief, by |
|---|---|---|
| 9 | commit an ended epoch's blocks on their QCs | Agreement, seed 0 |
| 9 | hear the signatures of an ended epoch | Agreement, seed 0 |
| 9 | believe a proof of another end than the certified one | Agreement, seed 1 |
| 9 | open an epoch on any block of the closing height | a transcript only, since it takes a victim that was deceived before it knew |
| 10 | use one nonce in all epochs | a transcript only |

## A network that grows

`--old-keys` takes the rule's first defence out, and the chain then forks in 9 of the seeds 0 to 199, each time with one or two founders. With the rule, seeds 0 to 18,999
broke no promise when they were given 10 s to recover. Held to 5 s, two of the seeds 0 to 2,999 and 19,000 to 19,999 were [too slow](bugs/c12-slow-epoch-ends.md), and now pass.

`--no-doubt` takes the rule out. With `--no-audit` as well, the chain then forks in 45 of the seeds 0 to 199,
seven of them with four founders, and a test in CI demands such forks. With the rule, seeds 0 to 9,999 neither fork nor break a rule, but [four miss the 5 s](disks-in-doubt.md#what-was-measured).

## Bugs that the simulator found

These were found in the first version, and none was a fork or a loss. Seeds are those of the code at the time.

| Bug | Found by |
|---|---|
| The same faulty leader was drawn for five views running. | seeds 8, 2089 |
| Any proposal lengthened the timers, so liars and lost messages stretched them to seconds. | seeds 11, 2061, 2089 |
| With 33 withholders among 100 nothing committed for 16 s. | `forecast` |
| A proposal that some had missed was never sent again. | seed 2061 |
| A lane with several gaps was mended one gap at a time, by sending all of it to everybody. | seed 2061 |
| An author that had lost its disk chased its old fork for seconds. | seed 3516 |
| A validator waited for its leader to show a QC that only it had, and the others waited out a view that could no longer succeed. | seed 2104 |
| In full blocks the lane with the largest batch was passed over for ever. | seed 3722 |
| A validator that ignored a misbehaving leader lacked its blocks although they had QCs, and missed the next views too. | seed 28954 |
| A leader that sat on its block's batches cost two round trips, and a commit needed two live leaders in a row. | seeds 3087, 47118, 88292; `forecast` |
| A validator that came back with an empty disk was denied history for 2 s, by a new defence against floods. | seed 4478 |
| A source that answered by halves was waited for, and asked again. | seed 1280, with `--absence` |
| An author that had lost its disk waited up to 64 blocks behind its own dead fork. | seed 28722 |
| A QC that liars showed to some never reached the next leader. | seed 78906 |
| While those were being fixed: a batch sent again before it was synced, and a validator that asked only a withholder for history. | seeds 3260, 32296 |

Reading the core for attacks gave three more. A validator with an old disk could propose twice in the
view after those that it keeps out of. It called itself recovered before it had its data back. And a
liar could slow every leader with tens of thousands of empty batches.

A second reading gave four. A validator that restarted while catching up never fetched another block,
because it held those that it was sent and so ignored their QC. Two liars whose keys cancel out could
keep every TC from forming. The batches of failed blocks stayed in the log, and were loaded at each
start, for ever. And one frame of 16 MiB could decode to 512 MiB.

## The adversary

Seeds 400,000 to 429,999 ran at 9c00e24, after the last fix that the search led to: 75 simulated hours, and **nothing was
broken**. The longest honest view took 5.3Δ of its 5.5, and the longest faulty one 8.5Δ of its 13. Before that fix, one of some
60,000 seeds had failed, so a hole that is rarer than that may well remain.

## Real processes

**The figures in this section are those of the first version, on a network that lost no packets.** Every fault scenario that
[the lab](../crates/lab/README.md#scenarios) then had, and each kind of liar, ran once at d223a53, with 4, 16 and 100 validators and 5,000 tx/s. **None of the 78 runs broke a promise or missed a limit.** They ran on
the Xeon of [the figures](figures-until-0.3.md#how-the-figures-were-taken), the small ones side by side. Times are in ms.

| At 100 validators | Limit | Measured |
|---|---|---|
| `crash-third`: longest gap; p99 from 10 s later | 3,000; 2,000 | 1,457; 1,552 |
| `restart-all`: recovery, twice | 5,000 | 2,323 and 2,347 |
| `partition` (even, one-way, flapping): recovery | 5,000 | 1,753, 2,046 and 942 |
| `partition-firewall`; `partition-mute`; `partition-long` | 5,000 | 2,081 and 2,103; 2,626; 1,743 |
| `old-disk`; `empty-disk`; `snapshots`; `disk-full`: worst recovery | 5,000 | 3,232; 3,171; 2,152; 994 |
| `pause-leaders`: longest gap; p99 from 10 s later | 3,000; 2,000 | 1,538; 1,240 |
| `silent-leader`: views lost; longest gap | 1; 1,500 | 1; 694 |
| `jitter`: views that timed out | 1% | none |
| `mayhem`: faults that overlap, worst recovery | | 5,627 |

With a third lying, the worst member's p99 must be under 4,000, and we aim for 2,000:

| `liars --liars` | 4 | 16 | 100 | 100, at c03a9ef |
|---|---|---|---|---|
| `client-liar` | 1,336 | 1,272 | 1,376 | 1,456 |
| `double-voter` | 1,328 | 1,656 | 1,880 | 2,160 |
| `censor` | 1,208 | 1,664 | 1,896 | 1,792 |
| `false-root` | 1,400 | 2,064 | 2,176 | 2,040 |
| `mute-leader` | 1,104 | 2,000 | 2,352 | 2,400 |
| `last-moment-leader` | 1,208 | 2,512 | 2,416 | 2,384 |
| `flooder` | 1,352 | 2,992 | 2,688 | 1,768 |
| `bad-signer` | 2,304 | 2,752 | 3,136 | 2,992 |
| `equivocator` | 1,480 | 2,144 | 3,152 | 2,304 |
| `lane-forker` | 2,320 | 2,672 | 3,312 | 3,760 |
| all of them, mixed | 2,592 | 2,208 | 3,312 | 3,408 |
| `withholder` | 2,688 | 3,040 | 3,424 | 3,328 |

Most missed the aim. A member whose own validator sat on its envelopes needed about 1.8 s to know that, and
then waited for a result like anybody else. The margin under 4,000 was thin, and a member whose six nearest
validators all lied, which should be so in one run of 35, paid twice. That is why there are now [standbys](standbys.md).

`silent-leader` with 16 validators used to lose a second view in one run of nine, [at the start](restarts.md#a-view-lost-at-the-start).
Now 24 more runs, eight at a time, all passed, though about one start in a hundred still loses a view.

**The limits on time need a machine with cores to spare.** Eight at a time at the scheduler's lowest
priority, at least 29 of 64 runs of `silent-leader` missed, and 3 of 16 at a59f78f. At that commit, two at a
time and beside the test suite, `crash-third`, `pause-leaders` and `partition` at 100 validators missed the
2,000 with 2,096, 2,352 and 2,976.

**Loss of power.** Four validators on separate machines all lost power at once, three times, under
5,000 tx/s (`power-loss`, at f0e36fb). All 600,000 transactions were certified, every receipt kept its
place, and the longest gap between commits was 3,465. So it was with ten validators, at 711c6a7 and 89888c4.

With 25M accounts and 40,000 tx/s on four machines (`rejoin`, at f0e36fb), a restarted validator answered
after 6.9 s and one with an empty disk after 7.7 s; earlier, 3.1 and 8.4. An empty disk that takes a snapshot
instead of replaying needed 30 s, on one crowded machine.

Under `backlog` the lag stayed at 1.9 MB and memory under 300 MiB, and nothing accepted was lost. A slow third refuses and falls further behind, as it cannot hold back the rest.

`tallyrun-lab soak` ran 1,020,601,081 transactions at e917cd5, 39% of them failing, on 19
oversubscribed machines. Every outcome and root was the serial one.

Real processes found what the simulator could not:

| Bug | Found by |
|---|---|
| After all restarted, a read could be one height below a result certified before. **A wrong answer.** | `restart-all` |
| A client short of CPU collapsed and never recovered. | `quayline-local` |
| Liars who answered requests for their own data were never found out, and made their members wait ever longer. | `liars` |
| Refusals began too late when members came back all at once. | `backlog` |
| After a crash, leaders waited for acknowledgements in all lanes for 14 s, and later ordered the dead's half-sent batches. | `quayline-crash` |
| Clients took slow validators for liars, and their copies made all slower. | `quayline-local` on too few cores |
| When all started together, a far leader was taken for silent. | `silent-leader` |
| Thread priorities starved execution on a saturated machine. | the comparison with the baseline |
| Flooders were served megabytes of history that they had just voted on. | `liars` |
| A liar cleared its name with a client by reporting what another lane had ordered. | `liars` |
| A full disk told clients to stay away for 5 s. | `disk-full` |
| One member's overload starved the small ones. | `overload` |

Reviews by reading found more: a lookup with a mistyped expiry could call a settled envelope expired,
and a validator just restored could sign a false expiry (**both wrong answers**); catch-up stalled after a
restart; two liars with keys that cancel could block every TC; and one issuer could stall execution with
many assets. An envelope taken just after a restart could still be refused (**against P5**; it was in
the code for under an hour).

## A second opinion

To cover some of that, a throwaway checker in Python, with its own model of the ledger and none of the
lab's code, recorded every answer of 4, 5 and 7 validators, through raw HTTP and the Python SDK. It sent
every kind of transaction, linked groups, forgeries and envelopes about to expire, with a snapshot every
2 s, retention, and a horizon of 12 s. It is not part of this repository.

Five runs of two minutes had 280 kills (all validators at once in every run), 69 pauses, 31 empty and 19
old disks, 42 flipped bits and 56 snapshots taken from peers. None of 161,583 answers about 229,338
transactions broke a promise; 11,063 of them were statements of expiry. On a build with two faults
planted, an expiry signed without the whole window and answers begun 30 blocks early, it reported both.

At f0e36fb it ran six more times, with 4, 7 and 10 validators: 581 kills,
80 pauses, 52 empty and 42 old disks, and 66 flipped bits. None of 271,135 answers broke a promise, and it
caught all 12 violations planted in its record. One run failed at first because the checker had no model
of a read at height 0.

At d223a53 it ran with 4 and 7 validators and with transfers through the command line too, at about 1,000 tx/s. None of
108,787 answers broke a promise, and it caught all 34 planted violations. It has never had liars or partitions.

Reading the code beside it found two bugs, neither a wrong answer:

| Bug | Test |
|---|---|
| Damage in stored results above the snapshot stopped the validator at every start, though it was about to compute them again. | `executing_again_goes_on_past_damaged_results` |
| A validator could not offer a snapshot that it had from a peer, unless a certificate for that very height was at hand. | `a_snapshot_from_peers_is_passed_on_until_every_disk_has_been_replaced` |

## Payers that are killed

One run of `.ci/product -k payers_that_are_killed --kills 1000`, of six minutes, had 750 kills of the bulk payer and 250 of the outbox, during 37 rounds each of restarts, refusals and changes of epoch.
It paid 10,088,176 rows once each and checked 1,575 files of results. Three of the bulk payer's envelopes and 383 of the outbox's expired and were signed again.
