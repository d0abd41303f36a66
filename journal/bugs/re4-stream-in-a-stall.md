# RE4: A stall of 30 s closes streams of blocks

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** The validator closed a stream 30.0 s after the last block, while its reader was waiting.

**Cause.** The stream lacked the mark `StillOwed`, so its reader counted as idle.

**Fix.** It has the mark. No other answer waits for the validator between its parts without it.

**Test.** `a_stream_of_blocks_outlasts_a_stall`.

**Cost.** A waiting stream no longer gives way to a new connection, just as a long poll does not. That was a mistake, since a long poll has an end: [SR20](sr20-streams-of-the-departed.md) replaced the mark.
