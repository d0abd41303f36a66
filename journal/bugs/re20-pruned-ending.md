# RE20: an end that all have pruned is answered as not yet known

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** For a trade that had settled, `/v1/endings` gave `null`, and `tallyrun ending` said to go on waiting.

**Cause.** A validator searches what it holds, and the client took its finding nothing for "not yet".

**Fix.** A search that lasts also asks that validator for its status, once in a call. If over a third of those that have searched lack some history, the timeout's reason is `pruned`, with the height.
The command then says to look in the export, and to wait only if the instruction is still pending. It works with validators of 0.4.0 too.

**Options.** From an id alone, nobody can tell a pruned end from one that is still to come, so the wait stays and ends in a timeout.

| Option | Why not |
|---|---|
| The validator refuses in place of `null` | On a network that prunes, every program that polls for a pending instruction would get 410 |
| A header on `null` | That comes after 5 s, so a shorter wait never sees it |
| The member's oldest notice | An id does not name its member |
| The status of all, once the time is up | It overruns the time, and takes 100 requests for each call |

**What it costs.** One more request for each validator that a wait of over 0.6 s asks. Where history is pruned, the doubt is also voiced for an instruction that is pending.

**Test.** `test_a_wait_for_an_end_says_if_that_may_have_been_pruned` in `tests/test_pruned_notices.py`.
