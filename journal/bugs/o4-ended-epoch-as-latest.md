# O4: a validator that had not caught up said that an epoch which had ended was the latest

State: fixed

**How it showed.** Against a validator with an empty disk, `tallyrun epoch` showed epoch 0, with an expelled validator voting. That command's
first line is handed on as a trusted checkpoint.

**Cause.** `/v1/epochs` was exempt from the refusals of a start, since proofs prove themselves. But an empty list proves nothing. And the command took any one answer.

**Fix.** The page refuses like any other read. The command prints once more than f validators have answered, or more than a third of its list if that is fewer, and asks until its
timeout.

**Test.** `a_validator_that_has_not_caught_up_calls_no_epoch_the_latest`.

**Cost.** While no validator has a quorum since its start, clients get no proofs of epochs. Nodes still do, over the peer port.

**Review.** That `tallyrun epoch` waits for more than f answers had no test. `no_epoch_is_shown_as_the_latest_on_the_word_of_one_validator_in_four` fails if one answer is enough.
