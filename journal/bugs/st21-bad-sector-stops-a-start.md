# ST21: An unreadable sector outside the last segment stops every start

State: fixed

**Who found it.** The tester of disks.

**How it showed.** Reading gave `EIO` in the last record of the segment before the last of `results/`, or in `results/MARK`. Each start failed. With zeros in the same sector it started.

**Cause.** [ST1](st1-bad-sector.md) made a bad sector damage only once a log is open, because a start cuts damage off and the error may pass. That reason holds for the last segment alone.

**Fix.** While results or a stretch are opened, a bad sector in the mark or an earlier segment is damage. An unreadable file of stranded blocks hid the other files of its heights; it is now passed over, and stays.

**Test.** `no_unreadable_file_but_the_last_segment_of_results_or_a_stretch_stops_a_start` and `an_unreadable_file_of_stranded_blocks_stays_and_hides_no_other`.

**Cost.** None. A last segment without one sound height is moved aside as before, and then the one before it counts as the last.
