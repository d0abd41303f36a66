# Executing a block ahead of its commit

**The problem.** In the first version a result took three rounds of signatures after a block was proposed: the votes on
the block, the votes on its child, which committed it, and then the endorsements of what executing it came to. Across
continents each round is a large part of a member's wait. In [a ten-minute
run](figures-until-0.3.md#where-the-time-and-the-cpu-go) the last one took 178 ms on average, while the execution
before it took 9.

**The answer.** A validator executes a block as soon as it has voted for it, shows the effects to nobody, and endorses
the outcome as soon as the block has its QC. A quorum of those endorsements commits the block, so the third round merges
with the second. No message is added, and clients check the same bytes as before. The price is a seventh safety rule,
and a state that can be undone.

[The protocol](../docs/internals/protocol.md#the-rules) has the rule and its proof, and
[Execution](../crates/executor/README.md#executing-ahead-of-the-commit) the mechanics. They arrived in 4fffa93 (undoing),
37ca5d6 (the rule), de4d724 (the validator) and c801805 (the model checker).

## What else could have shortened the wait

[The first version's search](latency.md) had found that the wait is made of message delays, and that timing batches and
proposals gains tens of milliseconds at most. It also named this way out and left it, because only committed blocks were
executed then. None of the other options below was built for this decision.

| Option | Why not |
|---|---|
| Commit at once when every validator has voted | It gains nothing as soon as one of a hundred is down, which is the usual state of such a network. |
| Let only the most central validators lead | It hands the order of all trades to a few firms, and liars can arrange to be central. |
| Vote for a block before its parent has a QC | It changes three of the safety rules. |
| **Execute before the commit, and let the endorsement be the second vote** | Chosen. |

## Why an endorsement needs a rule

A client believes a state certificate for good. So once one exists for a block, that block must never be abandoned, and
the certificate has to count as a commit. It is not enough that the block has a QC. Its view may also end in a TC whose
signers never saw that QC, and the next block may then pass it by.

The two-chain rule prevents that, because whoever votes for the child holds the parent's QC and will name it in every
later timeout. Rule 7 asks the same of an endorser: it holds the QC on disk, and it has not timed out in that view or a
later one. Every TC from then on includes an honest endorser, and the old proof goes through.

Three simpler rules all fail.

- **Endorse whatever has a QC.** A validator could time out first, naming an older QC, and endorse afterwards. One view
  could then have both a state certificate and a TC that lets the next leader ignore the block.
- **Endorse a block together with its ancestors.** The same can then happen to an ancestor, so each block is tested on
  its own.
- **Remember timeouts on the disk.** A disk may be an old copy. So after a start a validator counts as having timed out
  in every view that the rule for starting closes.

We kept the commit by a child as well. Without it ordering would wait for execution, and a validator that has timed out
could never endorse that block at all.

We expected one honest leader to be always enough for a commit now. [The adversary](adversary.md) showed that to be
wrong. A validator that times out in the next view before it has executed the block endorses nothing early, and liars
can arrange that. So [the bound](../docs/internals/liveness.md#the-bounds) is still two honest views in a row.

## Checking the rule

The first argument for the rule left out restarts and lost disks. A random simulator is also poor at finding forks,
which need a broken rule and then a rare schedule. So we added [a model checker](../crates/model/README.md)
that explores every run of four validators for a few views. It has no model of the rules, which could drift from the
code. It asks the validator's own `rules.rs`. `experiments/weakened-rules/run.py` breaks rule 7 in eight ways, and fails
unless each is caught.

## Undoing

A block changes the state in place and leaves a record of what it overwrote. Nearly every block commits, so the usual
case should be the cheap one, and here it only drops the record. Undoing hashes the restored state again and asserts the
parent's root, so that a mistake stops the validator instead of spreading.

These were the traps.

- **The replacing block may have an earlier time.** The ids of envelopes are forgotten by block time. Unless undoing
  brings back what the abandoned block forgot, such an envelope could settle twice.
- **An honest validator may endorse two checkpoints of one height,** for a block and for its replacement. So
  endorsements are counted by block, and even f+1 of them prove nothing.
- **An abandoned block is no divergence.** Only committed blocks are compared with certificates.
- **In a stall the state would stay uncommitted,** and no account could be read. So a read that has waited a second has
  the tentative blocks undone.
- **A snapshot must be of a committed state,** so the tentative blocks were undone before it began. It now [begins ahead](one-side.md#why-600000-a-second-was-slow).
- **Signatures could no longer wait for the next proposal.** The first version [checked two blocks' worth
  together](cpu-slack.md#two-blocks-in-one-group) to save CPU. Now they are on the way to the endorsement, and are
  checked at once.

## The old way remains

`consensus.execute_on` is `"vote"` by default. With `"commit"` a validator executes
only committed blocks and never undoes one. Validators with different settings work in one network, which the simulator
and `scenarios/mixed-execution.toml` test. The setting also lets anybody compare the two at one commit:

    tallyrun-lab forecast --cases healthy,killed --execute-on commit

A third setting, `"qc"`, began to execute a block when it had its QC. It could undo blocks as `"vote"` does and gave its results
later, so nobody had a reason to choose it, and it is gone. It can still be run at 732dbe8.

## What has been measured

A healthy forecast of 100 validators gave [1,032 ms](liveness.md#what-the-liars-cost-on-the-way) after this change and
the new liveness, where the first version's gave [about 1,170](block-rate.md#proposing-before-the-own-vote). Those two
differ in more than this change. This page has no comparison of the three settings at one commit, and no figure for how
often blocks are undone or what that costs.

With real processes, `tallyrun-lab run scenarios/regional.toml --seconds 30` (16 validators, 40,000 tx/s) ran three times at
14c52b3 and at cec580c in turn, on an EPYC of 32 cores without IFMA, where both check signatures with the same library.

| Commit | p50, ms | Worst member's p99, ms | CPU for each transaction, µs |
|---|---|---|---|
| 14c52b3 | 936; 936; 940 | 1,168; 1,168; 1,184 | 11.0; 9.8; 10.6 |
| cec580c | 780; 784; 788 | 1,004; 1,012; 1,020 | 13.2; 13.2; 14.5 |

So a result comes about 155 ms sooner, which is one message delay. The quarter more CPU is for everything that came between those
commits, QUIC and the standbys included. We have not taken it apart.
