# W11: beside sitters, an envelope was left with liars until it expired

State: fixed

**How it showed.** In `tallyrun-lab forecast --members --validators 31 --batch-period-ms 50 --seconds 400 --seed 3 --cases sitter`, an envelope had no result for 120 s.

**Cause.** The sitters also stalled the chain, so the client blamed one honest lead after another, until it avoided all 31 validators. It then fell back on the nearest, as leads and as standbys, and those were the gang's region.
The budget for rounds was spent, so the envelope's rounds came late, and each put the next off by its whole age. It had three in all, after 0, 13 and 87 s.

**Fix.** Standbys are always drawn by lot, and a penalty for sitting does not keep a validator from being one. The second lead of a late envelope is drawn from all validators too. Rounds are due at most 8 s apart.
A lead is not blamed if hardly a block was made while it had the envelope.

**Tests.** The client's transcript `liars.txt` has each of these. The forecast above passed with the fix, before the roster changed its course.
