# D3: one flipped bit under `backfill/` made a start delete all that had been filled in

State: fixed

Any damage in a stretch's `MARK` or last segment removed the whole stretch, which without a budget is all history before the rebuild.

`Log::salvage` now opens stretches and results. It passes over a damaged record whose length leads on, writes a lost `MARK` anew, and otherwise cuts the last segment at
the damage, after copying it aside. What is lost is a gap, and a second stretch may overlap the first to fill it ([D16](d16-damage-unreported.md)). No error or page says to delete the folder.

Tests, which both failed on the old code: `damage_anywhere_in_a_stretch_costs_few_heights_and_no_bytes_and_is_filled_in_again` and `a_stretch_that_has_lost_its_mark_or_its_index_loses_nothing`.
The second replaces a test that expected the deletion.

Cost: none in running. Damage to a record's length, or to the last opening, still takes the rest of one segment out of service. Its bytes are kept, but no command reads them.

**Review.** Random flips, zeroed sectors, cuts and deleted files, up to five at a time over four restarts, lost no record's bytes. A mark that is written anew brought two bugs,
[D18](d18-floor-sinks.md) and [D20](d20-stretch-without-a-beginning.md). The test that replaces the old one demands more than it did.
