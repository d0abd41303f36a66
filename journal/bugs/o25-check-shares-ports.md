# O25: the check from outside does not claim its ports, and reports a violation if another network takes them

State: fixed

This was a fault of the check. The validators behaved as they should.

**How it showed.** In `partitions -n 7 --churn` of [the check from outside](../outside-check.md), with the seed 749715547. For four seconds, six validators found
their ports in use and exited, and something on those ports refused the seventh's handshakes. The verdict was "a validator stopped by itself". Two other runs found a port of the checker in use, and were inconclusive.

**Likely cause.** The lab was running on the same machine. It draws its ports at random from 10096 to 31999, and avoids only those that are bound or [claimed](../../crates/node/src/devnet/ports.rs).
The check had ports from 30000, and claimed none. We did not see who held them.

**Fix.** Each run [claims its ports](../../tests/outside/ports.py) by the same convention, with code of its own, and holds them until it ends. It passes over ports that are claimed or in use, and keeps its own from
becoming the source of an outgoing connection. So two checks can also run at once.

**Tests.** In `tests/test_outside_ports.py`: `test_the_check_leaves_a_validator_its_port_while_it_is_down`, `test_nobody_else_gets_the_ports_of_the_check_though_nothing_listens` and
`test_a_port_of_the_check_is_kept_for_a_listener_alone`. All three fail if the check takes the port that it is given, as it used to. The first has a real development network, and also fails if the two disagree on which lock belongs to a port.
The runs of `.ci/outside` now all begin their search at the same port.

**Cost.** `--port` is now where the search begins, and the ports must lie below 32768. The first line of a run's record has the port that it got. A program that binds a fixed port without claiming it can still collide.

**Review.** Ten processes claimed 60 ports from the same start at once, ten times over, and were killed each time. No two ranges overlapped. Two short runs that were started together with the same `--port` got
ranges of their own, and both were clean. The locks agree with the product's, and all lie below the first port. No way to collide was found but the one named above.
