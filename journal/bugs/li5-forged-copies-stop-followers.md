# LI5: forged copies made blocks that followers could not get past

State: fixed

**Who found it.** The second tester of lying validators, from a lead of the first.

**How it showed.** A liar ordered 2,600 copies of an envelope with 128 signers, each with another false signature. A page of those blocks took up to 15 s. A follower behind an HTTP/1.1 proxy
gave up after 8 s, and asked for the same page again for ever.

**Cause.** To find the copy that was executed, each read verified the kept copy again for each one that differed, even if none had a result. And only what was returned counted towards the end of a page.

**Fix.** Only ids with a result are looked for, and a copy is checked at most once. A liar can still put its forgeries before a true copy of its own. So dropped and checked bytes count towards the end of the page.
Storing which copy was executed would save those checks too, but takes a new format, and would not help the blocks that exist.

**Test.** Those in `crates/node/src/api/copies.rs`.

**Cost.** Pages of blocks with many dropped envelopes are shorter. Forgeries before a true copy are still checked at each read of their block.
