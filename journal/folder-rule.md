# One rule for a folder

## The problem

Testers found six ways in which plain use of an ISO 20022 folder doubled a trade, cancelled the wrong one, or dropped a request: FI2, FI3, FI9, FI10, FI16 and U6. Earlier ones had each been mended by a special case.
All had one root. A message was judged against what had been taken before it, in the order of the files' names, and that judgement was final before anything was signed.

## The rule

[Only a trade's newest message is signed](../docs/connect/iso20022.md#which-message-counts), a decision binds only once it is signed, and what is ambiguous is refused. `intents.rs` finds the newest message, `likeness.rs` the doubtful retries, and `book.rs` what the ledger has.

The options below were weighed by argument. Only the chosen ones were built.

| Question | Options | Chosen |
|---|---|---|
| A row that was never signed, or has expired | Check that its file is still there; drop it and decide anew | Drop. A file that is still there may have been overtaken by a correction or a request. It also removes the code that signed into a gap between envelopes |
| An instruction that comes with its cancellation | Send both; send neither | Neither, since it could match in between. An amendment is the exception: its member takes the earlier side to be replaced, so both are sent, and the trade ends |
| A retry beside a similar, later instruction | Warn; refuse beside any later one; refuse within two terms | Two terms, which covers a quantity with its amount. It is a guess, since no real member's corrections have been seen. Refusing always would end `--again` for a busy folder, so [the member can overrule that part](bugs/u6-again-sent-a-message-beside-its-correction.md) |
| A request with the name and bytes of an earlier one | Always old; new if its file's time has changed | The second, but only after an accepted waiver. For a refused request, a copied folder would bring FI2 back |
| A request over the member's stop | Send nothing; always send `stopped`; send the mark that is there | The last. The first gets no sese.027, and the second lets one member block a trade by merely asking |
| Journals of 0.4.0 | Migrate them; read them as they are | As they are. Each of their lines begins a run unless it follows a full one, and links come from the files that are still there |

## When a request is new

The choice of a file's time was wrong both ways. A restored folder sent a withdrawn request again (FI26), and a new request under a refused one's name was ignored (FI25). These options were weighed by argument.

| Option | Verdict |
|---|---|
| Demand a later time | It mends `tar`, and not `cp -r` |
| Note the journal's inode, to recognise a copy | A restore over the old files keeps it |
| Name and bytes alone | A real second request is dropped in silence |
| New only after a run has found the file gone; a later time alone gets a refusal | Chosen. Only what a run has seen gets anything signed, and the doubtful case is answered |

The refusal is left out where a new request would change nothing, or each copy of a folder would reject all its waiting requests.

## Lost and old journals

This section and the next are about 0.4.1. [Turns](folders-on-turns.md) have replaced both, and the rule for when a request is new.

FI37, FI50 and FI58 each guessed from a journal's content whether it stood in for a lost one, and then took over what it found on the ledger. Each guess left a case: FI60, FI70, FI71 and FI72. None could notice an old copy, which looks like any journal.
Release 0.4.0 promised only that a repeat fails as a duplicate, and that earlier trades are then cancelled by hand.

**The rule: a trade is in doubt unless the journal knows all that the ledger may have of it, and nothing new is signed for a trade in doubt.** `survey.rs` asks the ledger in every run that decides anything. The sides that the journal has not signed are *foreign*, and it records them. `doubt.rs` says what follows, and [the manual](../docs/connect/iso20022.md#lost-old-and-copied-journals) has the table.

1. The ledger keeps each side's `TxId` as its reference. An accepted side is pending, or its end is in a notice. The survey reads both in that order, with f+1 validators, so it misses none since the day before the trade date.
2. A foreign `TxId` is signed only with the trade id that it has, which must fail. So no `TxId` is accepted twice for one trade date, and a new twin skips the foreign numbers.
3. A correction goes only if its links reach a message that the journal has read, and no `TxId` of its trade is foreign. So the journal has each side that it could double.
4. The ledger keeps no links, so any foreign side may be the successor of a file that is still there. So all trades of its trade date that began before it was found are in doubt, until the member says otherwise. The finding is recorded after those refusals, so a kill only widens the doubt.
5. A request changes only a side that the journal has signed. If the notices show a waiver or stop that the journal lacks, any request that is there when it is found may be the old one.
6. With pruned notices, an open trade shows by its obligation's reference. One that has settled leaves nothing, but none settles before its date. From then on its correction is in doubt. Of identical trades one goes first, and an unexplained duplicate puts the others in doubt. That holds only if their numbers have no gap.

| Option | Verdict |
|---|---|
| Ask the ledger only after a sign of loss | Three tries failed, and an old copy gives no sign |
| Note the journal's length in the user's state folder | A restored machine has both old, and a new one neither |
| Never ask, and refuse each link to what the journal has not had accepted | It refuses the correction of every rejected message, and twins are still numbered wrongly |
| Take foreign sides over | Their links and requests are lost, so their newest message is unknown |
| Let any foreign side stop the folder | One instruction by hand, or yesterday's folder, would stop a member's day |
| Ask always, and doubt by trade | Chosen |

The argument has premises. An instruction is sent no earlier than the day before its trade date, which 0.4.0 did not enforce. A successor that the folder no longer has, and that nothing names, has its original's trade date and an unpruned trace. No envelope of the lost journal is still on its way.
A message that the ledger never accepted leaves no trace at all. A folder with only such a file and no journal is the same as a new one, so no rule can hold that file back.

**So the rule is an aim that the code does not always reach.** A trade can still be instructed wrongly ([FI81](bugs/fi81-txid-with-another-trade-date.md), [FI88](bugs/fi88-sent-days-ahead.md), [FI91](bugs/fi91-settled-twin-sent-into-a-gap.md), [FI95](bugs/fi95-rejected-file-sent-as-new.md), [FI115](bugs/fi115-mended-date-that-lies-ahead.md)),
or cancelled wrongly ([FI84](bugs/fi84-open-trades-with-pruned-notices.md), [FI96](bugs/fi96-request-without-a-trace.md)). Members whose journals are whole pay for it too ([FI83](bugs/fi83-instruction-from-elsewhere.md), [FI89](bugs/fi89-remedies-refused-after-pruning.md)).

`ForgetfulDay` in the random test loses the journal, or puts any earlier copy back, before a fifth of its runs. It archives files, sends late twins, and makes first runs with a wrong key. The code before this rule fails it within the three days that CI plays.

With `tests/iso_costs.py 30000`, one run each on a busy machine, one more file beside 30,000 pending sides took 0.6 s before and after. Asking to cancel 3,000 of 30,000 matched trades took 2.7 s in place of 1.5.
Every folder now needs the addresses of f+1 validators, and a correction that overtakes its original needs `--again`.

## The note

Where the ledger has no trace, only something outside the journal can help. The user's state folder was turned down above as a proof that a journal is whole, and it is none. But it can show that one is not.
So `note.rs` keeps, for each folder's path, the hashes of rejected instructions and of the requests that have marked a trade. It is worked out from the journal at the end of each run, so it has nothing that a whole journal lacks, and refuses nothing beside one.
It costs 65 bytes for each, and is never cut. It mends [FI95](bugs/fi95-rejected-file-sent-as-new.md), [FI96](bugs/fi96-request-without-a-trace.md) and the rest of [FI84](bugs/fi84-open-trades-with-pruned-notices.md) where only the journal is lost. With pruned notices it holds no instruction back, since [that doubled a trade](bugs/fi112-note-opens-a-gap.md). The tests of the rule above lose the note too, and so do three of four forgetful days.

## Wrong guesses

- The first draft let a correction amend only a side that it names itself. With two corrections in one run, the first was superseded and the second refused, so the wrong terms stayed live. Reading found that, and the random test did not. A correction now amends through any chain of links.
- The design applied the two terms to every `TxId` that had been rejected. That would refuse a file that was mended in place whenever a similar trade had come since. Such a file is itself the correction, so only the very same terms refuse it.

## How it is tested

`tests/test_folder_at_random.py` plays twelve days of 25 runs, with corrections, resends, requests, copies, removals, freezes, matches, stops, missing keys, expiries and kills. It checks eight properties against the ledger and the signed envelopes.
Release 0.4.0 fails it on its first seed. `tests/test_old_journals.py` has that release write the journals with which today's goes on.

Of 14 sets of other seeds, each with 24 forgetful days, eight pass. In the other six the test expects more than the rule gives, before [the note](#the-note) as after it.

| `FOLDER_SEED` | What happens |
|---|---|
| 75000 | The first run after a loss has an empty folder, and so makes no survey. The next run's new files are refused |
| 76000, 85000 | A correction is refused, since its original was removed before any run |
| 81000, 83000 | The middle one of three linked messages is removed before any run, so the first is sent and the last refused |
| 82000 | A rejected trade is sent anew twice without a link, the second time with its first terms. That one goes, and `--again --uncorrected` then sends the other too. **Both are live,** by the exception for the terms of another rejected trade. Whether a day comes to this depends on the moment of its kills |

## What it costs

`tests/iso_costs.py 30000`, one run each on four cores of a busy machine. Instructing the second side took 1.5 s before and after, with 178 MB in place of 135.
Asking to cancel 3,000 matched trades took 2.1 s in place of 1.5, with each obligation read from two validators.
