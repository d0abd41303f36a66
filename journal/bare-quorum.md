# When exactly a quorum is left

**The problem.** With 33 of 100 validators killed, each on a machine of its own, the worst member's p99 from 10 s later
was 2,144, 1,880 and then 3,264 ms in three runs. The limit is 2,000. Most seconds were under 1,700 ms, and a few bad
ones decided each run.

**The answer.** There were three causes. A lost packet held up a vote that the quorum needed. Any wait for a batch made
leaders *cautious*, which meant that they ordered in every lane only what the voters had acknowledged. And leaders
ordered batches that the dead had half sent. We mended the last two, and got 1,752 ms.

**Since then,** caution is gone, and [each lane is judged by itself](liveness.md#what-was-deleted). A silent author's
lane still waits for acknowledgements, as decided here. TCP is gone too, and [the links](../crates/net/README.md) now repair a
lost packet without a round trip.

## What happened in the worst run

We had suspected a snapshot that ended just then. But each machine records when it saw each commit, and in
a healthy run of ten minutes, with a thousand snapshots, none ever saw one more than 260 ms after the first.

In the bad seconds, one machine saw a block commit first, its own region saw that 200 ms later, and the region
that is farthest from it 670 ms later. A paused machine delays everybody alike. A delay that grows with the
round trip is TCP sending again, so that machine's vote had been lost on its way out.

We checked this on ten machines with 20 validators, six of them killed, by dropping all that one machine sent
for 0.2 s. That gave the same pattern, and a p99 of about 2,000 ms for two seconds. Losing 30% for one second gave
3,100 to 3,900 ms. We did not record lost packets in the original run, so the match is our evidence, and not a proof.

Our second wrong guess was TCP's congestion window, which counts packets, and ours are many and small. But on the
longest links it stood at 20 to 40 packets with 5 to 17 in flight, and nothing was ever waiting to be sent.

We concluded that this part could not be mended: a QC needs every one of the 67, so whatever delays one of them delays
all. But it was only the second stall of those seconds, and [we misread the first](#what-started-it).

## What made it worse

A voter that had to wait for a batch *accused* its author. Unless a quorum of voters accused nobody, leaders [grew
cautious](withholding.md). With 67 alive, one accuser was enough, and caution was at its dearest, because a batch was
ordered only once the last of the 67 had acknowledged it. That added some 400 ms, for a time that doubled with each
incident. The other two runs also had spells of several seconds that were slower by just that much.

And it bought nothing. Caution guards against liars who withhold batches, but when f validators are silent, all that may
be faulty are accounted for. So we let an accusation touch only the silent authors' lanes in that case. A withholder
that stopped voting was among them, and one that voted again brought back caution for all.

The table shows `tallyrun-lab host scenarios/quayline-crash.toml --accounts 1000000 --rate 8000 --seconds 70 --set
consensus.batch_period_ms=50`, with 30 validators on ten machines of 2 cores, and **one packet in a thousand lost**. The
old commit and the new took turns, twice each. The new code also [proposes earlier](block-rate.md), but not once nine
are dead.

| Commit | Worst member's p99 before the crash, ms | From 10 s after it, ms |
|---|---|---|
| 2851972 | 1,712; 1,824 | 3,088; 2,880 |
| **9f090c0** | **1,560; 1,688** | **2,496; 2,560** |

## What started it

With that change, one run at full size gave 1,840 ms and the next 2,024. The second had a single gap of 685 ms between
two commits, 12.5 s after the crash, and no timeout. The worst run had begun with a gap of 705 ms, 12.1 s after its
crash. Lost packets would not come at the same moment twice.

Both gaps are as long as a round of votes, plus the 100 ms that a voter waited before it asked for a batch, plus a long
round trip. So everybody was fetching a batch. An author sends a batch to the coming leaders at once and to the others
later, so one that is killed leaves its last batch with a few. The caution just after the crash kept these batches out
of blocks. Once it had lapsed, the next of those few to lead ordered them. That is our reading of the times; we did not
trace the batch.

So a silent author's lane is now always ordered only as far as it is acknowledged, which also made the rule shorter. Two
runs on the machines that gave 1,840 ms then gave **1,752 and 1,752**, with no gap over 400 ms later than 7 s after the
crash. The runs before had such a spell more often than not, so two runs are good evidence and no proof.

## Later blocks, and more batches

Under protocol 3, `silent-third` at 40,000 a second on 100 shared machines of four cores gave 2,384 ms (at 1f837935, once). No view failed. The median was about 1,500 ms, a view took a third of a second, and the worst member's own machine seems to have stalled.
The next nineteen had 2,000 to 2,200 ms in their worst seconds, and nearly all of those had a dead home.

A leader made its block as soon as it had the parent, a whole round before anybody could vote for it. That is right while a round is one message delay. With a bare quorum it is the slowest machine's, so the block lay with its voters while newer batches missed it.
The leader now waits for the median round, less the way to its farthest voter and a sixth of Δ. And with a third fewer lanes and links to serve, validators seal every 50 ms where it was 100.

These are `forecast --members --validators 31 --seconds 60 --seed 1 --cases killed --batch-period-ms 100`, with a switch for each part. *Noisy* gave every seventh machine syncs of 40 to 160 ms. Each pair is the median, and the worst member's p99 in the second half.

| | Quiet | Noisy |
|---|---|---|
| Before | 1,012; 1,248 | 1,184; 1,560 |
| Later blocks, with 40 ms to spare | 992; 1,208 | 1,144; 1,520 |
| The same with 10 ms | 984; 1,224 | 1,128; 1,528 |
| A batch every 50 ms | 984; 1,200 | 1,168; 1,504 |
| **Both** | **972; 1,176** | **1,128; 1,480** |
| Both, and no batch waits to share a write | 964; 1,184 | 1,120; 1,464 |

The first form also acted just after outages, when few are heard and the median round is the outage's. Seed 5 of `sim --validators 16 --epochs` then missed its 5 s. Both rules now wait until nine views in a row have had a QC.

So they gain 70 to 80 ms, which would not have saved that run. A block that comes too late lengthens its view, and among 16 with half the disks slow there were 7% fewer blocks. What is left is three rounds that each wait for the slowest of 67 machines.

## What was left open then

- **A lossy network was slower than it need be.** In those runs even the healthy network rose from 1,250 to about
  1,450 ms within ten seconds, which was the price of caution. A voter cannot tell a lost packet from a withheld batch.
  A leader could, since a withholder hurts many voters in the same block, but an accusation did not say which block it
  was about.
- With a few less than f dead, a few accusers still brought caution for all.
- A voter that saw f silent sent its acknowledgements only once a view. Liars who sent their votes to the leaders alone
  could thus keep these cautious, on acknowledgements that were up to a view older. We did not build that liar.
