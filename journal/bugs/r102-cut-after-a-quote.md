# R102: A bulk file that was cut off just after an opening quote lost its last flag

State: fixed

**How it showed.** By reading, while the reader was rewritten. A file whose last byte was `"` counted as whole. If all cells are quoted and the copy breaks off in `,"`, the last cell reads as empty,
so the first half of a linked group was paid alone, as a trial on a devnet then showed.

**Cause.** The last byte alone does not say whether a quote opens or closes.

**Fix.** The reader counts the quotes.

**Test.** `a_cut_after_an_opening_quote_or_within_a_time_is_refused`.

**Cost.** None.
