# R106: A validator asked a peer for epochs only at the first address of its name

State: fixed

**How it showed.** By reading. A validator that listens on a specific address dialled only the first of a peer's, so a dead one hid that peer's epochs. Two waits were also silent: a peer's name that could not be looked up was logged only at debug level,
and an exporter that waited for a lock as it began said nothing.

**Cause.** Binding the socket bypassed the library's loop over the addresses.

**Fix.** Each address is tried in turn, all but the last for a second. The first of a run of failed look-ups is a warning. The exporter's first steps are reported after 30 s, like its later ones.

**Test.** `a_peer_whose_first_address_is_dead_is_reached_at_its_second`, which calls the new function, and so cannot run on the old code. The two messages have no test.

**Cost.** None.
