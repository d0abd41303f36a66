# E8: when NATs gave the links new ports, nothing committed for 7 s

State: fixed

**How it showed.** After an outage of one second through which NATs lost their ports, the first new receipt came after 6.7 to 7.1 s.

**Cause.** A peer was dialled only once its old connection had been given up, which takes 6 s.

**Fix.** A peer from which nothing has come for 1.25 s is dialled, and the old connection stays meanwhile. When the attempt succeeds, the dialler holds back its last packet for 500 ms, and drops
the attempt if the old connection is heard from.

**Tests.** `a_link_is_back_within_seconds_of_a_nat_giving_it_a_new_port` required that the link was still down after 4 s, and back after 8. It now requires a new connection within 3 s; the old code took 6.25.
`a_connection_that_still_works_after_an_outage_is_not_replaced` guards the other side. With real validators 200 ms apart the first new receipt came after 3.1 and 3.2 s, and after 3.9 and 4.0 s if the
ports changed with no outage to speak of.

**Cost.** A peer that is silent is dialled twice a second from 1.25 s on, and not from 6 s.

**What failed.** Switching as soon as the attempt succeeded. On a short path the handshake beat the next heartbeat, so a connection that worked was replaced after an outage, with the frames that it carried.

**Review.** By reading, a deferred attempt sends nothing, there is one for each peer at most, it ends after 500 ms, and only the holder of the seat's key can bring one about. It was not fuzzed. The changed test demands more than before.
