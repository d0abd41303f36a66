# LI21: in a stall, the present height was below a certified one

State: fixed

**Who found it.** The tester who read the validator as a liar would.

**How it showed.** One validator made a certificate, answered its client and died, while the other three were split. `export --once` then exited with 0 and lacked that payment (4 of 4), and `waive` lifted a certified stop (3 of 3).

**Cause.** [R50](r50-host-counted-twice.md) supposed that a quorum has an honest member that answers at the last certified height. It only has one that has endorsed it. In a stall that one answers from its last certificate.

**Fix.** An address counts once the client has a proof of the highest block that it has seen, which is `proposed` in its status. An endorser of a block has seen it, so the result is no lower. A liar's false height costs only its own voice.
A client without the addresses of a quorum could never know this, and does not wait.

A field for the highest endorsement would have waited less, but clients of 0.4.0 could not decode that status. Health cannot stand in for it, since reads fall back before health fails.

**Test.** `the_present_height_is_not_below_a_block_that_may_have_been_certified`. It fails without the fix.

**Cost.** Each call waits for the blocks that are under way, and fails in a stall. The settler does not use it.
