# Heavy lanes: what liars who pay can order

**The problem.** [Work](work.md) makes a unit cost about the same whatever it is, but does not limit how fast a party may spend.
A lane whose member pays earns all the [credit](junk.md) it wants, and a third of the lanes could keep 43 MiB ordered but not certified.
An honest validator stops admitting long before that. A liar does not, so it kept the backlog up, and the honest went on refusing.

    tallyrun-lab run scenarios/liars.toml --loss 0.1 --liars costly --validators 4 --seconds 30 --out out

Without loss and at 2,000 transactions a second, that gave the worst member a p99 of 25.7 and 29.8 s. Parameters fitted to the machine gave 2.1 s
(`experiments/run work/small-blocks`), but they also end two million trades a second.

**The answer.** A block's f heaviest lanes are held to a multiple of its other lanes and a fixed amount, and both are halved
for each block by which its certificate is late ([`heavy_lanes.rs`](../crates/protocol/src/heavy_lanes.rs)). The other lanes never have more than
honest validators admitted. So liars can add no more than 512 KiB a block and 3.5 times the honest work, whether they pay or send junk.

## The window that lost

We first built what seemed obvious (`experiments/run heavy-lanes/window`): a window on all uncertified work, kept in the state, that
follows how much was lately certified within a second. Each lane is assured of an equal part. It gave 6.1 and 8.3 s, on a very busy machine.

- **A window opens in lumps.** The liar got 4 to 8 MiB in one block, and everybody waited up to 1.4 s for that block alone.
- **It must grow slowly.** A healthy block waits about five blocks for its certificate to take effect, so a target of six leaves a fifth
  to grow by, every two seconds. By that arithmetic `peak` would have waited ten seconds for its window. A looser target is a longer queue.
- **It can be saved up.** A liar opens it with work that is cheap to execute, and then fills it with the costliest.

It asks how much the machines can do, which nobody knows. The better question is how much honest validators are ordering, since they
watch their own machines already, and that can be read from any one block.

## What a liar can choose

| It chooses | What it gains |
|---|---|
| An old certificate | Up to four blocks old, the full multiple of the honest work in its block. Beyond that, a smaller block of its own |
| A block's time | Nothing. The rule reads no clock |
| To leave honest lanes out | It loses the multiple, and keeps the fixed amount |
| To withhold its signatures on checkpoints | Certificates wait for the slowest honest validator. If that makes them late, the heaviest lanes get less |
| To pay through honest validators | It raises the light work, and the multiple with it, until those validators' execution lags and they refuse |

**When the rule is wrong,** because something other than work delays certificates, even lanes are not held at all, and the heaviest
can still keep 1.5 MiB on their way. Nothing is remembered, so the first prompt certificate ends it.

**What honest traffic pays.** One lane alone carries 512 KiB a block, or 2.5 MB a second between continents. That is about 90,000
transactions a second in large envelopes, but only 9,000 with an envelope for each. The governors raise it with `max_uncertified_work`.

## Wrong guesses

- The first rule multiplied whatever light work a block had. After a lag the honest lanes bring all that has waited, so the liars got
  7.6 MiB in one block, and that made the next lag. The multiple is now no more than is uncertified already.
- We thought that ordering was the whole problem. But a member whose own validator is the liar lives on rescues, and a validator stopped standing by for
  5 s after any 250 ms of lag. Under lag it now refuses only while its own lane is crowded, and for Δ.

## Measurements

All are the worst member's p99, in runs of 15 to 70 s. A *busy* machine had two to four times as many running threads as cores.

| Run | Machine | Rule | Result |
|---|---|---|---|
| `costly`, 4 validators | busy | the first, with 1 MiB | 2.1 s |
| `costly`, 16 | busy | the same | 17.3 s |
| `costly`, 16 | 32 virtual cores, idle | with 1 MiB; with 1 MiB and a multiple of 1.5; with 512 KiB and 1.5 | 8.0; 6.9; 4.9 s |
| `costly`, 40 | the same | with 1 MiB; with 512 KiB and 1.5 | no end; 12.0 s |
| `censor`, 40, for comparison | the same | with 1 MiB | 1.9 s |
| `peak` | the same | with 1 MiB | 0.84 s |
| `costly`, 4 | busy | today's, but no standby for 5 s once crowded | 5.7 s |
| `costly`, 4 | 32 virtual cores, idle | today's | **1.64 s** |
| `costly`, 16 | the same | today's | **2.18 s** |
| `costly`, 40 | the same | today's | **11.6 s, a miss** |
| `peak`; `burst`, with its member that sends 70% | the same | today's | 0.92; 0.99 s |

Each is one run. The earlier runs on the idle machine had an older admission, and their host kept the cores waiting far more, so they do not
compare with the last four rows. We have not run `junk` among 100, or a forecast at a million transactions a second, with this rule.

## What is left

The rule bounds the liars' work, but does not make it free: it is still up to a core of every validator. Where many validators share
one machine, that is more than they have, and ordering and links slow down too. Lateness is counted in blocks, so it does not see that.
We take that for the cause of the miss among 40, but have not shown it. In that run execution waited only 30 ms, an envelope waited 1.2 s for
its proposal, and 9,327 holds were refused. It needs a run with a machine for each validator.
