# U14: Two removals in a row lower f without `--allow-lower-f`

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

- **Class:** security. **Promise:** N120; epochs.md advises waiting between them.
- **Trigger and seen:** two `govern change-validators --remove` in a row take eight validators to six, and f from 2 to 1, with no word. **Control:** after the epoch's end the second is refused.
- **Cause:** cli/src/tolerance.rs:38 compares with the present epoch. **Fix:** refuse while a change is decided and not yet in force.

**Test.** [`u14_f_falls_in_silence.py`](../../tests/known-bugs/u14_f_falls_in_silence.py), which is expected to fail.
