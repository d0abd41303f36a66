# SU2 = OP4: `init` took the silence of peers in doubt for a new network

State: fixed

**Who found it.** The tester of the operator's tools. The tester of suspected losses showed that it drops a certified payment, or starts a second chain.

**How it showed.** Beside a restored validator, `tallyrun init` on a lost disk made a confirmed first state, which is a false witness.

**Cause.** A peer in doubt, or with an empty disk, answers no probe. `init` counted only answers.

**Fix.** It refuses once a peer's link has been up for 4 s without an answer. Founders that run it together know each other by a fixed nonce in their probes.
To let them answer each other, as the report proposed, would have made a running `init` a witness for validators in doubt.

**Tests.** `there_is_no_first_state_beside_a_peer_in_doubt` fails without the fix. `founders_get_their_first_states_side_by_side_and_need_no_confirmation` guards the founding.

**Cost.** A founder that runs its node without a first state, or in doubt, or that lies by silence, must be stopped before others can run `init`. The refusal names it. An `init` that reaches nobody still cannot know.
