# R36: Python's `trust` could fail however long it was given

State: fixed

**How it showed.** The README admitted it, for a first validator that lies and honest ones that need over 18 s to show the epochs.

**Cause.** A read keeps eight questions open, and hung up on each honest validator before it was done.

**Fix.** `trust` hangs up on nobody, as in Rust.

**Test.** `test_python_hangs_up_on_nobody_who_may_yet_show_a_trusted_checkpoint`.

**Cost.** Each validator that is asked can hold a page of 8 MiB.

**Also.** All the questions of one call build one chain of epochs, so what one validator has proven is not checked again for the next.
`test_trust_waits_for_a_slow_validator_however_many_liars_stall` failed before the fix too.

**Review.** By reading: only ends on the way to the checkpoint reach the shared chain, so a liar cannot spoil it for an honest validator.
