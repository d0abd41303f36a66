# U18: beside liars that ask for history, a validator may never catch up with a very busy chain

State: fixed

**Who found it.** The developer of the budget for history, by arithmetic.

**How it shows.** Among 100, each validator serves 4 MiB a second, in equal shares to those who ask. Beside 33 liars, the 66 sources together give one that is behind about 8 MB a second.
At 64 bytes a transaction, that is three times what 40,000 a second add, and two thirds of what 200,000 do. It was shown on the queue and its budget, and not on processes.

**Cause.** A liar that asks cannot be told from a validator that is behind.

**Fix.** The default budget is at least 1.5 times what the chain has grown by in each second of its last 128 blocks. Two thirds of the validators then give each of a third that ask
three times the growth, at any rate. The growth is by block time, so it does not fall while the chain waits for the one that is behind.

| Option | Why not |
|---|---|
| A default of 8 MiB (on paper) | Liars could then fill two thirds of an uplink of 100 Mbit/s for ever, and the limit only moves |
| Serve nobody the same height twice (on paper) | An honest validator asks again after a loss, or a lost disk |

**Cost.** Up to 40,000 transfers a second the default is what it was. Beyond that, liars can make a validator send 1.5 times what its own lane sends on average, and their own paid work counts as growth.
On an uplink that has lately been full, history still gets only 2 MiB a second.

**Test.** `beside_liars_that_ask_for_history_a_validator_fetches_faster_than_a_busy_chain_grows`, which now demands 2.5 times the growth. It has not been shown on 100 processes.
