# FI10: A second request to cancel was never sent

State: fixed

**How it showed.** The tester of the connectors found it. A member asked, took that back with `waive --withdraw`, and asked again. The counterparty asked too, and the trade settled.

**Cause.** Any earlier success made a request a repeat.

**Fix.** Each new request is sent while the trade is owed. A sese.020 has no id, so at first a file with another time counted as new too. That caused [FI26](fi26-a-restored-folder-cancelled-again.md), and such a file is now refused.

**Tests.** In `tests/test_folder.py`, `test_a_second_request_after_a_withdrawal_is_sent_and_the_first_is_not`. It fails on 0.4.0.

**Cost.** A second request needs another name, unless a run has found the first one gone.
