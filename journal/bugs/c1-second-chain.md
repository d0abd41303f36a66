# C1: founders that came back with old or empty disks started a second chain in a network that had grown

State: fixed

**How it showed.** A network grew from one validator to four, and the founder lost its disk. It called itself healthy, certified
payments in epoch 0 and proved a balance that had been spent. Three founders of four did the same in a network of ten. Nobody lied, and
at most f were faulty.

**Cause.** Rule 6 takes its quorum from the epoch on the disk, and faults are counted in the present one. The node linked only with the
old epoch's seats, and asked for later epochs only while nothing committed. Its own chain did commit.

**Fix.** [Rule 11](../../docs/internals/reconfiguration.md), and [three defences](../../docs/internals/reconfiguration.md#old-disks-across-epochs) for a key that is as old as the disk.

- Every proof of an epoch is synced to a folder beside the key before anything is signed in that epoch. We keep all the proofs and not only the last
  checkpoint: the node then knows the newcomers' keys and addresses too, needs nobody to start, and rule 9 does the rest.
- The config takes a trusted checkpoint ([K3](k3-first-end-believed.md)).
- A node asks all known addresses at its start and one in each second, hands its proofs to seats without a link, and listens for a second before
  it ends rule 6.
- One that is behind an ended epoch answers nothing ([O5](o5-false-expiries.md)).

**What is left** is on the protocol's page, with the reason why no rule can mend it: more than f of an old epoch lose disk, key's folder and config
together, and hear from nobody who knows better. `a_founder_that_has_forked_unawares_finds_out_and_then_answers_and_signs_nothing` plays that case, which was [C15](c15-whole-machines.md).

**Tests.** In `crates/node/tests/validator/founders.rs`: `the_only_founder_of_a_network_of_four_does_not_fork_it_with_an_empty_disk`,
`three_founders_of_a_network_of_ten_do_not_fork_it_with_old_disks` and `newcomers_hand_their_proofs_to_a_founder_whose_key_is_as_old_as_its_disk`.
The `rule_11` transcripts. The simulator's [`--growth`](../../crates/lab/SIMULATOR.md#a-network-that-grows), and the model checker's `--late-disks`. Each of these tests of the node and each of the transcripts
failed with its defence taken out. Without the proofs beside the keys the simulator forks in 9 seeds of 200, and with them in none of 19,000.

**An attempt that failed.** At first proofs were handed only over links that counted as down, and the exchange closed half of its connection. A check from outside, with ten processes,
killed three founders and started them at once with old disks, keys and configs. They forked: a link counts as up for 3 s after a kill, and the check's proxy closed both halves. Now 400 ms of silence are enough, and nobody closes half a
connection (`a_seat_is_offered_the_proofs_before_its_silent_link_counts_as_down`, `proofs_are_handed_through_a_proxy_that_cannot_close_half_a_connection`). With the same seed the three then had the proofs 0.3 s after their start.

**Cost.**

- A start that the quorum is waiting for takes up to a second longer. In the small `restart-all`, recovery took 1.7 and 1.8 s. A validator that joins a running quorum does not wait.
- Ordering waits for two syncs at each change of epoch. If they fail, as on a full disk, the validator stops.
- The folder must be writable, so containers and Kubernetes need one more mount.
- A validator that is two or more epochs behind goes through rule 6 again, and sits out two views.
- A node opens one TCP connection a second, and up to 32 more while seats are silent.
- Anybody who knows the network's id can now offer proofs to a node, and need not wait to be asked. They are checked before ordering sees them, at most 100 a second for strangers. A quorum of retired keys can use that against any node that has
  not learnt their epoch's end, be it that it was down then, and has no trusted checkpoint. The false end then stays beside its key until the operator gives it one.

**What we did not do.** To skip the wait when the disk's last block is recent would make safety rest on a clock. To stop a node that is shown two
ends of one epoch would let retired keys stop every validator.

**Review.** A review read the rule against the code, and found [C14](c14-false-history-under-a-snapshot.md) and [C16](c16-full-disk-beside-the-key.md), but no second chain beyond C15.
The two tests of the attempt that failed do fail on the code of that attempt. The simulator's `--growth` had been given 10 s for a recovery, and has the usual 5 s again.
