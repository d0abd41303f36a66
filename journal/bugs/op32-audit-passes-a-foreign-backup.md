# OP32: `audit --backup` passed a folder that the validator refuses

State: fixed

**Who found it.** The tester of backups and clocks.

**How it showed.** Another validator's folder passed, as did one with a damaged last line of `FORMAT`. The start refused both. A folder with a note `FORKED` passed too, though its validator answers nobody.

**Cause.** The check read `FORMAT` only as far as the network's line, and never looked for the note.

**Fix.** It finds the seat of the config's key, and checks `FORMAT` as a start does. It also refused a folder with the note, but that was undone: see [OP35](op35-forked-folder-never-copied.md).

**Cost.** `audit --backup` must be able to read the key, as the page on backups says.

**Test.** `test_a_copy_is_refused_for_another_owner_but_not_for_a_second_chain`.
