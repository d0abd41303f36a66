# One table of proven reads

**Every proven read of every reader is taken across a change of epoch, and offered forgeries by a retired quorum, in one test.**

## The problem

In the second version (adf62e6), each SDK had tests of its own for changes of epoch, and each tested the reads that its author had
thought of. Nobody had followed notices across a change, or submitted across one where only parties may read. The first stopped, and the
second reported a settled payment as refused: the client needed the new epoch's proof to verify the result, was refused that, and
counted the refusal against the envelope.

## What we did

The proofs of epochs are now open to all, and a failure to fetch them has a kind of its own, which no verdict counts.

`tests/test_proven_reads.py` has a row for each read, and names what each reader calls it. It fails if a client has a public call, or
the command line a command, that is neither in a row nor listed as unproven, and if the API has a path with a certificate that the
liars do not forge. The forgeries change only the checkpoint and keep its roots, so one function forges every kind of answer. Each
reader meets each forgery twice. With only liars to ask, it must give an error that names the fault, and remember nothing new. With a
liar as its own validator, it must find the truth.

At adf62e6, 88 of the table's 161 tests failed. Six of its eight false proofs were believed by some reader, and so was a false expiry.

## What it found after the proofs were mended

- `lookup`, `tallyrun ending` and `tallyrun epoch` rejected forgeries, but did not say so. They only ran out of time.
- The test's first pattern for a clear error had the word "signers", which any printed envelope has too. One row passed that should
  not have. It now lists whole phrases.

Reading the readers against the new rule found three more:

- **A reader of old history never learnt that its epoch had ended.** Honest answers about it end in the closing checkpoint, which the
  genesis is enough to verify, so nothing made the client ask for the next epoch. An export that began at the genesis would have believed
  retired keys all the way to the boundary. Now a closing checkpoint makes a client follow the change.
- `export --once` asked for the present height before it had read the epochs that it had stored.
- The export stored only a height, so after a false block it would have gone on with true ones. It now stores the checkpoint's id too.
