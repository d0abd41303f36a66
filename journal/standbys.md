# Standbys: a second chance for each envelope

**The problem.** The number that counts is the wait of the member that fares worst, and that is a member whose own
validator takes its envelopes and sits on them. In the first version the client had to notice this by itself. That took
about 1.8 s, because an honest validator may need as long, and then the envelope started again elsewhere. Such members
[waited over 3 s](client-failover.md#leaving-a-liar). And when the network was merely slow, clients took it for lies,
and [their copies made it slower](client-overload.md).

**The answer.** The client gives each envelope at once to one validator that is to order it, the *lead*, and to up to
three near *standbys*. A standby only holds the envelope, and admits it to its own lane if the chain goes on without it.
The judgement thus moves from the client, which sees only results, to validators, which see every proposal. This arrived
in f7268ed, and [the architecture](../crates/admission/README.md#standbys) has the rule.

**Since then,** standbys are [drawn from all validators](client-window.md#standbys-that-cannot-all-be-liars), and no longer from the near ones. A stream has [only one](one-lead.md), and leads are judged as that page says.

## The options

| Option | Why not |
|---|---|
| Let the client judge sooner | It cannot see proposals, so it would condemn honest validators. Each wrong verdict is a copy that every validator must store and check. |
| Have every envelope ordered by several validators | It multiplies the load of the whole network at all times, for a fault that is rare. |
| A standby that admits after a fixed time | In a stall or an overload every envelope is late, so every standby would admit everything, just when there is no room. |
| A standby that lets go once it sees the envelope in the lead's lane | A liar can show that batch to the standbys alone. |
| **A standby that admits when a block has passed the envelope by** | Chosen. |

The first is what the first version did. The others were rejected by argument, and not built.

## When an envelope is overdue

A standby needs to know whether an honest lead would have had the envelope ordered by now, and its own lane is the
yardstick. It is near the lead, and it got the envelope at about the same time. So an envelope is *overtaken* by a block
that leaves it out although

- the block was made at least 350 ms after the hold began, by when an honest lead's batch has reached any leader; and
- the block orders every batch that the standby itself had sealed up to 100 ms after the hold began.

A chain that is stalled, or that is slow to order any lane, overtakes nothing. To appear in a proposal only postpones
the decision until that height is executed, since the block may be abandoned or the envelope dropped from it. No hold
ends in admission before 600 ms. The code is [`admission/holds.rs`](../crates/admission/src/holds.rs).

Nearly every hold ends with the envelope in another lane. So until one is overdue, it costs no signature check and no
look into the store.

## A rescue must not feed an overload

To admit an overdue envelope is a *rescue*. If many envelopes are overdue by mistake, their copies slow the chain, and
that makes more of them overdue. Three limits break that circle.

- All validators' rescues together may add about a quarter to the chain's recent work, and one party may use half of a
  validator's part ([`admission/rescues.rs`](../crates/admission/src/rescues.rs)). The budget is spent only after
  the signatures are checked, so that a stranger's forgeries cannot use up a party's rescues.
- A validator in a backlog or under strain is no standby. Envelopes are then overdue because their leads have refused
  them, and each would get in through several standbys.
- A client that has no result after 2 s asks further standbys, but each such round costs it eight earlier results.

## A refusal must stay true

An honest validator [never orders what it has refused](../docs/start/promises.md#p5-too-much-work-is-refused-not-dropped). A
standby that kept an envelope quietly would undo that, since the client might report a refusal and the envelope settle
afterwards. So a hold lasts exactly as long as its HTTP request. It ends with the envelope's result, with its admission
through the usual checks, or with a refusal, and it ends when the client hangs up ([half a second late](processor-time.md#what-changed), in Rust and Java). The client reports a refusal only
when no hold is open.

## Choosing the standbys

With a third lying, three standbys are all liars for one envelope in 27. If they were fixed, that would be every
envelope of some members, and the worst member is the one that counts. So each is taken in turn from a group of four
near validators, which spreads the bad luck over all members. An envelope that meets only liars waits for the next
round.

The client no longer judges an envelope in flight. It judges afterwards, by the certified time of the block, because any
validator can report a result that another has earned. A lead is at fault if the block was made 600 ms or more after it
got the envelope and another validator had stepped in. A standby is at fault if it claimed a rescue for an envelope that
was ordered sooner than that. A validator at fault is avoided for 2 s, and for twice as long at each relapse, up to
128 s.

## What it replaced

The first client learned a usual lag, asked six witnesses whether the chain had moved on, put suspect homes on trial,
and kept a window and a stock of spare copies. Its rules were mixed with futures, clocks and random numbers, so its
tests had to sleep, and the Python SDK had other rules.

What is left is [a state machine](../crates/client/src/policy) without I/O, clock or randomness. The simulator runs that
very code against the real holds and budget (`tallyrun-lab sim --members`), and the Python SDK must reproduce [its
transcripts](../crates/client/tests/transcripts).

## What it costs

A member uploads each envelope four times, and three more validators read it before it is ordered. A hold takes memory
at the standby, which is charged to the client's address. A validator that sees an envelope early can also submit copies
of it, which [quotas and credits](quotas.md#bytes-that-nobody-pays-for) had to allow for.

This page has no measurement of its own: none of the old client against the new on one network, and none of the holds'
CPU, or of needless rescues in a healthy or an overloaded network. [Another page](past-test-runs.md#real-processes) has the
runs against liars.
