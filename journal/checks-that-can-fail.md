# Checks that can fail

**The problem.** A review of adf62e6 found that some of our checks were kinder than they looked. CI's small runs passed with
nothing certified. The lab gave validators a setting that we do not ship. A bound had been widened without a word here. And
several tests had been changed along with the code, with nobody asking whether they still caught what they used to.

**The answer.** Every small run must now get its load through, every report lists the settings that differ from the shipped
ones, and each of those tests has been set beside its earlier form. [Flooders](flooding.md#with-the-shipped-budget) and
[the bound](adversary.md#a-bound-that-was-widened) have their own pages.

## Small runs

A small run shares a machine with seven others and a compiler, so it drops every expectation of speed. That dropped the shares
too, and in 25 of 40 scenarios only `unanswered` was left, which a validator meets by refusing everything.

| Option | Why not, or why |
|---|---|
| Keep each scenario's `certified_share` | Few have one. And where members give up after 2 s, a machine that stalls for 2 s lowers it. |
| One floor for all scenarios | Honest small runs certified from 33% (`partition-long`) to 100%. A floor under a third would pass a ledger that loses most of its load. |
| No member gives up in a small run | Then the check that a refused envelope stays out of the chain would never run in CI. |
| **Half of the members never give up, and all that they send must be certified** | It is the same rule for every scenario. An envelope lives for 30 s and the run for 15, so a slow machine has 15 s of slack. |

With it, 63 of 63 small runs passed, twelve at a time on a machine with twice as many runnable threads as cores. With an ingress
that refuses everything, 64 of 64 failed, each on that expectation (`experiments/run refusing-ingress/all`).

The slack has an end. With seven runnable threads for each core, and eight runs that shared one part of those, the lab's own members sent
6 to 10 s late, and `narrow-uplink` and `narrow-one-uplink` missed it. Those two offer 25 times as much as the others. A report shows such a run by its mean `gathering`, which is
otherwise 25 ms.

We first meant to keep `expired` in every small run as well. But `partition-mute` lets 2 to 41 transactions expire, all of
members who give up. Such a member stops offering an envelope after 2 s, yet may not call it refused while a standby holds
it, and a lying standby never answers. So it waits out the envelope's life without trying the validators that have recovered
meanwhile. No answer is wrong, but the client could do better. We left it.

## Proofs that members never got

In three different stalls the lab reported that an envelope "was accepted and is in the chain, but its member never got a
proof". That is a breach of P5 if the client or the validators are at fault.

It was the lab. Its members gave the client only until the envelope's expiry, which is just when the client begins to ask
for a proof either way. What was still open then waited for the end of the load, and was asked about two envelopes at a time,
for 30 s. We logged each of those inquiries, with the validators of adf62e6:

| Run | Answered | Their mean time, ms | Got its turn only as time ran out | Never got its turn |
|---|---|---|---|---|
| `detour --seed 2` | 21,275 | 113 for a result, 257 for an expiry | 4,650, for 6 ms each | 14,247 |
| `narrow-uplink --seed 1` | 16,651 | 115 and 339 | 190, for 71 ms each | 695 |

The inquiries that ran were answered in a round trip or two. The busiest members simply had more than their two slots could do
in 30 s. A member now makes one call, as a real one does, and the client asks by itself, 64 envelopes at a time. The same two
runs then left nothing unanswered, where they had left 161,827 and 11,657 transactions, although the chain stalled for 15 s in
each. The stalls are real, and they now show as what they are: expired and refused transactions. The old way also inflated
waits, since a result that was ready at 31 s was not fetched before the load ended.

`after_a_long_stall_a_busy_member_gets_the_proof_of_every_envelope` has the same in six seconds. With the two slots it leaves 408
of 2,400 unanswered.

The message can still appear. It did in one `bad-day` on a machine so full that members sent 3 s late. Results were still arriving, at a few thousand a second,
when the 30 s after the load ran out, and the same seed left nothing unanswered once the machine had more room. We take that for starvation, and did not prove it. The
limit stays as it is.

## A refusal of what was in the chain

A standby checked an envelope against the latest state before it searched its history. So it refused for good, with
`bytes_quota`, an envelope whose own execution had used up that quota. Searching first would have mended that case and left
two others. A block can be executed between the search and the check, on a lead too. And a validator that took a snapshot from
its peers has the state without the history, so its search proves nothing. Every refusal for good now passes one function,
which searches *after* the refusal. It gives the result if there is one, and makes the refusal a temporary one unless the
search reached the state that it rests on. A hold that ends as usual still costs no search.

This makes an honest refusal true of that validator's chain, and no more. One that lags may not know a new party yet, and
a liar may have kept a copy. `Refused` therefore remains a verdict without a proof.

## Tests that had changed

Each was compared with its earlier form in the history, by someone who had not changed it.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| `test_openapi.py`, the vectors (1068316) | Entries with a proof of possession were left out, since those proofs are for the vectors' network. Five kinds of transaction or decision no longer met the document. | Weaker | A new test holds every vector against the schema, and has a validator parse it. Those entries still do not come back in a block. |
| `a_bad_input_is_named` (ecb3a7c) | A development key in `parties.csv` failed for its proof, and so never reached the check for such keys. | Weaker | The key gets a proof that fits, and `assemble` must name it. |
| History for voters (81242f7) | Four tests went with their rule. | Right to delete, but nothing took over what they guarded, and a setting hid that. | See [flooders](flooding.md#with-the-shipped-budget). |
| `batches_of_blocks_that_failed_do_not_pile_up_on_the_disk` (23f5cf2) | 29 rounds became 21. Both stop just after a clearing: with 20 the disk holds 20 batches. | Fitted, from the start | It runs 100 rounds, bounds every one by the lane's room, and requires a clearing in every 24. |
| `a_stalled_chain_gets_no_copies` (4464f94) | It waits for the last proposals, and has a longer `max_commit_gap_ms`. | As strict. It gained an assertion and lost none. | Unchanged |
| The timers' 25 ms (ded75de) | Four transcripts wait 25 ms longer, and one shows that the next leader is alive. | As strict. The protocol states the pause, and one test still pins the millisecond from both sides. | Unchanged |
| The packaging (0817483) | A path in `test_systemd_accepts_the_unit`. The rest was new. | As strict. The new tests use stand-ins for `systemctl` and `kubectl`, so they show less than their names say. | Unchanged |
| `a_port_in_use_and_a_folder_in_use_are_named` (a20dec8) | It took the TCP and the UDP port at once, so either check could go unnoticed. | Weaker | It takes each alone. |
| The order of frames (a20dec8) | Only bulk frames must arrive in order. | Right: live frames no longer promise an order. | Unchanged |
| Impostors, other networks and versions, idle strangers, stale frames, heartbeats, lazy frames (a20dec8) | Rewritten for datagrams. | As strict, or moved to the links' simulation. | Unchanged |
| `a_handshake_that_hangs_is_given_up` (a20dec8) | QUIC repeats its first packet, so the handshake completes without being given up. | Weaker | Still so |
| `a_read_tells_how_long_its_bytes_waited_and_never_more` (a20dec8) | Deleted, although packets are still dated by the kernel's stamps. | Weaker, and a step of the clock did slow the links. | The lab's `clock-step` runs that code under a real step. |

## Checks that have become weaker since

One review read the tests that changed with the rules on work, lanes and overload, and a second those that changed with the rules on liars and full lines. These are weaker than they were, and
have not been made strict again yet.

| Check | What moved, and why |
|---|---|
| What junk lanes may order in a minute | 420 KB became 650 KB, because a lane's first credit grew |
| Wasters of credit | It lasts an hour again, and 33 wasters, with passes or without, leave room to a party that has one. But a party without a pass is sure of room only beside 10 others without one, since those share half of the credit |
| Allocations for 1,000 units of work | 1,000 became 1,500 in c99804b, and the first build of an account's tree is no longer counted |
| The lab's model of the ledger | It takes an envelope's work and charge from the product's own table |
| The memory of a Java follower | It failed at 533 MiB with the default collector on 22 cores. It now runs with the serial collector, as [the guide](../docs/java.md) says to |
| False votes in `peer_costs` | It no longer requires that the liars wait, because [fines are gone](liars.md). Each must be charged twice the honest peer's time, and 20 ms more |
| A failed check in `peer_frames.rs` | It charges 20 pairings instead of one, for the same reason. One failed check no longer makes anybody wait |
| What the fuzzer of datagrams lets a link send | 6.5 times its frames became 8.5 times, because an urgent frame can go four times |
| 20,000 bulk frames | They had 3 s, and now have the simulation's two minutes. The test gained long frames and a loss of 30%, and another still gives 24 MiB 3 s |
| A line that is too small for all links | It had to count as slowed at the end of 5 s, and now at any moment of them, since only a running test counts. The other half of that test became stricter |
| A vote's median wait of under 20 ms on a full line | It went with the routers' marks. What is left allows 50 ms |
| Suspects that vouch for a batch | The transcript no longer requires that honest lanes are ordered meanwhile. A suspect now counts as lacking every batch, so f suspects and one slow voter hold one up |
| The runbooks for epochs and for governors | They kept their assertions when they moved to `test_runbooks.py`. But `cargo test` no longer runs them, and without root they are skipped |
| A slow leader in the console | The test alters the API's answer, since a lone liar was not named in time. No test follows a slow leader from the chain to the page |

Three more were, and are strict again. A congested search of the adversary gets the allowance for fetching only if something was fetched. A lane's promised
share no longer follows the product's own limit on heavy lanes. And the transcripts' stage has the shipped `max_uncertified_work`, so the tests of a lane's limit put
other lanes' work beside it.
