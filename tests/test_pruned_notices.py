"""What a member can still learn once its older notices have been pruned everywhere."""

import csv
import urllib.error

import tallyrun as t
from desk import open_desk
from devnet import eventually


def test_the_status_of_a_file_follows_the_notices_that_are_left(tmp_path):
    with open_desk(tmp_path, "--validators", "1") as desk:
        history = {"snapshot_period_ms": 300, "snapshot_min_mib": 0}
        desk.network.kill(0)
        desk.network.start(0, history=history | {"retention_mib": 0, "min_results_ms": 0})
        desk.network.wait_until_healthy(0)
        old, new, open_ = (f"{name}@{desk.date}" for name in ("OLD", "NEW", "OPEN"))
        rows = [f"deliver,20,120,21,{it},S121,1,5.00,{desk.date}\n" for it in (old, new, open_)]
        columns = "kind,member,account,counterparty,trade,asset,quantity,cash,valid_until\n"
        (tmp_path / "day.csv").write_text(columns + "".join(rows))
        desk.run("submit day.csv")
        desk.run(f"cancel {old} --member 20 --counterparty 21")

        def is_pruned() -> bool:
            desk.send([t.Transfer(0, 1, t.CASH, 1)] * 2_000, 0)
            try:
                desk.network.get(0, "/v1/members/20/notices")
            except urllib.error.HTTPError as refusal:
                with refusal:
                    return b"pruned" in refusal.read()
            return False

        eventually(is_pruned)
        desk.network.kill(0)
        desk.network.start(0, history={"retention_mib": 1_000})
        desk.network.wait_until_healthy(0)
        desk.run(f"instruct receive 1 S121 --cash 5 --account 121 --counterparty 20 --trade {new}")
        desk.run("submit day.csv --status")
        with open(tmp_path / "day.results.csv") as results:
            now = [row["now"] for row in csv.DictReader(results)]
        assert now == ["unknown", "settled", "unknown"]
