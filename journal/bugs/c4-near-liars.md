# C4: near liars that answered no request kept a validator in an ended epoch for ever

State: fixed

**How it showed.** A validator missed the end of an epoch, and the f liars were nearest to it. Among 130 validators nothing
committed again, and among 100 it took 12 s.

**Cause.** Each request for blocks went to two peers, and one that had not answered was first in line again after 10 s. So 42 near
liars were asked in a circle.

**Fix.** A request that follows an unanswered one goes to four times as many peers, up to f+1.

**Tests.** The two tests `near_liars_that_answer_no_request_...` in `crates/node/tests/cluster`. Both failed before the fix.

**Cost.** A validator whose answers are merely slow may be sent the same page by up to f+1 peers.

**Review.** Both tests fail if requests do not widen. Then the near liars answered every request late, with one true block among 100 validators, and with 1, 63 or 64 among 31. With and
without the end of an epoch, the next commit came within 3.9 s.
