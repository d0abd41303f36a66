# U18: beside liars that ask for history, a validator may never catch up with a very busy chain

State: open

**Who found it.** The developer of the budget for history, by arithmetic.

**How it shows.** Among 100, each validator serves 4 MiB a second, in equal shares to those who ask. Beside 33 liars, the 66 sources together give one that is behind about 8 MB a second.
At 64 bytes a transaction, that is three times what 40,000 a second add, and two thirds of what 200,000 do. It was shown on the queue and its budget, and not on processes.

**Cause.** A liar that asks cannot be told from a validator that is behind.

| Option | Why not |
|---|---|
| A default of 8 MiB (on paper) | Liars could then fill two thirds of an uplink of 100 Mbit/s for ever, and the limit only moves |
| A budget that follows the chain's growth (on paper) | It is the likely fix. Liars' own transactions would raise it, so it needs the runs with narrow uplinks |
| Serve nobody the same height twice (on paper) | An honest validator asks again after a loss, or a lost disk |

A larger `history.serve_mib_per_second` ends it where the lines allow.

**Test.** `beside_liars_that_ask_for_history_a_validator_fetches_faster_than_a_busy_chain_grows`, which is expected to fail.
