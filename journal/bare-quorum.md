# When exactly a quorum is left

## The problem

With 33 of 100 machines' validators killed, the p99 from 10 s later was 2,144, 1,880 and then 3,264 ms in three
runs, against a limit of 2,000. Most seconds were under 1,700. A few bad ones decided each run.

## What happened in the worst run

We had suspected a snapshot that ended just then. But each machine records when it saw each commit, and in
a healthy run of ten minutes, with a thousand snapshots, none ever saw one more than 260 ms after the first.

In the bad seconds one block was seen at one machine first, in its own region 200 ms later, and in the region
that is farthest from it 670 ms later. A paused machine delays everybody alike. A delay that grows with the
round trip is TCP sending again: that machine's vote had been lost on its way out.

We checked this on ten machines with 20 validators, six of them killed, by dropping all that one machine sent
for 0.2 s. It gave the same pattern, and a p99 of about 2,000 for two seconds. Losing 30% for one second gave
3,100 to 3,900. We did not record lost packets in the original run, so the match is our evidence, not a proof.

Our second wrong guess was TCP's window, which counts our many small packets. On the longest links it stood at
20 to 40 with 5 to 17 in flight, and nothing was ever waiting to be sent.

**That part cannot be mended.** A QC needs every one of the 67, so whatever delays one of them delays all. But it
was only the second stall of those seconds, and [we misread the first](#what-started-it).

## What made it worse

A voter that waits for a batch accuses, and unless a quorum is content, leaders [grow cautious](withholding.md).
With 67 alive, one accuser is enough, and caution is at its dearest: a batch is ordered only once the last of the
67 has marked it. That adds some 400 ms, for a time that doubles with each incident. The other two runs also have
spells of several seconds that are slower by just that much.

And it buys nothing. Caution guards against withholders, and when f validators are silent, all that may be faulty
are accounted for. So then an accusation touches only the silent authors' lanes. A withholder that stops voting is among
them, and one that votes again brings back caution for all.

`tallyrun-lab host scenarios/quayline-crash.toml --accounts 1000000 --rate 8000 --seconds 70 --set
consensus.batch_period_ms=50`, with 30 validators on ten machines of 2 cores, and **one packet in a thousand lost**.
New and old took turns. The new code also [proposes earlier](block-rate.md), but not once nine are dead.

| Worst member's p99, ms | Before the crash | From 10 s after it |
|---|---|---|
| 2851972 | 1,712; 1,824 | 3,088; 2,880 |
| **9f090c0** | **1,560; 1,688** | **2,496; 2,560** |

## What started it

With that change, one run at full size gave 1,840 and the next 2,024. The second had a single gap of 685 ms between two
commits, 12.5 s after the crash, and no timeout. The worst run had begun with one of 705 ms, 12.1 s after. Lost
packets do not keep appointments.

Both are a round, plus the 100 ms of grace, plus a long round trip: everybody was fetching a batch. An author sends a batch
to the coming leaders at once and to the others later, so one that is killed leaves its last with a few. The
caution just after the crash kept these out of blocks. Once it had lapsed, the next of those few to lead ordered them.
That is our reading of the times; we did not trace the batch.

So a silent author's lane now always goes by the marks, which also made the rule shorter. Two runs on the machines that
gave 1,840 then gave **1,752 and 1,752**, with no gap over 400 ms later than 7 s after the crash. The runs before had such
a spell more often than not, so two are good evidence and no proof.

## Left open

- **A lossy network is slower than it need be.** In those runs even the healthy network rose from 1,250 to about 1,450
  within ten seconds, which is the price of caution. A voter cannot tell a lost packet from a withheld batch. A leader could,
  since a withholder hurts many voters in the same block, but marks do not say which block an accusation is about.
- With a few less than f dead, a few accusers still bring caution for all.
- A voter that sees f silent sends marks once a view. Liars who vote only to the leaders could thus keep these cautious
  on marks that are up to a view older. We have not built that liar.
