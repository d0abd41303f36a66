# R108: A repo or a close-out needed both members' keys on one machine

State: fixed

**How it showed.** By following [the guide](../../docs/connect/clearing.md#ending-a-trade-that-has-not-settled) as two firms would. It says that both sign one linked group, and gives that as a file. But `submit` had no `--draft`, and the
commands that have one make a single transaction. The tests gave `submit` both keys.

**Fix.** `submit FILE --cosigner KEY --draft DRAFT` reads the file as a new one, and writes a draft for `tallyrun sign`. The file gets no journal. So it must be one linked group, which fails whole if somebody later submits it
without a signature that it needs, and it must not have been submitted before.

**Test.** `test_two_members_close_a_trade_out_each_with_its_own_key_alone`.

**What is left.** A draft lives for a minute, like any envelope, so both desks must be ready.
