# Leaders that stay for a term

**We built a version in which a leader stays for about 100 s. It answers slow leaders better than the rotation does, and we did not take it.**

## The problem

With a new leader in every view, a third of the views are liars'. A liar that never misses a turn can make each last
[about 5Δ](liveness.md#what-is-left), and the slowest hundredth of the envelopes meet four such views in a row. No timer can
tell that liar from an honest leader on a bad line. A small model (`experiments/run terms/rotations`) gives the p99 that any
such rotation can reach.

| A liar's view costs | p99, ms |
|---|---|
| What it does today | 5,956 |
| 3Δ, with shorter timers | 3,993 |
| Two rounds, because a second proposer steps in | 2,841 |
| One round, in which it orders nothing. No rule can do better | 1,943 |

So to come under 2 s, a liar's turn would have to be rare, and not merely short.

## What we built

The patch (`experiments/run terms/terms`) leaves the rules of safety alone. One validator leads every view for 512 blocks. All
tell each other how far they hold each lane, and whatever a quorum holds, the leader *owes*: a block that orders it must have a QC
within 5Δ. A validator whose leader is overdue or silent asks for the next term whose leader it can hear, and a quorum of such wishes
ends the term. One deadline thus covers slowness, silence and censorship, and any number of dead successors cost one step.
Absence, the bench, pardons and spacers all go.

These are forecasts of the worst member's p99, in ms, for 100 validators and one seed unless a row says otherwise. The rotation is that of adf62e6.

| Case | Rotation | Terms |
|---|---|---|
| Healthy | 1,008 | 1,008 |
| 33 killed: the worst second of five seeds, with clients that notice a death in 400 ms | 2,088 to 2,544 | 1,724 to 1,956 |
| `last-moment-leader` | 4,276 | 2,132, and 1,388 once it is deposed |
| `withholder` | 4,712 | 1,980 |
| `censor` | 2,004 | 2,832, and 1,360 once it is deposed |
| A leader that stays just within its deadline | | 1,976 to 2,156, for its whole term |
| One that overruns it; two in a row | | 3,136; 4,780 |
| The worst liars that we could write, among 25 validators | 3,296 over 200 s | 1,468 over 32 minutes, with a worst second of 5,200 |
| The same with terms of 32 and of 128 blocks | | 4,408; 3,092 |

## Why not

- **One firm would order everything for minutes.** The members asked for rotating leaders because they do not trust each other. Short
  terms would soften that, but the last row shows that they gain little or lose.
- **It moves the bad seconds, and does not remove them.** The p99 holds over half an hour, but not over a minute in which two liars' terms end.
- **Liars can end honest terms.** One honest complaint and f liars depose a leader, so every debt must be payable whatever the liars
  do. The rotation has [a derivation](../crates/consensus/README.md#1-while-messages-are-timely-an-honest-leaders-turn-cannot-be-made-to-fail) of that. Here 5Δ is
  only measured, and `bad-signer` at once found a debt that could not be paid. We expect more of that kind.
- **It is no smaller.** The election shrinks from 203 lines to about 60, but the two crates gain 510 lines and lose 386. Validators send 9% more packets.
- **Slow leaders can be seen.** Each [leader's share of the waiting](../docs/operate/operating.md#slow-leaders) is shown, and the governors can expel one.

We did take one thing from it. Half of the wait after a crash turned out to be the client's, which now [watches its leads](client-window.md#a-watch-on-the-leads).
