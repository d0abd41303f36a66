# FI74: A waiver lifts a stop that overtakes it

State: open

**Who found it.** The developer who mended [FI1](fi1-a-request-lifted-a-stop.md).

**How it shows.** `waive`, a row or a sese.020 finds no stop, and signs a waiver. Another desk of the same member stops the trade, and that commits first. The waiver replaces the stop, so the trade can settle.

**Cause.** A side has one mark, and a `Waive` cannot say which mark it expects to replace.

**Why it is open.** No look by a client can close the gap, so the condition must be the ledger's. These were weighed against its rules, and none was built.

| Option | Verdict |
|---|---|
| Link a stop before the waiver, which fails as `already_marked` over another stop | A side's mark changes only once in a block, so the group would always fail |
| Always give `last` | It fails unless the counterparty has a mark, so nobody could ask first |
| Always stop | One member could block a trade by merely asking to cancel it |
| Read the notices afterwards, and stop again | A settler can act in between, and the command may be killed |
| A waiver that fails over a stop | It mends it, and needs a protocol 3 |

**Test.** `test_a_waiver_lifts_no_stop_that_commits_while_it_is_on_its_way` in `tests/test_premises.py`, which is expected to fail.
