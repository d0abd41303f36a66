# ST6: A damaged delta is offered again and again, until its holder restarts

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** Two disks were lost, a third validator needed a snapshot, and a bit had flipped in the last delta of the fourth. That one offered the same delta for ever, and the network stood still.

**Cause.** Damage that was met while serving was logged at `debug`, and nothing else. The chunks of a snapshot were served unchecked.

**Fix.** Such a file is moved aside, and its loans end. A chunk is checked against the manifest when it is asked for the second time, the fourth, and so on, since whoever got a false one comes back.
In place of a damaged snapshot, execution takes a new one at once. The chain may have stalled on a block without a certificate, so execution goes back to the last certified block, as it does for reads, begins the snapshot there,
and executes the later blocks again.

**Tests.** `the_only_source_of_a_snapshot_stops_offering_what_is_damaged`, for a delta and for a snapshot, and `a_damaged_snapshot_is_replaced_though_the_chain_has_stalled_on_an_uncertified_block`.

**Cost.** Some hashing when several peers fetch the same snapshot.

**What is left.** [ST30](st30-no-way-back-to-a-certified-state.md).
