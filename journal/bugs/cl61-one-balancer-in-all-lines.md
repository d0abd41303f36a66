# CL61: one balancer's URL in every line no longer failed over

State: fixed

**Who found it.** The tester of the fix of OP25, which brought it.

**How it showed.** With one validator cut off behind the balancer, 2 of 8 payments had no verdict at their timeout.

**Cause.** A repeated URL got only one connection.

**Fix.** If all lines have one URL, each gets a connection again. It is still one voice.

**Test.** `one_url_in_every_line_gets_several_connections`. It fails without the fix.

**Two balancers** in lines A, B, A, B still had one connection each, and 4 of 16 payments had no verdict at their timeout. To make each repeat a place, every count of refusals would have had to leave repeats out, or OP24 would have come back.
So the URL keeps its one place, which now uses whichever of its lines has gone longest without failing (`client/src/links.rs`). A want of room is no failure.
The tests are `so_do_two_urls_that_share_the_lines` and `payments_get_past_validators_that_are_cut_off_behind_two_balancers`.
