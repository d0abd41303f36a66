# D28: a snapshot of an unknown version was called damaged, and renamed

State: fixed

**How it showed.** A build that differed only in its snapshots' magic was started on an existing folder. It renamed every snapshot to `.damaged`, and a pruned validator
was left without a state. The audit of that folder said that no snapshot reaches its history. An operator who goes back one release too far would have met the same.

**Cause.** A wrong magic was one error, whether the name or the version was wrong, and a start took every error but one of I/O for damage. The audit passed over any file that did not open.

**Fix.** A sound name with another digit is an error of its own, which names both versions. It stops the start, the audit and the export. A start opens all snapshots before it
deletes a draft or renames anything.

No hash covers the magic, and one flipped bit turns the `3` into `1`, `2` or `7`. Stopping for those would let rot cost an operator's visit. So such a digit is damage if the index and the
manifest behind it are sound as version 3, and an unknown version otherwise. A real version 7 must therefore differ in its index or its manifest.

**What was not chosen.** Trusting a sound index alone: the next version may well keep the index, and change only chunks. Covering the magic with the index's hash: that changes the bytes of version 3.

**Tests.** `a_snapshot_of_an_unknown_version_stops_the_start_and_the_audit_and_nothing_is_moved` and `an_unknown_version_is_told_from_a_flipped_bit_in_the_magic`, which flips
each of its 128 bits, failed before the fix. `a_flipped_bit_in_the_version_of_a_snapshot_costs_only_time` holds what was right before, and the export has a test of its message.

**Cost.** Damage that turns the version into a digit more than one bit away, or that hits the index as well, now stops the start. Moving that file aside mends it.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#the-snapshots-parts-and-versions-and-the-old-network).
