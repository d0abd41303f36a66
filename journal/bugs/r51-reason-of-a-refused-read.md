# R51: Python hid why a read was refused, and in Rust one liar could choose the reason

State: fixed

**How it showed.** A review of [R49](r49-refusal-hidden.md) found that Python still had that bug: with three validators refusing and one down, a read named only the failed connection.
And in Rust, so also in Java and the command line, a read that three refused as `forbidden` and a liar as `pruned` was reported as `pruned`.

**Cause.** Python had not been given R49's rule, and Rust reported the last refusal.

**Fix.** Both give the commonest refusal, once all have refused, or at the deadline if over a third have.

**Tests.** `test_a_read_that_most_refuse_gives_their_reason_although_one_validator_is_down` and `one_liar_does_not_choose_the_reason_why_a_read_is_refused`. Both failed before.

**Cost.** None.

**Review.** By reading, a liar cannot choose the code against more honest refusals than there are liars. It can still win a tie, as when only it and one other of four have refused by the deadline, and the
message may be a liar's that gave the commonest code. Neither is a verdict. No existing test was changed.
