# FI10: A second request to cancel was never sent

State: fixed

**How it showed.** The tester of the connectors found it. A member asked, took that back with `waive --withdraw`, and asked again. The counterparty asked too, and the trade settled.

**Cause.** Any earlier success made a request a repeat.

**Fix.** Each new request is sent while the trade is owed. A sese.020 has no id, so a waiver's file that is written anew counts as new too, even with the same name and bytes.

**Tests.** In `tests/test_folder.py`, `test_a_second_request_after_a_withdrawal_is_sent_and_the_first_is_not`. It fails on 0.4.0.

**Cost.** A folder that is copied without its files' times sends its waiting requests again, also one that was withdrawn by hand and whose file is still there.
