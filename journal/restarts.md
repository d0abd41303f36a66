# Coming back sooner

**The problem.** After a fault has ended, new transactions must commit within 5 s. After a full disk, and after
restarts, the first version took about that long or longer.

**The answer.** Most of it was waiting that served no purpose. Clients were told to stay away for too long. A restart
checked signatures that a quorum had already certified. And a validator took no envelope until the first block had
committed. This page also has three smaller faults around a start: in the lab's ports, in a long catch-up, and in the
first view.

The runs are `tallyrun-lab run scenarios/NAME.toml --seed 1`, held to four cores with `taskset` unless they have 100
validators. Those cores were shared with other heavy work (load average 40 to 140 on 32), so single figures are rough.
The times are the lab's `recovery_ms`, from the end of the fault until a member learns of a new commit.

## A full disk: 5.5 s, always

So steady a figure must come from a timer. The refusal `disk_full` told clients to retry after 5 s, and they obey.
With four validators, every member had soon been sent away by all four at about the same time, and nobody tried when
the room came back. Among a hundred there was presumably always one left to try. A refusal costs next
to nothing and the disk is measured every 250 ms, so that is now the time to stay away.

`disk-full --validators 4` took 5,543 ms before, and 1,009 ms after.

## A restart: signatures, and then round trips

A validator that restarts loads its last snapshot and *replays* the blocks after it. We made two changes, which the text
below explains. The scenario `restart-all` restarts all validators twice.

| Scenario | Validators | Before, ms | Replay checks no signatures, ms | And envelopes are taken early, ms |
|---|---|---|---|---|
| `restart-all`, the first time | 16 | 3,502 | 3,797; 3,888 | 2,548; 2,397 |
| the second time | 16 | 5,107 | 3,396; 3,025 | 3,272; 3,475 |
| `old-disk` | 16 | 6,584 | | 3,260; 2,902 |
| `empty-disk` | 16 | 3,211 | | 4,829; 2,928; 2,800 |
| `restart-all --validators 100 --seconds 25`, the first time | 100 | | 2,961 | 2,567 |
| the second time | 100 | | 3,427 | 2,684 |

The later runs also had other changes to consensus and the client. In `old-disk` and `empty-disk` the last
validator to answer took 11 to 12 s before, and 8 to 10 s after.

**On a small machine replay is what counts.** `perf` gave half of the four cores to the execution threads,
and the arithmetic of signatures led their profile. The stored results of a block name the envelopes that passed, so
replay now takes just those, unchecked. It does so only up to a certificate that agrees with the stored checkpoints.
Trusting all stored results would be simpler, but a validator that had once misjudged a signature would
then repeat its mistake faithfully instead of finding it. What remains is a few µs a transaction,
spread over hashing, decoding and page faults.

More frequent snapshots were the other way, and were not built. With 100,000 accounts a snapshot is
mostly the ids of recent envelopes, which do not shrink with the period, and validators that share a disk have little
room for more writes.

**At 100 validators it is not replay.** That was our wrong guess: with a few seconds of history and no signatures to
check, recovery took as long as ever. The logs show 1.3 to 1.7 s until validators vote. That goes on the handshakes, on
asking the peers how far the chain has got, and on the two views that the rule for starting times out. Then a block had
to commit before anybody took an envelope, and then that envelope needed its own 0.9 s. The last two now overlap. A
validator that has heard from a quorum, and has executed all that it knows to be committed, puts envelopes into its
lane.

It still says nothing until it has caught up ([promise](../docs/start/promises.md) P6), and it may not refuse what it has
taken (P5). So it holds such a request, beyond `timeout_ms` if it must. Answering `pending` would have been tidier, and
would have weakened P6. Giving up when the envelope expired was wrong, because that refused an envelope which a block
might already hold.

One run is missing from the table. By mistake it ran at the lowest priority, and its validators and
members had about one core between them, half of what the load needs. It recovered in 5.5 and 6.7 s and
never worked off the backlog, so the checker reported accepted envelopes without a proof (P5).

## Ports

A validator that the lab restarts needs its port back, but meanwhile the system may give that port to an outgoing
connection. The lab's ports lie below Linux's usual range for those, but a machine may be set to another range. Avoiding
the range fails where it covers nearly everything. Instead the lab binds such a port, with `SO_REUSEADDR` and without
listening, for as long as it lives. We tried that in a namespace with ten ports to hand out, five of them held in this
way. Outgoing connections got the other five and then none, and listeners still got all that were held. The clash itself
did not recur in three short runs of the old lab.

## Crashes during a long catch-up

`sim --absence` keeps one validator away for up to 600 blocks, and crashes it up to seven times on its
way back. With the fix of 884d9c0 undone it fails 36 of 100 seeds, where the ordinary simulator fails none.

At first the absence came before the other faults, and ten of 482 seeds failed. In each, a disk was lost just before the
faults ended, and that validator's lane was expected to commit within 5 s although it had hundreds of blocks to fetch,
at about 90 a second. Nothing promises that. The absence now follows the other faults, and the 5 s are demanded both
before it and after. That left no fault to fall on a long chain, so `--early-absence` keeps the first order. There, only
the lane of a validator that has not yet recovered from a lost disk gets 20 s, and every other lane the 5 s. Seeds 0 to
481 pass, the slowest in 11.5 s.

Of seeds 0 to 1,999, **1280 and 1487 did not catch up within the 20 s allowed**. Both have a liar that censors. In
1280 it leaves its victims' batches out of its answers, is asked again in every round, and slows the
catch-up to 30 blocks a second. Both pass now that only a full answer earns a source another turn.

## A view lost at the start

`silent-leader --validators 16` counted two lost views in one run of nine, where one is allowed. The scenario's fault
was not the cause, since 9 of 80 runs of `regional --validators 16 --accounts 100000 --rate 5000 --seconds 3` lost a
view too. We had guessed at a validator that joined late, and at the first timer. Logging why each validator timed out
showed neither.

In all nine it was the first view that anybody could vote in, and its leader was in the farthest region. The links to it
come up last, and it signs nothing until a quorum has answered its *probe*, the question how far the chain has got. So
the nearer validators heard from a quorum and saw no vote from the leader. They skipped it at once, while its block was
on the way.

Its probe had reached them a round trip earlier. So we let a validator that had not yet voted take a probe for a sign of
life; today any message is one. Waiting for every leader until the first vote would also have done, but would cost half
a second for each dead one after a joint restart.

Then 1 of 120 runs lost a view, and that one was indeed a late joiner: its turn came while the rule for starting (rule
6) kept it from proposing. That is the price of the rule, so `silent-leader` can still miss in this way.
