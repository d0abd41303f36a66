# RC5: after reordered packets, new batches took up to 9 s

State: fixed

**Who found it.** The tester of recovery, by tracing [K17](k17-bad-lines.md).

**How it showed.** In the links' simulation, after 8 s in which packets were held for up to 500 ms. It was listed as K17d.

**Cause.** Overtaken packets count as lost, and the least transit of a few packets as a queue. Tests passed by chance, and afterwards the rate rose gently from a capacity that was never true.

**Fix.** A report whose count of missing packets falls by over four shows reordering. When that ends during a slowdown, the rate doubles. The reports' format is as it was.
*While* heavy reordering lasts, the links are as slow as before. [The options and their numbers](../recovery-from-bad-lines.md).

**Test.** `new_batches_flow_within_seconds_of_a_spell_in_which_packets_overtake_each_other`.
