# O22: a bare quorum took over 5 s to commit again after power cuts

State: fixed

**How it showed.** In [the check from outside](../outside-check.md) on f46814a, with the seed 926303556, nothing new committed for
8.1 s in `witness -n 10`, and for 6.2 s in `epoch_witness --closed`. In `mixed`, one read had no answer. Nothing was lost, and no
answer was wrong.

**Cause.** The machine stalled, and the peers' budget made that worse. All three fell into the same ten seconds, in which the cores of four separate runs were 97 to 100% busy. In the first, one validator's log
points to a single step of 630 ms, although no step has more than about 50 ms of work. The thread's own clock runs on while the system clears a page for it, or a virtual machine waits for its host. That time was
charged to the peer whose packet was being read, and multiplied by the number of peers with a share. So an honest peer was left unread for 1.8 s and counted as silent, and a bare quorum needs every vote.
Peers were held back four times in those seconds, and twice in the second run, for about 0.4 s each.

**Fix.** A peer is excused three steps of over 5 ms in a row, and one more every 5 s. That holds for its packets, its frames, the strangers at its sockets and the answers to its queries. False signatures are counted and not timed, and are never excused.

The stall itself remains, and a stall of 5 s breaks the promise under any protocol. What full cores cost beyond that is [C21](c21-hundred-recover-late.md). We could not make the machine stall again, so the original runs were not repeated.

**Tests.** `a_stall_of_the_machine_does_not_hold_up_the_peer_whose_step_it_fell_into`, which failed before the fix, and `a_peer_whose_steps_are_all_long_is_excused_few_of_them`. The two tests of what a frame of 20 ms costs its sender
now use up its excuses first, and assert what they did.

**Cost.** Each liar gets those steps for nothing. The only steps that are so long by [our measurements](../peer-budget.md#what-each-step-can-cost) are for a page of blocks that was asked for, and for a false epoch.

**Review.** It is shown that one long step no longer holds up its peer. It is not shown that this caused the slow recoveries, or that they are gone. That is inferred from the logs of two runs, and nobody has
made the stall again. A fourth stall in a row is still charged, and an excused step is missing from the time that the console shows for a peer.

On a simulated clock, 33 liars that send only false epochs of 6.2 ms get 72% of the thread, where the budget is 67%, and an honest vote waits for one such step at most
(`their_excuses_give_33_liars_little_more_of_the_thread`). With the block of 37 ms they would get 93%, and a vote would wait 37 ms, but each such step needs a request of ours for blocks.

The two tests that now use up the excuses first are as strict as before. The excuses are spent for an hour ahead, so the step of 20 ms is charged in full, and no excuse can hide a charge that should not be there.
