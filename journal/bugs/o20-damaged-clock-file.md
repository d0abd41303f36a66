# O20: a damaged file of the time was believed

State: fixed

**How it showed.** In `quotas` of [the check from outside](../outside-check.md), with the seed 245219357, a power cut tore `CLOCK` on
two validators. They kept to a time in 1970, and doubted their true clocks.

**Cause.** The file came with [C3](c3-restarts-in-a-jump.md)'s fix, and had no checksum.

**Fix.** It has a digest of its offset and of the machine's boot, and counts only if that is right.

**Tests.** `a_damaged_file_of_the_time_is_not_believed`, which failed before the fix.

No test shows that a sound file of another boot is refused.

**Cost.** None.

**Review.** A reading found nothing. The tests of a boot now delete the file, so no test shows that a sound file of another boot is refused. The digest covers the boot.

A later review added `a_sound_file_of_another_boot_is_not_believed`, which fails if the digest leaves the boot out.
