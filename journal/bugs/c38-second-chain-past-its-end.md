# C38: a second chain that had ended its epoch went on for ever, beside the true one

State: fixed

**How it showed.** A founder [began a second chain](c15-whole-machines.md), and the governors' key ended the first epoch on it. The true validators then came back. The founder
neither stopped nor warned in the minute for which the test waited.

**Cause.** Nodes compared only the numbers of their epochs. And a known end is never replaced, because retired keys can sign any number of others.

**Fix.** Nodes compare their ends, and log an error for another one that is well signed. A validator stops if that end bears the signature of its own present key, and is dated when its own
chain was not yet ending. It leaves a mark beside its key, so that it does not start again. [The protocol's page](../../docs/internals/reconfiguration.md#old-disks-across-epochs) says why retired keys alone cannot bring that about.

**Tests.** `a_founder_whose_second_chain_has_ended_the_epoch_stops_for_good_once_it_is_found` and `another_end_stops_only_a_validator_that_signed_it_with_its_present_key_on_another_chain`. Both failed
before the fix. The second also shows six ends for which nobody may stop.
In one trial that was not kept, three founders of ten went back to epoch 1 and ended ten epochs, more than the true chain had. Two had stopped 2 s after the other seven started, and the third within 12 s more. The true chain went on.

**Cost.** After the first epoch a node opens one more TCP connection a second, for 80 bytes. Retired keys can put one error for each epoch into its log. A thief who has a quorum of an old epoch's keys can stop a validator whose
present key is among them, or one that was away when its key was replaced. So can one that has got a validator to endorse a false closing block before it heard of the true end, and that at any later time.
Such a validator then needs a trusted checkpoint, which also protects it beforehand.

**What is left** belongs to C15. The second chain certifies until it is found, and only logs the error if the signers of the true end have new keys on it, are no longer needed there, or have clocks that are earlier than that end.

**What lost,** on paper. The own signature alone is no proof of a lost memory. A validator may endorse a closing block that never commits, and retired keys could later make a certificate of that.

**Review.** It found no way to stop a validator beyond those under "Cost", and one flaw in the advice after a stop, [C39](c39-advice-to-discard-sound-data.md). The true end with other signers stops nobody, nor does
a closing block with the earliest date that one can have. Both are now in the second test, and the first now takes the way out with a trusted checkpoint.
Sixty strangers sent garbage, or up to 500 well-signed false ends at a time, for 5 s each. They got at most 83 questions a second through, which took about a fifth of a core and no further memory to speak of, and a payment settled within 50 ms.
Twins, offsets of the clock, snapshots, 100 validators and older nodes, which take the question for another network's and hang up, were only read.
