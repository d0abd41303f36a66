# SR20: Clients that have gone keep their connections, and shut the API until a restart

State: fixed

**Who found it.** The tester of the API's fixes.

**How it showed.** 4,096 clients from eight addresses asked for a stream from a height far ahead, added an empty line, and closed their sockets. Nobody was answered after that, not even about health.

**Cause.** The fix of [RE4](re4-stream-in-a-stall.md) counted a waiting stream as owed, so it was never idle and gave way to nobody. Unlike every other wait, it had no end. With a byte left over after the request, the hang-up went unnoticed too.

**Fix.** A stream that waits is idle again, and gives way when connections are short. It is only spared by `slow_client_ms`, and only while it waits for the very next block. Once it has waited that long, it also gives way within its address's share.

Watching for the hang-up would not have stopped clients that stay. Refusing heights far ahead would have left the same lock-out in a stall. Neither was built.

A waiting stream also outlived its pass, which was checked only with each part. No block leaked. It is now checked each second too.

**Test.** `a_stream_from_a_height_far_ahead_is_idle`, `streams_that_wait_out_a_stall_lock_nobody_out`, `streams_that_wait_out_a_stall_do_not_lock_their_own_address_out` and `a_stream_that_has_nothing_to_send_ends_with_its_pass`.

**Cost.** A reader that is ahead of its validator for `slow_client_ms` is closed, as in 0.4.0. In a stall, a client that has gone may keep a descriptor until blocks come or its place is needed. A connection beyond its address's share costs a look at all the others.
