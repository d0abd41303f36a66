# EX2: With a clearing house, `entitlements` takes quadratic time

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** hang.
- **Promise:** clearing.md#dividends-and-splits, with the house of #a-venue-and-a-clearing-house.
- **Trigger:** plain use: 100,000 trades booked through a house, in 10,000 nets. Statistics are fresh.
- **Seen:** the export takes 3.4 s. `entitlements` was still in its one query after 380 s, and after 90 s in a second run. A quarter of the size takes 27 s. `SELECT count(*) FROM obligation_trades` also passed 60 s on a like database. **Control** (as many rows and nets, no house, at the same time on the same cores): 1.8 s.
- **Cause:** record_time.rs:19-24 reads `obligation_trades` for every obligation. views.sql:265-270 finds a net's trades by the index on one account, so each net scans all that the house ever had. The plan of the second branch pairs every seller with every buyer of a net.
- **Fix:** store the net's id with each matched `book`, and index it. In `DEBTS`, sum the later trades once, grouped by obligation.

**Test.** [`ex2_dividend_with_a_clearing_house.py`](../../tests/known-bugs/ex2_dividend_with_a_clearing_house.py), which is expected to fail.
