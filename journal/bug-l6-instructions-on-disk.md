# L6: instructions take more disk than the manual allows a party

State: open

**How it showed.** A million instructions that expired were charged 43 MB of work, and took 102 MB of history.

**Cause.** Each ending repeats its whole instruction, and no work is charged for that.

**Fix.** None has been tried yet. To charge all of an instruction's 64 work would cover short ones only, so the charge must follow
its bytes.

**Tests.** `instructions_and_their_endings_take_at_most_twice_their_work` is expected to fail.

## Known issue

A party that sends only instructions can take about 2.4 times its `work_per_day` in disk, where the manual says twice. Allow for
that. Test: `instructions_and_their_endings_take_at_most_twice_their_work`.
