# FI36: A dividend without a name overlooks one from another user or machine

State: open

**Who found it.** The developer who mended [FI33](fi33-a-dividend-with-and-without-a-name.md).

**How it shows.** A dividend that was paid with `--event` is written again without it, so it can be paid twice. Of two without a name and with the same terms, the second gets the claims of the first, if that is not yet paid. Both are refused for the user and machine that wrote the first.

**Cause.** These checks go by the state folder of the user. The export is searched only for payments of a dividend without a name.

**Fix.** None has been tried. Give every dividend an `--event`, and always the same one.

**Tests.** In `tests/test_folder_known_issues.py`, expected to fail: `test_a_dividend_paid_with_a_name_is_refused_without_it_on_another_machine` and `test_two_unpaid_dividends_from_two_machines_share_no_claim`.
