# Liveness against liars who adapt

**The problem.** The first version kept the chain growing with eight heuristics, each added for one scripted
liar. Liars who had read the code turned two of them into weapons, and halted 100 validators for ten minutes.

**The answer.** Four mechanisms, each with an argument and a bound, which [the protocol](../docs/protocol.md#why-the-chain-keeps-growing)
gives. This page has what was considered on the way, what was deleted, and what is still open.
