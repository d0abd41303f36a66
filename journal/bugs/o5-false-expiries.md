# O5: founders on a second chain went on answering, and signed false expiries for the present epoch

State: fixed

**How it showed.** Three founders of a network of ten came back from old backups, and [forked](c1-second-chain.md). For minutes after they had learnt of
epoch 12 they answered reads from the false chain, and signed for epoch 12 that committed envelopes had expired.

**Cause.** Once a node had begun to answer, only a divergence stopped it. It signed an expiry for the latest proven epoch, on the
strength of whatever chain it had executed.

**Fix.** A node whose chain is not known to lead to the end of its epoch answers `catching_up`, and `diverged` once the chain is known not to. Its
health fails with that reason. Afterwards it answers only from the latest end that it knew of, and if it was two or more epochs behind, only after rule 6 in the present epoch. An expiry is signed only
if the last checkpoint that was searched is of the epoch that the statement names.

**Tests.** `a_founder_that_has_forked_unawares_finds_out_and_then_answers_and_signs_nothing`, and the transcripts
`rule_11_nobody_is_answered_from_a_chain_that_falls_short_of_its_epochs_end` and `rule_11_a_start_in_an_epoch_that_turns_out_to_be_long_over_is_made_again`.

**Cost.** A validator that sees an epoch's last certificate before it has the closing block refuses until it has fetched that. No expiry is signed between an
epoch's end and the next one's first certified block.

**Review.** A snapshot could take such a founder into the present epoch with its false history: [C14](c14-false-history-under-a-snapshot.md).
