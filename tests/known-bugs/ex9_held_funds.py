# A buyer's cash is held for another instruction, so its due obligation cannot settle.
# `obligations.reason` must say so.
# --control: the cash is paid away instead.
import tallyrun as t
from databases import CONTROL, VENUE, Postgres, ask, in_seconds, main, need, wait_for


def check(rig):
    rig.network("--no-settler")
    books, date = Postgres(rig).create(), in_seconds(3600)
    hold = t.Instruction(
        2, t.Side.RECEIVE, 102, 3, 104, 10, 999_000_00, f"OTHER@{date}", date, hold=True
    )
    rig.send([t.Transfer(102, 103, 0, 999_000_00) if CONTROL else hold], 2)
    terms = (102, 100, 42_000_00, f"T-7@{date}", date)
    rig.send(
        [
            t.Instruction(1, t.Side.DELIVER, 101, 2, *terms).dated(0),
            t.Instruction(2, t.Side.RECEIVE, 102, 1, *terms).dated(0),
        ],
        1,
        2,
    )
    [owed] = need(wait_for(lambda: rig.client.obligations(due=True)), "nothing is due")
    print("settle:", rig.send([t.Settle((t.Leg(owed.obligation.id),))], VENUE).outcomes[0])
    print(rig.run("obligations", 2, "--due")[1])
    rig.export_once(books)
    shown = ask(books, "SELECT state, reason, short_account FROM obligations")
    if shown != "due|lacks_cash|102":
        return f"the ledger says insufficient_cash, and the export's state|reason|short_account is {shown}"


main(check)
