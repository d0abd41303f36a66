# RE21: a height in a gap is refused for good, and then served

State: fixed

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

**Fix.** Nobody can know that a gap is final, since its only holder may be away for any time. So `pruned` claims nothing of the future. Its message, the OpenAPI document and the manual say that the height is missing here,
and may be filled in. It names no time to retry, so no client waits for it.

**Test.** `test_a_height_in_a_gap_is_said_to_be_missing_here_and_is_served_once_it_is_filled_in`.
