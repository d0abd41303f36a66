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
| `a_handshake_that_hangs_is_given_up` (a20dec8) | QUIC repeats its first packet, so the handshake completes without being given up. | Weaker | A hostile peer now stops one byte short. It is given up after 4 s, and not after 3.9. |
| `a_read_tells_how_long_its_bytes_waited_and_never_more` (a20dec8) | Deleted, although packets are still dated by the kernel's stamps. | Weaker, and a step of the clock did slow the links. | The lab's `clock-step` runs that code under a real step. |

## Checks that had become weaker since

Three reviews listed the checks that gave way after adf62e6. A fourth, by someone who had changed none of them, held each against the code as it is now.
A check is **strict** again; or it is **replaced**, because it was wrong or its rule is gone; or the system really **misses** it, and the strict form runs as an
expected failure. Where a seed is named, the old limit was put back and run. The other rows were judged by reading the test.

| Check | What had moved | Verdict | Why, or by what test |
|---|---|---|---|
| The adversary: results after an honest view | Δ became 2Δ, with more after a fetch or a timeout | Replaced | The old limit left out steps of the protocol. Without each of the three allowances a search fails: seeds 234, 182 and 7. The new one is exactly [the stated bound](../docs/internals/liveness.md#the-bounds). It is not as tight, and [one fetch can hide 6Δ](adversary.md#a-bound-that-was-widened) |
| The same, in a congestion | 8Δ for a request, even if none was made | Strict in part, and replaced | It applies only after a fetch again. On a full line a request is repeated after 8Δ by rule, so 2Δ fails seed 203 |
| The adversary: a batch's wait in a congestion | 2Δ became 2Δ and 5 s | Misses: K20 | `a_congestion_makes_no_batch_wait_longer` |
| The adversary: a lane's share | It followed the product's own limit | Strict | It is `max_block_work / n` |
| The adversary's delays; counting a quorum | 20 ms less; by the end of a search for bad signatures | Replaced | Δ includes the time to handle a message, which the simulator now charges. Without the 20 ms messages take more than Δ, and seed 98 misses by 0.1Δ. A quorum must still be counted without any further message |
| The length of an adversary's seed | 32 s became 16 | Strict | It is 32 s, and CI's 1,000 seeds pass |
| The planted fault of long timers | Caught for two liars of four | Strict | It must be caught for all four |
| A lane after a lost disk, on a long chain | 5 s became 20 | Misses: K6 | `on_a_long_chain_a_lane_commits_in_time_after_its_disk_was_lost`. Two of 300 seeds miss the 5 s |
| The simulator: a change of epoch | 5 s became 10 | Strict, and misses: C12 | The end and the next commit have 5 s together. `sim-slow-epochs` fails that |
| Forecasts: the time for results after the load | 6 s became 20 | Misses: K20 | That is only how long the measuring goes on. The `forecast-` runs demand 2 s |
| `backlog`: the bound on lag | Not while a third is slow | Replaced | If a slow third could hold back the rest, liars could too. That third must refuse, stay within its memory, and be within the bound 10 s later |
| `backlog`, `quayline-crash`: the p99 before a fault | It ends 2 s earlier | Replaced | What is sent in those 2 s meets the fault. The fault was moved by as much, so the window is as long |
| What a junk lane may order in a minute | 420 KB became 650 | Replaced | A lane's first credit now holds two of the largest envelopes. The limit is still within 1% of that credit and a minute's refill |
| Wasters of credit: their time and number | An hour became ten minutes | Strict | 33 waste for an hour, and one leaves the lane 25,000 work |
| The same: the largest envelope still fits | 400 work must fit | Misses: K19 | `a_party_that_wastes_all_it_can_leaves_room_for_the_largest_envelope` |
| The same, without passes | Sure of room only beside ten | Misses: K19 | `copies_of_others_envelopes_leave_room_for_a_party_without_a_pass` |
| `copying_liar.py` | Deleted | Replaced | It never ran in CI. `copies.rs` and the liar `copier` do |
| `a_party_alone_can_use_up_its_rate` | Deleted | Replaced | Parties have no rate any more. `a_party_that_pays_doubles_its_credit_until_it_can_fill_the_lane` shows that one can use a whole lane |
| Allocations for 1,000 work | 1,000 became 1,500 | Strict | It is 1,000. The worst case takes 456 |
| Bytes allocated for accounts' trees | A tree's first build was not counted | Misses: K20 | `a_payment_that_builds_an_accounts_first_tree_allocates_no_more_than_its_work_pays_for` takes 479,000 of the 200,000 |
| A Java follower's 512 MiB | Only with the serial collector | Misses: K18 | `test_a_java_follower_keeps_within_its_memory_without_a_limit_on_the_heap` |
| Java: two clients hold the same epochs | Equal bytes became the same change | Replaced | Two true proofs of one change can have different signers |
| The lab's model of the ledger | It called the product's `work()` | Strict | `rulebook/work.rs` is a table of its own |
| The lab: envelopes that no member sent | Some may be `pending` | Replaced | The liar `costly` has a member sign real instructions. Only those that the issuer signs too are excused, none may settle, and the replay checks each outcome |
| The transcripts' stage | Twice the shipped `max_uncertified_work` | Strict | It has the shipped one |
| Suspects that vouch for a batch | Honest lanes need not be ordered meanwhile | Replaced | Suspects are not counted on to vote. `suspects_count_among_those_who_lack_a_batch` pins both sides of the rule, and `liars_alone_do_not_hold_up_honest_lanes_that_have_been_late` its limit |
| False votes in `peer_costs` | The liars need not wait | Replaced | [Fines are gone](liars.md). Each liar must be charged, and no honest peer may wait |
| A failed check in `peer_frames.rs` | 20 pairings for one | Replaced | The same. The culprit alone must still wait |
| Links: slow peers make no backlog | They have only slowed once | Strict | Exactly those links are under 500 kB/s |
| Links: a line too small for all | Slowed at some moment of 5 s | Replaced | The links now try a higher rate between slowdowns, so the last moment was chance. It must hold in each of three such stretches, with a backlog, which alone makes the line count as full |
| Links: 20,000 bulk frames | 3 s became two minutes | Strict | `bulk_frames_are_read_however_the_packets_split_them` is back as it was |
| Links: a vote's median wait on a full line | 20 ms went with the routers' marks | Replaced | No marks are read any more. The 50 ms without them have not moved |
| Links: the longest frame needs no round trip | It holds for 19 seeds in 20 | Replaced | Reed-Solomon is gone, and [a group now survives one loss](../crates/net/README.md). The test has one seed, as it always had. So it is as strict, but the links repair less |
| Links: a flood of handshakes displaces only its own | Deleted | Replaced | Nothing is displaced any more. Three tests in `quic/admission.rs` keep a validator its handshake against one address, f peers and forged sources |
| `a_handshake_that_hangs_is_given_up` | It completed | Strict | See above |
| What the fuzzer lets a link send | 6.5 times became 8.5 | Replaced | An urgent frame goes four times under heavy loss, where it went twice |
| The runbooks for epochs and governors | Skipped without root | Strict | Every assertion is in `test_runbooks.py`, and CI names the tests if it must skip them |
| A slow leader in the console | The API's answer is altered | Replaced | A lone liar is benched before it has the five views that name it. `leaders.rs` tests the timing, the test's first half the way to the page, and its second the label |
| The promise on gaps | Not below an epoch's end | Strict | `what_is_held_below_a_gap_is_still_served_when_its_epoch_has_ended` |
| P1 | A result may be called pending | Strict | `an_envelope_that_committed_in_a_gap_is_not_called_pending` |
| P4 | 5 s from a laggard's catching up | Misses: K6 | `commits_resume_in_time_however_far_behind_the_validator_is_that_the_quorum_needs` |
| P8 | "Use up" became "spend" | Misses: K19 | `a_member_that_sells_all_that_it_bought_has_its_room_back_whatever_another_adds` |
| P9 | Nodes can be deceived too | Replaced | A node that has nothing but the genesis knows no more than a client. With the proofs beside its key or a trusted checkpoint it cannot be: `trusted.rs` |
| CI: seeds that were known to fail, and the simulator's options | Not run | Strict | `.ci/seeds` and `simulator.rs` run those seeds, and some with each option |
| CI: runs that need namespaces, TUN or root | Skipped in silence | Strict | CI ends by naming them |
| CI: limits on time in scenarios; most crash points | Not run | **Left** | `.ci/all-scenarios` runs them, and CI says that it has not. Not every known miss has an expected failure |
| CI: `expired` in small runs with impatient members | Not checked | **Left** | One small run of `partition-mute` had none. On a real clock a stall of the machine can still cause one |
| CI: `costly` and `link-abuser` in mixed gangs | Left out | **Left** | CI runs each only alone. `.ci/all-scenarios` has such a gang |
| CI: the fuzzers, `worst_party.py` and the weakened rules | Not run | **Left** | The fuzzers are compiled, and the rules are checked to still apply. The check from outside does run now |

The four rows that are left are [F3](bugs/f3-left-out-of-ci.md). The lab's three flattering figures are [F6](bugs/f6-kind-figures.md).

## What changed after 732dbe8

The same review read these changes.

**CI's scripts are as strict.** Every run, seed and liar of 732dbe8 is still there, and a failure of any still fails its stage. The cargo tests now wait for the scenarios,
which changes no limit.

**So is the lab's judge** (150b927). It gained `relative_to` and a figure for memory, and an expectation without them is judged as before. `mixed-execution` lost
`execute_on = "qc"` with that setting. A long run's checker follows the chain, with the same checks.

**Of 867 tests, 28 are gone by name.** One had lost something, and is back.

| Tests | Verdict |
|---|---|
| 20,000 bulk frames in 3 s | Weaker, and restored |
| The two runbooks; two on wasters; the terminal's text; a false receipt; a forged packet; sharing the window; a leader that splits the vote; the gap between commits; a stretch that has lost its mark | Moved or renamed, and as strict or stricter |
| Four on refusals and expiries, in Rust and Python | A refusal is no verdict any more, and an expiry takes a quorum. The new tests demand that |
| Two on invented epochs that a user remembers | A trusted checkpoint now overrules them, and the new tests demand success where the old accepted an error |
| One validator cannot define an asset | Assets are now proven: `test_no_number_of_liars_changes_what_a_payment_in_a_new_asset_pays` |
| Votes as evidence for a jump of the clock; a suspect's good block; the quorum for a new protocol; an instruction's quota | The rule changed, and the new test pins the new one as exactly |
| Damage in an old segment | It is mended now, and no longer an error. Three tests in `disks.rs` cover the audit, a start, and damage that no peer can mend |
| The routers' marks; packets that grow with the path; fines for false votes; the window on a full line | They went with their rules. The last three have tests for what took their place |

## A second reading of the lab's checker and the check from outside

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| 150b927: the checker forgets what it has paired up | As strict, but for the next row and one corner. A repeat after its expiry is reported as an expired envelope, and a read that comes too late fails the run. Each planted fault is now tried with the record before and after the chain. The corner: if block time also ran backwards, a repeat in which everything failed could pass |
| 150b927: a scenario with changes excused any change of validators | Weaker, and restored by 7a7c052, with a test. Only a run on several machines that has changes still excuses them all, since a machine does not know what the others sent |
| 29e9259 | As strict: a field that no longer exists left a test's instruction |
| `empty` became `filled` ([F6](bugs/f6-kind-figures.md)) | Stricter: a block that was not read ends no gap, so a gap can only grow. The test keeps its four assertions, and has two more |
| b426633, in `tests/outside` | As strict: no rule, limit or schedule changed. Every honest validator is still stopped within 20 s and audited. With over 12, validators now have a lower priority than the checker, which cannot help them |
