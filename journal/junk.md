# Junk in a lane

**The problem.** A validator can fill its own lane with envelopes that no party pays for: forgeries, replays,
expired ones, and those of made-up signers. At 14c52b3 one such validator among four had 79% of the honest
transactions refused, and wrote 220 to 480 GB a day to every disk.

**The answer.** Each lane has a limit on its running total of bytes, and execution raises that by three bytes for
each byte that a party has paid for. A batch that holds a forgery is dropped whole. The rule is in
[`lane_limits.rs`](../crates/protocol/src/lane_limits.rs), and arrived in 81242f7.

## Why not punish the lane

Only a forgery proves anything. An honest lane also carries repeats, because a standby may admit an envelope that
its home had after all, and because a liar can copy an envelope and get its copy ordered first. So the lane is
throttled, and not blamed.

## The shapes that we considered

None of the losers was built. Each failed on paper against a liar who has read the code.

| Option | Why not |
|---|---|
| Honest leaders leave junk out, each by its own knowledge | A third of the leaders lie, and order it anyway. |
| Close a lane that is in debt | The debt is known only some four blocks later. Liars who take turns each get four full blocks, a gigabyte in all. |
| A quota for each block | The largest envelope must fit, so the first offence is still that much for each of four blocks, and a leader that holds back the newest certificate prolongs it. |
| **A limit on the running total, as QUIC has for a stream** | Chosen. A lane can never overdraw, however stale the limit is, and one number for each lane is the whole state. |

## Keeping it out of the formats

We first meant to put the limits into the checkpoint, so that a block would carry them with its state certificate.
That would have made every endorsement and every client's proof 400 bytes longer. It is not needed. The limits at a
height are the same for all honest validators, and a block's parent names a certified height. More than f honest
validators have executed that height, so they can hold the block to its limits, and without them there is no quorum.
A voter that is behind just votes. A leader that is behind uses older limits, which are lower. So ordering never
waits for execution, and the only new field is each lane's running total in its tip.

## The defence as a weapon

A member can send one envelope to every validator at once, and a lying validator can do that with any envelope that
it sees. Every honest lane then carries bytes that nobody pays for. With the plain rule that would close all lanes,
for far less than it takes to overload them. Since only f lanes can be liars', all lanes are given as much as leaves
no more than f of them short. The clients of those move on, as they would from a validator that is down.
A member cannot close even one lane with its own envelopes, because it has only [a part of each lane's credit](quotas.md#bytes-that-nobody-pays-for).

What remains is that liars who keep one honest lane wasting bytes may each waste as many. They could have made all
honest lanes waste them directly, so this adds half again to an attack that only the API's limits on each address bound.

## What the first real run showed

The limits held, and yet the members of the lying validators waited 12 s in the first three seconds of a run with 100
validators. The first credit of all liars arrived as one block of several megabytes. Each validator forecast from the
small blocks before it that this would take long to execute, declared itself strained, and for five seconds refused to
be a standby. In fact the block had been executed before it even committed. Strain now begins only once some work has
really waited.

## The constants

- **Three bytes for each.** With two, a lane whose envelopes are copied half of the time would shrink, and a heavy
  lane would need a round more to warm up. With three, liars who carry a third of the honest traffic can waste two
  thirds of its volume, which keeps the disks' growth under twice the honest rate.
- **The first credit** is four blocks shared among all lanes, 335 KB for each of 100. A lane can then carry about
  20,000 transactions a second from a cold start, and three times that a second later.
- **The most that a lane can save** is twice `max_lane_work`, which an author needs to keep its lane full. So a liar
  that has behaved for a while can spend 4 MB once, and must then have 2 MB paid for before it can again.
