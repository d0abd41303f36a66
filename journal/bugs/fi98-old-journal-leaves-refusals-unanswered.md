# FI98: An old journal leaves its refusals unanswered

State: fixed under protocol 3

**Who found it.** The developer who wrote the test of [FI97](fi97-sent-file-advised-as-unsent.md).

**How it showed.** After an old copy of the journal was put back, a refused file got no sese.024. The results and the exit status were right.

**Cause.** `--out` records how many of a journal's messages it has dealt with, and an old copy uses those places again.

| Option (on paper) | Why not |
|---|---|
| Go back to the journal's length, or to the first message that is newer than the last one told | If the latest journal is then put back after all, old rejections are written again, also of what has since been accepted. That invites a second trade |
| Record each answer in `--out` | It is the right fix, but changes what 0.4.0 has stored there, and was not built |

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. All copies have the same messages in the same order. `test_a_refusal_is_advised_only_once_its_turn_has_run_and_then_once` in `tests/test_lost_journals.py` shows it.
