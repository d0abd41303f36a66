# A last search for wrong answers and double payments

A review by somebody who had seen none of the fixes, of the ledger's rules, the three clients, the command line and the export. It took about half an hour, and most of it was reading.

## Found

| | What | Found by |
|---|---|---|
| [R60](bugs/r60-bulk-file-forgets-ends.md) | A bulk file that went on with another home folder signed a paid row again, on the word of retired keys | Comparing it with Java's outbox |
| [R61](bugs/r61-closed-outbox.md) | A closed outbox handed out results that it could not remember | Attacking R59 |
| [R62](bugs/r62-cancelled-batcher.md) | A cancelled batcher left its futures pending | Attacking R58 |
| [R63](bugs/r63-validity-without-offset.md) | A validity from now could miss the governors' offset | Following the offset through every client |

All four are fixed, each with a test that failed before. Nothing was found in the ledger's rules or in the export.

## Run

The fixes L12 to L14 and R56 to R59 had only been read. Each page now says what was run against it. Two rules for [K19](bugs/k19-burdens-by-others.md) were built, and failed.

## Only read

- **The ledger:** matching, holds, kept instructions, mandates, quotas, governance, the change of epochs, and the undoing of a failed group.
- **The Rust and Python clients,** side by side: verdicts, proofs of expiry, the memory of epochs, heights, followers, notices and lists.
- **Java:** the outbox, the follower, the conversion of amounts and times, and the native library's operations.
- **The command line:** sending, drafts, amounts, `verify`, `epoch`, and the bulk payer with its journal.
- **The export:** resuming, shards, one member's part, the tables of instructions, and the views.

Two things looked odd and were left. Python does not check, as Rust does, that a list of pending instructions is sorted and of the member that was asked for; but a liar can invent that list in either. And a bulk file that is
reached under another name, such as a symbolic link, has another journal, and so is paid again. The guide says to keep the name.

## Not looked at

How clients choose validators and schedule their questions; the executor and the state's trees; the founding ceremony; keys in hardware; the console. No export was run.
