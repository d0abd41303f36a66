# The journal

The [documents](../README.md#read-on) say how Tallyrun works. The journal says why. Each page takes one decision, and
gives the problem, the options with their numbers, what failed, and our wrong guesses. A page is not rewritten when the
code moves on. It says at its top if what it describes is gone, and what took its place. The code of the options that
lost is under [`experiments/`](../experiments).

## Ten to begin with

Read in this order, they lead from the design to what went wrong with it.

| | Page | What it teaches |
|---|---|---|
| 1 | [The ordering core](ordering-core.md) | Count message delays before writing code. A model gave textbook HotStuff 3.2 s, where the limit is 2. |
| 2 | [Executing ahead](executing-ahead.md) | One round of signatures can both commit a block and certify its result. |
| 3 | [The executor](executor.md) | With one hot account, textbook Block-STM is slower than a serial loop. A debit that reads nothing fixes that. |
| 4 | [The links](links.md) | With one packet in a thousand lost and a third of the validators dead, TCP made members wait 12.5 s. |
| 5 | [Liveness](liveness.md) | **A failure.** We added one heuristic for each scripted liar, and liars who had read the code used two of them to halt the network for ten minutes. |
| 6 | [The simulator](simulator.md) | A test that waits for a fork finds little. One that audits every honest signature finds the broken rule at once. |
| 7 | [A second chain](bugs/c1-second-chain.md) | **A failure.** A proven protocol forked although nobody lied, because an old disk counted its quorum in an old epoch. |
| 8 | [Running once](once.md) | A client's journal cannot keep a payment from being made twice, since journals are lost and copied. The ledger has to count. |
| 9 | [Checks that can fail](checks-that-can-fail.md) | **A failure.** CI's small runs passed with nothing certified. |
| 10 | [The baseline](baseline.md) | **A failure.** A hundred commits, several of them for speed, had made the full load slower, and nobody had compared. |

All other decisions follow, by subject. [The bugs](bugs/README.md) have an index of their own, and [the last sections](#how-to-read-a-page) explain the notation.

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
| [Deputies](deputies.md) | A leader that is away is replaced within its own view, and the rules of absence go. |
| [A measured Δ](measured-delay.md) | The timers follow the round trip to a quorum, and have no memory for liars to fill. |
| [What outlasts its cause](timers.md) | Each timer, pause, debt and estimate, with the longest that it can last after a fault. |
| [Fetching blocks](fetching-blocks.md) | One type, one walk by hash and a sliding window. What is left is a pairing for each block, and two round trips for each epoch. |
| [Surveys in the core](core-surveys.md) | A poll looks only at the peers and lanes that have changed. |
| [What each rule of liveness is worth](rules-of-liveness.md) | Each has a transcript that fails without it. Late starters, extra turns, clocks, dead leaders in a row, and why a recovery can still take over 5 s. |
| [Overlapping views](overlapping-views.md) | Views still follow each other. Slots by the clock beat slow leaders, draw against withholders, and lose against sitters. |
| [Terms](terms.md) | The leader changes in every view, although one that stays for 100 s would cost slow liars more. |
| [The roster](roster.md) | Five seats take turns, a majority evicts the slow, and a lease bounds what liars can do with all five. |
| [One budget for each peer](peer-budget.md) | A peer pays in measured time for all that it causes. |
| [What each kind of liar cost](liars.md) | A suspect gets no turn and no trust, and a client that has been let down keeps to leads that have delivered. |
| [Junk in a lane](junk.md) | A lane may carry only as many bytes as its paid ones have earned. |
| [Epochs](epochs.md) | To change the validators, a fresh core goes on from a closing block as if that were a genesis. |
| [Disks in doubt](disks-in-doubt.md) | A date and a file's time of birth tell a backup from a restart, at the price of an operator's word after a long outage of nearly all. |
| [Testing the fixes of 0.4.1](testing-the-fixes-of-0.4.1.md) | What each tester found, what the fixes cost, and the unconfirmed suspicions that are left. |
| [Attacking turns](attacking-turns.md) | What a thief, a rival copy and a liar could and could not do to turns, ids and the tools that send them. |
| [Young images and retired keys](young-images-and-retired-keys.md) | No rule can tell them from the originals, so both stay limits. |
| [Retired keys](retired-keys.md) | An epoch that has ended is proven by hashes alone, along a skip list of checkpoints. |
| [What a reader remembers](readers-memory.md) | One type holds the ends of epochs and the highest height, and only a trusted checkpoint overrules it. |
| [Catching up in an ended epoch](ended-epochs.md) | A node walks down from the closing block by hashes, keeps an id for each page, and fetches the pages again. |

## Members and admission

| Page | The decision |
|---|---|
| [Admission](admission.md) | Refuse early and explicitly, and the heaviest party first. |
| [Overload](overload.md) | Order only what one quorum holds, admit only as fast as results come, and share by one rule. |
| [Recovery from bad lines](recovery-from-bad-lines.md) | A pause, a window or a rate that was learnt in a fault must not outlast it. |
| [A line that has grown](grown-line.md) | The refusals after heavy loss came from waiting for lost batches, and not from admission's window. |
| [Standbys](standbys.md) | A few validators hold each envelope, and admit it if the chain passes it by. |
| [A window, a watch and a lottery](client-window.md) | A client sends little to whoever refuses, pings only its leads, and draws its standbys from all validators. |
| [One lead, and one hold](one-lead.md) | One standby's word moves all that a lead has, so a stream needs one hold, and a client keeps the lead that it adopts. |
| [Passes](passes.md) | A request shows who is asking, by a signature on the validator's URL, so a copy cannot pass for the original. |
| [Quotas](quotas.md) | What a party can cost is bounded by rules of the ledger, which the governors can change. |
| [Windows by time](windows.md) | The work on its way follows the speed of execution, which carries two million a second for ten seconds, but not for a minute. |
| [Long blocks](long-blocks.md) | What executing two million a second took. |
| [A national load on real lines](packed-batches.md) | Batches travel compressed, standbys give busy lanes longer, and a steady load is ordered on trust. |
| [Batches and notices by columns](columns.md) | Each field travels in a column of few bits, which takes a third less than Zstandard. Notices do not name instructions by place. |
| [A heavy member](heavy-member.md) | Its client spreads a burst over all validators, and their lines send it gently. |
| [Heavy lanes](heavy-lanes.md) | A block's f heaviest lanes are held to a multiple of the others, which bounds what liars who pay can order. |
| [Running once](once.md) | The ledger proves that a journal is whole, and knows nothing of files. A record for each message lost. |
| [Work](work.md) | An envelope counts as the larger of its bytes and its time, and that bounds a block's results too. |
| [Motions, governors and seats](governance.md) | A decision closes the open motions on its subject, and a seat can end only a few epochs. |
| [Envelopes in groups](groups.md) | A busy client sends submissions, holds and inquiries up to 256 to a request, and gets a stream of reports. |
| [Limits on the API](api-limits.md) | A client's address is charged for the time and memory that it uses, not for the number of its requests. |
| [The sending engine](sending-engine.md) | Files, folders and outboxes send turns through one library, eight at a time, and stop when their journal is behind the ledger. |
| [Bulk files](bulk-files.md) | Each envelope is written to a journal file before it is sent, so that a second run pays nothing twice. |
| [Rows that may be misread](doubtful-rows.md) | Stricter rules for bulk files only refuse, and only a file that has not begun, so nobody mends one and pays twice. |
| [Asking around](asking-around.md) | A client believes an epoch once more than a third of its addresses have confirmed it within the hour. |
| [The Python SDK](python-sdk.md) | Its codec and verifier are plain Python, and share no code with the validator. |
| [Python calls the Rust client](python-over-rust.md) | There is one client, behind one bridge for Java and Python. |
| [The Java SDK](java-sdk.md) | It is a thin layer over the Rust client. |
| [Followers](followers.md) | A page is verified before it is parsed, and only a few are on their way, so a follower's memory has a bound. |
| [One table of proven reads](proven-reads.md) | Every read of every reader meets a change of epoch and a retired quorum, in one test. |
| [The export](export.md) | A block tells all that it moved, so the copy into PostgreSQL can run in parallel, or keep one member's part. |
| [libpq](libpq.md) | The export keeps its own connection, since libpq with TLS needs Perl and make to build. |
| [Dividends](dividends.md) | A claim goes by the settlement date, since the ledger knows no trade date. Later dates opt in. |

## Execution and storage

| Page | The decision |
|---|---|
| [The executor](executor.md) | A debit records a need and a change and reads nothing, which beats textbook Block-STM on a hot account. |
| [Matched instructions](instructions.md) | Each broker sends its own side. Holds and mandates' limits are counters, so matching runs in parallel. |
| [A whole day of instructions](whole-day.md) | An instruction can wait for a day but must be sent soon, so one that has ended is soon forgotten. |
| [The window](window.md) | A member signs nothing that would have to wait, and both sides of a trade are turned back alike. |
| [Matched trades in an overload](matched-overload.md) | Shares follow the counterparties, and all clients skip their lines at the same moments. |
| [Flat instructions](flat-instructions.md) | Arrays take the place of B-trees under the same roots, and a settled trade's terms are stored once. |
| [The matched path](matched-path.md) | Encoding, short hashes, copies and waits for memory each gave a little, and sides did not become places in the chain. |
| [One side of a trade, and what else capacity gained](one-side.md) | Protocol 3 remembers one side of a matched trade. A fresh network lacked credit, and tables and snapshots set execution back. |
| [Larger blocks](larger-blocks.md) | Protocol 3 allows 16 MiB, but only a network that chooses them pays for them in its followers' memory. |
| [Deltas](deltas.md) | Changed holdings are sealed every few seconds, and a state is loaded and served by patching each chunk. |
| [Obligations](obligations.md) | A dated trade is a debt that one transaction settles in sets, and two rounds of attacks gave the rules their shape. |
| [Cover](cover.md) | The ledger checks one number for each line, at the creditor's own prices, when a trade enters and when a gain leaves. |
| [Attacking cover](attacking-cover.md) | A member, an accomplice, a poster and a thief found no way round the invariant, and seven faults around it. |
| [Steady shares](steady-shares.md) | A share follows how long results take, and validators hold a member that signs everything to its usual part. |
| [Attacking the window](attacking-the-window.md) | Nothing was lost or paid twice, but a lot could block a cancellation, a slow ping hid a sitter, and two tests had become weaker. |
| [Files and keys](files-and-keys.md) | One reader takes what spreadsheets save, a bulk file is checked into a spool, and one thread for each key calls a token. |
| [ISO 20022](iso20022.md) | A folder's journal records each decision, both sides hash their way to one trade id, and what is not understood is refused. |
| [Folders on turns](folders-on-turns.md) | The notes of a folder's turns are its journal, and what cannot be proven stops the run. |
| [One rule for a folder](folder-rule.md) | Only a trade's newest message is signed, and what is ambiguous is refused. |
| [The settler](settler.md) | It is a client that keeps nothing, rations scarce funds over the whole day, sends through every lane, and leaves it to the ledger's lines that no member collects only its gains. |
| [What a result lists](what-a-result-lists.md) | One function says what a transaction moves, and notices will list what a `settle` has moved. |
| [The state](state.md) | Accounts are fixed records that are hashed in SIMD batches, and a snapshot copies only what changes. |
| [Signatures](signatures.md) | One Ed25519 library has the last word on every processor. |
| [Ed25519 in vector lanes](vector-ed25519.md) | Our own code checks large groups six times as fast, and may only accept. |
| [The log](log.md) | The log and its index are our own, because each library that we measured broke a budget. |
| [Snapshots](snapshots.md) | Validators take them in turns, and nothing depends on one until it is on disk with its certificate. |
| [A snapshot's parts](snapshot-parts.md) | Each part has its own digests, chunks and check, under the bytes of version 3. |
| [Filling in history](backfill.md) | History that a snapshot skipped is fetched afterwards, and verified by its hashes. |
| [Restarts](restarts.md) | Replay skips certified signatures, and a validator takes envelopes before it may answer. |
| [Recovery at speed](recovery-at-speed.md) | Every genesis is saved, a late handshake is not repeated, a download gets half the bytes, and the budget covers the folder. |

## Links, threads and upgrades

| Page | The decision |
|---|---|
| [The links](links.md) | Live traffic goes as QUIC datagrams with parity, so that a lost packet costs no round trip. |
| [The links' rate](links-rate.md) | Every slowdown is a test, one rate serves the whole line, and XOR replaces Reed-Solomon. |
| [Frames that grew with the square of the network](short-frames.md) | A peer's release says which frames it knows. Acknowledgements are salted marks, and a proposal names only the lanes that it extends. |
| [A third copy](third-copy.md) | While every vote is needed, urgent frames are sent once more, after a burst of losses would have ended. |
| [Full lines](full-lines.md) | Only lost shards are sent again, a full line stays slowed, and admission follows its queue. |
| [Links on a thread that is short of time](starved-links.md) | The extra packets were answers to its own dialling, so a thread that is behind dials little. |
| [The links under attack](links-under-attack.md) | What a review found: a panic, answers that nobody rationed, and packets charged to the wrong peer. |
| [The ordering thread's time](ordering-cpu.md) | Fewer wake-ups, writes and batches help, and tuning hardly does. |
| [The links' CPU](links-cpu.md) | All sockets are read together on a tick, and batches ride with votes. |
| [Processor time](processor-time.md) | Wake-ups cost more than work, so there are fewer. Why snapshots never ended at a million a second. |
| [Upgrades](upgrades.md) | Validators declare on the ledger what they support, and a cargo feature supplies the release to rehearse with. |
| [The ground for protocol 3](ground-for-protocol-3.md) | Admission runs in the simulator, the core alone decides when to sync, the election has a version, and the gate leaves less to chance. |
| [Protocol 2](protocol-2.md) | New kinds are gated where envelopes are parsed, and new state hashes to nothing while it is empty. |
| [What operators met](operators.md) | The runbooks are tested on packaged machines, and each validator times its leaders. Why two lost disks replayed slowly. |
| [Threads](validator-threads.md) | There are few threads, all with the same priority, and work crosses between them a block at a time. |

## Running a broker

| Page | The decision |
|---|---|
| [Statements](statements.md) | A past day is proven from its kept snapshot, and the ledger's own count shows that no account is missing. |
| [One key in two places](twin-guard.md) | A starting validator stops only for a fresh signature by its own key. |
| [Privacy](privacy.md) | No amounts are hidden. Omnibus accounts hide customers, and issuers and venues see only their own results. |
| [Reading in Python](python-reading.md) | Python's types describe the bytes, and Rust reads them. |
| [Examining the manual](manual.md) | New readers answered 40 questions from the shorter manual, and what they missed was put right. |
| [A broker's day](broker-day.md) | A day by the manual alone, and what is still missing. |

## Testing and measuring

| Page | The decision |
|---|---|
| [The simulator](simulator.md) | Audit every honest signature, because waiting for a fork finds little. |
| [The adversary](adversary.md) | Liveness is tested against a search that knows no attack, because scripts find only what their author thought of. |
| [The lab](lab.md) | The load needs no state, and each machine checks its own members' answers against the chain. |
| [One model, and one table of timings](one-model.md) | The lab and the state's tests share one model of the ledger, and spans of blocks follow from one interval. |
| [CI in sixteen minutes](ci.md) | Compile first, and then run what waits side by side, each stage on cores of its own. |
| [The old network](old-network.md) | What release 0.3.0 stored is committed, and opened on the day of its stop and ten years later. |
| [A review of the fixes since 0.3.0](review-of-0.4.md) | What a reader who wrote none of them tried and found, whether each changed test is as strict, and what the fixes cost. |
| [Contradictions](contradictions.md) | How the 17 contradictions among the documents of 0.4.0 are settled. |
| [The promises that had given way](weakened-promises.md) | What has become of the 28 places in which the documents had been weakened. |
| [Checks that can fail](checks-that-can-fail.md) | A small run must get its load through. The lab had lost the proofs that members "never got", and four tests are strict again. |
| [The check from outside](outside-check.md) | Each run of the check of promises, with its seed and its verdict. |
| [A last search of the validator](last-search-validator.md) | What a reader who had seen none of the fixes tried, found and left out. |
| [A last search of the clients and the ledger](last-search-clients.md) | The same. It found a way to pay a bulk file's row twice. |
| [Attacks on the late changes of 0.5](attacks-0.5.md) | Remembering one side of a trade, batches by columns, notices and the window all held. |
| [The fault scenarios with their limits](all-scenarios.md) | Each run at its default size, with the misses, and the simulator's long runs. |
| [What the fixes cost](cost-of-the-fixes.md) | Little where validators have cores to spare, and seconds where they have none. |
| [Crash points](crash-points.md) | Kill a validator before each system call, because random kills miss the bad moments. |
| [The first version's figures](first-version.md) | Every run of the first version, the bad ones too. |
| [The figures up to 0.3.0](figures-until-0.3.md) | Three versions on separate machines and on one, with each kind of liar. |
| [The figures of 0.4.0](figures-0.4.md) | Timings on one machine, run by run, and in turns with earlier versions. |
| [The figures of 0.5.0](figures-0.5.md) | The same for this release, and the figures that the manual gave before it. |
| [Separate machines](separate-machines.md) | The questions that one machine could not answer, and every run. |
| [Where the time goes](where-the-time-goes.md) | At full size the wait is two to three times the limit, and the largest loss comes before a request is in a block. |
| [Long runs of the tests](past-test-runs.md) | Which seeds ran, what caught each weakened rule, and the first version's bugs. |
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

The *first version* ended at commit 14c52b3. It was safe, but lost packets and liars who had read its code could stall
it, so many of its mechanisms have been replaced.

The commits between 732dbe8 and 150b927 were folded into the latter. A figure that names a commit which this repository
does not have was measured on one of those.

[The glossary](../docs/start/glossary.md) defines the terms. What it calls a client's primary and local validator, these pages call its *lead* and its *home*. Several figures in one cell, separated by semicolons or slashes,
are separate runs of the same thing. Bold marks the row that was chosen, or a figure that missed its aim. A name such as
`crash-third` is a file in [`scenarios/`](../scenarios), which `tallyrun-lab run` plays with real processes. A
*forecast* is the same ordering code in simulated time, with processors that cost nothing. P1 to P13 are [the
promises](../docs/start/promises.md).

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
