# LI10: two lying observers kept a validator from catching up

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** They offered a true snapshot, and gave a piece every 3 s. After 45 s it had 26%, beside three peers that would have served it in 1.1 s.

**Cause.** A download with f+1 sources counts as having an honest one, and gets ever more patience. Observers counted, as in LI4. They also counted as peers that lack the next block.

**Fix.** Only validators count for either, and their offers are tried first.

**Test.** `no_number_of_observers_shows_that_a_source_is_honest` tests only the count. The tester's case needs a patched build, and is not in CI.
