# Bugs

Each page says how the bug showed, its cause, its fix and what that cost, and names its tests. The open ones are [the known issues](../../docs/start/known-issues.md).
The table has the worst first. The number in an id only counts, and its letter says where the bug lay or how it was found:

| Letter | |
|---|---|
| C | Consensus: ordering, clocks and epochs |
| D | Data on disks, and in the export's database |
| E | The edge of a validator: its links and its API |
| F | A fault of the tests or of CI |
| K | Known from the documents, which had stated it as a limit, or akin to such a bug |
| L | The ledger's rules |
| O | Found by [the check from outside](../outside-check.md) |
| R | Readers and payers: the SDKs and the command line |

| Bug | What went wrong |
|---|---|
| [C1](c1-second-chain.md) | Founders that came back with old or empty disks started a second chain in a network that had grown |
| [O5](o5-false-expiries.md) | Founders on a second chain went on answering, and signed false expiries for the present epoch |
| [C15](c15-whole-machines.md) | Founders whose whole machines went back to an earlier epoch started a second chain, if nobody told them in time |
| [C47](c47-copies-outvote-a-survivor.md) | Old copies outvoted a survivor, and dropped a confirmed payment |
| [C49](c49-restart-ends-a-doubt.md) | A restart ended the doubt of an old image |
| [C38](c38-second-chain-past-its-end.md) | A second chain that had ended its epoch went on for ever, beside the true one |
| [C39](c39-advice-to-discard-sound-data.md) | A validator that a thief had stopped told its operator to move its sound data away |
| [C14](c14-false-history-under-a-snapshot.md) | A snapshot took a validator off a false chain, and it went on to answer from both |
| [O13](o13-proofs-came-too-late.md) | Founders whose whole machines were rolled back forked the chain before the newcomers told them |
| [K3](k3-first-end-believed.md) | A validator with an empty disk believed whoever first showed it an end of an old epoch |
| [D1](d1-false-zero.md) | `tallyrun_missing_heights` was 0 just after a rebuild, so replacing disks by the runbook erased history |
| [D2](d2-snapshots-deleted.md) | A read that failed once at a start deleted sound snapshots |
| [D3](d3-stretch-deleted.md) | One flipped bit under `backfill/` made a start delete all that had been filled in |
| [D18](d18-floor-sinks.md) | After a lost `MARK`, a validator that had pruned called settled envelopes absent |
| [D12](d12-results-not-recomputed.md) | One damaged record gave up all results, and nothing computed them again |
| [D21](d21-results-given-up.md) | Lost results were not computed again if the first attempt ran out of space |
| [D13](d13-hole-stops-filling.md) | One height that no peer could supply stopped the filling of all below it |
| [D16](d16-damage-unreported.md) | A validator with damaged history said that it missed nothing, and never mended it |
| [D19](d19-history-below-a-gap.md) | One flipped bit took all history below an earlier gap out of service |
| [D20](d20-stretch-without-a-beginning.md) | A stretch that had lost its first file and its `MARK` claimed heights that it could not give |
| [K7](k7-proofs-across-a-gap.md) | What was held below a gap could not be proven once its epoch had ended |
| [D15](d15-mark.md) | A start relied on a `MARK` that was not synced, and a full disk counted as a failed sync |
| [D25](d25-settings-in-a-pool.md) | Behind a pooler, the export made other programs' commits unsafe |
| [K9](k9-lost-disks.md) | No page said what to back up or how to restore it, and a replaced disk was not seen to become whole |
| [E1](e1-endless-handshake.md) | A stranger with no key could hang any validator with one failed handshake |
| [E2](e2-answer-to-a-dial.md) | Whoever held the address of one seat could hang every validator that dialled it |
| [R1](r1-another-network.md) | An envelope that settled in one network was proven expired by another |
| [K10](k10-another-expiry.md) | Validators signed a statement of expiry for any expiry that the asker named |
| [R7](r7-forgotten-end.md) | A command that had verified the end of an epoch forgot it, and the next one paid a row twice |
| [R45](r45-outbox-forgets-ends.md) | Java's outbox forgot the ends of epochs at a restart, and paid again on the word of retired keys |
| [R60](r60-bulk-file-forgets-ends.md) | A bulk file that went on with another home folder signed a paid row again, on the word of retired keys |
| [R64](r64-end-learnt-before-a-kill.md) | A bulk file's journal lacked an end of an epoch that was learnt just before a kill |
| [R67](r67-envelope-of-a-false-clock.md) | The guide's way out of a deceived bulk run could pay rows twice |
| [R68](r68-deceived-run-called-done.md) | A bulk file was called done on the word of a deceived run |
| [R69](r69-old-file-goes-on.md) | The guide's way out of a deceived bulk run left the old file where a script could go on with it |
| [R70](r70-journal-repeats-false-results.md) | A bulk run that knew better repeated the results that retired keys had given an earlier one |
| [R85](r85-a-home-with-retired-keys.md) | One lying home with retired keys deceived a new client whose other addresses were honest |
| [R71](r71-empty-cash.md) | An empty `cash` cell offered securities for nothing |
| [R72](r72-point-between-thousands.md) | `1.000` shares were read as one share |
| [R73](r73-file-cut-off.md) | A bulk file that was cut off inside `12500.00` paid 12 |
| [R74](r74-empty-balances.md) | An empty or cut-off `balances.csv` founded a network |
| [R75](r75-half-a-linked-group.md) | A linked group settled by half, with status 0 |
| [R76](r76-unfinished-draft.md) | `tallyrun sign` exited with 0 while the other side had not signed |
| [R77](r77-lost-receipt.md) | A receipt that could not be written exited with 0 |
| [R78](r78-shared-results.md) | The bulk files `pay` and `pay.csv` shared their results |
| [R79](r79-paid-file-called-unsent.md) | `tallyrun submit` exited with 1 or 5 for a file that was partly paid |
| [R80](r80-declaration-called-unsent.md) | `govern change-validators --add` exited with 1 after it had sent a declaration |
| [R81](r81-f-falls-in-silence.md) | A change of validators lowered f without a word |
| [R82](r82-cut-before-a-flag.md) | A bulk file that was cut off just before `true` paid half a linked group |
| [D26](d26-export-in-the-clear.md) | With `PGSSLMODE=require` the export connected in the clear |
| [C48](c48-boot-under-fast-clocks.md) | One bad time source could move block time ahead for good |
| [D28](d28-later-snapshot-called-damaged.md) | A snapshot of an unknown version was called damaged, and renamed |
| [R91](r91-blocked-log.md) | A log that nobody read hung a validator |
| [R92](r92-few-open-files.md) | Idle clients ended a validator that had few descriptors |
| [R93](r93-hanging-disk.md) | A validator whose disk hung was healthy |
| [R94](r94-export-after-a-failover.md) | The export stood still for 16 minutes after a failover, and said nothing |
| [R95](r95-export-urls.md) | The export refused the URLs and passwords that `psql` takes |
| [R96](r96-late-poll-after-trust.md) | A client could call itself deceived again just after it had trusted a checkpoint |
| [R87](r87-slow-name-server.md) | A slow name server, or a name whose first address is dead, kept the Rust client from ever connecting |
| [R88](r88-proxies.md) | No client could go out through a proxy, and the Rust client failed behind ordinary reverse proxies |
| [R89](r89-errors-without-a-cause.md) | A client's errors named neither the validator nor what it had waited for |
| [R90](r90-signer-without-a-limit.md) | A signer that hung kept a Java call open for ever |
| [R86](r86-a-later-protocol-called-false.md) | A client called the answers of a later protocol false |
| [R65](r65-link-to-a-bulk-file.md) | A link to a bulk file that had been paid was paid again |
| [R66](r66-advice-to-trust-the-journal.md) | `tallyrun submit` told its user to trust the checkpoint that a deceived run had left |
| [L10](l10-settled-twice.md) | A trade settled twice if both members sent it again with a later `send_by` |
| [R8](r8-two-retired-keys.md) | F+1 retired keys could make a new client call a settled payment expired |
| [R46](r46-just-retired-keys.md) | F+1 retired keys could still have a settled payment called expired, just after their epoch or offline |
| [R4](r4-refused-but-settled.md) | An envelope that had settled was reported as refused |
| [O1](o1-refused-unasked.md) | A settled payment was reported as refused without having been sent to anybody |
| [O2](o2-standby-refuses-a-result.md) | A standby refused an envelope that it had executed |
| [O11](o11-refused-though-taken.md) | A payment was reported as refused although a validator had taken it |
| [O12](o12-refusal-beside-a-lost-lead.md) | `Unknown` can give a refusal as its reason although the envelope was taken, and settles |
| [E7 = O6](e7-refused-for-good.md) | Validators refused an envelope for good, and took it a second later |
| [E6](e6-refused-and-ordered.md) | A validator refused an envelope that it had taken, and ordered it |
| [O17](o17-taken-and-then-catching-up.md) | A validator that falls behind an epoch's end refuses an envelope that it has taken |
| [O19](o19-unknown-of-what-it-executed.md) | A validator that had just fallen behind said unknown of an envelope that it had taken and executed |
| [O23](o23-unknown-after-a-long-catch-up.md) | A validator that took over 1.5 s to catch up said unknown of an envelope whose result it had given |
| [R2](r2-draft-called-unsigned.md) | The writer of a draft that had settled was told to ask for a new one |
| [R3](r3-false-assets.md) | Unsigned lists of assets decided how much the command line paid |
| [R5](r5-stale-results.md) | After a kill, a bulk file's results called paid rows unsent |
| [R48](r48-results-under-another-name.md) | Results under an earlier `--results` name went on calling paid rows unsent |
| [R6](r6-submit-raises.md) | Python's `submit` raised while the payment settled |
| [R102](r102-cut-after-a-quote.md) | A bulk file that was cut off just after an opening quote lost its last flag |
| [R103](r103-swallowed-rows.md) | A stray quote made rows of a bulk file vanish, and the command succeeded |
| [R104](r104-again-out-of-order.md) | `submit --again` cancelled an instruction that a later row had sent |
| [R105](r105-correction-beside-the-first.md) | An ISO 20022 correction could become a second trade, and a refusal could skip a trade's number |
| [R55](r55-save-not-awaited.md) | Python's `Batcher` sent envelopes without saving them, if `save` was `async` |
| [R58](r58-save-in-a-thread.md) | Python's `Batcher` did not wait for a `save` in another thread, and hung if a `save` was cancelled |
| [R62](r62-cancelled-batcher.md) | When Python's `Batcher` was cancelled, its payments' futures never ended |
| [R9](r9-forgotten-height.md) | A command that was interrupted forgot the height that it had verified |
| [R59](r59-outbox-forgets-heights.md) | After a restart, a Java program could read a state from before a payment that its outbox had reported |
| [R61](r61-closed-outbox.md) | A Java outbox that had been closed still handed out results, and remembered nothing of them |
| [K11](k11-receipts-and-lists.md) | A read could be older than a receipt, and the lists stated no height |
| [R47](r47-receipts-and-few-addresses.md) | A client that lacked some validators' addresses could read from below a true receipt |
| [K1](k1-pending-in-a-gap.md) | A validator with a gap in its history called a settled envelope pending |
| [E12](e12-slow-state-in-a-gap.md) | A validator with a gap still called a settled envelope pending if its execution was slow |
| [K2](k2-pending-without-a-vote.md) | A validator that lost its vote dropped an envelope and still called it pending |
| [K5 = O8](k5-slow-clocks.md) | When slow clocks were put right, every envelope was taken and silently dropped |
| [K12](k12-dropped-and-pending.md) | An envelope that execution dropped stayed pending |
| [O24](o24-taken-beyond-the-horizon.md) | An envelope whose expiry lay up to 5 s beyond the horizon of the next block was taken, and dropped |
| [O4](o4-ended-epoch-as-latest.md) | A validator that had not caught up said that an epoch which had ended was the latest |
| [R10](r10-forged-rows.md) | Rows of a forged block could stay in the export for good, under a true checkpoint |
| [R11](r11-export-once.md) | `tallyrun export --once` exited with 0 although it had not caught up |
| [R12](r12-repeated-envelopes.md) | A liar could make a Rust follower that resumed inside a block repeat transactions |
| [O18](o18-parties-by-the-wrong-clock.md) | The list of parties stated a height, but went by the validator's own clock |
| [R13](r13-retired-signer.md) | The export named a party as the signer of a key that it had given up |
| [R50](r50-host-counted-twice.md) | `tallyrun export --once` counted a host twice, and could succeed without having caught up |
| [D4](d4-audit-false-damage.md) | `tallyrun audit` called the chain of a sound, pruning validator damaged |
| [D24](d24-audit-passes-altered-history.md) | `tallyrun audit` passed a folder whose batches or results were not those that the hashes name |
| [L3](l3-robbed-again.md) | A member that followed the runbook after a theft was robbed again |
| [E4](e4-stream-outlives-pass.md) | A stream of blocks went on after its pass had expired or its key had been replaced |
| [E5](e5-submit-tells-strangers.md) | A stranger could read parts of a closed ledger's registry by submitting unsigned envelopes |
| [L7](l7-settled-instructions.md) | Instructions that had settled used up their member's quota until their validity ended |
| [K13](k13-quota-filled-for-good.md) | A thief could fill a member's quota of instructions for good |
| [L8](l8-retired-seat-keys.md) | A stolen validator's key could have a seat again |
| [L2 = C6](l2-lowered-lane.md) | Lowering `max_lane_work` under load stopped lanes for good |
| [C3](c3-restarts-in-a-jump.md) | Restarts during a jump of all clocks stop payments for as long as the jump was |
| [L12](l12-doubted-offset.md) | Validators doubted the governors' own setting of the clock, and stopped payments for ten minutes |
| [C28](c28-back-and-then-ahead.md) | After a step back of its clock, a validator believed any jump ahead at once |
| [C29](c29-restart-in-a-step-back.md) | A restart made a validator forget that its clock had been set back, and believe a jump ahead |
| [O20](o20-damaged-clock-file.md) | A damaged file of the time was believed |
| [K4 = O7](k4-fast-clocks-in-an-outage.md) | Fast clocks during an outage of four seconds stopped all payments for an hour |
| [L4](l4-wide-skew.md) | A skew that the ledger called sound let one clock expire every envelope |
| [L11](l11-skew-with-a-far-horizon.md) | With a far horizon, a skew that the ledger called sound could still expire every envelope |
| [C4](c4-near-liars.md) | Near liars that answered no request kept a validator in an ended epoch for ever |
| [C5](c5-long-uncommitted-chain.md) | No validator could catch up past 384 uncommitted blocks |
| [C20](c20-pages-without-qcs.md) | No validator could catch up past 384 uncommitted blocks if its peers had restarted |
| [O14](o14-only-signers-are-asked.md) | Validators that come back from old copies can wait for ever for a block that one of them has |
| [C13](c13-vote-before-catching-up.md) | The governors can give a vote to an observer that has never caught up |
| [L13](l13-same-declaration.md) | An observer handed out a declaration that had settled already, after an epoch's end had wiped it |
| [L14](l14-declaration-beyond-the-horizon.md) | With a horizon of 20 s or less, a validator could never declare its protocol version |
| [R63](r63-validity-without-offset.md) | `tallyrun instruct` could reckon a validity from now without the governors' offset |
| [K14](k14-flooding-liars.md) | Liars that flooded their links stopped commits for 20 s, and false certificates overwhelm one machine |
| [C2](c2-dead-forks.md) | One liar could fill every disk with the batches of blocks that never commit |
| [L1](l1-hollow-trees.md) | One member could fill every validator's memory with empty trees |
| [L5](l5-shard-buffers.md) | Each shard kept the buffers of its largest block |
| [C7](c7-observer-leak.md) | An observer leaked 575 bytes for each block |
| [D5](d5-retention-deadlock.md) | With a retention budget, a disk that once fell below `min_free_mib` filled up for good |
| [D6](d6-damaged-opening.md) | One flipped bit in a segment's opening made nearly all history unreadable, and stopped retention |
| [D7](d7-log-aborts.md) | A validator aborted when a line of its log could not be written |
| [D8](d8-failed-sync.md) | After a failed sync under `results/` or `backfill/` the validator stayed healthy, and saved nothing more |
| [D9](d9-loans.md) | One liar could end the loan of a snapshot that a peer was fetching |
| [D10](d10-index-rebuild.md) | Rebuilding the index opened a file for each run, and never merged them |
| [O15](o15-damaged-index.md) | A damaged index of ids was not rebuilt until an operator deleted it |
| [D22](d22-pruned-run-not-rebuilt.md) | A damaged run of the index was never rebuilt if some of its heights had been pruned |
| [D11](d11-failed-removal.md) | A stretch that retention failed to remove could abort the validator later |
| [D40](d40-retention-took-the-proofs.md) | Retention dropped the results that prove a recent envelope's fate |
| [C16](c16-full-disk-beside-the-key.md) | A full disk beside the key showed only when an epoch ended |
| [O21](o21-no-start-on-a-full-disk.md) | A validator did not start on a full disk, although a restart is the manual's remedy for one |
| [D23](d23-no-start-after-an-epoch-on-a-full-disk.md) | Once an epoch had ended on a full disk, the validator did not start again |
| [D17](d17-qcs-left-out.md) | A liar can leave the QCs out of the history that a validator fills in |
| [R14](r14-hidden-notices.md) | One liar hid every notice and ending from the Python SDK (also found as O3) |
| [R15](r15-short-calls.md) | A caller whose reads were short never got past a dead home |
| [R52](r52-false-receipt-holds-up-reads.md) | One liar's false receipt held up a client's reads until the envelope had settled or expired |
| [R20](r20-slow-expiry.md) | With a third of 100 validators silent, Python could not prove an expiry in time |
| [R21](r21-slow-line.md) | On a line of 32 Mbit/s the export never got past the largest block |
| [R16](r16-endless-list.md) | One liar took any client past 2 GiB with a list of instructions that never ended |
| [R17](r17-endless-headers.md) | Liars took the export past 512 MiB with HTTP/2 headers that never ended |
| [R53](r53-unasked-answers.md) | One liar could fill a Python client's memory with answers that nobody had asked for |
| [R54](r54-headers-in-python.md) | With an older `aiohttp` that the SDK allowed, headers without end filled a Python client's memory |
| [R57](r57-upgraded-connection.md) | A liar could fill a Python client's memory by announcing another protocol |
| [R18](r18-lying-standby.md) | One lying standby took a Python submitter to 2 GiB |
| [R19](r19-cookies.md) | One liar's cookies shut a Python client out of every honest validator |
| [R35](r35-assets-in-three-seconds.md) | A command waited only 3 s for the list of assets, whatever `--timeout` said |
| [R36](r36-python-trust.md) | Python's `trust` could fail however long it was given |
| [K15](k15-false-end.md) | A client that was shown a false end first made no progress until it was restarted |
| [K16](k16-early-protocol.md) | A flood could keep a validator from an epoch's proof, and a protocol that was raised early let liars stop the chain |
| [C10](c10-long-timers.md) | After a validator that could not vote returned, the next commit could take a minute |
| [C35](c35-brief-returns.md) | A validator that had been back for a moment no longer shortened the timers when it came back for good |
| [K6 = O10](k6-laggard.md) | Commits resume late if the quorum needs a validator that is far behind |
| [C46](c46-restart-while-catching-up.md) | A validator that restarted while catching up asked for the batches of all its blocks at once |
| [C51](c51-starting-voter-hides-the-need-for-a-suspect.md) | While a validator was starting, each view that needed a suspect's vote ran to its limit |
| [C53](c53-fetching-ahead-makes-a-suspect.md) | Fetching ahead across epochs could make an honest validator a suspect |
| [C52](c52-start-on-a-fast-network.md) | On a fast network, a validator that starts just before its turn is benched |
| [C56](c56-unsealed-backlog.md) | With small lanes, an outage left a backlog of three times its bound |
| [C55](c55-suspects-of-some.md) | Leaders that only some validators suspect cost twice as much as before deputies |
| [C54](c54-views-lost-beside-a-mute-leader.md) | Beside a mute leader, a restart at the end of an epoch can take over 5 s |
| [C50](c50-governors-wait-for-a-false-date.md) | The simulator's governors waited for the date of an abandoned block |
| [C21](c21-hundred-recover-late.md) | A hundred validators on one machine take over 5 s to recover from a restart of all, a partition or a pause |
| [K21](k21-inquiries-crowd-out.md) | After a long outage on full cores, the inquiries about expired envelopes crowd out new ones |
| [K23](k23-result-behind-a-backlog.md) | While the chain stands still, one validator can keep a result from its member for minutes |
| [K24](k24-overload-passes-for-a-stall.md) | A client takes severe overload for a stalled chain, and prolongs it |
| [K25](k25-stall-that-is-not-seen.md) | A result still waits behind expiries that more than f validators state, but no quorum |
| [K22](k22-slowest-member-after-a-restart.md) | After a second restart of all, the slowest member waits over 5 s for its first commit |
| [O41](o41-backlog-after-an-outage.md) | After an outage, a lane can take over 5 s to commit something new |
| [O48](o48-an-open-request-holds-back-an-offer.md) | After a stall, a client waits 5 s for a mute primary before it offers its envelope again |
| [O22](o22-slow-return-of-a-bare-quorum.md) | A bare quorum took over 5 s to commit again after power cuts |
| [E3 = O9](e3-slow-after-loss.md) | After a spell of heavy loss, or of a line that carried next to nothing, the links stayed slow for up to 8 s |
| [E8](e8-new-port.md) | When NATs gave the links new ports, nothing committed for 7 s |
| [E9](e9-history-after-loss.md) | After a spell of heavy loss, a link did not deliver the history that was on its way |
| [E23](e23-left-with-a-cut-off-home.md) | The last envelopes that a cut-off home had taken could wait 3.9 s |
| [E22](e22-early-leader-rescues.md) | A leader that proposed early rescued envelopes which its parent block had ordered |
| [E21](e21-refusal-beside-a-lost-request.md) | A client reported a refusal of an envelope that a validator had taken |
| [E20](e20-standbys-in-lumps.md) | With a third lying, shared standbys made the worst member wait up to a third longer |
| [E10](e10-line-that-grows-again.md) | When a busy validator's line has shrunk for some seconds and is whole again, its new batches wait for over 5 s |
| [C12](c12-slow-epoch-ends.md) | Commits can take more than 5 s to resume around the end of an epoch |
| [C25](c25-slow-leaders-in-a-row.md) | Slow liars that lead in a row can make a recovery take over 5 s |
| [C24](c24-turn-owed-after-healing.md) | Commits can resume just too late if an honest leader owes a turn from the outage |
| [C26](c26-request-put-off.md) | A liar could put off a voter's request for batches, and so make an honest leader give up its turn |
| [C27](c27-doubted-way-back.md) | After a jump that all believed, validators doubted the way back, and refused one another's blocks |
| [L15](l15-slow-settler.md) | A million nets took over two minutes to settle |
| [L16](l16-greedy-settler.md) | After a default, the settler left twice as much unsettled as it had to |
| [L17](l17-rest-after-an-outage.md) | After an outage the settler rested for as long again |
| [L18](l18-exporters-freed-memory.md) | The exporter took over 512 MiB on the largest block of events |
| [L19](l19-expiry-statements-read-whole-blocks.md) | Each statement of expiry read a whole block's results |
| [K17](k17-bad-lines.md) | On bad or narrow lines, envelopes expire and recovery is slow |
| [RC1](rc1-refused-hold-bars-a-lead.md) | A refused hold barred that validator as a lead for 5 s |
| [RC2](rc2-vain-tests-cut-the-rate.md) | After a second spell of heavy loss, results took over 5 s |
| [RC3](rc3-window-doubles-once-a-second.md) | After an outage a client's window doubled only once a second |
| [RC4](rc4-stall-narrows-admission.md) | A stall kept admission narrow after the lines were free |
| [RC5](rc5-reordering-passes-for-a-full-line.md) | After reordered packets, new batches took up to 9 s |
| [K17a](k17a-overload-feeds-itself.md) | A lasting overload of the lines feeds itself |
| [K17b](k17b-member-line-too-small.md) | A member on too small a line lacks its proofs for over a minute |
| [K17e](k17e-narrow-lines-pause-commits.md) | On narrow lines commits pause, and envelopes that were taken expire |
| [K17f](k17f-matched-overload.md) | At twice the matched rate, little over half as many trades settle |
| [K17g](k17g-cold-start-refuses.md) | A cold network refuses work in its first second |
| [K17h](k17h-rationing-outlasts-narrow-lines.md) | Members go on turning work back for 20 s after narrow lines are whole again |
| [C8](c8-reflected-gaps.md) | Gaps in liars' lanes made honest validators flood each other |
| [C36](c36-gap-closed-by-another-fork.md) | A liar's gap counted as closed if another fork of its lane was as long |
| [C37](c37-forks-at-the-end-of-a-run.md) | With each small fork at the end of its lane, a liar had one honest validator send another the whole lane |
| [C9](c9-empty-envelopes.md) | Batches of empty envelopes made honest leaders take most of a second to propose |
| [C11](c11-withheld-lane.md) | One withheld lane made an honest validator unhealthy for good |
| [K8](k8-steps-that-failed.md) | Three steps of the documents failed as they were written |
| [L6](l6-instructions-on-disk.md) | Instructions took more disk than the manual allows a party |
| [L9](l9-order-of-refusals.md) | `replace_credentials` answered `too_soon` where the table says `key_in_use` |
| [D14](d14-batches-of-a-new-seat.md) | Filled-in history did not serve the batches of a seat that was added within it |
| [R22](r22-patience.md) | `patience` had no effect while any validator was down |
| [O16](o16-refusals-of-other-envelopes.md) | `Unknown` could give the refusals of other envelopes as its reason, for one that had settled |
| [R23](r23-draft-replaced.md) | `--draft` could replace a draft |
| [R24](r24-interrupted-follower.md) | After an interrupted wait, Java's `Follower.next` kept the earlier call's time limit |
| [R49](r49-refusal-hidden.md) | With one validator down, a reader without a pass was told only that a connection had failed |
| [R51](r51-reason-of-a-refused-read.md) | Python hid why a read was refused, and in Rust one liar could choose the reason |
| [R100](r100-stale-results.md) | `submit` called rows pending that had settled, and could not send failed ones again |
| [R101](r101-hung-token.md) | A token that hung held its caller for ever |
| [R106](r106-first-address-only.md) | A validator asked a peer for epochs only at the first address of its name |
| [R107](r107-dates-in-seconds.md) | The SDKs signed instructions that were dated in seconds |
| [R108](r108-two-keys-on-one-machine.md) | A repo or a close-out needed both members' keys on one machine |
| [K18](k18-java-heap.md) | A Java follower passes 512 MiB unless its JVM's heap is limited |
| [K19](k19-burdens-by-others.md) | One party can burden another |
| [F1](f1-builds-beside-tests.md) | A build replaced the lab while CI's scenarios ran from it |
| [F2](f2-what-failed.md) | A failed run of CI did not say what had failed |
| [F4](f4-tests-that-failed-by-chance.md) | Tests failed by chance |
| [F12](f12-disks-freed-one-by-one.md) | The lab frees a hundred full disks one after another, and counts that time as recovery |
| [R56](r56-statements-by-chance.md) | The length of Python's proof of an expiry was a matter of chance, and a test failed by it |
| [F5](f5-absence-beyond-the-promise.md) | The simulator's long absences let envelopes expire in a few seeds |
| [E11](e11-fuzzer-by-chance.md) | The fuzzer of handshakes did not play the same cases in each run |
| [F3](f3-left-out-of-ci.md) | CI was green although fault tests failed or were skipped |
| [O25](o25-check-shares-ports.md) | The check from outside does not claim its ports, and reports a violation if another network takes them |
| [O40](o40-the-checks-own-delays.md) | The check from outside blamed a validator for its own delays |
| [F6](f6-kind-figures.md) | Three of the lab's checks were kinder than their names |
| [F7](f7-two-logins-to-softhsm.md) | A test failed by chance when two processes logged in to SoftHSM at once |
| [F8](f8-results-not-yet-written.md) | A test of backups failed when results had not yet reached their file |
| [RE24](re24-unknown-between-epochs.md) | Between two epochs, an expired envelope was called unknown |
| [F9](f9-ci-ran-out-of-disk.md) | CI ran out of disk |
| [U15](u15-no-proof-on-few-cores.md) | On few cores, accepted envelopes were left without a proof |
| [U16](u16-three-did-not-catch-up.md) | In `national`, three validators did not catch up |
| [U17](u17-unanswered-on-full-cores.md) | On full cores, a healthy validator can leave a request unanswered |
| [K20](k20-slow-results.md) | Results take more than 2 s while a third are silent or lie |

## Found in release 0.4.0, and in its fixes

The letters of these ids name the part that was being tested.

| Bug | What went wrong |
|---|---|
| [CL1](cl1-fork-crashes.md) | A forked Python process can crash or hang |
| [CL2](cl2-blocking-client-fork.md) | An unused `BlockingClient` hangs after a fork |
| [CL3](cl3-envelope-without-a-verdict.md) | Python signs envelopes that never get a verdict |
| [CL4](cl4-closed-client-spins.md) | Closing a Python client during a call makes the program spin |
| [CL5](cl5-lookup-through-slow-proxy.md) | `lookup` gets no answer through a proxy that is slow to connect |
| [CL6](cl6-second-side-skipped.md) | In an overload, a client can skip a valid second side until it expires |
| [CL7](cl7-hsm-after-fork.md) | A forked process cannot open a hardware module |
| [CL8](cl8-outbox-threads.md) | Java's `Outbox` takes a thread for each payment |
| [CL9](cl9-lists-of-a-cut-off-home.md) | While its home is cut off, a client's lists stand still, beyond `max_age` |
| [CL10](cl10-empty-state-home.md) | With `XDG_STATE_HOME` set but empty, reads can go back |
| [CL11](cl11-no-result-without-a-pass.md) | Where reads are closed, a client without a pass gets `Unknown` without a reason |
| [CL12](cl12-cosigning-is-unchecked.md) | Python's co-signers sign a group that settles by half |
| [CL13](cl13-again-signs-half-a-close-out.md) | `submit --again` signs half a close-out in a file that 0.4.0 began |
| [CL14](cl14-valid-pkcs11-uri-refused.md) | valid PKCS#11 URIs are refused |
| [CL15](cl15-two-slips-show-a-secret.md) | two slips still show a secret |
| [CL30](cl30-a-slow-lead-holds-an-envelope.md) | One slow lead holds a large envelope for 30 s |
| [CL31](cl31-a-hung-signer-stops-an-outbox.md) | One hung signer stops a Java `Outbox`'s payments under all other keys |
| [CL32](cl32-no-expiry-without-a-pass.md) | Where reads are closed, a client without a pass is not told why it gets no `Expired` |
| [CL33](cl33-an-inherited-signer-times-out.md) | After a fork, an inherited `Pkcs11Signer` only times out |
| [CL34](cl34-a-twin-motion-in-a-stall.md) | In a stall of over a minute, `govern` opens a twin motion |
| [CL35](cl35-verify-refuses-a-drafts-receipt.md) | `verify` refuses the first signer's true receipt of a co-signed draft |
| [CL36](cl36-http1-dials-without-a-bound.md) | Over HTTP/1.1 a client opens connections without a bound |
| [CL37](cl37-a-thread-for-each-blocking-callback.md) | Java's `Outbox` takes a thread for each callback that blocks |
| [CL50](cl50-keys-on-one-slow-signer.md) | a Java outbox floods one signer that holds many keys |
| [CL51](cl51-endless-fails.md) | a liar could feed `Client::fails` endless pages |
| [CL52](cl52-no-proxy-with-a-port.md) | `NO_PROXY=host:port` was not matched |
| [CL53](cl53-endless-funding.md) | a liar could feed `obligations --funding` endless pages |
| [CL54](cl54-true-obligations-buy-false-pages.md) | each true obligation bought a liar 16 more false pages in `Client::fails` |
| [CL55](cl55-a-twin-motion-beside-a-cut-off-home.md) | a governor whose home was cut off opened a twin motion |
| [CN1](cn1-what-remains-shown-as-settled.md) | A block showed what remained as settled |
| [CN2](cn2-amounts-without-decimals.md) | Amounts without their decimals, and a cancellation called settled |
| [CN3](cn3-green-beside-a-dead-validator.md) | A member's page stayed green beside a dead validator |
| [CN4](cn4-one-page-counted-as-all.md) | One page was counted as the whole list |
| [CN5](cn5-lookup-never-refreshed.md) | A lookup was never refreshed |
| [CN6](cn6-carries-on-without-a-quorum.md) | "The network carries on" without a quorum |
| [CN7](cn7-search-finds-too-much-or-nothing.md) | The search found too much, or nothing without a reason |
| [CN8](cn8-one-side-of-an-own-obligation.md) | One side of an obligation between a member's own accounts |
| [CN9](cn9-wrong-pass-in-silence.md) | A wrong pass got no message, or locked the tab |
| [CN10](cn10-raw-errors-in-lookups.md) | Lookups showed the parser's errors |
| [CN11](cn11-members-page-invents-a-need.md) | The member's page can invent a funding need while trades settle |
| [CN12](cn12-no-quorum-while-committing.md) | The console said "No quorum" while payments were certified |
| [CN30](cn30-need-from-a-later-trade.md) | A trade that matches during a reading feigns a need |
| [CN31](cn31-trades-in-every-reading.md) | Trades that match during every reading can feign a need |
| [CN32](cn32-net-marked-during-a-reading.md) | `--funding` feigns a need, and calls it exact |
| [CO2](co2-jump-after-a-restart.md) | after a start, a jump of the clock was believed at once |
| [CO3](co3-packing-stops.md) | one batch that did not compress stopped all packing |
| [CO4](co4-starter-costs-a-view.md) | a validator that started an epoch behind cost a view |
| [CO5](co5-standby-never-rescues.md) | a standby that had crossed an epoch's end stopped rescuing |
| [CO6](co6-slow-disks-leave-long-timers.md) | after a spell of slow disks, one failed view took 17 s |
| [CO7](co7-rivals-qc-handed-back.md) | validators of the chosen chain handed the rival's QC back |
| [CO8](co8-step-back-outlasts-itself.md) | after a false step back of all clocks, payments were refused for a minute |
| [CO9](co9-rivals-qc-without-its-blocks.md) | a validator that had only heard the rival's QC stopped the chosen chain |
| [CO10](co10-blocks-beyond-the-stored-qc.md) | restored copies dropped a payment that the survivor had committed |
| [CO11](co11-results-beyond-the-chain.md) | a copy with results beyond its chain made its validator exit at each start |
| [CO12](co12-forked-validators-sign.md) | a forked validator signed again after a restart |
| [CO20](co20-runbook-discards-the-chosen-chain.md) | the runbook for a second chain could discard the chosen chain |
| [CO21](co21-follower-writes-nothing.md) | a node that signed nothing did not write its chain |
| [CO22](co22-no-backup-of-an-observer.md) | no copy of a running observer passed `audit --backup` |
| [CO30](co30-replayed-qc-of-a-given-up-chain.md) | a liar can stop the chosen chain with a QC of the one that was given up |
| [CO31](co31-a-withheld-child-delays-results.md) | A liar that withholds its block delays the results of the block before it |
| [CO32](co32-a-sudden-leader-lacks-acknowledgements.md) | A leader whose turn comes suddenly lacks acknowledgements |
| [EX1](ex1-failover-behind-a-pooler.md) | after a failover behind a pooler, the export's balances are wrong for good |
| [EX2](ex2-dividend-with-a-clearing-house.md) | With a clearing house, `entitlements` takes quadratic time |
| [EX3](ex3-statement-left-in-the-pool.md) | SIGTERM can leave a prepared statement in a pooler's session |
| [EX4](ex4-standby-down.md) | With two hosts, the export stands still while the standby is down |
| [EX5](ex5-hung-first-server.md) | The export never leaves a first host that hangs |
| [EX6](ex6-publication.md) | A publication of all tables stops the export |
| [EX7](ex7-passing-refusals.md) | Three refusals of the database that pass end the export |
| [EX8](ex8-pause.md) | PgBouncer's `PAUSE` deadlocks with the export, as does a pool of one connection |
| [EX9](ex9-held-funds.md) | `obligations.reason` overlooks funds that are on hold |
| [EX10](ex10-reference-after-a-snapshot.md) | An export that began from a snapshot lacks the references of earlier instructions |
| [EX11](ex11-not-as-libpq.md) | The export passes over some of libpq's options and variables, and so can connect in the clear, or elsewhere |
| [EX12](ex12-frozen-in-a-copy.md) | An exporter that freezes in a `COPY` locks out the next |
| [EX13](ex13-attempts-left-out.md) | A member's export omits some failed attempts |
| [EX14](ex14-readers-after-the-migration.md) | The migration of an export takes `statement_page` from its readers |
| [EX16](ex16-frozen-with-the-users-memory.md) | A frozen exporter holds up every command of its user |
| [EX17](ex17-quadratic-fold.md) | Folding a member's part can take quadratic time |
| [EX18](ex18-leads-of-the-export-and-the-console.md) | The other leads of the export and the console |
| [EX30](ex30-migration-deadlocks-with-readers.md) | A migration deadlocks with plain readers |
| [EX31](ex31-prefer-in-the-clear.md) | With `sslmode=prefer`, a list of revocations turns TLS off |
| [EX32](ex32-frozen-in-a-fold.md) | Behind a pool, an exporter that froze in its folds is not ended |
| [EX33](ex33-failover-loses-the-migration.md) | A failover that loses the migration or the opening ends the exporter |
| [EX34](ex34-rival-that-cannot-write.md) | A second exporter that cannot write stops a sound one |
| [EX35](ex35-once-never-ends.md) | `--once` beside a running exporter does not end over a slow line |
| [EX36](ex36-password-file-passed-over.md) | A password file that serves `psql` is passed over |
| [EX37](ex37-three-needless-refusals.md) | Three needless refusals at the start |
| [EX38](ex38-self-signed-certificate.md) | The export refuses certificates that `psql` takes |
| [EX50](ex50-migration-never-gets-its-locks.md) | short readers can starve the export's migration |
| [EX51](ex51-hung-server-behind-a-pooler.md) | the export did not notice a server that hung behind a pooler |
| [EX52](ex52-any-named-authority-is-trusted.md) | the export trusts named authorities that `psql` refuses |
| [FE1](fe1-small-mtu.md) | On a path whose packets are too small, a validator sticks and says `no quorum` |
| [FE2](fe2-expiring-certificate.md) | Health stays good when the API's certificate has expired, and a reload takes such a one |
| [FE3](fe3-ipv6-only.md) | The configs of a ceremony with IPv6 addresses alone do not start |
| [FI1](fi1-a-request-lifted-a-stop.md) | A request to cancel lifted the member's stop |
| [FI2](fi2-an-old-request-cancelled-a-mended-instruction.md) | `--again` cancelled an instruction by a request that was older |
| [FI3](fi3-a-correction-that-sorted-first.md) | A correction whose file sorted first became a second trade |
| [FI4](fi4-a-repeat-was-called-rejected.md) | A repeated instruction was advised as rejected while it was matched |
| [FI5](fi5-no-answer-for-a-wrong-account.md) | An instruction with another member's account got no answer |
| [FI6](fi6-a-paid-delivery-was-called-free.md) | A statement called a paid delivery free |
| [FI7](fi7-funding-left-out-its-last-day.md) | `--funding --until DATE` left out most of that day |
| [FI8](fi8-advices-skip-a-gap.md) | after the export is begun anew from a snapshot, confirmations are skipped in silence |
| [FI9](fi9-again-doubled-a-resent-trade.md) | `--again` instructed a trade twice if its resend had failed too |
| [FI10](fi10-a-second-request-was-dropped.md) | A second request to cancel was never sent |
| [FI11](fi11-sign-said-nothing-was-signed.md) | `sign` exited with 1 for a draft that had settled |
| [FI12](fi12-a-liar-scaled-a-part.md) | One liar scaled the part that `settle` signed |
| [FI13](fi13-a-folder-exited-as-expired.md) | A folder exited with 5 although most of its instructions were taken |
| [FI14](fi14-a-waiver-stayed-pending.md) | `now` stayed `pending` for a waiver that had taken effect |
| [FI15](fi15-a-row-ignored-its-asset.md) | A `settle` row's asset was not compared with its obligation's |
| [FI16](fi16-a-removed-message-was-sent.md) | A message that was removed after exit 1 was sent all the same |
| [FI17](fi17-funding-invented-a-need.md) | `--funding` invented a need while trades settled |
| [FI18](fi18-ctrl-c-was-lost.md) | A folder was signed and sent after Ctrl-C |
| [FI19 = EX15](fi19-claims-from-a-part.md) | a member's own export loses, shrinks or invents claims on a dividend |
| [FI20](fi20-trades-of-a-snapshot.md) | trades that were matched in an export's snapshot get no status, and no answer to a cancellation |
| [FI21](fi21-again-swept-what-came-later.md) | `--again` repeated a sweep that a `settle` had overtaken |
| [FI22](fi22-a-link-through-an-unreadable-correction.md) | A link through an unreadable correction made a second trade |
| [FI23](fi23-again-sent-an-abandoned-version.md) | `--again` sent a version that its member had abandoned |
| [FI24](fi24-tolerance-went-by-the-original.md) | `--tolerance` went by the refused original |
| [FI25](fi25-a-request-under-an-old-name.md) | A request under an old name was neither sent nor answered |
| [FI26](fi26-a-restored-folder-cancelled-again.md) | A restored folder sent a withdrawn request again |
| [FI27](fi27-a-correction-beside-a-settled-trade.md) | A correction went beside a trade that had settled |
| [FI28](fi28-a-lost-journal-rejected-a-matched-trade.md) | After a lost journal a matched trade was advised as rejected |
| [FI29](fi29-again-rejected-an-accepted-txid.md) | `--again` answered an accepted `TxId` with a rejection |
| [FI30](fi30-a-file-lifted-its-own-stop.md) | A file lifted its own stop |
| [FI31](fi31-advices-need-the-network.md) | `iso advices` needs the network |
| [FI32](fi32-an-old-run-counted-as-several.md) | A large run of 0.4.0 counted as several |
| [FI33](fi33-a-dividend-with-and-without-a-name.md) | A dividend could be paid both with and without a name |
| [FI34](fi34-a-correction-outlives-a-denied-request.md) | A correction stays live if its original settles after all |
| [FI35](fi35-a-link-to-a-file-without-a-txid.md) | A link only to a file whose `TxId` cannot be read makes a second trade |
| [FI36](fi36-a-dividend-from-another-machine.md) | A dividend without a name overlooks one from another user or machine |
| [FI37](fi37-not-sent-after-a-lost-journal.md) | After a lost journal, an instruction beside its sese.020 is answered "not sent" |
| [FI38](fi38-a-rest-without-parc.md) | With `--from-opening`, the last part of a trade is confirmed without `PARC` |
| [FI40](fi40-same-paid-claims-again.md) | `entitlements --same` paid a named dividend's claims again |
| [FI41](fi41-again-rejects-an-accepted-request.md) | `--again` can answer an accepted request to cancel with `Rjctd`, if its refused first version is still in the folder |
| [FI42](fi42-correction-after-a-part.md) | A correction of a trade that was cancelled after settling in part is sent in full |
| [FI50](fi50-a-duplicate-was-taken-for-unsent.md) | After a lost journal and a usual run, a correction became a second trade |
| [FI51](fi51-old-links-were-forgotten.md) | Links that 0.4.0 took were forgotten with their files |
| [FI52](fi52-twins-on-two-accounts.md) | Identical trades on two accounts were cancelled crosswise |
| [FI53](fi53-correction-after-a-stop.md) | The correction of a stopped and cancelled trade was refused for good |
| [FI54](fi54-one-validator-hid-a-match.md) | One validator could hide a matched trade from a new journal |
| [FI55](fi55-again-sent-a-linked-row-alone.md) | `--again` sent alone a row that had been linked to its group |
| [FI56](fi56-only-one-claim-was-looked-for.md) | A dividend was looked for by its first claim alone |
| [FI57](fi57-a-moved-file-was-its-own-copy.md) | A moved file was refused as its own copy |
| [FI58](fi58-a-kill-ended-the-search.md) | A kill ended a new journal's search for good |
| [FI59](fi59-link-with-a-position.md) | a correction through a refused link with a position becomes a second trade |
| [FI60](fi60-archived-before-a-lost-journal.md) | after a lost journal, a correction goes beside an original whose file has gone |
| [FI61](fi61-longer-version-of-an-old-file.md) | the whole version of a cut file that 0.4.0 paid is paid in full |
| [FI70](fi70-twins-after-a-lost-journal.md) | after a lost journal, identical trades are not compared |
| [FI71](fi71-first-run-fails-otherwise.md) | a new journal whose first run fails sends a correction beside its original |
| [FI72](fi72-new-twin-after-a-lost-journal.md) | after a lost journal, a new identical trade takes the old one's number |
| [FI73](fi73-cancelled-by-hand.md) | the correction of a side that was cancelled by hand is refused |
| [FI74](fi74-a-stop-overtakes-a-waiver.md) | A waiver lifts a stop that overtakes it |
| [FI81](fi81-txid-with-another-trade-date.md) | After a lost journal, a `TxId` is accepted again with another trade date |
| [FI82](fi82-withdrawn-request-sent-again.md) | An old journal sends a withdrawn request again, and ends a wanted trade |
| [FI83](fi83-instruction-from-elsewhere.md) | One instruction from elsewhere gets unrelated files rejected |
| [FI84](fi84-open-trades-with-pruned-notices.md) | With pruned notices, an old journal ends or doubles an open trade |
| [FI85](fi85-pruning-overtakes-a-survey.md) | A folder's run fails if pruning overtakes its survey |
| [FI87](fi87-both-members-in-one-folder.md) | After a lost journal, the two sides in one folder never match |
| [FI88](fi88-sent-days-ahead.md) | After a lost journal, a trade that was sent days ahead is doubled |
| [FI89](fi89-remedies-refused-after-pruning.md) | With pruned notices, remedies are refused although the journal is whole |
| [FI90](fi90-neighbouring-journals-read-whole.md) | A new bulk file reads all of the journals of instructions beside it |
| [FI91](fi91-settled-twin-sent-into-a-gap.md) | After a lost journal and pruning, a settled trade is instructed again |
| [FI92](fi92-another-amount-called-a-repeat.md) | After a lost journal, another amount passes for a repeat |
| [FI93](fi93-a-home-that-has-gone.md) | A client takes a validator that has left for its home |
| [FI94](fi94-copy-that-ends-in-an-envelope.md) | A journal's copy that ends in a pruned envelope stops its folder |
| [FI95](fi95-rejected-file-sent-as-new.md) | After a lost journal, a rejected file is sent as new |
| [FI96](fi96-request-without-a-trace.md) | An old journal repeats a withdrawn request that had changed nothing |
| [FI97](fi97-sent-file-advised-as-unsent.md) | An old journal advises a live trade as rejected |
| [FI98](fi98-old-journal-leaves-refusals-unanswered.md) | An old journal leaves its refusals unanswered |
| [A test](gap-closed-by-queued-frames.md) | A test of gaps failed by chance, because its validator had no gap |
| [LE1](le1-price-forgotten.md) | a restarted settler forgot the price, and paid a gain before its loss |
| [LE2](le2-ring-beside-an-older-fail.md) | a ring never settled beside an older fail that was owed onward |
| [LE3](le3-later-days-served-first.md) | with more than one envelope of fails, scarce cash went to trades at random |
| [LE4](le4-two-settlers-pay-twice.md) | two settlers each paid the same part of a gain |
| [LE5](le5-failed-sale-frees-a-gain.md) | a sale that failed freed a gain, and kept a funded loss from being collected |
| [LE6](le6-member-spends-the-settlers-work.md) | one member could use up the settler's daily work |
| [LE7](le7-one-replaced-key.md) | a settler with one replaced key settled for nobody |
| [LE8](le8-close-out-by-half.md) | a close-out of an open net pays the compensation and leaves the net |
| [LE9](le9-stuck-behind-pruning.md) | while a validator was down, a settler whose next block was pruned settled nothing more |
| [LE10](le10-rivals-serve-later-days-first.md) | with two settlers, scarce cash went to later and smaller trades first |
| [LE11](le11-plans-while-behind.md) | a settler that was behind paid a gain long after the loss had fallen due |
| [LE12](le12-loss-of-an-incomplete-date.md) | a due loss held nothing back until all of its date had fallen due |
| [LE13](le13-replaced-key-where-reads-are-closed.md) | where reads are closed, a settler whose first key was replaced settled for nobody |
| [LE14](le14-one-ring-voids-another.md) | a ring that the ledger refused voided another again and again |
| [LE15](le15-over-950-tied-nets.md) | a loss without parts never settles beside over 950 gains |
| [LE16](le16-ring-with-a-tied-net.md) | a ring with a tied net did not settle beside many fails |
| [LE17](le17-proceeds-go-to-a-later-trade.md) | a sale's proceeds went to a later, smaller purchase |
| [LE18](le18-anothers-fail-costs-a-rank.md) | another's fail cost a trade its rank |
| [LE19](le19-proceeds-beside-a-fail.md) | beside an older fail, a sale's proceeds went to a later purchase again |
| [LE20](le20-many-sales-use-up-the-wakings.md) | many sales use up the settler's wakings |
| [LE21](le21-proceeds-in-another-envelope.md) | proceeds in another envelope go to a later trade |
| [LE30](le30-loss-without-a-price.md) | a member collected a gain, and failed a loss that had no price |
| [LE31](le31-loss-in-another-currency.md) | a member collected a gain, and failed a loss in another currency |
| [LE32](le32-gain-that-looks-like-a-trade.md) | without a price, a gain can pass for an ordinary trade |
| [LE33](le33-falsified-price.md) | half of a security's counterparties can make a loss look fair |
| [LE34](le34-a-command-stopped-honest-trades.md) | `waive --stop` gave up a net's honest trades without asking |
| [LE35](le35-pairs-use-up-the-work.md) | a few members together could use up the settler's daily work |
| [LI1](li1-one-liar-forks.md) | One liar of four forked the chain |
| [LI2](li2-snapshot-erases-a-block.md) | a liar's true snapshot made every honest validator lose a block |
| [LI3](li3-false-round-trips.md) | a liar's false round trips left waits of 30 s after a healing |
| [LI4](li4-idle-observers-raise-f.md) | beside idle observers, one liar stopped all payments |
| [LI5](li5-forged-copies-stop-followers.md) | forged copies made blocks that followers could not get past |
| [LI6](li6-unpaid-work-wraps.md) | a liar lowered its own count of unpaid work |
| [LI7](li7-no-state-below-stranded-blocks.md) | stranded blocks are not served once no state below them is left |
| [LI8](li8-interleaved-stranded-blocks.md) | validators that hold a gap between them cannot fill it |
| [LI9](li9-glitch-made-to-last.md) | one faulty validator made a glitch of the clocks last |
| [LI10](li10-observers-hold-a-download.md) | two lying observers kept a validator from catching up |
| [LI11](li11-uncommitted-blocks-fill-memory.md) | while one honest validator was down, a liar filled the others' memory |
| [LI12](li12-snapshots-in-turn.md) | one liar's snapshots, given in turn, left heights that no honest validator served |
| [LI13](li13-unserved-offer.md) | an offer that was never served deleted a snapshot that stranded blocks needed |
| [LI20](li20-patience-earned-in-isolation.md) | One liar stretched a snapshot's patience, and nothing was certified for minutes |
| [OP1](op1-going-back.md) | after going back to 0.3.0, the validators that stopped first never rejoined |
| [OP2](op2-alert-counts-observers.md) | `TallyrunNoValidatorToSpare` counts observers as validators |
| [OP3](op3-backup-of-the-upgrade.md) | copies of 0.3.0's folders were not in doubt, and dropped a certified payment |
| [OP5](op5-reload-with-a-newcomer.md) | Once a newcomer is in `peers.addresses`, SIGHUP reloads nothing |
| [OP6](op6-proofs-moved-away.md) | The runbook for a second chain leaves a packaged validator unable to start |
| [OP7](op7-backup-while-behind.md) | a backup that was taken while catching up started no network |
| [OP8](op8-epoch-since-the-backups.md) | backups from before an epoch's end started no network |
| [OP10](op10-status-counts-a-seat-twice.md) | `status` counts a URL that is listed twice as two validators |
| [OP11](op11-fetched-blocks-hide-an-image.md) | blocks fetched under a slow clock hid an old image |
| [OP12](op12-slow-boot-stops-payments.md) | slow clocks at a boot stopped all payments for minutes |
| [OP13](op13-init-beside-an-older-peer.md) | `init` succeeded beside a running peer of 0.3.0 |
| [OP14](op14-glitch-leaves-a-doubt.md) | a glitch left waiting validators in doubt for good |
| [OP20](op20-seats-that-have-left.md) | A validator that had left counted as down for ever |
| [OP21](op21-doubt-outlives-the-way-back.md) | A doubt from a first upgrade stopped the second |
| [OP22](op22-offset-in-a-glitch.md) | `set-clock` during a glitch of the clocks stopped payments afterwards |
| [OP23](op23-correction-of-all-clocks.md) | A true correction of all clocks stops payments for as long as it is large |
| [OP24](op24-pruned-by-seats-that-are-gone.md) | Seats that were gone counted as having pruned a notice |
| [OP25](op25-seats-that-are-gone-are-asked.md) | Seats that were gone were still asked, and waited for |
| [OP26](op26-names-by-seats-that-are-gone.md) | Seats that were gone, and URLs listed twice, decided which party a name means |
| [OP30](op30-restart-in-a-glitch.md) | A restart during a glitch of the clocks brought OP22 back |
| [OP31](op31-first-row-decides-the-offset.md) | The runbook's `AHEAD=` believed whichever validator was listed first |
| [OP32](op32-audit-passes-a-foreign-backup.md) | `audit --backup` passed a folder that the validator refuses |
| [OP33](op33-going-back-in-a-glitch.md) | Going back to 0.4.0 while an offset waited made block time follow a false jump |
| [OP34](op34-no-way-on-without-a-median.md) | The clock's runbook had no way on when too few figures came |
| [OP35](op35-forked-folder-never-copied.md) | The runbook never backed up a folder that had seen a second chain |
| [PR1](pr1-lost-checkpoint.md) | one skipped checkpoint made an epoch's earlier results unprovable |
| [RE1](re1-latest.md) | After a restart, `/v1/latest` lacks the latest transactions |
| [RE2](re2-read-in-a-stall.md) | With `execute_on = "commit"`, reads can fail during a stall |
| [RE4](re4-stream-in-a-stall.md) | A stall of 30 s closes streams of blocks |
| [RE5](re5-a-late-list-scaled-a-part.md) | A late list of assets scaled the part that `settle` signed |
| [RE6](re6-follow-into-closed-pipe.md) | `notices --follow` does not end when its reader has gone |
| [RE7](re7-committed-for-ever.md) | After a snapshot, a validator can say `committed` for ever to a client that keeps asking |
| [RE8](re8-lookups-starve.md) | Lookups of envelopes that never left starve those of settled ones |
| [RE9](re9-forbidden-for-good.md) | Where reads are closed, a validator that is just behind refuses a new key for good |
| [RE10](re10-notices-never-arrive.md) | A follower of notices that is behind gets none, if its timeout is under 5 s |
| [RE11](re11-uploads-count-as-silence.md) | On a slow uplink a client takes its own upload for silence, and large envelopes expire |
| [RE12](re12-verify-takes-false-signatures.md) | `verify` passes a receipt with a false signature, or with a second, false `outcomes` |
| [RE13](re13-status-unknown.md) | Under retention, `submit --status` can say `unknown` of what it could know |
| [RE14](re14-chosen-chain-never-goes-on.md) | after the runbook for a second chain, the chosen chain never went on |
| [RE15](re15-restart-in-a-long-stall.md) | one restart during a long stall made the network wait for an operator |
| [RE16](re16-rejected-chain-goes-on.md) | a forked validator joined the other chain, so choosing its chain went on with the rejected one |
| [RE17](re17-read-from-before-the-start.md) | in a stall, a restarted validator answered from before its start |
| [RE20](re20-pruned-ending.md) | An end that all have pruned is answered as not yet known |
| [RE21](re21-refused-for-good-and-served.md) | A height in a gap is refused for good, and then served |
| [RE27](re27-a-lost-request-and-a-passing-refusal.md) | A call ended early, with neither a result nor a reason |
| [W13](w13-expiry-between-epochs.md) | Proofs of expiry waited while epochs ended in quick succession |
| [RE22](re22-healthy-after-a-pause.md) | After a pause, a validator is healthy for a moment while far behind |
| [RE23](re23-late-beside-many-expired.md) | A client's line stood still while its front kept expiring |
| [S1](s1-one-liar-frees-a-gain.md) | one validator's false list made the settler pay a gain before its loss |
| [S4](s4-a-lie-is-never-corrected.md) | one false list kept a funded trade from settling |
| [S5](s5-java-retry-of-a-book.md) | Java's `Outbox` refuses the retry of a booking whose date has microseconds |
| [S6](s6-statement-omits-a-ticker.md) | Statements that are marked complete lack a security whose symbol is a currency's code |
| [S9](s9-reasons-differ.md) | The reason for a fail differs between a member's export and the whole, and overlooks holds |
| [SR1 and SR4](sr1-unread-groups.md) | a group whose reports were not read stood still, with all that it held |
| [SR2](sr2-follower-on-a-slow-line.md) | On a slow connection a follower never gets past large blocks |
| [SR3](sr3-new-payments-wait-behind-expired-ones.md) | After an outage, a client's new payments wait behind its expired ones |
| [SR5](sr5-forged-group-stalls-submissions.md) | One forged group stops a validator's submissions for seconds |
| [SR6](sr6-settles-count-as-light.md) | In an overload of `settle`s, a light party is refused first |
| [SR7](sr7-three-times-the-share-of-memory.md) | A stranger can hold three times its share of memory |
| [SR8](sr8-one-address-takes-all-connections.md) | Under a limit of 1,024 open files, one address can take all connections |
| [SR9](sr9-group-reset-uncounted.md) | With little memory, a reading client's group is reset, and nothing counts that |
| [SR20](sr20-streams-of-the-departed.md) | Clients that have gone keep their connections, and shut the API until a restart |
| [SR21](sr21-old-cross-signature.md) | An expired cross-signature fails health and blocks renewals, although clients connect |
| [SR22](sr22-removal-through-a-cut-off-home.md) | `govern` cannot remove a validator while the one that it asks first is cut off |
| [SR23](sr23-f-still-falls-in-silence.md) | f still falls without `--allow-lower-f` |
| [ST1](st1-bad-sector.md) | One bad sector stops pruning and mending |
| [ST2](st2-older-segment.md) | A flipped bit before the last segment can stop a validator |
| [ST3](st3-expiry-after-absence.md) | Under retention, a rolling restart can leave an envelope without a verdict |
| [ST4](st4-second-state.md) | A new disk under retention needs twice the memory |
| [ST5](st5-epochs-outrun-a-download.md) | A snapshot is thrown away if an epoch ends while it is fetched |
| [ST6](st6-damaged-delta-is-offered.md) | A damaged delta is offered again and again, until its holder restarts |
| [ST7](st7-damaged-block-not-yet-executed.md) | A damaged block that is yet to be executed is not fetched again |
| [ST20](st20-spared-results-not-mended.md) | Recent results that are damaged after their blocks were pruned are not mended until a restart |
| [ST21](st21-bad-sector-stops-a-start.md) | An unreadable sector outside the last segment stops every start |
| [ST22](st22-full-disk-loses-verdicts.md) | After its disk was full, a validator gives no verdicts for the time before |
| [ST23](st23-health-fails-through-a-long-fill.md) | One failed write fails health for the whole of a long filling |
| [ST24](st24-old-gap-holds-up-a-new-one.md) | While an old gap is being filled, a newer one gets nothing |
| [ST25](st25-pruning-fails-health.md) | Plain pruning makes sound validators fail their health |
| [ST30](st30-no-way-back-to-a-certified-state.md) | A damaged snapshot is not replaced in a stall that is far beyond the last certificate |
| [ST40](st40-backup-without-a-state.md) | `audit --backup` passed a copy from which no state could be made |
| [ST41](st41-restart-deletes-a-spare.md) | a restart could delete the spare snapshot below a damaged height |
| [ST42](st42-no-fallback-from-a-damaged-snapshot.md) | lost results were never computed again if the snapshot below them was damaged |
| [ST50](st50-outage-ages-the-results.md) | After a long outage, retention dropped the results that expiries need |
| [SU1](su1-image-with-its-boot.md) | machines that were reverted without a boot were not in doubt |
| [SU2 = OP4](su2-init-beside-a-peer-in-doubt.md) | `init` took the silence of peers in doubt for a new network |
| [SU3](su3-doubt-ends-on-a-full-disk.md) | a doubt that ended on a full disk came back at the next start |
| [SU4](su4-results-were-renewed-at-every-run.md) | After an epoch's end a folder renewed all its results at every run |
| [SU5](su5-different-ones-of-identical-trades.md) | Two members cancelled different ones of identical trades, and both settled |
| [SU6](su6-a-request-with-other-details.md) | A sese.020 cancelled a trade that its details contradicted |
| [SU7](su7-two-dividends-one-claim.md) | two dividends of one rate and record time pay one claim |
| [SU8](su8-advice-blames-who-delivered.md) | An advice can blame the counterparty for a trade that has just settled |
| [SU9](su9-date-with-an-offset.md) | A settlement time with an offset is advised as the day before |
| [SU10](su10-ring-among-many-fails.md) | a ring did not settle beside many fails in its security |
| [SU11](su11-dismissal-has-no-culprit.md) | a member that took back its appointment voided sets, and was never kept out |
| [SU12](su12-waits-for-a-dead-rival.md) | after races with a rival, a settler left a funded trade for a minute |
| [SU13](su13-secrets-in-messages.md) | passwords, a PIN and a secret key are printed |
| [SU14](su14-disk-beyond-the-quota.md) | Nets take up to 2.8 times their work on disk, not twice |
| [U2](u2-second-chain-goes-on.md) | a validator with evidence of another chain went on answering, forgot it, or did not say so |
| [U3](u3-glitch-moves-block-time.md) | a glitch of six seconds moved block time by nine minutes |
| [U4](u4-half-a-linked-group.md) | the SDKs sign a linked group that settles by half |
| [U5](u5-a-cut-between-rows.md) | A bulk file that is cut between two rows passes for whole |
| [U6](u6-again-sent-a-message-beside-its-correction.md) | `--again` sent a rejected message beside its correction |
| [U7](u7-a-copied-file-pays-again.md) | A copied or renamed bulk file pays again |
| [U8](u8-expiry-after-pruning.md) | once f+1 validators have pruned an envelope's time, its expiry cannot be proven |
| [U9](u9-gains-that-no-settler-sees.md) | a member can collect a gain, and fail a loss that falls due later |
| [W4](w4-a-page-counted-as-a-total.md) | `obligations --due` printed 0 while 500 were failing |
| [U10](u10-a-stop-waives-honest-trades.md) | a program's stop of a thief's booking also waives the net's honest trades |
| [U13](u13-refused-and-ordered.md) | After a restart, or once it has its vote back, a validator can order an envelope that it has refused |
| [U14](u14-f-falls-in-silence.md) | Two removals in a row lower f without `--allow-lower-f` |
| [U18](u18-liars-share-the-budget-for-history.md) | beside liars that ask for history, a validator may never catch up with a very busy chain |
| [U19](u19-pool-of-one.md) | the export stood still behind a pool of one connection |
| [U20](u20-blocks-of-failed-views.md) | memory and disk grow with each failed view, until the next commit |
| [U21](u21-folder-outgrows-its-budget.md) | at a very high rate, a data folder outgrows a small retention budget |
| [U25](u25-three-hundred-on-two-cores.md) | Among 300 validators, one that is short of processor time loses its links |
| [U24](u24-restart-beside-a-mute-leader.md) | a restart beside a mute leader can take over 5 s if an epoch ends |
| [X2](x2-several-days-limits-at-once.md) | Several days' limits of a mandate can fall due on one date |
| [LI21](li21-present-height-in-a-stall.md) | In a stall, the present height was below a certified one |
| [LI22](li22-dripped-gap.md) | One liar dripped a gap, and a validator said `unknown` of a payment that it had certified |
| [LI23](li23-history-in-pieces.md) | One liar cut a validator's history into 1,024 pieces |
| [LE36](le36-sign-stops-a-whole-net.md) | `sign` stopped a net of several trades unasked |
| [CL56](cl56-worker-dead-after-one-failure.md) | A forked worker's signer never recovered from one failure |
| [CL57](cl57-forks-repeat-a-refused-pin.md) | Each forked worker tried a refused PIN again |
| [CL58](cl58-stray-pwd.md) | A stray argument with `pwd=` was repeated in an error |
| [CN33](cn33-bookings-that-cancel-out.md) | `--funding` called a need exact although bookings had cancelled out meanwhile |
| [FI110](fi110-search-for-sent-claims.md) | The search for claims that were sent took quadratic time |
| [FI111](fi111-txid-of-a-settled-trade.md) | A new folder could not reuse the `TxId` of a settled trade |
| [FI112](fi112-note-opens-a-gap.md) | A folder's note had a settled trade instructed again |
| [FI113](fi113-mended-date-doubles-a-trade.md) | A correction doubled a trade that had been mended to an earlier date |
| [FI114](fi114-old-note-rejects-a-settled-trade.md) | An old note had a settled trade advised as rejected |
| [FI115](fi115-mended-date-that-lies-ahead.md) | An old journal trusts a settlement date that has been mended since |
| [FI116](fi116-one-validator-hid-a-part.md) | One validator hid a part from a confirmation |
| [FI130](fi130-three-ways-round-a-files-series.md) | Three ways to pay a bulk file twice in spite of its series |
| [W2](w2-refused-correction.md) | A refused correction let its original go |
| [W6](w6-ids-from-a-spreadsheet.md) | Ids that a spreadsheet had spoilt were signed |
| [F10](f10-modules-share-a-count.md) | Tests of folders ran out of members if one process ran two of their modules |
| [F11](f11-a-child-kept-the-lock.md) | A test's child process kept another test's data folder locked |
| [F13](f13-two-races-in-tests.md) | Two tests depended on who won a race: a replay against a snapshot, and a raise against the declarations |
| [RE25](re25-locked-out-after-an-outage.md) | After an outage, a client that paid steadily never got through again |
| [CL59](cl59-follower-goes-back.md) | Python's follower went back to its last transaction, and died if that was pruned |
| [CL60](cl60-amounts-from-another.md) | From the 17th page on, another validator than the home gave the amounts |
| [CL61](cl61-one-balancer-in-all-lines.md) | One balancer's URL in every line no longer failed over |
| [CL62](cl62-slow-executor-never-counts.md) | A validator that executes slowly never counted for the present height |
| [CL63](cl63-slow-refusal-of-a-pin.md) | A forked worker repeated a PIN whose refusal came after its time limit |
| [CL80](cl80-present-height-of-an-ended-committee.md) | The present height counted a quorum of a committee whose epoch had ended |
| [LI30](li30-shard-of-any-length.md) | A record of 14 bytes made its receiver allocate 256 KiB |
| [LI31](li31-manifest-grows-when-decoded.md) | A false manifest took twelve times its bytes once it was decoded |
| [LI32](li32-patience-reset-by-an-offer.md) | A liar that offered now and then kept a slow download of a snapshot from ever ending |
| [LI24](li24-dripped-recent-results.md) | A liar that alone holds recent results can keep the filling of gaps to itself |
| [LI25](li25-sole-holder-with-many-holes.md) | History with over 16 holes, which only one peer holds, is filled in by the hour |
| [RE26](re26-lead-that-is-cut-off-after-a-power-cut.md) | After a power cut, a call whose lead is cut off can take just over 5 s |
| [RE28](re28-an-old-envelope-waits-for-its-round.md) | After an outage, an old envelope could wait 8 s behind younger ones |
| [CL81](cl81-restricted-issuers.md) | A restricted issuer could not list the parties, nor redeem with its own key first |
| [O42](o42-timed-call-of-a-stopped-member.md) | The check from outside timed calls that a quota rightly refused |
| [O43](o43-a-plant-without-a-request.md) | One of the check's planted faults could change nothing |
| [W1](w1-dividend-to-the-wrong-side.md) | A dividend went to the wrong side of a trade |
| [W5](w5-balances-of-a-time-not-reached.md) | `balances_at` answered for a time that the export had not reached |
| [W10](w10-a-name-of-digits.md) | A party named by digits was taken for another |
| [O44](o44-a-clock-hides-a-start.md) | The check from outside blames a starting validator whose clock is wrong |
| [O45](o45-the-check-sends-nothing.md) | Among 100 validators, the check from outside sent nothing for 5 s and blamed the network |
| [O46](o46-a-new-client-meets-a-fault.md) | The check from outside timed clients that could not yet confirm the epoch |
| [O47](o47-a-true-refusal-of-a-stopped-payer.md) | The check from outside blamed a client for a true refusal of a payer that had just been stopped |
| [W7 to W9](w7-console-says-what-is-not-so.md) | The console said what was not so |
| [W11](w11-an-envelope-left-with-liars.md) | Beside sitters, an envelope was left with liars until it expired |
| [W12](w12-a-slewed-clock-slows-links.md) | A clock that was being slewed slowed its validator's links |
| [W14 to W16](w14-operators-are-misled.md) | A container did not return after a boot, `/metrics` had the wrong format, and errors of the disk named the wrong remedy |
