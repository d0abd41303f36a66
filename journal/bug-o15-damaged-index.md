# O15: a damaged index of ids is not rebuilt until an operator deletes it

State: open

**How it showed.** In `rot_index` of [the check from outside](outside-check.md), with the seed 910118694, one validator's `results/ids/*.run` were cut short, zeroed or had a bit flipped.
It called itself healthy, and answered 1,565 submissions and 183 reads with `internal`. Eleven of them were settled envelopes that were sent again, which broke "P1 denies a result that it holds".
No answer was false. But the index can be recomputed, and a validator is to carry on without such data.

**Cause.** A start indexes again what no run covers, but keeps a run that is damaged inside. A search that touches the damage fails, and so does a submission, which begins with one.
[The manual](../docs/storage.md) leaves the remedy to the operator.

**Why it is open.** No fix has been tried. One would drop a run that fails its checksum, count its heights as unknown, and index them again.

**Test.** `a_damaged_run_of_the_index_is_rebuilt_without_an_operator`, which is expected to fail.

## Known issue

If a file in `results/ids/` is damaged, the validator still calls itself healthy, but answers `internal` to the submissions and searches that touch the damage, and clients must ask another.
Its log names the file: stop it, delete that folder, and start it again. The test is `a_damaged_run_of_the_index_is_rebuilt_without_an_operator`.
