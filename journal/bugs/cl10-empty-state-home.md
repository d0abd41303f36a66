# CL10: With `XDG_STATE_HOME` set but empty, reads can go back

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** wrong answer.
- **Promise:** "Reads never go back" (integrating.md#from-the-shell, B3).
- **Trigger:** `XDG_STATE_HOME=`, as a unit or a container passes on a variable that is not set. XDG defines that to mean the default. One user runs commands from two folders, and validator 0 is cut off.
- **Seen:** `cl10-empty-state-home.py`, 2 of 2: a payment was certified at height 19, and the next read was of height 11. **Control:** with the variable unset, 15 and then 21.
- **Cause:** `cli/src/memory.rs:120` takes the empty text as a path, so each working folder gets a `tallyrun/` of its own. The ends of epochs and the kept envelopes scatter likewise.
- **Fix:** ignore a value that is not an absolute path.

**Test.** [`cl10_empty_state_home.py`](../../tests/known-bugs/cl10_empty_state_home.py), which is expected to fail.
