# ST5: A snapshot is thrown away if an epoch ends while it is fetched

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** A new disk fetched 3 million accounts slowly, while an epoch ended every 5 s. Whole downloads were thrown away, and it was still out after a minute.

**Cause.** The signatures of an epoch that has ended no longer count, so the seal failed its second check.

**Fix.** The validator keeps the draft, and asks its peers for a proof of the same checkpoint by the epoch's end. The renewed seal is checked like any other.

**Test.** `a_snapshot_is_kept_though_its_epoch_ends_while_it_is_fetched`.

**Cost.** A new request, which release 0.4.0 ignores. If nobody answers it, the download is given up 5 s later than before.
