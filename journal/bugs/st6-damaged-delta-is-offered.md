# ST6: A damaged delta is offered again and again, until its holder restarts

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** Two disks were lost, a third validator needed a snapshot, and a bit had flipped in the last delta of the fourth. That one offered the same delta for ever, and the network stood still.

**Cause.** Damage that was met while serving was logged at `debug`, and nothing else. The chunks of a snapshot were served unchecked.

**Fix.** Such a file is moved aside, and its loans end. A chunk is checked against the manifest when it is asked for the second time, the fourth, and so on, since whoever got a false one comes back.
In place of a damaged snapshot, execution takes a new one at once.

**Test.** `the_only_source_of_a_snapshot_stops_offering_what_is_damaged`, for a delta and for a snapshot.

**Cost.** Some hashing when several peers fetch the same snapshot.

**What is left.** A new snapshot needs a certificate for the last committed block. If the chain has stalled without one, and the source has no older snapshot, it has nothing to offer.
