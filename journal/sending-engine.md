# One sending engine, with turns

**The problem.** Whether a row was paid rested on [a journal](bulk-files.md) on the member's disk. A copy on another machine paid again ([U7](bugs/u7-a-copied-file-pays-again.md)), and an envelope in doubt could never be resolved after pruning ([U8](bugs/u8-expiry-after-pruning.md)).
A gateway had to write its own outbox, and one that was restarted on empty books paid 40,000 commissions again. Rows also went one envelope at a time, to keep their order.

**The answer.** The crate `tallyrun-sender` sends every envelope as a turn. Files, folders and the `Outbox` each give it groups of entries, and fold its journal into a state of their own, their *book*.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| What becomes of a turn in doubt at the next run? | Its envelope is sent again while it lives. After that the head decides, and the caller decides anew | Signing it again for ever is simpler. But a message that was taken out of a folder, or a waiver that would now lift a stop, would go out days later |
| What if that turn runs after all, through a copy of the journal? | The journal keeps such turns until the head has passed them, and the run starts over | Forgetting them would call a whole journal behind |
| How old may the head be? | It is read at the present height, which takes a quorum | We first took any proven head. A tester saw that a lagging validator could then make an old journal seem whole, so that paid rows were reported as failed. Sparing a new journal that read was wrong too: it may be a lost one, whose run then stalls and calls paid rows unsent |
| What do results say without a proven head? | `unknown`, for rows that the journal has as unsent or failed | Those words tell a user to put the rows into a new file |
| Who cuts the envelopes? | The engine, just before it signs. A note gives each group's length, so a recovered turn falls into the same groups | Callers would each need the limits, and a later window could not hold entries unsigned |
| How does an outbox know what was sent? | Each group's note is its key | A position needs no memory, but after one failed call it would skip a piece of business. Keys take about 50 bytes each |
| Does an outbox stop when it is behind? | It recovers by itself, since keys say all that matters | A gateway has nobody to run `recover` at each failover |
| The journal's format | That of 0.4.1, with more kinds of lines | A second format would need a migration, and a file must be able to end as it began |

A tester found three ways to pay twice in the first version. A file with a `file` row was not compared with files from before the raise, nor with its own rows from before it had that row. And a thief's turn could repeat a paid row so that it failed, which `--again` then paid.
Now a reference exempts a file only from the comparison with other references, and a row's first success counts for good.

## Speed

A file of 100,000 transfers on `tallyrun devnet --delays continents`, from the start of `submit` to its end. Four validators and the command shared four cores of a busy machine, and the build was only lightly optimised. The first and third rows were timed alternately.

| | Seconds | Envelopes signed, for 29 |
|---|---|---|
| Release 0.4.1, one at a time | 15.8, 16.4, 16.6 | 29 |
| Eight turns at once | 5.0, 5.3, 5.4, 6.0 | 35 to 37 |
| The same, and turns stay with one lead | 3.6, 3.7, 4.0 | 29 |
| The same, and the first head is read at the present height | 3.7, 3.7, 3.9, 3.9 | 29 |

The client spreads a burst over all validators, to spare its home's uplink. Turns then overtook each other, and those behind were signed again. So a turn now stays with a busy lead, and the engine keeps within the same bytes on their way as the client did.
That is 25 MB divided by the number of validators, so among a hundred a file has about three full turns on their way, and not eight. We have not measured that.

## Size

The aim was that the engine and what is left of `bulk` have no more lines than `bulk` had. **That is missed.** These are lines of Rust, with the tests among them.

| | 0.4.1 | Now |
|---|---|---|
| Bulk files | 2,973 | 3,313 |
| Folders | 3,051 | 3,352 |
| The engine | | 2,488 |

- **Nothing of protocol 2 could go yet.** 0.5.0 runs under it, and begun files end in it. So plain envelopes, their expiry and the local comparison of files stay beside the turns, and so does the folders' survey. Only signing without checks is gone. We deleted the repair of half groups too, and put it back, since a file that 0.3.0 had begun no longer finished.
- **Most of the rest is new to users:** the outbox, recovery with its command, the naming of a file's series, the `file` row, `to_member` and the spreadsheet's ids. The outbox replaces code in Java and in every gateway, which this count leaves out.
