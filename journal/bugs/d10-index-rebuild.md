# D10: rebuilding the index opened a file for each run, and never merged them

State: fixed

With a long history the start ran out of open files, and so did every later one. Both loops that rebuild an index, for results and for stretches, now merge after each run, if there is room.

Test: `an_index_that_is_rebuilt_is_merged_as_it_grows`, which failed on the old code.

Cost: the merges are done before the start ends, and not in the background after it.

**Review.** Indexes were rebuilt under random damage. A merge claimed heights that it had dropped ([D18](d18-floor-sinks.md)).
