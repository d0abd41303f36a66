"""After a restart, /v1/latest lacks transactions that are below the height that it states. --control leaves the restart out.
Snapshots are made every 3 s to save time."""

import json
import time

from recorded_validators import CONTROL, main


def test(c):
    c.found("[history]\nsnapshot_period_ms = 3000\nsnapshot_min_mib = 0")
    h = [
        json.loads(
            c.cli("transfer", 1, "id:0", "--from", 120, "--to", 121, "--json", only_output=True)[1]
        )["height"]
        for _ in range(3)
    ][-1]
    time.sleep(8)
    if not CONTROL:
        c.kill(3)
        c.start(3)
    c.healthy(3)
    lists = []
    for v in 0, 3:
        status, items, headers = c.get(v, f"latest?min_height={h}")
        assert status == 200, items
        lists.append([(it["height"], it["index"]) for it in items])
        print(
            f"last payment at height {h}; validator {v} states height {headers['Tallyrun-Height']} and lists {lists[-1]}"
        )
    return (
        lists[0] != lists[1]
        and "two healthy validators give different latest transactions for one and the same ledger"
    )


main(test)
