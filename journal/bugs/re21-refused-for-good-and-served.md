# RE21: a height in a gap is refused for good, and then served

State: open

**Who found it.** The tester of the clients' record.

**How it shows.** After a lost disk and a snapshot, a checkpoint got `pruned` without a time to retry, and was served a second later.

**Cause.** The API does not know whether a gap is being filled.

**Attempt, undone.** If every gap had a time to retry, clients would wait for ever for one that nobody can fill. So in 54dd1098 the filler published which gaps it had tried in vain, and only those were final.
A try counted if the disk had room and all peers were connected, or a quorum for a validator with a retention budget. A tester found three ordinary states in which a pruned height never became final:

| State | What happened |
|---|---|
| One healthy validator has less than twice `min_free_mib` free | It never tries, so `export --once` waited for ever |
| An observer is not running, and a validator with a gap has no budget | It waits for that peer, with the same result |
| One validator is down, and the others have a gap and no budget | A timeout's reason counts only final refusals. It was "Connection refused" in 4 of 12 reads, and in none before. The settler goes by that reason |

A hang is worse than a refusal that is final too soon.

**What is left to try.** Give a gap up after some 30 s, whatever the obstacle, and let the client count a `pruned` that has a time to retry. That delays each such refusal, and still misses a holder that is away for longer.
There was no time left for a tester to try this.

**Test.** [`re21_refused_for_good_and_served.py`](../../tests/known-bugs/re21_refused_for_good_and_served.py), which is expected to fail. It keeps the only holder away, so that it needs no race.
