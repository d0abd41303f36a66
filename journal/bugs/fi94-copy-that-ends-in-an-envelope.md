# FI94: A journal's copy that ends in a pruned envelope stops its folder

State: open

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A copy from the middle of a run was put back after validators had pruned that run's results. Each run then exited with 6.

**Cause.** A run first needs the fate of each signed envelope. That is probably [U8](u8-expiry-after-pruning.md).

**Why it is open.** No fix has been tried. Once the envelope has expired, the survey could take its sides for foreign ones. Moving the journal away does that, with the risks of a lost one.

**Test.** `a_copy_that_ends_in_an_envelope_goes_on` in `tests/test_pruned_journals.py`, which is expected to fail.
