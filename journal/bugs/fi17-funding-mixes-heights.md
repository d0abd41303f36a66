# FI17: `--funding` can invent a need while the settler works

State: open

**Who found it.** The tester of files. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** the same; it also names one height.
- **Trigger and seen:** while 15,000 funded sales settle, the seller is told that it needs 4,000 to 12,293 shares. It was short at no height. **Control:** no settler.
- **Cause:** obligations/funding.rs:38 and :61 read pages and balances at different heights. **Fix:** read again until the member's count of notices stands still, or say that it moved. `--due` has the same gap (obligations.rs:91).

**Test.** [`fi17_funding_mixes_heights.py`](../../tests/known-bugs/fi17_funding_mixes_heights.py), which is expected to fail.
