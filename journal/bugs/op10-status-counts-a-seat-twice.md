# OP10: `status` counts a URL that is listed twice as two validators

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** `network.json` had one URL at two seats. With the second seat's validator down, `status` printed `4 of 4 are healthy`.

**Cause.** It checked each answer's network, but not its seat.

**Fix.** An answer from another seat is an error in that row, which says to correct the file.

**Where else.** `present_height` counts by seats already.

**Test.** `test_status_counts_a_validator_once_although_its_url_is_listed_twice`.

**Cost.** A file whose URLs are not in the order of the seats now shows errors, where it showed each health under a wrong name.
