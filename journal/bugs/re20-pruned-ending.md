# RE20: an end that all have pruned is answered as not yet known

State: open

**Who found it.** The tester of the clients' record.

**How it shows.** For a trade that has settled, `/v1/endings` gives `null`, and `tallyrun ending` says to go on waiting.

**Cause.** The search takes a lack in the history that is held for "not yet".

**Why it is open.** No fix has been built. A validator that has pruned cannot tell such an id from one whose instruction is still to come, and for that a client rightly waits. To refuse both would break it. The client could ask for the member's oldest notice once its time is up.

**Test.** [`re20_pruned_ending.py`](../../tests/known-bugs/re20_pruned_ending.py), which is expected to fail.
