# The lab: load, and checking from outside

**The problem.** [The lab](../crates/lab/README.md) must keep a hundred validators busy for ten minutes with trades that really
settle, check every answer although the records are spread over a hundred machines, and cut links between processes on
one machine.

**The answer.** Each account keeps restocking from the market account, so the load needs no state. Each machine checks
its own members' record against the chain, and one hash from each ties them together. Each validator dials its peers at
a loopback address of its own, so that a firewall can tell them apart. The last section has what the first runs found,
among it one wrong answer.

## A workload that does not run dry

An ordinary account opens with 1,000 units of one security. Accounts trade as unevenly as a Zipf law says, so the busiest
would sell all that in the first seconds. And a benchmark of failing trades writes nothing. There were three ways out.

- *Track positions in the generator, and unwind them.* This was not built. The sale back must commit after the purchase,
  which another member sent, perhaps from another machine. A load that sends on schedule, without waiting for results,
  cannot know when that is.
- *Trade only among accounts with the same security.* This was not built either. Their ids are a thousand apart, so they
  all belong to one member.
- *Restock.* We chose this. An account buys its own security from the market account in lots of up to 32,
  and sells in lots of up to 4. Both happen in proportion to how busy it is, so its stock drifts up
  in any case, and the generator needs no state. What runs out in the end is cash.

We ran 240 million transactions, which is ten minutes at 400,000 a second, on the checker's model of the ledger, with 1M
accounts and seed 3. Of those, 100.0% settled in each of the first six minutes, and 99.8% in the tenth. They had touched
11.5M balances after the first minute and 69.8M after the tenth, because most buyers did not hold that security before.
That growth is the price of this choice, and it falls on the validators' memory. The run was the test
`the_market_workload_does_not_run_dry`, once, with those numbers.

## Tying a hundred machines to one replay

One machine replays the whole chain on the model, but the members' records of a ten-minute run are far too large to
bring there. We could send a digest of each member's outcomes instead. That fails as soon as one envelope's fate is
unknown to its member, because the two sides then no longer sum the same set. So every machine reads the chain itself
and checks its own record exactly. All that remains is to show that they read the same chain, and as checkpoints are
hash-chained, that takes one id from each. A run on one machine is the same code with one host.

## Dropping packets by sender, on loopback

A firewall cannot tell which process a loopback packet is from, since every connection leaves from
the same address. Marking connections by group id would need connection tracking. Instead each
validator is told to dial all its peers at a loopback address of its own. The address then names the
dialler and the port names the listener, in both directions, and two stateless rules are enough.

## What the first runs found

1. **A read below a certified height, after all had restarted.** In the first test with a trace, all four
   validators answered from height 4 after a result had been certified at 5. The crash had taken the proof of the last
   commit from all of them, and the rule for starting waited only for what could be
   proven. A client that remembers its height was safe, but a new one was not. Validators now wait for
   the height of the highest QC, which a crash cannot lose.
2. **A collapse in the client that never ended.** On a machine short of CPU (load 100 to 190 on 32 cores), `jitter` at
   5,000 tx/s fell to about 50 results a second and stayed there, while the chain made 4.5 blocks a second without a
   timeout. All answers at a new height queued on one fair mutex for their certificate, and each hand-over cost a trip
   through the run queue. Our first guess was a storm of resends alone, which was real too, and which we then bounded.
   Freezing the lab for 3 s did not reproduce the collapse. `burst --seconds 50 --accounts 100000` did, run once with
   both clients side by side on that machine. The old client had not finished after 70 s, and one that releases all
   waiters at once certified all 2,480,000 transactions.
3. **A wrong expectation.** The scenario `backlog` first demanded that every validator's lag stay under 6 MB throughout,
   and measured 15 MB. That was in the phase in which a third of the validators are slow. The other two thirds certify
   without them, and must, or a third of liars could stop the network. So the bound now applies where all are slow, and
   a slow third must only refuse and keep its memory bounded. The scenario's window for the p99 also ran right up to the
   next slowdown, and so judged transactions which that caught on their way. They took 2,080 ms in the last second, and
   under 1,330 in the nineteen before. The slowdown now begins 2 s after the same window ends.
4. **The lab measured itself.** With 100 validators at 5,000 tx/s on a crowded machine, the lab got
   0.25 of a core, sent its envelopes 12.9 s late on average, and ended with 57% unanswered. Real
   members do not queue for a core behind 100 validators, so the validators now run five steps nicer than the
   lab. The next run, on a machine as crowded but with other work, was 0.8 s late and certified everything. Its
   p99 of 19.6 s says only that the validators had 7 cores between them.

## What real networks do

Our first faults were clean: a cut that heals onto the same path, and a kill that resets its connections. A review then made
recovery take 18 s with nothing but a longer route. The lab now has [such faults](../crates/lab/README.md#the-emulator-of-packets). Three needed a choice.

**A clock that steps.** `fast-clock` moves only the clock that dates blocks, so it missed a fault in the links, which compare the
wall clock with the kernel's stamps on packets. A hook in the product would miss the next such reader too. A preloaded library
needs a C compiler at run time, and time namespaces do not cover the wall clock. So the lab's binary, which is also its validator,
defines `clock_gettime` and `recvmmsg` itself.

**A clock that slews.** A slew also moves the monotonic clock. Doing that in the same way would make the kernel's timers, which
take deadlines on that clock, ring late, and we would measure our own trick. But a machine whose clocks are all 50 ms ahead cannot
be told from one whose packets leave 50 ms sooner and arrive 50 ms later. The emulator does that.

**A NAT that rebinds.** If the NAT appears only at the fault, it does nothing: the validator's port is forwarded, and its peers
go on sending to it. So the victims are behind their NATs from the start.

The faults of a round end together, because the time to recover from one means nothing while another still stops the chain.
On the links of adf62e6, `bad-day --validators 7 --rate 15000 --accounts 100000 --seed 1` took 7.0 s to recover from a rebinding with a
longer route, and 9.3 s from a step of the clock. 167,000 transactions expired, and no answer was wrong. The machine was very busy.
Its small version let 28 transactions expire with one seed in six (159399439), so the scenario joined CI only with the new links, on which
that seed and five fresh ones pass unchanged.

The same run with 7 validators was made twice on the new links. The first time the machine had seven runnable threads for each core. The median wait was
2 to 4 s before any fault, members sent 3 s late on average, and the run failed every expectation. The second time it had four or five. Everything was certified and the
longest recovery was 3.7 s, after the policer, but the worst calm still had a p99 of 6.1 s. So the scenario has not passed yet, and it has not run at its full size or on a quiet machine.

## One model, and a checker that follows the chain

**The problem.** The checker kept every envelope of a run, and read the chain back afterwards. An hour at 40,000 trades a second has 14 million
envelopes and 245 million transactions, and the load drew all of those before it began. No validator could prune. The lab also had two models of
the ledger, and the fuller one took an envelope's charge from the product, so a wrong weight would have been wrong in both.

**One model.** The soak's `rulebook` stayed, since it knows every rule. It has learnt about midnight, keeps its instructions in a queue instead of
scanning them, and has its own table of work. It still knows nothing of epochs: an envelope that only concerns the validators takes its
indexes and is not judged. A machine that does not replay only books what the chain says happened to the accounts that it read.

**Pairing.** A member may finish with an envelope before the checker meets it in a block, or after. Whichever comes first waits in a table for the
other, and then both are forgotten. Every planted fault in the checker's tests is now tried in both orders.

**Reads** were the hard part, because the model has only its last block's balances, and an answer may come from an earlier one. These ways
were weighed by argument, and only the last was built.

| Way | Against it |
|---|---|
| Stay a minute behind the chain | The retention budget would have to hold that minute, and a short run could not prune at all |
| Keep a log that takes the model back | Four million changes a minute, for twenty reads a second |
| Raise each read's `min_height` to the checker's height | It would no longer test that a client does not go back by itself |
| **Hold the checker at the lowest floor** of any open read or any member | It is a second or so behind. A read that it has passed anyway fails the run |

**Not in every run.** Following takes about half a core at 68,000 transactions a second, and on a cluster each machine would read the whole chain during the load.
So it is done only where it must be: with a retention budget, or beyond ten minutes.

**Changes of validators across machines.** The steps used to look at the present epoch to choose their validators, and a machine that was late would
have chosen others. Now each works them out from the steps before, the machine that has the validator acts, and all wait for the result.
