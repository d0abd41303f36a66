# OP33: Going back to 0.4.0 while an offset waited made block time follow a false jump

State: fixed

**Who found it.** The tester of the fixes to backups and clocks.

**How it showed.** All clocks were 30 minutes fast, the governors added 200 s, and the validators were restarted one by one on 0.4.0. At the third, block time jumped. With the clocks right it was 1,794 s ahead, and payments were refused.

**Cause.** [OP30](op30-restart-in-a-glitch.md)'s fix added a third word to `CLOCK`. Release 0.4.0 compares the whole text, so it ignored the file, and believed its clock as after a boot.

**Fix.** `CLOCK` is always as 0.4.0 has it. The waiting offset is in `CLOCK-FOLLOWED`, which is written second. Its digest covers the time in `CLOCK`, so it does not count once 0.4.0 has written another.

**Test.** `the_file_is_that_of_earlier_releases_whether_or_not_an_offset_waits`, and `a_waiting_offset_does_not_count_for_a_time_that_an_earlier_release_wrote_since` for the digest.
