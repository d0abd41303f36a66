# FI34: A correction stays live if its original settles after all

State: open

**Who found it.** The developer who mended [FI27](fi27-a-correction-beside-a-settled-trade.md).

**How it shows.** A member asks to cancel a matched trade, and sends its correction while that request waits. The original then settles. After a further run the correction is still pending, so it can match as a second trade.

**Cause.** The folder lets a correction go while the request holds, and does not look at it again.

**Fix.** None has been tried. The correction could wait until the original has ended. Until then, send it only once the sese.027 says `Canc`.

**Tests.** In `tests/test_folder_known_issues.py`, expected to fail: `test_a_correction_does_not_stay_live_once_its_original_has_settled`.
