# FI41: `--again` can answer an accepted request to cancel with `Rjctd`, if its refused first version is still in the folder

State: fixed

**Who found it.** The tester of the second fixes of files and the console.

**How it showed.** A refused sese.020 stayed beside its mended version, which had got `PdgCxl`. After `--again` the last answer was `Rjctd`, while the waiver stood.

**Cause.** The rule that a retry gets no answer once another version is accepted covered only instructions.

**Fix.** It covers requests too. The refusal of an old file with a new time is no retry, and is still answered.

**Tests.** In `tests/test_folder_corrections.py`, `test_again_does_not_reject_a_request_whose_mended_version_was_accepted`. It fails without the fix.

**Cost.** None.
