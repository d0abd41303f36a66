# FI34: A correction stays live if its original settles after all

State: fixed

**Who found it.** The developer who mended [FI27](fi27-a-correction-beside-a-settled-trade.md).

**How it shows.** A member asks to cancel a matched trade, and sends its correction while that request waits. The original then settles. After a further run the correction is still pending, so it can match as a second trade.

**Cause.** The folder lets a correction go while the request holds, and does not look at it again.

**Fix.** The correction is refused until its original has ended, and `--again` then sends it. Cancelling it afterwards was no option, since it can match in between. Nor does a plain run send it later, since its member has been told `Rjctd`.

**Tests.** In `tests/test_folder_corrections.py`, `test_a_correction_that_came_with_its_request_goes_once_that_is_granted`, which fails without the fix. The random test now allows a trade only one side that can settle.

**Cost.** The member that asks first runs `--again` once more.
