# K17h: members go on turning work back for 20 s after narrow lines are whole again

State: open

**Who found it.** The authors, with [the scenarios of release 0.5.0](../all-scenarios.md#release-050).

**How it showed.** In `narrow-uplink --heeding --seed 3624433188` the uplinks are whole again after 40 s, and 40,000 transactions a second are offered throughout. In both of two runs, fewer than 10,000 a second were certified for the next 20 s.
The rate had not come back when the load ended, 25 s after the fault. Members that sign all they have were back at the full rate after 4 s. While the lines were narrow, heeding members got 4,953 and 5,070 a second, and the others 6,701.

`narrow-curve --seed 3496102636` shows more of it, although no limit there asks. At nine times what the lines carry, members turned back nearly everything, and some seconds had fewer than 10 results. Fourteen seconds after the lines were whole,
about 1,000 of 20,000 a second were certified, in both of two runs. In `backlog --heeding --seed 1082726976`, members turned back about 3% for 14 s after execution was fast again.

**Cause.** This is read from [`ration.rs`](../../crates/sender/src/ration.rs), and has not been traced. A member with a patience for overloads signs at a pace that follows its own results, so what it does not sign lowers the pace further, without a floor.
It tries its usual rate again only when its own load falls. If capacity returns under a steady load, the pace rises by about a tenth each second. It begins to double only after 5 s without a refusal and a further 6 s of early results.
[The design](../steady-shares.md#what-was-decided) was tuned on overloads that end because the load falls.

**What might mend it.** The pace could have a floor, and could go to the usual rate once results are early. Neither has been tried. Shorter waits before the doubling were tried on the model, and mistook lulls for the end of an overload.

**What to do.** Nothing is lost, since what is turned back was never signed. A caller without `overload_patience` does not use this pace.

**Test.** None in CI. `narrow-uplink --heeding` shows it at its full size.
