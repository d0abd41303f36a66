# RE13: Under retention, `submit --status` can say `unknown` of what it could know

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** missing answer (minor). Plain use, on a network where all have a retention budget. **Promise:** N83, integrating.md#bulk-files: `now` follows the notices, and is `unknown` only "if it cannot read them".
- **Seen:** the member's last notice *before* the file is pruned. Its new instruction settles, and `notices --from 1` proves it. `--status` writes `unknown`: "lacks notice 0". **Control:** no retention.
- **Cause:** `cli/src/bulk/present.rs`, `first_since`, must read a notice below the file's height to end its search, and overshoots by doubling. **Fix:** take `pruned` for "older", and say `unknown` only for rows whose end was not found.

**Test.** [`re13_status_unknown.py`](../../tests/known-bugs/re13_status_unknown.py), which is expected to fail.
