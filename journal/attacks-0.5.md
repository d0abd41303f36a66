# Attacks on the late changes of 0.5

**The problem.** The last changes to the ledger, consensus and the client, from b1613ae4 to dfe9cccf, had been read but not attacked on real processes, and protocol 3 was about to be frozen.

**The answer.** We found no fork, no lost receipt, no payment made twice and no wrong answer. The runs used the release build of dfe9cccf, through the command line, the API and the Python SDK.
They ran at idle priority on a crowded machine, so they say nothing about time. The tester wrote none of the code.

## One side of a trade

Four members instructed the same few trades at once, with dates and validities within seconds of the block's time. They signed sides again, swapped roles, gave both sides, used a third member or a venue's key, cancelled, amended and froze accounts.
They also sent the linked groups that the SDKs refuse to sign. Two had quotas of 45 and 110 instructions in three of the runs. Two more members let 30,000 trades fall due together, and repeated them while their removal was under way.

Each network began with protocol 2 and was raised under this load. Its validators executed on one to eight threads, and saved a snapshot every 0.7 to 3 s. They were killed, paused and given empty disks, and all were killed at once.
A serial model of [the rules](../docs/reference/ledger.md#matched-instructions) then replayed the chain. It compared the outcome of every instruction, every ending and every client's verdict, and at the end the balances, holds, quotas and one member's pending lists.

| Validators | Transactions | Endings | Matches that a linked group undid | Violations |
|---|---|---|---|---|
| 4 | 361,542 | 196,925 | 902 | 0 |
| 4 | 630,759 | 331,337 | 760 | 0 |
| 16 | 642,212 | 344,405 | 1,517 | 0 |
| 16 | 493,835 | 282,913 | 567 | 0 |

`tallyrun audit` agreed with every root on two validators of each run. A model that keeps both sides under protocol 3 gave 49 violations on the first chain, so the check does see the rule.
A settler paid the dated trades, also in parts, and none was overpaid. Nets, bookings and the limits of mandates were not part of the load.

## Columns, packed notices and followers

The runs among 16 sent batches by columns. Their ids and references had leading zeros and runs of up to 39 digits, and some amounts were 2^64 - 1.
Three followers in each run reached the validators only through relays, which changed about half of the pages, packed or plain. They skipped, repeated, spliced, cut and delayed pages, flipped bits, and served another member's.
All 14,637 notices that the followers gave out were the chain's, in order and once.

We only read the decoders of columns and short proposals as a liar would. A batch or a block can have several encodings, but its id is always taken from the bytes after they are joined.
The rule for a bare quorum changes when a block or a batch is made, and no rule of voting. Among 16 we killed five for 15 s at a time, but no validator lied.

## The sending engine

Outboxes and a batcher sent with short patiences and repeated their keys, through outages and an overload. The outboxes were killed. One lost its folder each time, and two copies shared a series.
In four runs 1,139,225 keys ran, each once and where its receipt said. Of 234,201 whose last call was turned back or had expired, none ran. That count leaves out the lost folder and the copies, for which nothing of the kind is promised.
Only the last run had an overload that lasted, which took blocks of 512 KiB and a `max_uncertified_work` of 1.

## The note of a stall

These attack the fix of [RE15](bugs/re15-restart-in-a-long-stall.md), once each, with a `max_absence_ms` of 20 s. Two of four folders were backed up in a stall. A payment then committed without the third validator, the fourth went down, and the backups were written over the folders in place.

| Case | Result |
|---|---|
| The note of a later stall stays beside the backups | Both were in doubt, and the payment stayed |
| The backups bring their own notes | The same |
| As the first, with three restarts in doubt | The same |
| No payment, so the backups are at the note's position | They went on without an operator |
| The limit is 60 s, and the backups are younger | The cash was spent twice. [P6](../docs/start/promises.md#p6-a-validator-that-has-forgotten-catches-up-first) leaves this out, and it shows that the script can see a loss |

## Two tests

- **The test of ST30 is as strict as before its set-up was shared.** It has the same 128 blocks and the same assertion, and only that assertion's message counts as the expected failure.
  It is narrower than the test on whole validators that it replaced in e934a1fe: it would not notice a fix outside `Tentative`, or the case of a snapshot that has begun since.
- **`lying-servers` replaced nothing,** and `bender-restarts` is unchanged. The lab still counts the validator that loses its disk as honest. But `.ci/scenarios` is content with any false answer that is caught.
  Our small run caught three false pages of history and no false part of a snapshot, so the gate can pass without trying a lying source of snapshots.
- Our one run of it at full size caught 5 false parts and 15 false pages, and had no violation. **It missed `certified_share`,** since 142 of 150,000 were refused. The machine's load was near 90 on 32 cores and the chain once stood still for 5.8 s, which we take for the cause.

## The last changes to links, lines and the pace

These attack [the two rules for a starved thread](starved-links.md), the rule for a line that has grown, and a member's pace in an overload. The old code is that of 624eaafd, and the scripts are in [`experiments/late-attacks`](../experiments/late-attacks).
**Nothing was lost, paid twice or answered wrongly.** The runs shared eight cores, which were mostly full, so only times that were taken side by side can be compared. Seeds are 249875644 unless the text says otherwise.

**The first rule for links delayed recovery from a short pause in which addresses change.** Packets that had waited through the pause were read when it ended, so their peer counted as heard, and was not dialled for another 1.25 s.
In `moved-in-a-pause.toml` all four validators pause, and two get new addresses. In one validator's logs, those links were up 0.8 to 1.0 s after a pause of 3 s before the rule, and 2.0 to 2.1 s with it. Bold misses P4.

| Recovery in seconds, after pauses of 2, 3 and 4.5 s | Old | New |
|---|---|---|
| Seed 249875644 | 4.2, 3.9, 3.3 | **6.0, 7.0,** 4.6 |
| Seed 249875645 | **5.02,** 3.1, 2.7 | **5.6,** 4.9, 3.4 |
| Seed 249875646 | 3.2, **5.3,** 4.1 | 4.4, **5.6,** 4.97 |
| No address changes | 1.6, 4.3, 4.6 | 1.6, 4.4, 4.5 |

Since 11c6cb1f a peer is dialled 150 ms after its old packets have been read. With the same three seeds, on less crowded cores, the mean was 3.0 s against the old code's 2.8, and the worst was 3.6 s for both.
The links were up after 0.8 to 0.9 s. `stops` and `stutter` were clean again with the seed 249875647.

| Other attacks, before that fix | Result |
|---|---|
| `stops -n 7`: pauses of f+1 while others restart | Clean, also by a second checker |
| `stutter -n 16`: f+1 get 4% of the time while all others restart | Clean by the rules of safety and the second checker. Commits resumed within 1.3 s |
| `weather -n 7`, `partitions` and `narrow`, from `tests/outside/run --seed 249875644` | Clean |
| `beside -n 7`: three run 0.4.1, through pauses, power cuts, loss and partitions | The second checker found all 10,279 confirmed envelopes in place. The first objected to four envelopes in block 1, which we take for the four new validators' declarations of protocol 3. **It also counted 60 late answers and calls of up to 6 s,** on cores that were 90% busy. We have no control for that |
| 40,000 and 200,000 handshake packets a second at a validator of 100 without links | Old and new both dialled 186 times a second, and had six new peers' links within 1.2 s. So this flood never brought the second rule into force |
| 14 small runs of narrow lines and overloads, seed 1 | 13 passed. **`lines-overload` had 483 expired,** while the machine's load was 95 and the emulator up to 277 ms late. Three pairs of old and new on less crowded cores all passed |
| `shrunk`, and `loss-twice --liars link-abuser --rate 2000`, at that load | No violation, but **recovery took 7.6 and 5.5 s** |

Reading the pace's onset found that a cold client took a standing burst for a growing backlog if it had counted no offers. That was fixed before these runs. No existing test was loosened, and `.ci/run` drops no check, although a small machine now tests a build without LTO.

**The new small form of `lying-servers` tried other lies than the old.** Its rules and limits were the same. Eight runs of eight caught a false part of a snapshot, but only three caught false history, which no other small run tries.
So the old form is back, and the new one is `slow-replay`, which caught a false part in both of our runs. CI demands a caught lie of `slow-replay` alone, so it can still pass without meeting false history.

We did not try a restart of 100, a flood among 300, a flood behind a firewall that admits one port, or the SDKs with the new pace. The pace's last rule, for very early results, had ten small runs, which passed, and none at full size.
