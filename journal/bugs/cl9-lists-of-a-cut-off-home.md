# CL9: While its home is cut off, a client's lists stand still, beyond `max_age`

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** An honest home lost its peers. With `max_age=2`, all 30 polls of a list in 15 s gave the same old height and no error, until the counterparty's instruction had lapsed.

**Cause.** A list has a height but no time, and the client asked for no proof of a height that it had seen.

**Fix.** A list is asked for from a height that is proven to be fresh. The client remembers the height and time of the last state that it has read. If that is too old, the validator must first prove a fresh
one, or else counts as behind. A proof after the list would not do: the validator may have caught up between the two.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too. `agreed_list` had it as well. The other agreements begin at the present height.

**Test.** `no_list_is_older_than_max_age`.

**Cost.** One more round trip in each `max_age`. During a longer stall, lists fail as accounts do, unless `max_age` is raised. `notices --follow` still begins then.
