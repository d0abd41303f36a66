# O25: the check from outside does not claim its ports, and reports a violation if another network takes them

State: open

This is a fault of the check. The validators behaved as they should.

**How it showed.** In `partitions -n 7 --churn` of [the check from outside](outside-check.md), with the seed 749715547. For four seconds, six validators found
their ports in use and exited, and something on those ports refused the seventh's handshakes. The verdict was "a validator stopped by itself". Two other runs found a port of the checker in use, and were inconclusive.

**Likely cause.** The lab was running on the same machine. It draws its ports at random from 10096 to 31999, and avoids only those that are bound or [claimed](../crates/node/src/devnet/ports.rs).
The check had ports from 30000, and claims none. We did not see who held them.

**What was tried.** The later runs had ports from 32000, and none collided. No fix has been tried, and there is no test yet.

## Known issue

If the check from outside runs beside the lab or other tests, they can take its ports. A run is then inconclusive, or reports that a validator stopped by itself, with "already in use" in its log.
Run it alone, or with `--port 32000`. No test shows this yet.
