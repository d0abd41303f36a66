# U7: A copied or renamed bulk file pays again

State: open

**Who found it.** The manual gave it as a limit.

**Cause.** Only the journal beside a file, under the file's name, said that it had been sent.

**What is mended.** A file without a journal is refused if a journal in its folder has its hash, or if this user has submitted one that begins with the same rows. The second goes by the rows as they were read, so other line ends do not matter.
Of copies that are submitted at once, one is paid. `tests/test_repeated_files.py` shows each, and fails without the fix.

**Cost.** Rows that are meant to be paid again need `--another`. Each file leaves up to 2 KB in the user's state folder.

**What is left.** A copy that another user or machine submits from another folder is paid. That run has only the file and the ledger.

| Option | Verdict |
|---|---|
| Derive the envelopes from the file, so that the ledger knows them | It forgets an envelope once that has expired |
| Look for the rows on the ledger | A transfer has no notice, validators have no index of references, and they prune |
| Have the ledger take a reference only once | It changes the ledger's rules, and a row's default reference is its number |
| Link the first row to an instruction whose trade id is the file's hash | The ledger would take that once. But an instruction needs another member as its counterparty, in whose list it would wait. Both machines would need the same date for the id, which the file lacks, so it is forgotten with its validity |
| Read the blocks | A day at 40,000 a second has 3.5 billion transactions |

So no fix is possible under protocol 2. Once the first envelope has expired, the state has only balances, and those are the same as if other payments had made them.

**Test.** [`u7_copy_on_another_machine.py`](../../tests/known-bugs/u7_copy_on_another_machine.py), which is expected to fail.
