# FI27: A correction went beside a trade that had settled

State: fixed

**How it showed.** The tester of the fixes for files found it. A request to cancel was denied, since the trade settled. `--again` then instructed its correction.

**Cause.** A waiver that had once been `pending` counted for good.

**Fix.** It counts while f+1 validators agree that the mark stands, or if a certified notice says that the trade was waived or has lapsed.

**Tests.** In `tests/test_folder_corrections.py`, `test_a_matched_trade_is_corrected_only_once_all_of_it_is_cancelled`.

**Cost.** One more read for such corrections, which are refused if the notice cannot be had. One that is sent while the request waits stays live if the original then settles.
