# CL51: a liar could feed `Client::fails` endless pages

State: fixed

**Found by** a reader of the clients' fixes, and shown against simulated validators.

**How it showed.** The call was still reading after a hundred invented pages. `iso` uses it.

**Cause.** It read until a page was short, and kept to a validator that answered.

**Fix.** After each 16 pages, f+1 validators must know of the last entry and its place. Otherwise it goes on at the next validator. A cap would have refused a true long list.
A liar got round that, so [CL54](cl54-true-obligations-buy-false-pages.md) replaced it.

**Test.** `a_liar_cannot_feed_the_search_for_fails_endless_pages`.
