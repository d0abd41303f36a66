# FI41: `--again` can answer an accepted request to cancel with `Rjctd`, if its refused first version is still in the folder

State: open

**Who found it.** The tester of the second fixes of files and the console. No fix has been tried; what follows is that report.

- Promise: iso20022.md, "A retry gets no answer once the ledger has accepted another version with its `TxId`".
- Trigger: a refused sese.020 stays beside its mended version, which got `PdgCxl`. `--again`.
- Seen: the last sese.027 is `Rjctd NRGM`, while the waiver stands. Control: the bad file is removed.
- Cause: bulk/folder/answers.rs `is_left_over` covers only `Subject::Instruction`.

**Test.** [`fi41_again_rejects_an_accepted_request.py`](../../tests/known-bugs/fi41_again_rejects_an_accepted_request.py), which is expected to fail.
