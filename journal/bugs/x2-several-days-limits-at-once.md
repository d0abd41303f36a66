# X2: several days' limits of a mandate can fall due on one date

State: fixed

**Who found it.** The reader who listed the promises.

**How it shows.** By P10 a venue makes a member pay no more in one day than its mandate allows. A venue that is appointed to book
uses a limit of 5,000 on each of two days, for the same date. On that date the member pays 10,000. Up to 32 days' limits can meet so.

**Cause.** A `book` is charged to the day on which it is booked, and a `settle` is never charged.

**Why it stayed open.** Only the ledger can refuse a venue, so each remedy changes its rules, and takes a new protocol version:

- To charge the day on which a booking falls due takes a count for each of 32 dates in every mandate. A thief could then book 32 days' limits in one hour, where it now gets one. So both counts are needed.
- To charge a `settle` leaves the debt, and turns honest trades into fails.

What a venue can make a member owe stays within the limit of each day on which it books.

**Fix.** Protocol 3 keeps both counts (`ledger/src/cover/due.rs`). It stays so under protocol 2.

**Test.** `a_venue_that_books_makes_a_member_pay_no_more_on_one_day_than_its_mandate_allows`.
