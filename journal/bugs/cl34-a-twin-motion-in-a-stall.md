# CL34: In a stall of over a minute, `govern` opens a twin motion

State: fixed

**Who found it.** The tester of the clients' fixes.

**How it showed.** A second governor proposed the same suspension during a stall. After it, two motions had one approval each.

**Cause.** The guard took a failed list for an empty one, and since the fix of CL9 lists fail beyond `max_age`.

**Fix.** Without a fresh list, it asks each validator for its own, of any age, and refuses if most of those that answer have a twin. No other caller of `Client::list` drops its error.

**Test.** `test_a_twin_motion_is_refused_while_no_list_is_fresh`.

**Cost.** Up to 5 s more, if a validator hangs. If none answers at all, the command says so and goes on as before, since a draft can be written without a network.
