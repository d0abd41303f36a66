# R46: f+1 retired keys can still have a settled payment called expired, just after their epoch or offline

State: open

**How it shows.** A review of [R8](bug-r8-two-retired-keys.md) confirmed two cases, each with two keys of four and a reader that has not heard of the epoch's end.
Within `max_age` of that end, the keys state the expiry of an envelope that settled, and repeat a certificate of a block after its expiry. The client says `Expired`.
And `tallyrun verify` accepts their statements at any time. Both take more misused keys than [assumption A6](../docs/promises.md) allows.

**Cause.** Only f+1 keys sign anything about the envelope. A certificate shows that the epoch lasted until its block, and no longer.

**Why it is open.** No check of certificates can close it. They are public, so whatever f+1 honest validators could show just before the end, their keys can show afterwards,
and a file has no age at all. A shorter `max_age` only shortens the first case.

**What is left to try.** Take a quorum's statements in place of f+1. That closes both cases, but with f validators silent, one honest validator that lacks the envelope's window
of history would then keep any expiry from being proven. It changes the proof for every client, and we have not tried it.

**Tests.** `test_two_keys_that_have_just_retired_prove_no_expiry_by_a_true_certificate` and `test_two_retired_keys_prove_no_expiry_offline`, which are expected to fail.

## Known issue

Somebody who has the keys of over a third of an ended epoch's validators can have a settled payment called expired by a reader that has not heard of that end: by a client
for `max_age` after the end, a minute by default, and by the offline `tallyrun verify` at any time. Guard retired keys for longer than that, and run `tallyrun epoch` before you verify
an expiry. The tests are `test_two_keys_that_have_just_retired_prove_no_expiry_by_a_true_certificate` and `test_two_retired_keys_prove_no_expiry_offline`.
