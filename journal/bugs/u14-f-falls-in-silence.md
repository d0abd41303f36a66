# U14: Two removals in a row lower f without `--allow-lower-f`

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** Two `govern change-validators --remove` in a row took eight validators to six, and f from 2 to 1, with no word.

**Cause.** Each was compared with the present epoch, in which the first had not taken effect.

**Fix.** The guard reads proven checkpoints until one is a notice later than the first and says that no change is due. All that was decided is then in force. Asking a validator for the next epoch's draft would be quicker, but that would be one validator's word, and 0.4.0 has no such read.

`sign` had none of the other guards: of proofs of keys, development keys, twin motions, a validator's next key and `set-clock`. Both now call `guards::check`.

Two governors who complete two removals in the same instant still passed. From protocol 3 on the ledger refuses the second as `lowers_f`.

**Test.** `two_removals_in_one_block_lower_f_only_as_far_as_the_governors_accept`, `a_second_removal_is_judged_after_the_first_is_in_force` and `a_draft_passes_the_guards_of_the_command_that_could_have_written_it`.

**Cost.** A removal without the flag takes a second longer.
