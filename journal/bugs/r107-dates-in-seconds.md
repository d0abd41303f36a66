# R107: The SDKs signed instructions that were dated in seconds

State: fixed

**How it showed.** By trying it from Python. `T@1803916800` was taken without a word, as an id without a date, so a repeat with a later validity could settle again. If both sides gave `settle_at` in seconds,
the date lay in 1970, and tomorrow's trade was due at once. Only the command line refused either.

**Cause.** The ledger must take both: the first has been valid since protocol 1, and a date may have passed. The check was in the command line.

**Fix.** It is now in the client's `sign`, through which Rust, Java and the command line go. A number counts as seconds if it has ten digits, and would be within 400 days of the present or of the instruction's validity.
Python signs without the Rust client, so it has the rule too, in `sign` and in `Batcher.add`. Decoding is unchanged, and so is `Envelope::sign`, which in Rust and Python is the way out for a serial number that looks like a date. Java has none.
A bulk file that has begun is signed as it is, since it must not be mended.

**Tests.** `an_instruction_that_is_dated_in_seconds_is_not_signed`, `aTradeIdThatIsDatedInSecondsIsRefused` and `test_seconds.py`, of which the last two were seen to fail without the fix. `test_a_file_that_has_begun_goes_on_with_a_trade_id_in_seconds` holds the exception.

**Cost.** A program with such ids must change them, as the changelog says. Other times in seconds need no check, since the ledger fails them: `validity_ended`, `net_closed`, or a mandate that has ended.
