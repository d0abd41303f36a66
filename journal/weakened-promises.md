# The promises that had given way

At 732dbe8 the documents promised less than the project had set out to in 28 places. [The list of promises](../tests/outside/PROMISES.md) has them as W1 to W28.
This is what has become of each.

| | What had given way | Now | Why |
|---|---|---|---|
| W1 | Slow resumption at an epoch's end | open | [C12](bugs/c12-slow-epoch-ends.md) |
| W2 | Slow clocks that are put right are doubted for ten minutes | mended | [K5](bugs/k5-slow-clocks.md) |
| W3 | Slow results ten seconds after a fault | open | [K17](bugs/k17-bad-lines.md), of which this part has no test in CI |
| W4 | Gaps and expiries on small lines; waits beside an overloading member | open | [K17](bugs/k17-bad-lines.md) and [E10](bugs/e10-line-that-grows-again.md). The second part has no test in CI |
| W5 | A committed envelope is called pending | mended | [K1](bugs/k1-pending-in-a-gap.md) |
| W6 | An old disk is deceived, and takes no checkpoint | mended | [K3](bugs/k3-first-end-believed.md) |
| W7 | A client forgets an end, or sticks at a false one | mended | [R7](bugs/r7-forgotten-end.md) and [K15](bugs/k15-false-end.md) |
| W8 | Saved proofs must be renewed; heights beside a gap are not served | half mended | [K7](bugs/k7-proofs-across-a-gap.md) mends the second. The first cannot be: once keys are retired, nothing tells what they signed before from what they sign afterwards, but the hashes that a renewal adds |
| W9 | A flood keeps a validator from an epoch's proof | mended | [K16](bugs/k16-early-protocol.md), though no flood was run against the fix |
| W10 | An early rise of the protocol lets liars stop the ledger | mended | [K16](bugs/k16-early-protocol.md) |
| W11 | Liars that flood their links | open | [K14](bugs/k14-flooding-liars.md) and [K20](bugs/k20-slow-results.md) |
| W12 | Liars whose members pay | open | [K20](bugs/k20-slow-results.md) |
| W13 | False certificates | open | [K14](bugs/k14-flooding-liars.md) and [K20](bugs/k20-slow-results.md) |
| W14 | Slow lying leaders | open | [K20](bugs/k20-slow-results.md) |
| W15 | Slow results when a third go silent | open | [K20](bugs/k20-slow-results.md) |
| W16 | A liar's copies have a client refused | open | [K19](bugs/k19-burdens-by-others.md) |
| W17 | The busiest member's quota lasts two minutes; lanes are capped | half mended | [L7](bugs/l7-settled-instructions.md), for trade ids with a date. The governors must still raise that member's `work_per_day`, and [the cap](heavy-lanes.md) stays |
| W18 | A liar's receipt means nothing | cannot be better | A liar can say anything alone. What more than f say is the certified result |
| W19 | A receipt does not raise the client's height | mended in another way | [K11](bugs/k11-receipts-and-lists.md) and [R52](bugs/r52-false-receipt-holds-up-reads.md). A client now hands out only proven places, and each raises its height. A raw receipt raises none |
| W20 | The 5 s count from a laggard's catching up | open | [K6](bugs/k6-laggard.md) |
| W21 | The 5 s can double at an epoch's end | open | [C12](bugs/c12-slow-epoch-ends.md) |
| W22 | The 5 s suppose spare cores and a loaded state | open | [C21](bugs/c21-hundred-recover-late.md) and [K17](bugs/k17-bad-lines.md) |
| W23 | A refusal proves nothing, and a crash may lose what is pending | cannot be better | A liar that has seen a signed envelope can order it until it expires. And one validator's disk can be lost |
| W24 | A removed validator leaves what it has taken to others | by design | It has no lane any more. It now tells the sender ([K2](bugs/k2-pending-without-a-vote.md)) |
| W25 | A validator answers before it has filled in old history | by design | Its state is current, and it claims nothing of what it lacks. We have not shown that waiting is impossible |
| W26 | More than f lost disks can lose transactions | cannot be better | A commit that waited for more than n-f disks would stop when f are down. [The manual](../docs/operate/backups.md#more-than-f-disks-are-lost) says how much can be saved |
| W27 | A pruned envelope's fate stays unknown | cannot be better | What all have deleted is gone. By default nobody prunes |
| W28 | An old disk counts among the f of each past epoch | mended, but for one case | [C1](bugs/c1-second-chain.md). [C15](bugs/c15-whole-machines.md) was the case, and is now narrowed to the hour after an epoch's end |
