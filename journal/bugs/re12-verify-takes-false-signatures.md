# RE12: `verify` passes a receipt with a false signature, or with a second, false `outcomes`

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** wrong answer (minor; what `verify` prints is true). **Promise:** N64, old 66: it "fails if anything in the file is more than the proof bears out".
- **Seen:** exit 0 for a receipt whose envelope's signature is all zeros, and for one of `insufficient_cash` that begins with `{"outcomes":["settled"],`, which a person or `grep` reads first. Of 312 single changes to four kinds of file, no other false one passed.
- **Cause:** `cli/src/verify.rs`: `envelope` compares only the id, which does not cover the signatures, and `serde_json::Value` keeps the last of two equal keys. **Fix:** `is_well_signed`, and refuse repeated keys.

**Test.** [`re12_verify_takes_false_signatures.py`](../../tests/known-bugs/re12_verify_takes_false_signatures.py), which is expected to fail.
