# F10: tests of folders ran out of members if one process ran two of their modules

State: fixed

**Who found it.** A run of the tests with four processes in place of seven.

**How it showed.** Seven tests of `test_folder_corrections.py` failed with `unknown_signer`.

**Cause.** Modules that import its fixtures each get a network with 100 members, but took their numbers from one count. Which modules share a process is chance.

**Fix.** The count belongs to the network.

**Test.** One run of `test_lost_journals.py` and `test_folder_corrections.py` in a single process.
