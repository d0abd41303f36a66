"""A member's last notice has been pruned everywhere. It sends a file with one instruction, which then settles. `submit --status` must say so,
since every notice since the file is held. --control has no retention budget."""

import os
import time

from recorded_validators import CONTROL, main


def test(c):
    c.found(
        "[history]\nsnapshot_period_ms = 3000\nsnapshot_min_mib = 0\n"
        + "retention_mib = 4\nmin_results_ms = 0" * (not CONTROL)
    )
    date, file = int(time.time() + 3600) * 1000, c.dir / "day.csv"

    def do(*words):
        code, said = c.cli(*words)
        assert code == 0, said
        return said

    do(
        "instruct",
        "deliver",
        1,
        "S121",
        "--account",
        120,
        "--counterparty",
        21,
        "--trade",
        f"OLD@{date}",
    )
    do("cancel", f"OLD@{date}", "--member", 20, "--counterparty", 21)
    (others := c.dir / "others.csv").write_text(
        "kind,from,to,asset,quantity,reference\n"
        + "".join(f"transfer,1,2,USD,0.01,{os.urandom(17).hex()}\n" for _ in range(250_000))
    )
    do("submit", others)
    time.sleep(12)
    assert all((c.get(v, "members/20/notices")[0] == 200) == CONTROL for v in range(4))
    file.write_text(
        f"kind,member,account,counterparty,trade,asset,quantity,cash,valid_until\ndeliver,20,120,21,NEW@{date},S121,1,5.00,{date}\n"
    )
    print(c.cli("submit", file))
    do(
        "instruct",
        "receive",
        1,
        "S121",
        "--cash",
        5,
        "--account",
        121,
        "--counterparty",
        20,
        "--trade",
        f"NEW@{date}",
    )
    said = c.cli("submit", file, "--status")
    assert "settled" in do("notices", 20, "--from", 1)
    row = dict(
        zip(
            *(it.split(",") for it in (c.dir / "day.results.csv").read_text().split()), strict=False
        )
    )
    print(said)
    return (
        row["now"] != "settled"
        and f"`now` is {row['now']}, although `notices --from 1` proves that it settled"
    )


main(test)
