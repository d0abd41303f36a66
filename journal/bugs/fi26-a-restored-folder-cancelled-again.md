# FI26: A restored folder sent a withdrawn request again

State: fixed

**How it showed.** The tester of the fixes for files found it. After `waive --withdraw` the folder went through `tar` or `cp -r`. The waiver came back, and the counterparty ended the trade.

**Cause.** The fix of FI10 took any other time of a file for a new request.

**Fix.** A file's time never gets anything signed. A later one gets a refusal, where a new request would change something. See [the rule](../folder-rule.md#when-a-request-is-new).

**Tests.** In `tests/test_folder.py`, `test_a_restored_folder_does_not_repeat_a_withdrawn_request`.

**Cost.** A second request that overwrites the first is refused, and needs another name.
