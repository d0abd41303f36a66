# Bulk files: a journal, and one envelope at a time

## The problem

`tallyrun submit` must pay nothing twice when it is killed and run again, perhaps days later.

## Options

These were reasoned, not measured.

- **Derive the nonce from the file**, so that a second run makes the same envelopes and needs no state.
  But the expiry is part of an envelope's id and can be at most two minutes ahead, so a later run makes
  different envelopes.
- **Search the chain for the rows' references.** The ledger does not make them unique, and not finding
  one proves nothing while its envelope can still commit.
- **A journal.** An envelope is synced before it is sent, and its rows are signed again only on proof
  that it expired. This is what we built. Its weakness is that whoever deletes the journal pays again,
  which the help says.

Envelopes in flight together can commit in any order once one of them fails over, and a file's rows
often depend on each other: fund an account, then spend from it. So one envelope of up to 3,500 rows is
in flight at a time. That caps a file at 3,500 rows per commit, and leaves the journal at most one
envelope in doubt.

## A trap on the way

Validators sign an expiry for whatever window they are asked about. `tallyrun result ID --expiry` with
the time in seconds instead of milliseconds would have "proved" a settled payment expired. It now
refuses a time before the genesis, and its answer names the expiry that it rests on. The SDK and the
journal take the expiry from the envelope itself.
