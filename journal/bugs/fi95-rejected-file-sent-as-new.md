# FI95: After a lost journal, a rejected file is sent as new

State: fixed under protocol 3

**Who found it.** The developer of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** An instruction that was advised as rejected, and whose file was left in the folder, became live without `--again`.

**Cause.** A message that the ledger never accepted leaves no trace there.

| Option | Verdict |
|---|---|
| Search the blocks for the failure (on paper) | It means reading all members' blocks, and a message that was refused unsent is in none |
| Read the rejections in `--out` (on paper) | The member may move or delete them, and `--out` is optional |
| Have each new journal wait for the member's word (on paper) | It refuses every first run |
| Note rejections under the user's home, by content (on paper) | It refuses a file that the member has moved to another folder to try it again |
| The same, for each folder's path | Built |

**Fix.** [The note](../folder-rule.md#the-note) has the hash of each rejected instruction. One that is in it, and is new to the journal, is refused until `--again`.

**What it costs.** A new folder at the same path looks like one that has lost its journal. So a rejected file that is carried over to it needs `--again`, where 0.4.0 sent it. That refusal is the lesser harm.

**What stayed open in 0.4.1.** With pruned notices the note [is not heeded](fi112-note-opens-a-gap.md). It can be lost with the journal, and another user, machine or path has none. Nor has it what 0.4.0 rejected, or what a killed run did, until the next run. A folder with only such a file is then the same as a new one, so no rule can hold the file back.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. Refusals and failures are in the series. `test_a_rejected_file_is_not_sent_as_new` in `tests/test_lost_journals.py` and `a_rejected_file_is_held_back` in `tests/test_pruned_journals.py` show it.
