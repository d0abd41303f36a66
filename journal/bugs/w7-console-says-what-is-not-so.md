# W7 to W9: The console said what was not so

State: fixed

**Found by** using release 0.4.1 as operators and members would.

| | How it showed | Cause | Fix |
|---|---|---|---|
| W7 | A hidden tab kept the title "Healthy" through an outage | Polling stopped, and the title stayed | The title is "Paused" until the tab is shown and has read again. Polling on would not do, since browsers slow a hidden tab's timers or freeze it |
| W8 | After a devnet was founded anew, a member's page listed the old ledger's trades | Notices, assets and final cards were kept for good | Every reading of the status compares its network, and loads the page again if that differs. No list of caches has to be kept complete |
| W9 | Of a settled obligation's id it "knew nothing" | Any id was taken for an envelope's | It tries envelopes, obligations and ends, and says what it has searched. An obligation's end is filed under a member, so it asks for one. Filing it under its own id too would cost an index entry for every settlement |
| | After midnight a member with long lists saw yesterday's funding need | The pause between readings ignored the day | A new day ends the pause |
| | "50,000 fails" and "None" of lists that were cut short | The cut was named only in the banner | Each count and table says "at least" |

The smaller ones were tables with no way past their first rows, a card that opened out of sight, a starting validator that was called dead, and columns out of view.

**Test.** `tests/test_console_over_time.py` and `tests/test_console_finding.py`, in Chromium. Playwright keeps every tab that it drives visible, so the hidden tab is one that it does not drive.
