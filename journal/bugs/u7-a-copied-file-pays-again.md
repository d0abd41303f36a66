# U7: A copied or renamed bulk file pays again

State: fixed

**Who found it.** The manual gave it as a limit.

**Cause.** Only the journal beside a file, under the file's name, said that it had been sent.

**What 0.4.1 mended.** A file without a journal is refused if a journal in its folder has its hash, or if this user has submitted one that begins with the same rows. The second goes by the rows as they were read, so other line ends do not matter.
Of copies that are submitted at once, one is paid. `tests/test_repeated_files.py` shows each, and fails without the fix.

**Cost.** Rows that are meant to be paid again need `--another`. Each file leaves up to 2 KB in the user's state folder.

**What was left.** A copy that another user or machine submitted from another folder was paid. That run had only the file and the ledger.

| Option | Verdict |
|---|---|
| Derive the envelopes from the file, so that the ledger knows them | It forgets an envelope once that has expired |
| Look for the rows on the ledger | A transfer has no notice, validators have no index of references, and they prune |
| Have the ledger take a reference only once | It changes the ledger's rules, and a row's default reference is its number |
| Link the first row to an instruction whose trade id is the file's hash | The ledger would take that once. But an instruction needs another member as its counterparty, in whose list it would wait. Both machines would need the same date for the id, which the file lacks, so it is forgotten with its validity |
| Read the blocks | A day at 40,000 a second has 3.5 billion transactions |

So no fix is possible under protocol 2. Once the first envelope has expired, the state has only balances, and those are the same as if other payments had made them.

**The fix.** Under protocol 3 [a file sends turns](../sending-engine.md), in a series that is named by its first row or its reference. So every copy meets the series of the original.

**Test.** `test_a_copy_on_another_machine_pays_nothing_and_gets_the_results`.
