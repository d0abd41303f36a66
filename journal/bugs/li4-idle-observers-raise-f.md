# LI4: beside idle observers, one liar stopped all payments

State: fixed

**Who found it.** The second tester of lying validators.

**How it showed.** Four validators, and three observers that were admitted but not running. One validator reported a growing queue on its links. The others lowered their whole uplinks to 16 KB/s,
and none of 900 payments got a result, while all reported healthy. One honest validator with a slow downlink made 30% fail.

**Cause.** The links did not know who votes. They took f from all seven seats, set aside the two best of three links, and followed the worst. The budget had the same count: its median peer was an idle seat,
and it saw no quorum, so it let every culprit in again after a second.

**Fix.** The links are told which seats have no vote. Those count neither towards f, nor among the links that the uplink, the backlog, the ramp and the read interval follow, nor in the budgets' median or quorum.
Correcting f alone would not do: running observers could then hide a full uplink, or feign one. An observer that is cut off takes none of the f places for validators.

**Test.** `crates/net/src/simulation/observers.rs`.

**Cost.** An uplink that only traffic to observers fills is found by the delay on validators' links, and by each link's own rate. A lone validator has only the latter.
