# C12: commits can take more than 5 s to resume around the end of an epoch

State: open, in part

**How it showed.** Among five validators with mute leaders, 9 seeds of 3,000 of `sim --epochs` miss the 5 s. So do seeds 2175 and 2492 of `sim --epochs --growth`.

**Cause.** Mostly, an honest validator sits out two views under rule 6, or four if it started while the epoch was closing, and the
quorum needs it. The others then wait out their longest timers.

**Fix.** A view that can no longer succeed [is now left at once](bug-c21-hundred-recover-late.md), which takes those 9 seeds of 3,000 to 3.
It cannot help while a liar is heard but withholds its vote.

Two trials on 732dbe8 took 24 failures of 6,000 to 5: shorter timers after a vote, and a wider exception in rule 10. Neither is in. The first needs a new
argument that no honest turn fails by it, and the second changes a rule of safety, and has no proof yet.

**Tests.** `sim-slow-epochs`, in `.ci/seeds`, is expected to fail.

## Known issue

When an epoch ends just as the network recovers, or liars lead its first views, commits can take 5 to 11 s to resume. They do so
by themselves. Test: `sim-slow-epochs` in `.ci/seeds`.
