# R103: A stray quote made rows of a bulk file vanish, and the command succeeded

State: fixed

**How it showed.** In a review, and then on a devnet. With `"rent` in an ignored column, a file of three rows gave "1 rows: 1 settled". With that column in the middle and a later quote, the one row that was paid had the first row's kind and the third's amount.

**Cause.** CSV lets a quoted cell go on over lines. Every other column refuses such a text, but nothing looked at an ignored one. A short row could also hide in a `reference` of one quote.

**Fix.** A new file is refused if a cell goes on over lines and has a whole row's separators. Any swallowed row leaves that many. A remark of two lines still passes.

**Test.** `test_a_quote_that_is_not_closed_swallows_no_rows`, which failed before. The fuzzer `table` checks the rule too.

**Cost.** A remark of several lines with very many separators must be changed.
