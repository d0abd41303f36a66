# K18: A Java follower passes 512 MiB unless its JVM's heap is limited

State: open

**How it shows.** We followed the largest blocks beside liars, once with each setting, on a machine of 125 GiB:

| The JVM's options | MiB |
|---|---|
| `-Xmx128m`, the serial collector, two processors | 345 |
| `-Xmx128m`, the default collector, 22 processors | 499, and 533 in an earlier version |
| None | 1,958 |

**Cause.** What the follower keeps fits in a heap of 128 MiB. The rest is garbage, which a JVM collects only when the heap that it has chosen
is full, and the threads of its collector and compiler.

**Why it is open.** A library cannot size its host's heap, and each transaction that it hands out becomes garbage. We did not try calling `System.gc()`,
which would pause the member's whole program. Keeping two pages open in place of three would save 57 MiB of the second row and nothing that matters
of the third, and would leave one place to get past liars.

**Test.** `test_a_java_follower_keeps_within_its_memory_without_a_limit_on_the_heap`, which is expected to fail.

**Cost.** None: nothing has changed.

**Review.** The expected failure does not depend on the machine's memory or cores, since it names the memory that the JVM assumes, and a collector with one thread. It took 902 MiB on five busy cores, against the limit of 512.

**A second review.** No change to the library can close this. A program that only makes 2.4 GB of short-lived arrays, keeps one, and has none of our code, takes 587 MiB with the test's options for the JVM.

**A third review** repeated that control, with 587 MiB, and 71 MiB under `-Xmx128m`. It also tried what had not been: with `System.gc()` after each 100 MB, the program takes 160 MiB. So a library could lower the figure, but only by
stopping its whole host, for a time that grows with the host's own heap. Nor could it promise that: under `-XX:+DisableExplicitGC` it is 587 MiB again. The argument holds for a promise. What a library can promise is what it keeps, and
`test_a_follower_passes_the_largest_blocks_beside_liars` holds that to a heap of 128 MiB.

## Known issue

A Java program that follows the chain can take far more than 512 MiB on a large machine, because its JVM lets garbage pile up, and with the default
collector on many cores it can pass that even with a small heap. Start it with `-Xmx128m -XX:+UseSerialGC`, or in a container of 512 MiB and two cores.
The test is `test_a_java_follower_keeps_within_its_memory_without_a_limit_on_the_heap`.
