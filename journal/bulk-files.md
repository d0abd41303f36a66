# Bulk files: a journal, and one envelope at a time

**Under protocol 3 [the sending engine](sending-engine.md) has replaced this.**

**The problem.** `tallyrun submit` sends a file of payments. It must pay nothing twice when it is killed and run again,
perhaps days later.

**The answer.** It writes each envelope to a journal file beside the input, and syncs that before it sends the envelope.
A second run sends the same envelope again, and signs its rows anew only on proof that it has expired. One envelope is
in flight at a time, so that the rows keep their order.

## Options

These were reasoned, not measured.

- **Derive the nonce from the file**, so that a second run makes the same envelopes and needs no state.
  But the expiry is part of an envelope's id and can be at most two minutes ahead, so a later run makes
  different envelopes.
- **Search the chain for the rows' references.** The ledger does not make them unique, and not finding
  one proves nothing while its envelope can still commit.
- **A journal.** This is what we built. Its weakness is that whoever deletes the journal pays again,
  which the help says.

Envelopes in flight together can commit in any order once one of them goes to another validator. But a file's rows often
depend on each other, as when one funds an account and the next spends from it. So one envelope of up to 3,500 rows is
in flight at a time. That caps a file at 3,500 rows for each commit, and leaves the journal with at most one envelope
whose fate is unknown.

## A trap on the way

Validators state that an envelope has expired for whatever expiry they are asked about. At the time, `tallyrun result ID
--expiry` took that from its caller, and a time in seconds instead of milliseconds would have "proved" a settled payment
expired. Our first repair was to refuse a time before the genesis, and to name in the answer the expiry that it rests
on. The option is now gone: the command, the SDKs and the journal all [take the expiry from the envelope
itself](../docs/start/promises.md#p7-a-liar-can-only-waste-time).
