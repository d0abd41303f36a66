# FI16: A message that was removed after exit 1 was sent all the same

State: fixed

**How it showed.** The tester of the connectors found it. A run could not read its key. The desk replaced a wrong message, and the next run sent both.

**Cause.** A row was binding as soon as the journal had it.

**Fix.** By [the folder's rule](../folder-rule.md) it binds only once it is signed. A run resolves the envelopes in doubt, drops all other rows without a result, and decides from the files. A message that has gone is rejected.

**Tests.** In `tests/test_folder.py`, `test_a_message_that_was_never_signed_is_not_sent_once_its_file_has_gone`. It fails on 0.4.0.

**Cost.** A file must stay until a run has finished. Release 0.4.0 cannot read a journal that has dropped rows.
