# L6: instructions took more disk than the manual allows a party

State: fixed

**How it showed.** A million instructions that expired were charged 43 MB of work, and took 102 MB of history.

**Cause.** Each ending repeats its whole instruction, with its end and an entry in the index, and no work was charged for that.

**Fix.** Each instruction adds 16 to its envelope's length when work is counted. Twice the length pays for the instruction and its repeat, and twice 16 for the rest.

**Tests.** `instructions_and_their_endings_take_at_most_twice_their_work` was an expected failure. It now tries five lengths, with the longest kind of end.

**Cost.** An ordinary instruction takes about a third more of `work_per_day`, and an envelope holds up to a fifth fewer long ones. So
the test of the largest block puts 1,800 in each, where it put 1,900. Python's test of large blocks and the lab's members put in fewer too, and the test that held an instruction's charge to its bytes allows the 16.

**Review.** We looked for whatever fills envelopes without knowing of the 16. Python's `Batcher` and `tests/worst_party.py` still fit. The lab's bench of costs would have
made too large an envelope of long instructions, and so measured none. It now counts them as the ledger does.
The test fails with the 16 taken out.
