# What each kind of liar cost, and why

**The problem.** Among 40 validators on a quiet machine, 12 of 21 gangs of liars cost the worst member more than 2.5 s, and three cost more than 7 s.
Nearly every liar withholds its votes, so a QC needs every honest one. Whatever holds up one honest voter then holds up the view.

**The answer.** A validator that has been caught lying gets no turn as leader, and nothing of its lane is ordered on trust. A client that has
been let down keeps to leads that have delivered. And we removed three reactions of our own that helped the liars.

## Figures

Each is one run of `run scenarios/liars.toml --validators 40 --loss 0.1 --seconds 20 --liars KIND` on an idle EPYC of 32 cores. So short a run gives the first
seconds three times the weight that they have in the scenario's own 60.

| Liars | Worst member's p99 at 732dbe8, ms | At fec3609 | What changed it |
|---|---|---|---|
| `sitter` | 14,784 | 5,280 | the client's choice of leads, and the budget for rescues |
| `flooder` | 11,648 | 2,272 | [less history is served](flooding.md) |
| `costly` | 7,776 | 7,616 | nothing |
| `link-abuser` | 5,984 | 4,672 | patience for batches |
| `bad-signer` | 4,704 | 2,464 | no turn and no trust for suspects |
| `phantom` | 3,888 | 3,776 | nothing |
| `large-forker` | 3,840 | 2,336 | the budget for rescues |
| mixed | 3,504 | 3,776 | nothing |
| `lane-forker` | 3,216 | 2,816 | a fork counts as late |
| `equivocator` | 2,848 | 2,016 | no turn for suspects |
| `false-certifier` | 2,720 | 1,984 | no fines |

The last column is our reading of the forecasts below. The real runs did not try each change apart. [Performance](../docs/reference/performance.md) has later figures.

## Suspects

A bad signer was a suspect at every honest validator within two seconds, and yet went on leading a third of the views. It gave a true block to half of the voters, and the
rest had to fetch it. It was never skipped as absent, since one block by an accomplice clears that. Its lane had a false signature for half of the voters too.

These are forecasts with `--processors --members`. Slashes separate seeds, and the figure is the worst member's p99 in ms.

| 31 validators | A suspect's good block gets our vote | It gets no turn | Suspects count as having timed out |
|---|---|---|---|
| `bad-signer` | 2,484 / 3,116 / 2,984 | 2,484 / 2,724 / 2,928 | 2,484 / 3,244 / 6,308 |
| `equivocator` | 2,012 / 2,556 / 2,032 | 1,532 / 1,832 / 1,620 | 1,840 / 2,688 / 2,380 |
| `false-certifier` | 1,232 / 1,204 / 1,204 | 1,448 / 1,688 / 1,640 | 1,232 / 1,204 / 1,204 |
| `flooder` | 1,232 / 1,196 / 1,220 | 2,028 / 2,084 / 1,960 | 1,232 / 1,196 / 1,220 |

By this table we first gave the idea up. It paid only together with the rules for lanes.

| 22 validators, members with an honest home | Before | No trust in a suspect's lane, and doubted authors vouch for none | And a fork counts as late | And no turn |
|---|---|---|---|---|
| `bad-signer` | 2,296 / 2,668 / 2,544 | 2,192 / 2,392 / 2,488 | 2,272 / 2,392 / 2,176 / 4,476 | 1,780 / 2,084 / 1,864 / 1,744 |
| `lane-forker` | 2,076 / 2,292 / 2,004 | 1,960 / 2,004 / 1,912 | 1,200 / 1,248 / 1,400 | |
| `equivocator` | | | 2,200 / 4,616 / 2,084 / 2,204 | 1,664 / 1,592 / 1,608 / 1,724 |
| mixed | | | 1,824 / 2,164 / 1,828 / 2,004 | 2,044 / 2,288 / 1,832 / 2,104 |

So it is a trade. A liar that is caught but would have led well now costs one failed view, which is quick. One that would have led badly costs no more than that. We prefer the
lower worst case, and the rule replaces the one for two proposals. A liar that is never caught is a [slow leader](terms.md), and none of this touches it.

**A fork was never late.** A batch is late if it comes more than Δ after its block. A near peer supplied the other side of a fork sooner than that, so every view paid for a
fetch, and the lane was trusted for ever.

**Liars vouched for each other.** A leader left a batch out only if more than f voters lacked it, and the f liars always claimed to hold it. Counting every doubted validator
as lacking every lane would be sound while messages are timely. But after an outage honest validators are doubted too, and liars could then hold up all lanes for a minute.
So we applied it only to the lanes that the leader doubts itself, [which was still too much](#concealed-qcs).

## Three reactions that helped the liars

**Fines.** A failed check made its sender wait 20 f times as long as it took, which for a first offence among 100 was about 4 s. So 33 liars who spoiled one sum were all heard
4 s late together, and their turns and lanes failed. The fine deterred nothing: a first offence cannot be repeated for ten minutes, and a suspect could cause as many checks with good signatures,
which were never fined. A failed check is now charged like any other work.

**Impatience.** A voter gave a view up 2Δ after it had asked the leader for a batch. The longest round trip is within 40 ms of that, so on a busy machine one voter ended an honest
leader's turn. Once more than f have voted for the block, an honest validator has the batch, and the voter now waits until the view's limit. A slow leader gains nothing, since it could already use up that limit.

**A refusal closed a far standby for 20 s.** A client leaves a validator alone for longer the farther it is, so that its search for a lead does not try all of them many times a second. That applied to a standby's
refusal too. After any moment in which the honest refused, only liars were left to stand by, because they never refuse.

## Peers that are over their budgets

A `link-abuser` is read only as fast as its budget allows, so it was heard seconds late. Its turns failed, each after the whole timer, because something was always coming from it. Now what comes from a peer that is over
half of its budget is no sign of life, and its lane is not trusted. It is thus silent after 3Δ, which needs no new timer. If that ever hits an honest peer, it loses a turn, and its votes still count.
One pair of runs among ten validators, with one seed, gave 8,512 ms before and 3,968 after, although the second build had other changes too.

A fine for frames that do not decode would have silenced this liar, but not the next, whose frames decode.

## A home that was wrongly blamed

After heavy loss each client had blamed about 9 of 16 honest validators, its home among them, and trust in the home then grew from one envelope for 7 s. We took that for the miss of `bad-day` in its calms, which [has not gone](figures-until-0.3.md#other-faults). The home's
first success now restores all of its trust. We did not forgive everybody once more than f are avoided: liars can get themselves avoided at will, and would so send a member back to its lying home.

## Sitters

A gang that fills whole regions is all that is near some members. Their clients tried the neighbours in turn, gave each eight envelopes, and needed three seconds to find each out.
Now, once a lead has sat on an envelope, the client keeps to leads that have delivered, and draws any new one by lot. We thought of trusting those who had rescued an envelope, but a client
cannot check that claim.

The rescues themselves were refused, because their budget follows the chain's recent work, and a chain that has just begun has none. All validators together now allow one full block beside that.

In forecasts of 30 s among 40, these two took the worst member from 5,596 and 6,080 ms to 4,644 and 4,708. An unlucky seed (28465, 16 s) gave 10,112 ms, and 6,084 with the brief closing of standbys.
Seed 2 then gave 7,996, so **the forecasts still miss 5.5 s** when the first leaders are mostly liars.

## A change of epoch looked like a liar

Around a boundary nobody seals a batch, so the empty blocks there overtook every held envelope. Standbys rescued them all, and clients blamed their homes. The wait now begins again after the boundary.
`reconfigure --validators 100` went from 3,072 ms in the last measurement to 2,192 at 8877665.

## What the simulator found

A voter acknowledged a lane only beyond the trust that it would have after the block that it had voted for. If that block failed, the next leader built on its parent, and found the lane
unacknowledged. That had always been so, but a failed view used to take long enough to hide it. The adversary found it in its second search.

## Concealed QCs

`last-moment-leader` is not the slowest leader that never misses a turn. A `concealer` lets its view end in a TC, and shows the QC afterwards. An honest next leader
waits 2Δ for that. A lying one gets 4Δ, then shows the QC, which starts the timers again, and gets 7.5Δ more. So a turn that took 5.5Δ takes about 8Δ, or 12Δ after an accomplice's.
That is within [the bound](../docs/internals/liveness.md#the-bounds), and the chain has a block for every view, so nobody is blamed.

| Worst member's p99, ms | `last-moment-leader` | `concealer` |
|---|---|---|
| `forecast --members --processors --validators 31 --seconds 40`, seeds 1 to 3 | 4,720 / 4,264 / 3,172 | 13,852 / 11,292 / 7,408 |
| Ten real validators on a busy machine, `--rate 300 --loss 0.1 --uplink 100` | 4,288 | 6,560 |

Commits are then more than 2 s apart, so the honest refuse with `no_quorum`, also as standbys, while liars refuse nothing. Five such real runs of `sitting-concealer` gave 7.8, 11.8 and 27.9 s,
and in the other two, 14 and 520 of 9,000 transactions expired. Five with `admission.max_commit_gap_ms=60000` gave 5.7 to 8.7 s, and nothing expired.

We made three changes.

- A validator that hears a quorum now waits 10 s before it refuses. And a client may always have one round of standbys in a block's time, since one that had no results had none to pay with.
- Whoever sees a QC for a view that was given up refuses that leader its next turn. In `forecast --members --validators 22 --cases concealer --seconds 70`, the second half went from
  10,068 / 8,876 / 8,848 ms to 1,408 / 1,320 / 1,284. **The first rotation is as slow as before,** so the whole runs still gave 7,492 to 8,324.
- Only suspects count as lacking a batch. Two honest authors who had been late counted as lacking each other's, and with f liars that made f+1. `lane-forker` rose from 1,200-1,400 ms to 1,432-1,784 for an honest home.

A block could instead carry the TC and bench the concealer at once. That would spare a failed view, and be right after an outage too, but it adds a field to blocks and a check to votes. To make the first
turn cheap, a validator would have to vote a second time after a TC, as in Moonshot, which needs a new proof of safety.

## What is left

- In `under_attack` for 6 s each, 6 of 34 attacks still miss 20 ms for 99 messages in 100. The worst is a volley of false epochs, with 156 ms and at most 195. We guessed that the queue let a volley of long steps come due at once, and
  mended that, but this figure did not move. So the cause is still unknown.
- In the first two or three seconds, a member whose home lies needs a rescue, which takes 2.3 to 2.7 s. One such envelope in 30 or so has only liars for standbys, and takes 3.5 s.
- Liars who have led well once can all fail their next turns together. Three or four in a row then add up, as dead leaders do. That is how `link-abuser` begins.
- `costly` and `link-abuser` take a third to two thirds of a core from every validator, which 40 validators on one machine cannot spare.
