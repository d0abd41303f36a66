# LI23: One liar cut a validator's history into 1,024 pieces

State: fixed

**Who found it.** The tester of liars.

**How it showed.** A liar that alone held some history offered the middle of each gap as a foothold, and gave that one height. The gaps doubled in each round.
After two minutes the validator had 4,138 files open, and with a limit of 4,096 or fewer it exited. When the liar fell silent with 128 pieces, a new gap got nothing for over 120 s.

**Cause.** One peer could use all 1,024 stretches, whatever the limit on open files. And a round tried every gap before it looked for new ones or fetched a checkpoint, at 6 s each beside a silent peer.

**Fix.**

- Each peer's footholds may begin 16 stretches in an hour. The share is renewed, since an honest peer may have more holes.
- No foothold is taken once there are as many stretches as a sixteenth of the limit on open files, or 1,024.
- A round may take several turns. Each tries the latest gap, the one that honest peers are supplying, and as many others as there is time for, but at least one.

A limit of a few dozen stretches for all was not chosen. Ordinary filling makes stretches too, so an old archive would never have taken a foothold again.

**Tests.** `a_liar_that_offers_a_height_at_a_time_gets_only_its_share_of_stretches` and `slow_gaps_that_nobody_fills_hold_up_no_later_one_and_are_all_tried_again`.
In the tester's script, with a limit of 1,024 files, the validator stays at 19 stretches and about 120 files.

**Cost.** History that only one peer holds, with more than 16 holes, comes at 16 pieces an hour. A restart renews the shares. A liar that keeps at it for days can still use up all stretches, after which no foothold is taken, as before.
