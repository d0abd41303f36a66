# C9: batches of empty envelopes made honest leaders take most of a second to propose

State: fixed

**How it showed.** 33 liars among 100 each sent 112 KB of batches that could never be ordered. The longest step went from 0.5 to
866 ms.

**Cause.** A batch's work was added up from its envelopes at each call, and a leader calls for it for every voter and lane.

**Fix.** A `Batch` finds its work once, as it does its id.

**Tests.** `a_tip_takes_no_longer_for_a_batch_of_many_envelopes`, in `crates/protocol`. The ratio was 3,500 before the fix, and
may be 50.

**Cost.** A batch's handle takes 16 bytes and not 8.

**Review.** The test fails if the work is added up at each call, with a ratio of 3,000. It compares the least of 200 timings, so a busy machine cannot fail it. The case with
100 validators was not run again.
