# Overload

**The problem.** With every uplink cut to less than the load needs, nothing committed for 16 to 19 s. Liars caused the same with large forks.

## One rule for sharing

[The architecture](../docs/architecture.md#sharing-it-among-parties) has the rule.

## What is left

[The protocol](../docs/protocol.md#the-bounds) lists what liars can still do with large batches.
