# The journal

The [documents](../README.md#read-on) say how Tallyrun works. The journal says why. Each page takes one decision, and
gives the problem, the options with their numbers, what failed, and our wrong guesses. A page is not rewritten when the
code moves on. It says at its top if what it describes is gone, and what took its place. The code of the options that
lost is under [`experiments/`](../experiments).

The *first version* ended at commit 14c52b3. It was safe, but lost packets and liars who had read its code could stall
it, so many of its mechanisms have been replaced.

The commits between 732dbe8 and 150b927 were folded into the latter. A figure that names a commit which this repository
does not have was measured on one of those.

## Bugs

Worst first. Each page says how the bug showed, its cause, its fix and what that cost, and names its tests. The README's
[known issues](../README.md#known-issues) are the open ones.

| Bug | What went wrong | State |
|---|---|---|
| [C1](bug-c1-second-chain.md) | Founders that came back with old or empty disks started a second chain in a network that had grown | fixed |
| [O5](bug-o5-false-expiries.md) | Founders on a second chain went on answering, and signed false expiries for the present epoch | fixed |
| [C15](bug-c15-whole-machines.md) | Founders whose whole machines went back to an earlier epoch started a second chain, if nobody told them in time | fixed |
| [C47](bug-c47-copies-outvote-a-survivor.md) | Old copies outvoted a survivor, and dropped a confirmed payment | fixed |
| [C49](bug-c49-restart-ends-a-doubt.md) | A restart ended the doubt of an old image | fixed |
| [C38](bug-c38-second-chain-past-its-end.md) | A second chain that had ended its epoch went on for ever, beside the true one | fixed |
| [C39](bug-c39-advice-to-discard-sound-data.md) | A validator that a thief had stopped told its operator to move its sound data away | fixed |
| [C14](bug-c14-false-history-under-a-snapshot.md) | A snapshot took a validator off a false chain, and it went on to answer from both | fixed |
| [O13](bug-o13-proofs-came-too-late.md) | Founders whose whole machines were rolled back forked the chain before the newcomers told them | fixed |
| [K3](bug-k3-first-end-believed.md) | A validator with an empty disk believed whoever first showed it an end of an old epoch | fixed |
| [D1](bug-d1-false-zero.md) | `tallyrun_missing_heights` was 0 just after a rebuild, so replacing disks by the runbook erased history | fixed |
| [D2](bug-d2-snapshots-deleted.md) | A read that failed once at a start deleted sound snapshots | fixed |
| [D3](bug-d3-stretch-deleted.md) | One flipped bit under `backfill/` made a start delete all that had been filled in | fixed |
| [D18](bug-d18-floor-sinks.md) | After a lost `MARK`, a validator that had pruned called settled envelopes absent | fixed |
| [D12](bug-d12-results-not-recomputed.md) | One damaged record gave up all results, and nothing computed them again | fixed |
| [D21](bug-d21-results-given-up.md) | Lost results were not computed again if the first attempt ran out of space | fixed |
| [D13](bug-d13-hole-stops-filling.md) | One height that no peer could supply stopped the filling of all below it | fixed |
| [D16](bug-d16-damage-unreported.md) | A validator with damaged history said that it missed nothing, and never mended it | fixed |
| [D19](bug-d19-history-below-a-gap.md) | One flipped bit took all history below an earlier gap out of service | fixed |
| [D20](bug-d20-stretch-without-a-beginning.md) | A stretch that had lost its first file and its `MARK` claimed heights that it could not give | fixed |
| [K7](bug-k7-proofs-across-a-gap.md) | What was held below a gap could not be proven once its epoch had ended | fixed |
| [D15](bug-d15-mark.md) | A start relied on a `MARK` that was not synced, and a full disk counted as a failed sync | fixed |
| [D25](bug-d25-settings-in-a-pool.md) | Behind a pooler, the export made other programs' commits unsafe | fixed |
| [K9](bug-k9-lost-disks.md) | No page said what to back up or how to restore it, and a replaced disk was not seen to become whole | fixed |
| [E1](bug-e1-endless-handshake.md) | A stranger with no key could hang any validator with one failed handshake | fixed |
| [E2](bug-e2-answer-to-a-dial.md) | Whoever held the address of one seat could hang every validator that dialled it | fixed |
| [R1](bug-r1-another-network.md) | An envelope that settled in one network was proven expired by another | fixed |
| [K10](bug-k10-another-expiry.md) | Validators signed a statement of expiry for any expiry that the asker named | fixed |
| [R7](bug-r7-forgotten-end.md) | A command that had verified the end of an epoch forgot it, and the next one paid a row twice | fixed |
| [R45](bug-r45-outbox-forgets-ends.md) | Java's outbox forgot the ends of epochs at a restart, and paid again on the word of retired keys | fixed |
| [R60](bug-r60-bulk-file-forgets-ends.md) | A bulk file that went on with another home folder signed a paid row again, on the word of retired keys | fixed |
| [R64](bug-r64-end-learnt-before-a-kill.md) | A bulk file's journal lacked an end of an epoch that was learnt just before a kill | fixed |
| [R67](bug-r67-envelope-of-a-false-clock.md) | The guide's way out of a deceived bulk run could pay rows twice | fixed |
| [R68](bug-r68-deceived-run-called-done.md) | A bulk file was called done on the word of a deceived run | fixed |
| [R69](bug-r69-old-file-goes-on.md) | The guide's way out of a deceived bulk run left the old file where a script could go on with it | fixed |
| [R70](bug-r70-journal-repeats-false-results.md) | A bulk run that knew better repeated the results that retired keys had given an earlier one | fixed |
| [R85](bug-r85-a-home-with-retired-keys.md) | One lying home with retired keys deceived a new client whose other addresses were honest | fixed |
| [R71](bug-r71-empty-cash.md) | An empty `cash` cell offered securities for nothing | fixed |
| [R72](bug-r72-point-between-thousands.md) | `1.000` shares were read as one share | fixed |
| [R73](bug-r73-file-cut-off.md) | A bulk file that was cut off inside `12500.00` paid 12 | fixed |
| [R74](bug-r74-empty-balances.md) | An empty or cut-off `balances.csv` founded a network | fixed |
| [R75](bug-r75-half-a-linked-group.md) | A linked group settled by half, with status 0 | fixed |
| [R76](bug-r76-unfinished-draft.md) | `tallyrun sign` exited with 0 while the other side had not signed | fixed |
| [R77](bug-r77-lost-receipt.md) | A receipt that could not be written exited with 0 | fixed |
| [R78](bug-r78-shared-results.md) | The bulk files `pay` and `pay.csv` shared their results | fixed |
| [R79](bug-r79-paid-file-called-unsent.md) | `tallyrun submit` exited with 1 or 5 for a file that was partly paid | fixed |
| [R80](bug-r80-declaration-called-unsent.md) | `govern change-validators --add` exited with 1 after it had sent a declaration | fixed |
| [R81](bug-r81-f-falls-in-silence.md) | A change of validators lowered f without a word | fixed |
| [D26](bug-d26-export-in-the-clear.md) | With `PGSSLMODE=require` the export connected in the clear | fixed |
| [C48](bug-c48-boot-under-fast-clocks.md) | One bad time source could move block time ahead for good | fixed |
| [D28](bug-d28-later-snapshot-called-damaged.md) | A snapshot of an unknown version was called damaged, and renamed | fixed |
| [R86](bug-r86-a-later-protocol-called-false.md) | A client called the answers of a later protocol false | fixed |
| [R65](bug-r65-link-to-a-bulk-file.md) | A link to a bulk file that had been paid was paid again | fixed |
| [R66](bug-r66-advice-to-trust-the-journal.md) | `tallyrun submit` told its user to trust the checkpoint that a deceived run had left | fixed |
| [L10](bug-l10-settled-twice.md) | A trade settled twice if both members sent it again with a later `send_by` | fixed |
| [R8](bug-r8-two-retired-keys.md) | F+1 retired keys could make a new client call a settled payment expired | fixed |
| [R46](bug-r46-just-retired-keys.md) | F+1 retired keys could still have a settled payment called expired, just after their epoch or offline | fixed |
| [R4](bug-r4-refused-but-settled.md) | An envelope that had settled was reported as refused | fixed |
| [O1](bug-o1-refused-unasked.md) | A settled payment was reported as refused without having been sent to anybody | fixed |
| [O2](bug-o2-standby-refuses-a-result.md) | A standby refused an envelope that it had executed | fixed |
| [O11](bug-o11-refused-though-taken.md) | A payment was reported as refused although a validator had taken it | fixed |
| [O12](bug-o12-refusal-beside-a-lost-lead.md) | `Unknown` can give a refusal as its reason although the envelope was taken, and settles | fixed |
| [E7 = O6](bug-e7-refused-for-good.md) | Validators refused an envelope for good, and took it a second later | fixed |
| [E6](bug-e6-refused-and-ordered.md) | A validator refused an envelope that it had taken, and ordered it | fixed |
| [O17](bug-o17-taken-and-then-catching-up.md) | A validator that falls behind an epoch's end refuses an envelope that it has taken | fixed |
| [O19](bug-o19-unknown-of-what-it-executed.md) | A validator that had just fallen behind said unknown of an envelope that it had taken and executed | fixed |
| [O23](bug-o23-unknown-after-a-long-catch-up.md) | A validator that took over 1.5 s to catch up said unknown of an envelope whose result it had given | fixed |
| [R2](bug-r2-draft-called-unsigned.md) | The writer of a draft that had settled was told to ask for a new one | fixed |
| [R3](bug-r3-false-assets.md) | Unsigned lists of assets decided how much the command line paid | fixed |
| [R5](bug-r5-stale-results.md) | After a kill, a bulk file's results called paid rows unsent | fixed |
| [R48](bug-r48-results-under-another-name.md) | Results under an earlier `--results` name went on calling paid rows unsent | fixed |
| [R6](bug-r6-submit-raises.md) | Python's `submit` raised while the payment settled | fixed |
| [R55](bug-r55-save-not-awaited.md) | Python's `Batcher` sent envelopes without saving them, if `save` was `async` | fixed |
| [R58](bug-r58-save-in-a-thread.md) | Python's `Batcher` did not wait for a `save` in another thread, and hung if a `save` was cancelled | fixed |
| [R62](bug-r62-cancelled-batcher.md) | When Python's `Batcher` was cancelled, its payments' futures never ended | fixed |
| [R9](bug-r9-forgotten-height.md) | A command that was interrupted forgot the height that it had verified | fixed |
| [R59](bug-r59-outbox-forgets-heights.md) | After a restart, a Java program could read a state from before a payment that its outbox had reported | fixed |
| [R61](bug-r61-closed-outbox.md) | A Java outbox that had been closed still handed out results, and remembered nothing of them | fixed |
| [K11](bug-k11-receipts-and-lists.md) | A read could be older than a receipt, and the lists stated no height | fixed |
| [R47](bug-r47-receipts-and-few-addresses.md) | A client that lacked some validators' addresses could read from below a true receipt | fixed |
| [K1](bug-k1-pending-in-a-gap.md) | A validator with a gap in its history called a settled envelope pending | fixed |
| [E12](bug-e12-slow-state-in-a-gap.md) | A validator with a gap still called a settled envelope pending if its execution was slow | fixed |
| [K2](bug-k2-pending-without-a-vote.md) | A validator that lost its vote dropped an envelope and still called it pending | fixed |
| [K5 = O8](bug-k5-slow-clocks.md) | When slow clocks were put right, every envelope was taken and silently dropped | fixed |
| [K12](bug-k12-dropped-and-pending.md) | An envelope that execution dropped stayed pending | fixed |
| [O24](bug-o24-taken-beyond-the-horizon.md) | An envelope whose expiry lay up to 5 s beyond the horizon of the next block was taken, and dropped | fixed |
| [O4](bug-o4-ended-epoch-as-latest.md) | A validator that had not caught up said that an epoch which had ended was the latest | fixed |
| [R10](bug-r10-forged-rows.md) | Rows of a forged block could stay in the export for good, under a true checkpoint | fixed |
| [R11](bug-r11-export-once.md) | `tallyrun export --once` exited with 0 although it had not caught up | fixed |
| [R12](bug-r12-repeated-envelopes.md) | A liar could make a Rust follower that resumed inside a block repeat transactions | fixed |
| [O18](bug-o18-parties-by-the-wrong-clock.md) | The list of parties stated a height, but went by the validator's own clock | fixed |
| [R13](bug-r13-retired-signer.md) | The export named a party as the signer of a key that it had given up | fixed |
| [R50](bug-r50-host-counted-twice.md) | `tallyrun export --once` counted a host twice, and could succeed without having caught up | fixed |
| [D4](bug-d4-audit-false-damage.md) | `tallyrun audit` called the chain of a sound, pruning validator damaged | fixed |
| [D24](bug-d24-audit-passes-altered-history.md) | `tallyrun audit` passed a folder whose batches or results were not those that the hashes name | fixed |
| [L3](bug-l3-robbed-again.md) | A member that followed the runbook after a theft was robbed again | fixed |
| [E4](bug-e4-stream-outlives-pass.md) | A stream of blocks went on after its pass had expired or its key had been replaced | fixed |
| [E5](bug-e5-submit-tells-strangers.md) | A stranger could read parts of a closed ledger's registry by submitting unsigned envelopes | fixed |
| [L7](bug-l7-settled-instructions.md) | Instructions that had settled used up their member's quota until their validity ended | fixed |
| [K13](bug-k13-quota-filled-for-good.md) | A thief could fill a member's quota of instructions for good | fixed |
| [L8](bug-l8-retired-seat-keys.md) | A stolen validator's key could have a seat again | fixed |
| [L2 = C6](bug-l2-lowered-lane.md) | Lowering `max_lane_work` under load stopped lanes for good | fixed |
| [C3](bug-c3-restarts-in-a-jump.md) | Restarts during a jump of all clocks stop payments for as long as the jump was | fixed |
| [L12](bug-l12-doubted-offset.md) | Validators doubted the governors' own setting of the clock, and stopped payments for ten minutes | fixed |
| [C28](bug-c28-back-and-then-ahead.md) | After a step back of its clock, a validator believed any jump ahead at once | fixed |
| [C29](bug-c29-restart-in-a-step-back.md) | A restart made a validator forget that its clock had been set back, and believe a jump ahead | fixed |
| [O20](bug-o20-damaged-clock-file.md) | A damaged file of the time was believed | fixed |
| [K4 = O7](bug-k4-fast-clocks-in-an-outage.md) | Fast clocks during an outage of four seconds stopped all payments for an hour | fixed |
| [L4](bug-l4-wide-skew.md) | A skew that the ledger called sound let one clock expire every envelope | fixed |
| [L11](bug-l11-skew-with-a-far-horizon.md) | With a far horizon, a skew that the ledger called sound could still expire every envelope | fixed |
| [C4](bug-c4-near-liars.md) | Near liars that answered no request kept a validator in an ended epoch for ever | fixed |
| [C5](bug-c5-long-uncommitted-chain.md) | No validator could catch up past 384 uncommitted blocks | fixed |
| [C20](bug-c20-pages-without-qcs.md) | No validator could catch up past 384 uncommitted blocks if its peers had restarted | fixed |
| [O14](bug-o14-only-signers-are-asked.md) | Validators that come back from old copies can wait for ever for a block that one of them has | fixed |
| [C13](bug-c13-vote-before-catching-up.md) | The governors can give a vote to an observer that has never caught up | fixed |
| [L13](bug-l13-same-declaration.md) | An observer handed out a declaration that had settled already, after an epoch's end had wiped it | fixed |
| [L14](bug-l14-declaration-beyond-the-horizon.md) | With a horizon of 20 s or less, a validator could never declare its protocol version | fixed |
| [R63](bug-r63-validity-without-offset.md) | `tallyrun instruct` could reckon a validity from now without the governors' offset | fixed |
| [K14](bug-k14-flooding-liars.md) | Liars that flooded their links stopped commits for 20 s, and false certificates overwhelm one machine | **open, in part** |
| [C2](bug-c2-dead-forks.md) | One liar could fill every disk with the batches of blocks that never commit | fixed |
| [L1](bug-l1-hollow-trees.md) | One member could fill every validator's memory with empty trees | fixed |
| [L5](bug-l5-shard-buffers.md) | Each shard kept the buffers of its largest block | fixed |
| [C7](bug-c7-observer-leak.md) | An observer leaked 575 bytes for each block | fixed |
| [D5](bug-d5-retention-deadlock.md) | With a retention budget, a disk that once fell below `min_free_mib` filled up for good | fixed |
| [D6](bug-d6-damaged-opening.md) | One flipped bit in a segment's opening made nearly all history unreadable, and stopped retention | fixed |
| [D7](bug-d7-log-aborts.md) | A validator aborted when a line of its log could not be written | fixed |
| [D8](bug-d8-failed-sync.md) | After a failed sync under `results/` or `backfill/` the validator stayed healthy, and saved nothing more | fixed |
| [D9](bug-d9-loans.md) | One liar could end the loan of a snapshot that a peer was fetching | fixed |
| [D10](bug-d10-index-rebuild.md) | Rebuilding the index opened a file for each run, and never merged them | fixed |
| [O15](bug-o15-damaged-index.md) | A damaged index of ids was not rebuilt until an operator deleted it | fixed |
| [D22](bug-d22-pruned-run-not-rebuilt.md) | A damaged run of the index was never rebuilt if some of its heights had been pruned | fixed |
| [D11](bug-d11-failed-removal.md) | A stretch that retention failed to remove could abort the validator later | fixed |
| [C16](bug-c16-full-disk-beside-the-key.md) | A full disk beside the key showed only when an epoch ended | fixed |
| [O21](bug-o21-no-start-on-a-full-disk.md) | A validator did not start on a full disk, although a restart is the manual's remedy for one | fixed |
| [D23](bug-d23-no-start-after-an-epoch-on-a-full-disk.md) | Once an epoch had ended on a full disk, the validator did not start again | fixed |
| [D17](bug-d17-qcs-left-out.md) | A liar can leave the QCs out of the history that a validator fills in | fixed |
| [R14](bug-r14-hidden-notices.md) | One liar hid every notice and ending from the Python SDK (also found as O3) | fixed |
| [R15](bug-r15-short-calls.md) | A caller whose reads were short never got past a dead home | fixed |
| [R52](bug-r52-false-receipt-holds-up-reads.md) | One liar's false receipt held up a client's reads until the envelope had settled or expired | fixed |
| [R20](bug-r20-slow-expiry.md) | With a third of 100 validators silent, Python could not prove an expiry in time | fixed |
| [R21](bug-r21-slow-line.md) | On a line of 32 Mbit/s the export never got past the largest block | fixed |
| [R16](bug-r16-endless-list.md) | One liar took any client past 2 GiB with a list of instructions that never ended | fixed |
| [R17](bug-r17-endless-headers.md) | Liars took the export past 512 MiB with HTTP/2 headers that never ended | fixed |
| [R53](bug-r53-unasked-answers.md) | One liar could fill a Python client's memory with answers that nobody had asked for | fixed |
| [R54](bug-r54-headers-in-python.md) | With an older `aiohttp` that the SDK allowed, headers without end filled a Python client's memory | fixed |
| [R57](bug-r57-upgraded-connection.md) | A liar could fill a Python client's memory by announcing another protocol | fixed |
| [R18](bug-r18-lying-standby.md) | One lying standby took a Python submitter to 2 GiB | fixed |
| [R19](bug-r19-cookies.md) | One liar's cookies shut a Python client out of every honest validator | fixed |
| [R35](bug-r35-assets-in-three-seconds.md) | A command waited only 3 s for the list of assets, whatever `--timeout` said | fixed |
| [R36](bug-r36-python-trust.md) | Python's `trust` could fail however long it was given | fixed |
| [K15](bug-k15-false-end.md) | A client that was shown a false end first made no progress until it was restarted | fixed |
| [K16](bug-k16-early-protocol.md) | A flood could keep a validator from an epoch's proof, and a protocol that was raised early let liars stop the chain | fixed |
| [C10](bug-c10-long-timers.md) | After a validator that could not vote returned, the next commit could take a minute | fixed |
| [C35](bug-c35-brief-returns.md) | A validator that had been back for a moment no longer shortened the timers when it came back for good | **open, in part** |
| [K6 = O10](bug-k6-laggard.md) | Commits resume late if the quorum needs a validator that is far behind | **open, in part** |
| [C46](bug-c46-restart-while-catching-up.md) | A validator that restarted while catching up asked for the batches of all its blocks at once | fixed |
| [C21](bug-c21-hundred-recover-late.md) | A hundred validators on one machine take over 5 s to recover from a restart of all, a partition or a pause | **open, in part** |
| [K21](bug-k21-inquiries-crowd-out.md) | After a long outage on full cores, the inquiries about expired envelopes crowd out new ones | **open, in part** |
| [K23](bug-k23-result-behind-a-backlog.md) | While the chain stands still, one validator can keep a result from its member for minutes | fixed |
| [K24](bug-k24-overload-passes-for-a-stall.md) | A client takes severe overload for a stalled chain, and prolongs it | **open** |
| [K25](bug-k25-stall-that-is-not-seen.md) | A result still waits behind expiries that more than f validators state, but no quorum | **open** |
| [K22](bug-k22-slowest-member-after-a-restart.md) | After a second restart of all, the slowest member waits over 5 s for its first commit | fixed |
| [O22](bug-o22-slow-return-of-a-bare-quorum.md) | A bare quorum took over 5 s to commit again after power cuts | fixed |
| [E3 = O9](bug-e3-slow-after-loss.md) | After a spell of heavy loss, or of a line that carried next to nothing, the links stayed slow for up to 8 s | fixed |
| [E8](bug-e8-new-port.md) | When NATs gave the links new ports, nothing committed for 7 s | fixed |
| [E9](bug-e9-history-after-loss.md) | After a spell of heavy loss, a link did not deliver the history that was on its way | fixed |
| [E10](bug-e10-line-that-grows-again.md) | When a busy validator's line has shrunk for some seconds and is whole again, its new batches wait for over 5 s | **open** |
| [C12](bug-c12-slow-epoch-ends.md) | Commits can take more than 5 s to resume around the end of an epoch | **open, in part** |
| [C25](bug-c25-slow-leaders-in-a-row.md) | Slow liars that lead in a row can make a recovery take over 5 s | **open** |
| [C24](bug-c24-turn-owed-after-healing.md) | Commits can resume just too late if an honest leader owes a turn from the outage | fixed |
| [C26](bug-c26-request-put-off.md) | A liar could put off a voter's request for batches, and so make an honest leader give up its turn | fixed |
| [C27](bug-c27-doubted-way-back.md) | After a jump that all believed, validators doubted the way back, and refused one another's blocks | fixed |
| [K17](bug-k17-bad-lines.md) | On bad or narrow lines, envelopes expire and recovery is slow | **open, in part** |
| [C8](bug-c8-reflected-gaps.md) | Gaps in liars' lanes made honest validators flood each other | fixed |
| [C36](bug-c36-gap-closed-by-another-fork.md) | A liar's gap counted as closed if another fork of its lane was as long | fixed |
| [C37](bug-c37-forks-at-the-end-of-a-run.md) | With each small fork at the end of its lane, a liar had one honest validator send another the whole lane | fixed |
| [C9](bug-c9-empty-envelopes.md) | Batches of empty envelopes made honest leaders take most of a second to propose | fixed |
| [C11](bug-c11-withheld-lane.md) | One withheld lane made an honest validator unhealthy for good | fixed |
| [K8](bug-k8-steps-that-failed.md) | Three steps of the documents failed as they were written | fixed |
| [L6](bug-l6-instructions-on-disk.md) | Instructions took more disk than the manual allows a party | fixed |
| [L9](bug-l9-order-of-refusals.md) | `replace_credentials` answered `too_soon` where the table says `key_in_use` | fixed |
| [D14](bug-d14-batches-of-a-new-seat.md) | Filled-in history did not serve the batches of a seat that was added within it | fixed |
| [R22](bug-r22-patience.md) | `patience` had no effect while any validator was down | fixed |
| [O16](bug-o16-refusals-of-other-envelopes.md) | `Unknown` could give the refusals of other envelopes as its reason, for one that had settled | fixed |
| [R23](bug-r23-draft-replaced.md) | `--draft` could replace a draft | fixed |
| [R24](bug-r24-interrupted-follower.md) | After an interrupted wait, Java's `Follower.next` kept the earlier call's time limit | fixed |
| [R49](bug-r49-refusal-hidden.md) | With one validator down, a reader without a pass was told only that a connection had failed | fixed |
| [R51](bug-r51-reason-of-a-refused-read.md) | Python hid why a read was refused, and in Rust one liar could choose the reason | fixed |
| [K18](bug-k18-java-heap.md) | A Java follower passes 512 MiB unless its JVM's heap is limited | **open** |
| [K19](bug-k19-burdens-by-others.md) | One party can burden another | **open** |
| [F1](bug-f1-builds-beside-tests.md) | A build replaced the lab while CI's scenarios ran from it | fixed |
| [F2](bug-f2-what-failed.md) | A failed run of CI did not say what had failed | fixed |
| [F4](bug-f4-tests-that-failed-by-chance.md) | Tests failed by chance | **open, in part** |
| [R56](bug-r56-statements-by-chance.md) | The length of Python's proof of an expiry was a matter of chance, and a test failed by it | fixed |
| [F5](bug-f5-absence-beyond-the-promise.md) | The simulator's long absences let envelopes expire in a few seeds | fixed |
| [E11](bug-e11-fuzzer-by-chance.md) | The fuzzer of handshakes did not play the same cases in each run | fixed |
| [F3](bug-f3-left-out-of-ci.md) | CI was green although fault tests failed or were skipped | **open, in part** |
| [O25](bug-o25-check-shares-ports.md) | The check from outside does not claim its ports, and reports a violation if another network takes them | fixed |
| [F6](bug-f6-kind-figures.md) | Three of the lab's checks were kinder than their names | fixed |
| [K20](bug-k20-slow-results.md) | Results take more than 2 s while a third are silent or lie | **open** |

## Ordering

| Page | The decision |
|---|---|
| [The ordering core](ordering-core.md) | Count message delays first. The core is one plain function on one thread, and checkpoints are chained. |
| [Votes](votes.md) | Votes go to everybody, because collecting them saves few writes and costs a delay. |
| [Lane tips](lane-tips.md) | A leader orders every batch that it holds, without waiting for acknowledgements. |
| [Endorsements](endorsements.md) | An endorsement is sent at once, and does not wait to share a write. |
| [Ten blocks a second](block-rate.md) | A leader proposes shortly before its own vote. |
| [Executing ahead](executing-ahead.md) | A block is executed before its commit, so that its endorsement is the second round of voting. |
| [Liveness](liveness.md) | Four mechanisms with bounds replace eight heuristics. The first is that an honest leader's turn cannot be made to fail. |
| [What each rule of liveness is worth](rules-of-liveness.md) | Each has a transcript that fails without it. Late starters, extra turns, clocks, dead leaders in a row, and why a recovery can still take over 5 s. |
| [Terms](terms.md) | The leader changes in every view, although one that stays for 100 s would cost slow liars more. |
| [One budget for each peer](peer-budget.md) | A peer pays in measured time for all that it causes. |
| [What each kind of liar cost](liars.md) | A suspect gets no turn and no trust, and a client that has been let down keeps to leads that have delivered. |
| [Junk in a lane](junk.md) | A lane may carry only as many bytes as its paid ones have earned. |
| [Epochs](epochs.md) | To change the validators, a fresh core goes on from a closing block as if that were a genesis. |
| [Disks in doubt](disks-in-doubt.md) | A date and a file's time of birth tell a backup from a restart, at the price of an operator's word after a long outage of nearly all. |
| [Retired keys](retired-keys.md) | An epoch that has ended is proven by hashes alone, along a skip list of checkpoints. |
| [What a reader remembers](readers-memory.md) | One type holds the ends of epochs and the highest height, and only a trusted checkpoint overrules it. |
| [Catching up in an ended epoch](ended-epochs.md) | A node walks down from the closing block by hashes, keeps an id for each page, and fetches the pages again. |

## Members and admission

| Page | The decision |
|---|---|
| [Admission](admission.md) | Refuse early and explicitly, and the heaviest party first. |
| [Overload](overload.md) | Order only what one quorum holds, admit only as fast as results come, and share by one rule. |
| [Standbys](standbys.md) | A few validators hold each envelope, and admit it if the chain passes it by. |
| [A window, a watch and a lottery](client-window.md) | A client sends little to whoever refuses, pings only its leads, and draws its standbys from all validators. |
| [Passes](passes.md) | A request shows who is asking, by a signature on the validator's URL, so a copy cannot pass for the original. |
| [Quotas](quotas.md) | What a party can cost is bounded by rules of the ledger, which the governors can change. |
| [Heavy lanes](heavy-lanes.md) | A block's f heaviest lanes are held to a multiple of the others, which bounds what liars who pay can order. |
| [Work](work.md) | An envelope counts as the larger of its bytes and its time, and that bounds a block's results too. |
| [Motions, governors and seats](governance.md) | A decision closes the open motions on its subject, and a seat can end only a few epochs. |
| [Limits on the API](api-limits.md) | A client's address is charged for the time and memory that it uses, not for the number of its requests. |
| [Bulk files](bulk-files.md) | Each envelope is written to a journal file before it is sent, so that a second run pays nothing twice. |
| [Rows that may be misread](doubtful-rows.md) | Stricter rules for bulk files only refuse, and only a file that has not begun, so nobody mends one and pays twice. |
| [Asking around](asking-around.md) | A client believes an epoch once more than a third of its addresses have confirmed it within the hour. |
| [The Python SDK](python-sdk.md) | It is plain Python on asyncio, and shares no code with the validator. |
| [The Java SDK](java-sdk.md) | It is a thin layer over the Rust client. |
| [Followers](followers.md) | A page is verified before it is parsed, and only a few are on their way, so a follower's memory has a bound. |
| [One table of proven reads](proven-reads.md) | Every read of every reader meets a change of epoch and a retired quorum, in one test. |
| [The export](export.md) | A block tells all that it moved, so the copy into PostgreSQL can run in parallel, or keep one member's part. |

## Execution and storage

| Page | The decision |
|---|---|
| [The executor](executor.md) | A debit records a need and a change and reads nothing, which beats textbook Block-STM on a hot account. |
| [Matched instructions](instructions.md) | Each broker sends its own side. Holds and mandates' limits are counters, so matching runs in parallel. |
| [A whole day of instructions](whole-day.md) | An instruction can wait for a day but must be sent soon, so one that has ended is soon forgotten. |
| [What a result lists](what-a-result-lists.md) | One function says what a transaction moves, and notices will list what a `settle` has moved. |
| [The state](state.md) | Accounts are fixed records that are hashed in SIMD batches, and a snapshot copies only what changes. |
| [Signatures](signatures.md) | One Ed25519 library gives the verdict on every processor, although another is faster. |
| [The log](log.md) | The log and its index are our own, because each library that we measured broke a budget. |
| [Snapshots](snapshots.md) | Validators take them in turns, and nothing depends on one until it is on disk with its certificate. |
| [A snapshot's parts](snapshot-parts.md) | Each part has its own digests, chunks and check, under the bytes of version 3. |
| [Filling in history](backfill.md) | History that a snapshot skipped is fetched afterwards, and verified by its hashes. |
| [Restarts](restarts.md) | Replay skips certified signatures, and a validator takes envelopes before it may answer. |

## Links, threads and upgrades

| Page | The decision |
|---|---|
| [The links](links.md) | Live traffic goes as QUIC datagrams with parity, so that a lost packet costs no round trip. |
| [The links' rate](links-rate.md) | Every slowdown is a test, one rate serves the whole line, and XOR replaces Reed-Solomon. |
| [Full lines](full-lines.md) | Only lost shards are sent again, a full line stays slowed, and admission follows its queue. |
| [The links under attack](links-under-attack.md) | What a review found: a panic, answers that nobody rationed, and packets charged to the wrong peer. |
| [The links' CPU](links-cpu.md) | All sockets are read together on a tick, and batches ride with votes. |
| [Processor time](processor-time.md) | Wake-ups cost more than work, so there are fewer. Why snapshots never ended at a million a second. |
| [Upgrades](upgrades.md) | Validators declare on the ledger what they support, and a cargo feature supplies the release to rehearse with. |
| [Protocol 2](protocol-2.md) | New kinds are gated where envelopes are parsed, and new state hashes to nothing while it is empty. |
| [What operators met](operators.md) | The runbooks are tested on packaged machines, and each validator times its leaders. Why two lost disks replayed slowly. |
| [Threads](validator-threads.md) | There are few threads, all with the same priority, and work crosses between them a block at a time. |

## Testing and measuring

| Page | The decision |
|---|---|
| [The simulator](simulator.md) | Audit every honest signature, because waiting for a fork finds little. |
| [The adversary](adversary.md) | Liveness is tested against a search that knows no attack, because scripts find only what their author thought of. |
| [The lab](lab.md) | The load needs no state, and each machine checks its own members' answers against the chain. |
| [One model, and one table of timings](one-model.md) | The lab and the state's tests share one model of the ledger, and spans of blocks follow from one interval. |
| [The old network](old-network.md) | What release 0.3.0 stored is committed, and opened on the day of its stop and ten years later. |
| [A review of the fixes since 0.3.0](review-of-0.4.md) | What a reader who wrote none of them tried and found, and whether each changed test is as strict. |
| [The promises that had given way](weakened-promises.md) | What has become of the 28 places in which the documents had been weakened. |
| [Checks that can fail](checks-that-can-fail.md) | A small run must get its load through. The lab had lost the proofs that members "never got", and four tests are strict again. |
| [The check from outside](outside-check.md) | Each run of the check of promises, with its seed and its verdict. |
| [A last search of the validator](last-search-validator.md) | What a reader who had seen none of the fixes tried, found and left out. |
| [A last search of the clients and the ledger](last-search-clients.md) | The same. It found a way to pay a bulk file's row twice. |
| [The fault scenarios with their limits](all-scenarios.md) | Each run at its default size, with the misses, and the simulator's long runs. |
| [What the fixes cost](cost-of-the-fixes.md) | Little where validators have cores to spare, and seconds where they have none. |
| [Crash points](crash-points.md) | Kill a validator before each system call, because random kills miss the bad moments. |
| [The first version's figures](first-version.md) | Every run of the first version, the bad ones too. |
| [The baseline](baseline.md) | Comparing with the first working commit showed that thread priorities had made things worse. |

## Decisions that have been replaced

| Page | The decision | Replaced by |
|---|---|---|
| [The healthy p99](latency.md) | Only the choice of leaders shortens the wait, as long as execution follows the commit. | [Executing ahead](executing-ahead.md) |
| [Who led](leaders.md) | The farthest fifth of the validators did not lead. | [Liveness](liveness.md) |
| [Withholding](withholding.md) | One withheld batch made all lanes wait for acknowledgements. | [Liveness](liveness.md) |
| [A bare quorum](bare-quorum.md) | With f silent, only their lanes waited. Lost packets were thought to be beyond repair. | [Liveness](liveness.md), [the links](links.md) |
| [Flooding](flooding.md) | A peer that had just voted was sent no history. | [Liveness](liveness.md) |
| [The client's failover](client-failover.md) | A client left its validator when a witness said that the chain had moved on. | [Standbys](standbys.md) |
| [Clients in an overload](client-overload.md) | A client waited longer while results came slowly. | [Standbys](standbys.md) |
| [Slack without IFMA](cpu-slack.md) | The signatures of two blocks were checked together. | [Executing ahead](executing-ahead.md) |

## How to read a page

[The glossary](../docs/glossary.md) defines the terms. Several figures in one cell, separated by semicolons or slashes,
are separate runs of the same thing. Bold marks the row that was chosen, or a figure that missed its aim. A name such as
`crash-third` is a file in [`scenarios/`](../scenarios), which `tallyrun-lab run` plays with real processes. A
*forecast* is the same ordering code in simulated time, with processors that cost nothing. P1 to P9 are [the
promises](../docs/promises.md).

Two kinds of machine recur, both virtual and with 32 cores. The **Xeon** has AVX-512 IFMA, with which the first version
checked signatures three times as fast, and it was often busy with other work. The **EPYC** lacks IFMA and ran nothing
else, but its host had other tenants. *Held* is how many seconds its cores waited for the host during a run.

## Words of the first version

These name mechanisms that are gone, so the glossary does not have them.

| Word | Meant | Today |
|---|---|---|
| doubt | A leader's opinion that a validator was failing. The chain kept a count of these. | A validator is *absent* or has *missed a turn*. The word now concerns [a disk](disks-in-doubt.md). |
| barred | Kept by doubt from the extra turns that went to recent leaders. | There are no such turns. |
| excused | Kept from leading because its votes came last. | Far validators lead like any others. |
| shunned | Ignored for ten minutes for having sent something invalid. | A *suspect*, whose signatures are checked last and still count. |
| marks | A voter's word on how far it held each lane. | *Acknowledgements*, for late lanes only. |
| accusing | A voter's complaint that a batch had held up its vote. | It acknowledges that one lane. |
| caution | Leaders waited for marks in all lanes after accusations. | Only the late lane waits. |
| witness | A validator that a client asked whether the chain had moved on. | *Standbys* judge that themselves. |
