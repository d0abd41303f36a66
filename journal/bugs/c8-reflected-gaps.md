# C8: gaps in liars' lanes made honest validators flood each other

State: fixed

**How it showed.** Each liar gave neighbours different forks of its lane, and told each that the lane ended in the other's. From
then on they sent each other 230 KB every 2Δ, and one such message took 81 ms to check.

**Cause.** A validator asked its nearest peer for the same gap for ever, and checked the signature of every batch in the answer.

**Fix.** It asks a peer other than the author about a lane again only once the last gap has closed. It checks one signature for
each lane of a message, since the first batch vouches for the rest.

**Tests.** `gaps_in_liars_lanes_do_not_make_honest_validators_flood_each_other` (38 answers in 10 s before the fix, and at most 3
now) and `one_message_has_one_signature_checked_for_each_lane`, in `crates/node/tests/cluster`.

**Cost.** If the neighbour cannot supply a gap at the first request, only the author is asked again.

**What failed.** To ask once for each committed tip is not enough, since a liar can move its tip with one small batch.

**Review.** Each test fails with its half of the fix taken out. But the flood came back with forks that begin at the lane's start, which is [C36](c36-gap-closed-by-another-fork.md).
