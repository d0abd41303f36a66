# U10: stopping a thief's booking also waives the net's honest trades

State: open

**Found by** the [design of obligations](../obligations.md#the-attacks).

**How it shows.** A member stops a net into which a thief has booked. The other member then ends all of it alone.

**Cause.** A stop is a waiver by the ledger's rules, and the ledger keeps nothing of a net's single trades. No client can change either, so it takes a new version of the protocol. None was tried.

**Test,** expected to fail: `test_a_member_that_stops_a_net_does_not_give_up_its_honest_trades` in `tests/test_clearing_settler.py`.
