# A review of the fixes since 0.3.0

Somebody who wrote none of this code read each change, and tried to break it. That found a fork ([C49](bugs/c49-restart-ends-a-doubt.md)), a payment to a wrong account
([R73](bugs/r73-file-cut-off.md)), and two tests that had become weaker. All were mended. The runs were of debug builds on five shared cores.

## C15 and C49: rule 12

The rule and its proof were read against `start_up.rs`, `handover.rs`, `replica.rs`, the clock and `ORIGIN`. That found a hole, C49: an old image that was in doubt
fetched a laggard's recent blocks, and was no longer in doubt at its next start. A test showed two such images and the laggard going on without a confirmed payment, with no
liar and no `confirm`. After the mend, real processes were given the same case across the end of an epoch, which the laggard had missed, and the images were killed twice. They stayed in doubt,
went on when the last survivor came, and kept the payment. Two empty folders that had fetched a snapshot stayed in doubt across a kill. An observer that had stayed up
was no witness, three validators restarted without one once they had joined, and f+1 confirmations ended every wait. 400 fresh seeds of `--whole-machines` passed.
The exit on a jump of the clock, a full disk, and the model checker were only read. The simulator at first had the same hole, and applied rule 12 to plain `--growth`, where it could have hidden
a fault of rule 11. Both were changed.

## Misread files, and files that have begun

Read, and run against a network of release 0.3.0. A file with `1.000`, extra zeros and an unended last amount was paid by 0.3.0, and today's command repeated its results and paid nothing, also after
the protocol was raised. With a wrong `--rows` it exited with 6, and said not to replace the file. No refusal was found that leads a user to pay twice. One fault was found: true `--rows` and `--total`
vouched for a file that was cut in its last id, so it paid account 14 in place of 145, and the refusal itself had advised them. Totals now vouch only for an amount, and the same file is refused.
A file that is cut just before a last cell that may be empty, such as `hold`, is still read, as the guide says. The ceremony's refusals were only read.

## Exit statuses, shared results, linked groups, and a lower f

Ten commands that print a result were run with their output on a full device. Each exited with 6 if it might have paid, and otherwise with 1. `pay` and `pay.csv` were run in one folder, both as new files and after 0.3.0 had begun both, and
each kept its own results. Removing or expelling one of four validators was refused without the flag, also as a draft. The statuses of an unfinished draft, and the rule for linked groups, were
only read. Nothing was found. A sweep of an empty account can still be linked to a payment, as `docs/reference/ledger.md` says.

## R85: asking around

The poll was read in Rust and Python, with every place that verifies an answer in the clients, the command line and the export. None hands out a signed answer without it, but for results that a journal already holds. Against a real network in
its second epoch, the command line and Python were given 14 hostile lists: a home that hangs, sends garbage or too much, keeps quiet, shows false ends, shows the true end with a bad signature or another record, or changes its story;
one that is listed three times; and a liar beside a dead address. None blocked either for a second. These homes lied about epochs, and forged no result. Java and the export, which use the Rust client, were not run. Two faults were found. With the poll in place, 193 of 195 cases in the table of forgeries
ended at "deceived" before the forgery was looked at; now 194 of 195 reach it, and the test insists on that. And a client with an out-of-date list blamed an ended epoch instead of its addresses.

## "Upgrade" for a later protocol

Only read, in Rust and Python. It takes a verified epoch of a later version and more than a third of the addresses, so no liar can cause the error. Garbage from one home was tried under the present version, and was passed over.

## Protocol 2, the gate, `legs` and the export's migration

The changes to the ledger were read against the code that they replace, and every place that opens a batch was checked for the version that it uses at the end of an epoch. A devnet of release 0.3.0, with 13,000 blocks and a
snapshot, was stopped, started with today's binary and raised to protocol 2. The commands of both releases then paid, and the audit agreed on every root. The gate itself, with a made-up version, and the migration were only read. Nothing was found.

## The snapshot's parts and versions, and the old network

The readers of the parts were read against the old `Rebuild`, and every check is still there. A snapshot of 0.3.0 was in the folder that today's binary opened, and empty validators fetched one from a peer. A version of 4 stopped the start and moved nothing. A version of 7, which is one
bit from 3, was set aside as damage. The old network's test was read in part, and not run. Nothing was found.

## D25 and D26: the export behind a pooler, and TLS

After an export through PgBouncer, 20 sessions of its pool had their usual settings, no prepared statement and no advisory lock. Ten combinations of `PGSSLMODE`, `PGSSLROOTCERT`, `PGCHANNELBINDING` and the URL each used verified TLS or refused.
With a pool of one connection the export waits in silence, so the guide now asks for two. Crashes of PostgreSQL were not repeated.

## One model, and one table of timings

Twenty wrong rules were planted in the ledger: in payments, the order of outcomes, matching, mandates, motions, seats and epochs. The merged model caught all 20, and so did the old one beside it. A soak of a million transactions caught 8. Eleven
of the rest are about seats, motions and a new day. The last paid a trade's cash to the buyer, and passed because the soak had never compared balances. It does now, and catches that at height 1. The timings were compared by reading, and no value differs.

## The rules of obligations

The amended rules were attacked by reading, before any byte was fixed. These were mended in the rules or the settler.

| Attack | Mend |
|---|---|
| A net needed the house's consent only while the house had a settler. In the block in which that mandate ended or was revoked, a member could settle its gains alone | A net always needs both sides |
| The settler was to hold back a net *without delivery* until its member had paid. A net of one share against a million passed | It values each net |
| Once a side had a mark, no close-out was safe. The marked member took its mark back a block earlier, kept the compensation and settled | `last` |
| A member that changed its mark in each block kept the other from stopping the obligation | Only taking a mark back takes both sides |
| Two nets of 3 × 2^64 between one member's accounts settle with a sum of 0, and their postings fit no `u64` | Each reader takes them, and the check from outside sends them |

The documents now also say that a stop gives up all of a net, even one to which a thief has only added, and that a mark stays after a part has settled. Tried in vain: an obligation that counts against nobody, an id
that returns, a repo with one side sent beforehand, rounding, lapsing out of order, and marks and settlements in any order within a block.

## Ed25519 in vector lanes

Each bound of a limb was computed again, and the decoding, the check of `s`, the signed digits, the batched equation and every `unsafe` were read. Both back ends then agreed with dalek on 11,000 fresh cases of the fuzzer, and on 6,000 sums whose
digits were chosen at the edges. One bad signature was put at each place of each group of up to 140, and into groups of up to 100,000 keys: none of 21,003 was accepted. The fuzzer found three planted faults of a carry or a borrow, each in its first case.
No fault was found, but a gap in the tests: with coefficients of only 32 bits, the fuzzer still passed.

## Instructions in flat pages

Only read: the bounds by which the overdue are found, the lists while a block is undone, the table of slots, and the hashed form against the old. Nothing was found that changes a root or an answer. But each write to a page's last slot copied the page twice,
and amendments would have let one member cause 100,000 of those in a block. That is mended.

## Deputies, and Δ from the links

Only read. Tried in vain: beats or offences that reach only half of the validators, liars that decline for ever or propose after declining, split votes, the reply to a sounding as a witness for rule 6, and schedules of release 0.3.0.
Liars that all decline keep a validator that restarts from being excused, which is within the bounds.

## Cutting off flooders

Only read. Each cut renewed the memory of the offence, so one slip would have cut a validator with a heavy lane off for ever. And a cut went on while the quorum needed that validator.
No way was found to make an honest peer pass on something that gets it cut off.

## Deltas, and packed history

No false state can come of a delta, since each chunk meets a certified root. But a page of seen envelopes was known by 64 bits of a digest whose input a member chooses. Two such pages that collide
would have made every honest validator serve a false chunk, so that no empty disk could join. The key is now longer. A liar could also have a snapshot opened anew for each request, and three parsers had no fuzzer.
Both are mended. The packing of notices was only read. The schedule `deltas` of the check from outside restarts from deltas that are whole, torn and damaged.

## Obligations, as built

A model that was written from the documents alone agrees with the ledger on outcomes, events and lists, also under quotas, suspensions and changes of epoch. The settler took a median over *pairs* of members
as a price, and two members had three of the five votes that it needed. Each counterparty now has one. Bulk files that are cut inside a new column are refused.

## Groups, and Python over Rust

The table of refusals gives the answers of the code that it replaces. But the second report of a group could be a refusal of an envelope that had been taken, since it did not pass that table. That is mended.
Each Python test that was removed has a successor in Rust, by reading.

## Windows by time, and a spread burst

Nothing was found that loses an envelope or gives a false verdict. The most work that may be on its way became as much as `max_uncertified_work`, and follows a validator's own speed. So beside f+1 slow
validators, a fast one may refuse only when blocks must already be empty. And a peer that keeps asking for history switches the ramp off. Neither was tried.

## One walk by hash, and fetching ahead

Only read. A page of a later epoch is kept only if it ends in the proven closing block, and is then checked like any answer. A false certificate in it is held against its own sender.

## The executor's rounds and sums, and logging ahead

Only read. Rounds depend on the number of threads, but nothing that a transaction sees does. Sums of 64 bits find the same doubtful counters as those of 128 did. Each way into a portfolio keeps its slots sorted, as the binary search needs.
A batch that is logged ahead is known by its hash in the store and among the checked signatures, so no fork can stand in for it, and it is abandoned with its epoch. A cached checkpoint cannot turn a pruned height into an absence. Nothing was found.

## Packed batches, the standbys' grace, and the retry budget

Only read. None bears on a verdict. A few hundred packed bytes can cost the decoding of a megabyte, which is charged to their sender's time, but no liar of the lab sends such a frame.
A leader that orders nothing makes the next block larger, and so can raise the grace, up to its 600 ms.

## Promises 90 to 102 of the check from outside

Each was compared with its document, and each test that it names exists. Three narrow older promises, and each is a decision that the documents state with its price. Waiting for operators (92) is what keeps restored machines from a second chain. Asking
around (94) is the only way to know that an epoch lasts. A stop of all (101) lets the old rules of ordering go. The list lacked two conditions that the documents have, and did not say that the hour of 92 counts from the last block. They are now W29 to W31.

## Changed fault tests since 0.3.0

All by reading their differences, unless a run is named.

| What | Verdict |
|---|---|
| The old files of `scenarios/` and `formats/protocol-1` | Unchanged |
| `.ci/seeds` | Stricter: more lines, and two expected failures must now pass |
| The simulator | As strict. 65 seeds of plain, `--epochs` and `--growth` give the digests of 0.3.0. Doubts and confirmations exist only with `--whole-machines` |
| The model checker's `small.rs`, the weakened rules | The old cases are as they were, with new ones beside them |
| `founders.rs` | As strict. Three second chains now begin with a false `confirm`, and assert what they did. C15's expected failure is a real test |
| `clocks`, `formats`, `crash-points` | As strict. They confirm their folders to reach the state that they test |
| `disks.rs`, the state's `epochs.rs`, the transcripts' stage | As strict: a shared set-up, and version numbers |
| The state's `model.rs` | As strict, by the 20 planted rules |
| The lab's checker, and the soak | Stricter: envelopes about validators, ends of epochs, and balances |
| The outside check | No rule or limit has changed. Two schedules are new. The thief of `retired_keys` tells the truth to the first poll, and a control with the present keys still comes last |
| `test_a_retired_quorum_proves_nothing` | Was weakened by the poll, and is as strict again, by the count above |
| The other tests of clients with false validators, in Rust and Python | As strict: their liars now pass the poll. Those whose liars do not were read only in part |
| `test_runbooks.py`, three of four disks lost | Stricter: all copies start together, and must wait |
| The command line's and Java's tests | As strict: new flags, statuses and `free` |
| `.ci/run` | Drops nothing. The outside check now runs beside other stages, on cores of its own, so watch for inconclusive runs, which count as skipped |
| The transcripts and clusters, for deputies and measured timers | As strict. Their liars also send beats, so that they are not simply passed over |
| The simulator's governors | As strict: they wait for a height, and not for a time |
| `bare_pages.rs`, `retired.rs`, `catching_up.rs` | As strict. Their peers answer several requests at once, and every other answer is still lost. A laggard of 20 minutes is now a real test |
| A lost disk on a long chain, in `simulator.rs` | Was weakened to three seeds, where it had searched a thousand. `.ci/seeds` now plays 200 more |
| A mute peer, in `dribble.rs` | Could end before it had tested anything. It now counts the requests that could have gone to that peer |
| `a_validator_that_starts_late_is_not_benched_in_a_new_network` | **Now an expected failure** (C52). Its change was not read |
| The links' flood, and the `link-abuser` | As strict |
| The client's `aftermath.rs`, and the lab's liars about envelopes | As strict: the same loads and limits, and they lie in groups too |
| The client's `load.txt` and `silence.txt`, and the share of a full lane | As strict, for the new rules |

## What the fixes cost

9f4fade and 19e02f8 ran in turns, three times each with fresh seeds, on 32 idle EPYC cores: `tallyrun-lab run scenarios/NAME.toml`. All times are in ms, and no run had a violation.

| Scenario | Figure | Limit | 9f4fade | 19e02f8 |
|---|---|---|---|---|
| `regional` | Worst member's p99 | 2,000 | 1,024; 1,008; 1,004 | 1,032; 1,040; 1,000 |
| | p99 of the first second, in which clients ask around | | 1,096; 1,048; 1,020 | 1,080; 1,020; 1,048 |
| | Processor time for a transaction, µs | | 11.3; 10.5; 11.3 | 10.7; 10.5; 11.3 |
| `restart-all` | The slower of two recoveries | 5,000 | 2,955; 2,822; 2,957 | 2,945; 2,851; 3,318 |
| `quayline-local --seconds 20` | Worst member's p99 | 2,000 | **13,696; 9,408; 9,728** | **9,216; 12,032; 15,616** |

A hundred validators overload that machine with either commit, and those runs are too far apart to show a difference.
