# FI36: A dividend without a name overlooks one from another user or machine

State: fixed

**Who found it.** The developer who mended [FI33](fi33-a-dividend-with-and-without-a-name.md).

**How it shows.** A dividend that was paid with `--event` is written again without it, so it can be paid twice. Of two without a name and with the same terms, the second gets the claims of the first, if that is not yet paid. Both are refused for the user and machine that wrote the first.

**Cause.** These checks go by the state folder of the user. The export is searched only for payments of a dividend without a name.

**What is mended.** A name now changes only the end of each reference. So the export shows any machine the payments or claims of a dividend with the same terms, under any name or none, and the command refuses without `--another`.
That also catches `q1` beside `Q1`. `test_the_export_shows_a_named_dividend_to_another_machine` fails without it.

**The rest.** Two dividends without a name and with the same terms still shared their claims, if two machines wrote them before either was sent. Neither run has anything by which it could know of the other.

| Option | Verdict |
|---|---|
| Put the paying account into a claim's id | A member on 0.4.0 would arrive at other ids, and a claim that was paid could be paid again. One payer's two dividends would still meet |
| Refuse every new dividend without a name | Chosen. It also removes the search for an unnamed twin. One that is begun keeps its ids, in its folder or with `--same` |

**Cost.** A script that follows the manual of 0.4.0 must add `--event`.

**Tests.** In `tests/test_twin_dividends.py`, `test_two_unpaid_dividends_from_two_machines_share_no_claim`, which fails without the fix, and `test_claims_without_a_name_keep_their_ids_and_are_paid_once`.
