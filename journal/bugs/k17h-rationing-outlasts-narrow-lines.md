# K17h: members go on turning work back for 20 s after narrow lines are whole again

State: open, in part

**Who found it.** The authors, with [the scenarios of release 0.5.0](../all-scenarios.md#release-050).

**How it showed.** In `narrow-uplink --heeding --seed 3624433188` the uplinks are whole again after 40 s, and 40,000 transactions a second are offered throughout. In both of two runs, fewer than 10,000 a second were certified for the next 20 s.
The rate had not come back when the load ended, 25 s after the fault. Members that sign all they have were back at the full rate after 4 s. While the lines were narrow, heeding members got 4,953 and 5,070 a second, and the others 6,701.

`narrow-curve --seed 3496102636` shows more of it, although no limit there asks. At nine times what the lines carry, members turned back nearly everything, and some seconds had fewer than 10 results. Fourteen seconds after the lines were whole,
about 1,000 of 20,000 a second were certified, in both of two runs. In `backlog --heeding --seed 1082726976`, members turned back about 3% for 14 s after execution was fast again.

**Cause.** A member with a patience for overloads signs at a [pace](../../crates/sender/src/ration.rs) that follows its own results, so what it did not sign lowered the pace further, without a floor.
It tried its usual rate again only when its own load fell. If capacity returned under a steady load, the pace rose by about a tenth each second. It began to double only after 5 s without a refusal and a further 6 s of early results.

**What has changed.** The pace has a floor. While results are early it doubles each second, up to what was usual before the overload. In `narrow-uplink --heeding`, three quarters of the load are certified again 12 to 14 s after the uplinks are whole.
[The journal](../steady-shares.md#when-capacity-returns) has the figures, and what else was tried.

**What is left.** Members still turn something back for 16 to 18 s, where the scenario allows 10. For the first 8 s the rate does not rise at all, which has not been traced. While the lines are narrow, the rate still falls to about 3,000 a second.
`narrow-curve` has not been run again.

**What to do.** Nothing is lost, since what is turned back was never signed. A caller without `overload_patience` does not use this pace.

**Test.** In [the queue's tests](../../crates/sender/src/queue/tests.rs), `members_sign_all_again_soon_after_narrow_lines_are_whole_however_long_that_took` and the three after it. What is left shows only in `narrow-uplink --heeding` at its full size.
