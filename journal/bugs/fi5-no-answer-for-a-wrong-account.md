# FI5: An instruction with another member's account got no answer

State: fixed

**How it showed.** The tester of the connectors found it. It failed as `unauthorized`, and no sese.024 ever said so.

**Cause.** It was signed in the name of the account's owner, so it is not in the sender's export. `--out` answered only refusals.

**Fix.** `--out` also answers a `TxId` whose last row failed as `unauthorized`.

**Tests.** In `tests/test_folder.py`, `test_an_instruction_for_another_members_account_is_answered_once`. It fails on 0.4.0.

**Cost.** If the message names its own member, the export may reject it a second time.
