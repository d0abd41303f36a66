# CL5: `lookup` gets no answer through a proxy that is slow to connect

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** Through a proxy that took 2.5 s for a tunnel, every lookup of a settled payment was `Unknown`, while `submit` worked.

**Cause.** An inquiry cancelled each question after 2 s. The dial ran inside the question, so it began anew each time.

**Fix.** A dial has a task of its own, which outlives a short call and serves the next, in HTTP/2 and HTTP/1.1. And an inquiry [no longer cancels](re8-lookups-starve.md) its questions.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too. Any short read had it, and so had the signing of a pass, which now has such a task too. Two more flaws of passes went with it. One that was signed while the clock
was far ahead stayed in use until the clock had caught up. And Python went on signing passes for which nobody waited any more.

**Test.** `a_dial_outlives_a_call_that_is_shorter_and_serves_the_next` and `a_pass_that_was_signed_by_a_wrong_clock_is_replaced_once_that_is_corrected`.

**Cost.** A signer that hangs is asked for a pass again only after 30 s.
