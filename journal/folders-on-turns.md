# Folders on turns

## The problem

Twelve open bugs (FI81, FI83, FI84, FI88, FI89, FI91, FI94 to FI98 and FI115) came from [one aim](folder-rule.md#lost-and-old-journals): to go on safely with a journal that might be lost or old. The survey, the doubts and the local note each guessed, and each guess was wrong somewhere, in one direction or the other.

## What was built

Every decision is a note in a turn, and the journal's messages are folded from the turns that have run. So a recovered journal decides exactly as the lost one did. The rules for corrections did not change. `crates/iso20022/src/note.rs` has the format, `decisions.rs` the fold, and `series.rs` the join and `--new`.

The options below were weighed by argument. Only the chosen ones were built.

| Question | Options | Chosen |
|---|---|---|
| Whose series is it? | The key's party; the messages' member; always an option | The messages' member if there is one, and else the one among them whose key is given. A wrong key on a first run would otherwise bind the folder to another member's series. If that leaves several, the run asks |
| A join that takes many turns | Count them in each heading; brackets | Brackets. What lies between `Joining` and `Joined` counts only when the second has run, and a run that finds an open bracket begins again |
| Protocol 2 | Keep the old lines; use the same notes in the journal alone | The same notes, so there is one fold. The old lines are only read. A note names an earlier message by its place, so plain envelopes now go one at a time, where 0.4.1 sent eight |
| A file behind the fence | Record a silent refusal; record nothing | Nothing. A recorded file gets an age, and the rules for retries would then refuse it, with an advice, beside a twin that came later |
| What `--again --uncorrected` lifts | The fence; the files that are there | The files. Old ones can still come back from a backup |
| A run that is killed between two turns | Let the next be a new run; let it finish the old one | It finishes the old one. Otherwise the second of two rival files would be newer than the first, and would be sent |
| A hold in an instruction | Send `withhold` at the next run; a flag in the instruction | The flag, `Dated.withheld`. With `withhold` alone, a side that the counterparty matches on its day settles before the next run |
| A sese.030 before the match | Amend the side; wait; refuse | Refuse. An amendment would be advised as a cancellation of that `TxId`, and a hold that waits is no hold |

## What is left of the survey

It runs only without turns, and once at the join. It returns one sentence and the sides that it found, and nothing in `instructing.rs` or `cancelling.rs` knows of it. Under protocol 2 that sentence stops the run, so an instruction from elsewhere now stops a whole folder until its member vouches, where 0.4.1 refused some files. A network that began with protocol 3 is never surveyed.

A correction used to learn from the survey that its original had ended unmatched. It now asks for that one end. So it also goes after a stop that the counterparty has granted, which 0.4.1 refused.

## What reading found

A tester read the first draft, and found four faults. Each but the second has a test in `tests/test_lost_journals.py`.

- A second machine has its own `--out`, which is told all refusals from the first. It advised the rejection of a `TxId` that had been mended and accepted since.
- The key's party was one validator's word.
- A folder for two members could join either's series.
- A thief's turn could begin afresh without a fence, and `recover` then emptied a whole journal. Such a turn now stops the folder, and the dates of a heading never go back.

## What remains

- Under protocol 2 the twelve bugs remain as far as they leave no sign, and what was lost before the raise stays lost.
- A second folder that loses its journal and forgets `--series`, or a folder for several members that forgets `--party`, can meet the wrong series.
- A turn whose result is pruned everywhere counts as accepted. Its file is never sent again, even if it had failed.

## Size

The aim was less code, and it was missed: `bulk/folder*` has 3,352 lines, where 0.4.1 had 3,051.

| Part | 0.4.1 | Now |
|---|---|---|
| Guessing and detecting (`survey`, `doubt`, `note`, `abandoned`; now `survey`, `traces`) | 596 | 344 |
| Deciding on instructions and requests (`instructing`, `cancelling`, `book`, `twins`, `inbox`) | 1,023 | 849 |
| The record of decisions (`history`; now also `decisions`) | 208 | 355 |
| Joining, `--new` and the fence (`series`, `fence`, `old_lines`) | | 423 |
| Holds (`holding`) | | 104 |
| The rest | 1,224 | 1,277 |

What turns replaced was smaller than it seemed, since most of a folder is its rules for corrections, which stay. The survey cannot go while protocol 2 is supported, because a folder there would then be less safe than under 0.4.1. When that support ends, `survey.rs` and `traces.rs` can be deleted, and the folder has 3,008 lines.

## The outbox in Java

Java's `Outbox` without a series was to run on the engine's plain envelopes. Those are resolved in order, so one hung signer, one refused envelope or one pruned fate would have held up every other name, which [CL31](bugs/cl31-a-hung-signer-stops-an-outbox.md) had mended. So it keeps its file for each name, that logic has moved to `crates/bridge`, and the engine's outbox always has a series. Python's `Batcher` is unchanged: it hands each envelope to its caller and never retries, so it has none of the engine's logic but the gathering.
