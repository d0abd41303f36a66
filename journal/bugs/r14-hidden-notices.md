# R14: One liar hid every notice and ending from the Python SDK (also found as O3)

State: fixed

**How it showed.** A home that said "none yet" at once, or failed at once, was asked for ever.

**Cause.** Another validator was asked only while the question to the best one was open.

**Fix.** Another is drawn by the clock, as in Rust.

**Test.** `test_no_home_hides_an_ending_from_python`, with a home that says nothing is there, fails, or stalls.

**Cost.** None beside honest validators, which keep the question open.

**Review.** By reading: `ending` and `notices` both wait in the way that draws another by the clock.
