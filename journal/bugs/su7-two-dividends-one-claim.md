# SU7: two dividends of one rate and record time pay one claim

State: fixed

**Found by** the tester who followed up suspicions from reading the code.

**How it showed.** An ordinary and a special dividend were both paid to a seller. The second claim failed as `duplicate_instruction`, which reads as "done already", and the seller kept 1,000.00 of the buyer's.

**Cause.** A claim's id came from the assets, the time, the rate and the obligation. That lets each member arrive at it alone, and keeps it from being paid twice. But nothing told two dividends apart.

| Option | |
|---|---|
| Put the paying account into the id | One agent usually pays both. And a claim that 0.4.0 began would get a second id, and be paid twice |
| Put the folder's name or a random number into it | A member's own export would no longer give the same claims |
| Demand a name | It is exact, but breaks every script, though few dividends have a twin |
| Only offer a name | The default stays wrong |
| **Offer a name, and refuse an unnamed twin** | Chosen |

**Fix.** `--event NAME` goes into the id. Without it the id is that of 0.4.0, and `entitlements/twins.rs` looks for an earlier dividend with that id: among the export's payments, and in what the user's earlier commands have written.
If there is one, no claims are written to a new folder without `--event` or `--same`. A folder that has begun goes on, and a member may check from its own part what it has been paid.

**What it cannot see.** An unnamed twin that another user, or 0.4.0, has written, while the export does not yet show it as paid. The guide's example has a name.

**Tests.** `tests/test_twin_dividends.py`. `test_a_second_dividend_needs_a_name_and_then_has_its_own_claims` fails on 0.4.0. The other pins the id of 0.4.0.

**Cost.** Whoever works out a paid, unnamed dividend again, from the whole export and into a new folder, must give `--same`. Two small files in the user's state for each unnamed dividend.
