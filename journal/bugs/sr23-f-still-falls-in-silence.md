# SR23: f still falls without `--allow-lower-f`

State: fixed

**Who found it.** The tester of the API's fixes.

**How it showed.** Eight validators became six with no word, in two ways. The second removal went through a validator that was 2.5 s behind. Or both were written with `--draft`, and then sent with `sign`.

**Cause.** The fix of [U14](u14-f-falls-in-silence.md) counted the notice from one validator's checkpoint, which may be a minute old. And `sign` judged a draft only if it lacked a signature.

**Fix.** The notice is counted from the height that a quorum gives. If none answers in 3 s, it is counted from this machine's clock, since a file that lists retired validators must not prevent a removal. `sign` judges a finished draft before it sends it, and still reports one that has settled or expired.

A machine that reaches no quorum, and whose clock is behind as well as its validator, can still miss a change.

**Test.** `a_finished_draft_is_judged_again_before_it_is_sent` and `removals_are_judged_by_the_present_although_the_first_validator_is_cut_off`.

**Cost.** Whoever sends a finished draft that lowers f needs the flag too. Without it `sign` exits with 6, since another run may have sent the draft.
