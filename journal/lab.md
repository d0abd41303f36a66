# The lab: load, and checking from outside

## A workload that does not run dry

An ordinary account opens with 1,000 units of one security. Under a Zipf law the busiest accounts
would sell that in the first seconds, and a benchmark of failing trades writes nothing.

- *Track positions in the generator, and unwind them.* Not built. The sale back must commit after
  the purchase, which another member sent, perhaps from another machine; an open load cannot know.
- *Trade only among accounts with the same security.* Not built. They are a thousand apart, so they
  all belong to one member.
- *Restock.* Chosen. An account buys its own security from the market account in lots of up to 32,
  and sells in lots of up to 4. Both happen in proportion to its weight, so its stock drifts up
  however busy it is, and the generator needs no state. What runs out in the end is cash.

On the checker's model, with 1M accounts and seed 3, 240 million transactions (ten minutes at 400,000
a second) settled 100.0% in each of the first six minutes and 99.8% in the tenth. They had touched
11.5M balances after the first minute and 69.8M after the tenth, because most buyers did not hold
that security before. That growth is the price of this choice, and it falls on the validators' memory.
This was `the_market_workload_does_not_run_dry`, run once with those numbers.

## Tying a hundred machines to one replay

The records of a ten-minute run are far too large to gather. A digest of each member's outcomes, to
be matched by the replaying machine, fails as soon as one envelope's fate is unknown to its member:
the two sides no longer sum the same set. So every machine reads the chain itself and checks its own
record exactly. What is left to tie is only that they read the same chain, and as checkpoints are
hash-chained that takes one id from each. A run on one machine is the same code with one host.

## Dropping packets by sender, on loopback

A firewall cannot tell which process a loopback packet is from, since every connection leaves from
the same address. Marking connections by group id would need connection tracking. Instead each
validator is told to dial all its peers at a loopback address of its own. The address then names the
dialler and the port the listener, in both directions, and two stateless rules do.

## What the first runs found

1. **A read below a certified height, after all restart.** In the first test with a trace, all four
   validators answered from height 4 after a result had been certified at 5. The proof of the last
   commit had gone with the crash on all of them, and the start-up rule waited only for what could be
   proven. A client that remembers its height was safe; a new one was not. Validators now wait for
   the height of the highest QC, which a crash cannot lose.
2. **A collapse that never ended, in the client.** On a machine short of CPU (load 100 to 190 on 32
   cores), `jitter` at 5,000 tx/s fell to about 50 results a second and stayed there, while the chain
   made 4.5 blocks a second without a timeout. All answers at a new height queued on one fair mutex
   for their certificate, and each hand-over cost a trip through the run queue. The first guess was
   the storm of resends alone, which is real too and now has a window. Freezing the lab for 3 s did
   not reproduce it. `burst --seconds 50 --accounts 100000`, run once side by side on that machine,
   did: the old client had not finished after 70 s, and one that releases all waiters at once
   certified all 2,480,000.
3. **A wrong expectation.** `backlog` first bounded every validator's lag throughout, and measured
   15 MB against 6. That was in the phase with a slow third. The other two thirds certify without
   them, and must, or a third of liars could stop the network. The bound now applies where all are
   slow; a slow third must refuse, and keep its memory bounded. Its window for the p99 also ran
   up to the next slowdown, and so judged transactions that this caught on their way: 2,080 ms in
   that last second, and under 1,330 in the nineteen before. The slowdown now begins 2 s after the
   same window ends.
4. **The lab measured itself.** With 100 validators at 5,000 tx/s on a crowded machine, the lab got
   0.25 of a core, sent its envelopes 12.9 s late on average, and ended with 57% unanswered. Real
   members do not queue for a core behind 100 validators, so these now run five steps nicer than the
   lab. The next run, as crowded but not the same crowd, was 0.8 s late and certified everything. Its
   p99 of 19.6 s says only that the validators had 7 cores between them.
