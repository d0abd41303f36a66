# ST50: after a long outage, retention dropped the results that expiries need

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** Two of four validators were down for 245 s, and all were over their retention budgets. Eight calls that were open throughout ended as `Unknown`.

**Cause.** Results were aged by block time alone, so the first block after the outage made them all old.

**Fix.** Half of `history.min_results_ms` must also pass in blocks, counted at the pace of an idle chain. By default that is 600 blocks: two minutes, or 15 s on the fastest chain.

**Test.** `results_from_before_an_outage_stay_recent_for_a_while_after_it`.
