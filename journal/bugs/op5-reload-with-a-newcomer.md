# OP5: Once a newcomer is in `peers.addresses`, SIGHUP reloads nothing

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** With a newcomer's address added, SIGHUP logged `cannot reload … must keep its 4 entries`, and took no renewed certificate either. 4 of 4.

**Cause.** A reload had a rule of its own for the length of the list.

**Fix.** A start and a reload share one rule: an entry for each founder. A node that is still waiting for its seat takes new addresses on SIGHUP too.

**Test.** `a_reload_takes_the_addresses_of_newcomers_and_needs_those_of_the_founders`.

**Cost.** None.
