# LE34: `waive --stop` gave up a net's honest trades without asking

State: fixed

**Found by** the [design of obligations](../obligations.md#the-attacks), as a part of [U10](u10-a-stop-waives-honest-trades.md).

**How it showed.** The guide to clearing called a stop the remedy for what a thief has signed. A member that so stopped a net let the other member end all of it.

**Cause.** The command and a file's row signed a stop without looking at the obligation.

**Fix.** Both have f+1 validators agree on it. They refuse a net with several trades, and an open one, which can take more before the stop commits. They name the remedy that gives up nothing: a freeze, and the opposite booking.
`--all-trades` and the mark `stopped_all` say that all is meant. A close-out needs neither, since both members end the net.

**Test.** `test_under_protocol_2_no_command_gives_up_a_nets_honest_trades_unless_it_is_told_to`.

**Cost.** A script that stops such nets must say so. Without those words, a stop needs the network to be signed.
