# A member's instruction waits, and its export begins at a snapshot. When the trade settles, the
# statement must show
# the member's own reference, which `pending_instructions` had.    --control: the export begins at
# the genesis.
import tallyrun as t
from databases import CONTROL, PG, Postgres, ask, in_seconds, main, need, rows


def check(rig):
    rig.network("--no-settler")
    rig.restart(3, snapshot_period_ms=1000, snapshot_min_mib=0)
    books, date = Postgres(rig).create(), in_seconds(3600)
    terms = (102, 100, 42_000_00, f"T-7@{date}", date)
    rig.send([t.Entry("ORD-0001", False, t.Instruction(1, t.Side.DELIVER, 101, 2, *terms))], 1)
    rig.export_once(books, "--member", 1, *([] if CONTROL else ["--snapshot", rig.snapshot(3)]))
    print("pending:", ask(books, "SELECT reference FROM pending_instructions"))
    rig.send([t.Entry("THEIRS", False, t.Instruction(2, t.Side.RECEIVE, 102, 1, *terms))], 2)
    rig.export_once(books, "--member", 1)
    lines = need(
        rows(books, "SELECT reference, symbol, amount FROM statement WHERE account = 101"),
        "no lines",
    )
    print(*lines, sep="\n")
    if {it["reference"] for it in lines} != {"ORD-0001"}:
        dump = rig.spawn([f"{PG}/pg_dump", "-d", books])
        dump.wait()
        return f"the statement has no reference; ORD-0001 is now {dump.said().count('ORD-0001')} times in the whole database"


main(check)
