# RC1: a refused hold barred that validator as a lead for 5 s

State: fixed

**Who found it.** The tester of recovery, by tracing [K17](k17-bad-lines.md).

**How it showed.** In `loss-50` an envelope waited 7 s in its client after the loss had ended, while blocks committed.

**Cause.** For 5 s after any test of its rate, a validator refused holds, and asked for a pause of another 5 s. A client has one window for holds and leads, so it shut itself out, even from its home.

**Fix.** The pause is Δ, as for the other overload. Clients now offer more holds in vain on full lines, and a validator of 0.4.0 still asks for 5 s. [The options and their numbers](../recovery-from-bad-lines.md).

**Test.** `a_hold_that_is_refused_for_a_full_line_keeps_no_client_away_for_long`, which fails without the fix, and the scenario `loss-50`.
