-- The first part of the step from format 12 to 13.

-- The time of the block at `height`. An earlier export did not note it, so it is NULL until the exporter has
-- asked the network.
ALTER TABLE progress ADD block_time timestamptz;
