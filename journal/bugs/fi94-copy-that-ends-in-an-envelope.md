# FI94: A journal's copy that ends in a pruned envelope stops its folder

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A copy from the middle of a run was put back after validators had pruned that run's results. Each run then exited with 6.

**Cause.** A run first needs the fate of each signed envelope. That is probably [U8](u8-expiry-after-pruning.md).

**Why it stayed open in 0.4.1.** Two fixes were weighed, and the first was tried by cutting the envelope's line from the journal.

| Option | Verdict |
|---|---|
| Drop the envelope's rows, and let the survey find its sides | With pruned notices, the matched side failed as a duplicate and a new file went. But if its file was archived, it was advised as rejected: that was [FI97](fi97-sent-file-advised-as-unsent.md), and remains for a trade that has settled. The client also gives one verdict for a pruned fate and for an outage, so a whole journal would get the risks of an old one after any long outage |
| Sign the same rows again, since the ledger takes each side once (on paper) | A row that had failed would go beside its later correction |

The first needs a verdict by which f+1 validators say that they have pruned the fate. Until then, move the journal away, with the risks of a lost one.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. The head shows that the turn has run. `a_copy_that_ends_in_an_envelope_goes_on` in `tests/test_pruned_journals.py` shows it.
