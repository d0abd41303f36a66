# C26: a liar could put off a voter's request for batches, and so make an honest leader give up its turn

State: fixed

**How it showed.** A review of [C12](c12-slow-epoch-ends.md)'s new rule found it by reading, and a transcript confirmed the voter's part. No run of a network has shown it, and it cannot lose anything.

**Cause.** A leader that is short of votes gives up after 2.5Δ, because an honest voter votes or asks it for batches within Δ/2. But a voter that got a full message of a block's batches, 256 KiB, expected more and
waited 2Δ before it asked, also before its first request. So liars could keep a large run of their own from one voter, send it a part, and time out. The leader heard nothing from that voter, gave up, and was benched,
although all messages were timely. Before C12's rule that took more such messages, or slower lines.

**Fix.** Nothing puts off the first request, unless the voter's own line is full.

**Tests.** `a_liar_that_sends_some_of_the_batches_cannot_put_off_the_request_to_the_leader`, which failed before the fix.

**Cost.** A voter may ask for the rest of a large run that is already on its way.

**Review.** In 72 transcripts each of nine peers sent the large batch, before the block or at four moments after it, and the leader was always asked within Δ/2. Nothing was found.
A voter whose own line is full was not attacked.
