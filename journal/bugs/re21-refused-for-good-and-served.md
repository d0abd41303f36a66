# RE21: a height in a gap is refused for good, and then served

State: open

**Who found it.** The tester of the clients' record.

**How it shows.** After a lost disk and a snapshot, a checkpoint got `pruned` without a time to retry, and was served a second later.

**Cause.** The API does not know whether a gap is being filled.

**Why it is open.** No fix has been built. If every gap had a time to retry, clients would wait for ever for one that nobody can fill. The filler must publish which gaps it has given up.

**Test.** [`re21_refused_for_good_and_served.py`](../../tests/known-bugs/re21_refused_for_good_and_served.py), which is expected to fail.
