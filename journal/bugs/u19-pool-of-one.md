# U19: the export stood still behind a pool of one connection

State: fixed

**Who found it.** The [review of 0.4](../review-of-0.4.md).

**How it showed.** The exporter waited for good, and said nothing.

**Cause.** A run kept its transaction on `progress` open while its shards waited for further sessions.

**Fix.** At first the guide only asked for two connections, and 4f3df8ba added a notice after 30 s. Since [EX8's fix](ex8-pause.md) no transaction waits for another to begin.

**Test.** `test_two_exporters_get_by_with_a_pool_of_one_session`.
