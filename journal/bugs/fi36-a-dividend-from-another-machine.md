# FI36: A dividend without a name overlooks one from another user or machine

State: open

**Who found it.** The developer who mended [FI33](fi33-a-dividend-with-and-without-a-name.md).

**How it shows.** A dividend that was paid with `--event` is written again without it, so it can be paid twice. Of two without a name and with the same terms, the second gets the claims of the first, if that is not yet paid. Both are refused for the user and machine that wrote the first.

**Cause.** These checks go by the state folder of the user. The export is searched only for payments of a dividend without a name.

**What is mended.** A name now changes only the end of each reference. So the export shows any machine the payments or claims of a dividend with the same terms, under any name or none, and the command refuses without `--another`.
That also catches `q1` beside `Q1`. `test_the_export_shows_a_named_dividend_to_another_machine` fails without it.

**What is left.** Two dividends without a name and with the same terms still share their claims, if two machines write them before either is sent. The second claim then fails as `duplicate_instruction`, and is not paid.
Neither run has anything by which it could know of the other. These were weighed:

| Option | Verdict |
|---|---|
| Put the paying account into a claim's id | A member on 0.4.0 would arrive at other ids, and a claim that was paid could be paid again. One payer's two dividends would still meet |
| Refuse every dividend without a name | It closes the gap, and ends every script that follows the manual of 0.4.0. It is left for a release that may do so |

Give every dividend an `--event`. To mend a shared claim, work the second out with `--another` and a name, and send only its claims.

**Tests.** In `tests/test_twin_dividends.py`, expected to fail: `test_two_unpaid_dividends_from_two_machines_share_no_claim`.
