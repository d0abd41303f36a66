# A window, a watch and a lottery

[Standbys](standbys.md) left the client with three faults. Its retries multiplied an overload, it took 3.5 s to notice a home that had lost
power, and liars could be all the validators that it ever asked. This page has one answer to each. They arrived together, in 2bbd540.

Liars are the reason that each answer is smaller than the obvious one. Whatever makes a client hold back can be faked, and a client that
holds back has no standbys just when it needs them.

**Since then,** the lottery of leads and their counted trust have given way to [one adopted lead](one-lead.md).

## A window at each validator

**The problem.** In `narrow-uplink` the members share their validator's line. When the home refused, each waiting envelope went to one
validator after another, with three standbys, and again after every pause. Those uploads kept the line full. They also delayed the pings,
so requests failed, and an envelope that may have been taken cannot be given up. Some 130,000 transactions expired.

| Option | Why not |
|---|---|
| One window for the whole client, halved by each refusal | A third of the standbys are liars, and they would keep it shut by refusing. |
| The same, but only the home's refusals count | A lying home refuses once, and then sits on envelopes that have no standbys. |
| Pay for each copy with an earlier result | A client needs savings for a cold start and for a failover. What suits a member of 500 kB/s never binds one of 15 kB/s. And after an outage the backlog would drain no faster than results come, a second for each step. |
| Hold back once most validators refuse | Liars cannot fake that. But the state must end, and each time it ends half of the validators are sent envelopes again. |
| **A window at each validator, which only its own refusals close** | Chosen. |

The others were rejected by argument, and not built.

A refusal or a failure closes the window, to leads and standbys alike. It opens for one envelope, and doubles with each round trip that
brings no refusal. That clock is the validator's silence and not its results, because a validator refuses at once. So a home that has
recovered takes a backlog of a thousand envelopes within a second, where growth by results would take ten.

Two details took longer to find than the rule.

- **With 100 windows, one try at each is itself a flood.** So the k-th nearest validator is left alone for k times 200 ms. The tries then
  add up like the harmonic series, to about 25 a second with 100 validators and 31 with 300, and that needs no count for the whole client.
- **Envelopes that find no room wait in line, oldest first.** With a backoff for each, the new ones would look most often. An old one
  that cannot be given up would then lose every race until it expired. An envelope in line has no standbys, and costs nobody anything.

This replaced a second limit on envelopes, a separate rest for standbys, and each envelope's own backoff. The window counts envelopes and
not bytes. What it bounds is the ratio of refused uploads to accepted ones, and that is the same in both.

**What it does not do.** If only the client's own line is full, no validator refuses, and the standbys still take three quarters of the line.

## A watch on the leads

**The problem.** A machine that loses power resets no connection. The client pinged once a second and gave up after 3 s, and the Python
client waited 8 s for a read. That was half of the wait when a third of the validators went silent.

A model had watched the twelve nearest validators all the time. But that is 120 pings a second from every client, idle or not. We ping only
a validator that is leading an envelope, ten times a second, which is usually the home alone.

**How long to wait.** TCP sends a lost packet again after a round trip and 200 ms. So one loss delays an answer to two round trips and
200 ms, and we wait for that and 50 ms more. The round trip is the longest of the last seconds, so a busy line lengthens the wait by
itself. Silence is counted in the client's own ticks, so a client that was held up does not blame the validator for it.

**When it is wrong.** The verdict ends no request and brings no penalty. The envelopes with that lead get a second one, and new ones go
elsewhere until the late answer comes. So a mistake costs about a second's copies from one client. It then waits twice as long as that
answer took, and does not make the mistake again at once. A liar gains nothing by playing dead, since it could make those copies itself.

**The roll call.** When a third go silent, the next nearest is dead one time in three, and finding that out would take another 500 ms. So
the first silence makes the client ping everybody, once, and it then uses only those who have answered. That costs one near round trip.

These are forecasts of `tallyrun-lab forecast --members --cases killed`, in ms, with random seeds. A third go silent, and the next leaders are
among them.

| Case | Worst second | Worst member's p99 | The same with a sound home | From 10 s later |
|---|---|---|---|---|
| The old client, seed 15678, `--seconds 4` | 4,632 | 5,824 | 2,148 | |
| No roll call, the same | 2,488 | 2,740 | 2,144 | |
| **100 validators,** seeds 15678 to 15682, `--seconds 20` | 2,136; 2,140; **2,508**; 2,500; 2,156 | 2,020; 2,008; 2,404; 2,376; 2,072 | 1,984; 1,992; 2,340; 2,340; 2,004 | 1,356; 1,348; 1,312; 1,356; 1,352 |
| 300 validators, seed 15677, `--seconds 4` | 2,256 | 2,312 | 2,252 | |
| 100 validators and `--loss 1`, seed 15683 | **2,920** | 2,868 | 2,868 | **2,280** |
| 100 validators, seed 4, `--seconds 4` | **2,888** | 2,928 | 2,884 | |

A member whose home has died now waits within 70 ms of one whose home has not. What is left is the chain's own stall, a round of timeouts
for each dead leader in a row, and no client can shorten that. The forecast's loss is harsher than a real one, since it loses validators'
messages for good, where the links would repair them.

## Standbys that cannot all be liars

**The problem.** Standbys came from the twelve nearest validators, and 33 liars can fill two regions. Their members waited 13 to 42 s.

Each standby is now drawn anew for each envelope, from all validators that are neither avoided nor silent. One envelope in 27 then has only
liars for standbys, whoever its member is, and the next round draws again. A liar that stands by and does nothing cannot be told from an
honest one that was not needed. So the client keeps no record of that, and needs none. It moves on from leads that fail, as it did.

The table has the worst member's p99 in ms, and the worst second's, from `forecast --members --validators 40 --seconds 40` with seed 0.
The variants are in [`experiments/client`](../experiments/client/experiments.toml).

| Standbys | `sitter` | Its members with an honest home | `client-liar` | `withholder` |
|---|---|---|---|---|
| Three of the nearest twelve, as before | no result within 6 s of the end | the same | 1,636; 1,628 | 3,948; 4,312 |
| **Three from all** | 4,980; 5,104 | 4,436 | 1,748; 1,812 | 3,812; 3,912 |
| One of the nearest four, and two from all | 5,084; 10,232 | 4,468 | 1,780; 1,760 | 3,896; 3,920 |
| Two from all | 5,780; 18,260 | 4,720 | 1,844; 2,320 | 3,992; 4,132 |
| Three from all; a new lead is trusted with 2 envelopes, and avoided for 16 s at first | 4,484; 5,380 | 4,476 | 1,736; 1,748 | 3,824; 3,956 |

We had expected to need one near standby for speed. It gains nothing that we could measure, so the groups of near validators are gone. Far
standbys cost some 110 ms against liars that are spread evenly. Two standbys would have saved a fifth of all requests, and they are too few.
The last row is better on one figure and worse on the other, in one seed, so we left the constants as they were.

A fixed random sample for each client would keep fewer connections open. But among 100 members some would draw mostly liars, and the worst
member is the one that counts. So a busy client now has a connection to every validator. It pings such a one only every 3 s, and only while
a request is open on it.

### Seed 0 was kind

Fresh seeds of the same forecast gave 12,868 and 33,820 ms. In a chain that slow leaders hold up, every second envelope is older than 2 s, and
asks for a further round of standbys. Those used up the client's budget for rounds, so the few that were really stuck got none, and waited until
their requests timed out after 30 s.

TCP has the answer: a packet is lost if a later one has arrived. An envelope that one sent a second later has *passed* now gets its round for
nothing, and another lead with it. A chain that is slow for everybody lets no envelope pass another, so this adds nothing to an overload.

| `sitter`, 40 validators, seed | Worst member's p99 before | Now | With an honest home | In the second half |
|---|---|---|---|---|
| 55419 | | 4,844 | 4,844 | 4,228 |
| 53203 | | 5,344 | 5,344 | 5,484 |
| 28464 | 12,868 | **5,688** | 4,932 | 4,932 |
| 28465 | 33,820 | **10,020** | 6,744 | 5,012 |

The last is still a miss. Its liars lead half of the first views. We think that honest validators then refuse, since nothing has committed for 2 s,
and that the sitters, who never refuse, get everybody's envelopes. We did not trace that. On 12 s of those two seeds, it did not help to draw the extra lead
at random, to blame a lead as soon as it is passed, or to draw standbys from the avoided too. Trusting a new lead with 2 envelopes, and avoiding it for 16 s, took
0.6 to 1.7 s off the members with an honest home, but the worst member gained in one seed and lost in the other. That is the next thing to try.

## Real runs

These had `--loss 0.1`, on a machine that was busy with other work, and ran once each. The members' `gathering` stayed under 20 ms. Runs with 40
validators or more did not fit beside that work, and are still to be made.

| `tallyrun-lab run` | The old client | The new |
|---|---|---|
| `regional --validators 10 --rate 10000 --seconds 12`: median; worst member's p99; µs for a transaction | 788; 1,024; 48.5 | 792; 1,032; 50.0 |
| `quayline-giant` likewise, for 10 s, where one member sends 70% | 760; 1,072; 36.3 | 760; 1,040; 35.8 |
| `silent-third --validators 16 --seconds 27`: the worst second; the worst from 10 s after the fault | | 2,176; 1,328 |
| `liars --liars sitter --validators 16 --seconds 30`: worst member's p99; with an honest home | | **5,984**; 4,928 |

So the client costs validators about what it did, and no less. With 100 validators it has more connections, and we have not measured those.

## Every rule has its transcript

Both SDKs replay [the same transcripts](../crates/client/tests/transcripts). We removed or changed 63 conditions of the Python policy, one
at a time. The transcripts that we had first written missed 21, most of them in rules that are older than this page. They now miss none.
