# EX33: A failover that loses the migration or the opening ends the exporter

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** Behind a pooler it ended with `column "turn" does not exist`.

**Cause.** The statements that compared the format failed before they could.

**Fix.** After the opening, all transactions begin with `place::enter`, which asks only for what every format has. If the tables or the format are gone, the exporter begins again. To take those errors for passing everywhere would have hidden a dropped table.

**Test.** `test_what_it_began_with_is_done_again_after_a_failover` in `tests/test_export_neighbours.py`.

**Cost.** One round trip for each transaction, which was not measured.
