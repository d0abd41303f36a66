# CL9: While its home is cut off, a client's lists stand still, beyond `max_age`

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** wrong answer, if `max_age` covers lists. P3 reads so, but the SDKs' own help names only accounts.
- **Promise:** a client "refuses a state that is older than its `max_age`", and a validator that is cut off can give only a height "within `max_age`" (P3). A failed validator needs nothing of the caller (integrating.md#when-a-validator-fails).
- **Trigger:** an honest home loses its peers, and the other three go on. The client only polls a list.
- **Seen:** `cl9-lists-of-a-cut-off-home.py`, 2 of 2: with `max_age=2`, all 30 polls in 15 s gave the same old height and an empty list, without an error, until the counterparty's instruction lapsed. `account` did fail over.
- **Control:** without the cut, 30 of 30 lists have it.
- **Cause:** `client/src/lists.rs:129`, `have_proven`, never calls `if_fresh`, and asks for no proof of a height that it has seen.
- **Fix:** remember the time of the highest verified checkpoint, and treat a list that is older than `max_age` as `behind`. `pending_sides`, `obligations` and `list` share this, in all three SDKs.

**Test.** [`cl9_lists_of_a_cut_off_home.py`](../../tests/known-bugs/cl9_lists_of_a_cut_off_home.py), which is expected to fail.
