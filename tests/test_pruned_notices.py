"""What a member can still learn once its older notices have been pruned everywhere."""

import csv
import urllib.error

import pytest

import tallyrun as t
from desk import Desk, open_desk
from devnet import eventually


def prune_at_once(desk: Desk) -> None:
    history = {"snapshot_period_ms": 300, "snapshot_min_mib": 0}
    desk.network.kill(0)
    desk.network.start(0, history=history | {"retention_mib": 0, "min_results_ms": 0})
    desk.network.wait_until_healthy(0)


def prune_the_first_notice(desk: Desk) -> None:
    def is_pruned() -> bool:
        desk.send([t.Transfer(0, 1, t.CASH, 1)] * 2_000, 0)
        try:
            desk.network.get(0, "/v1/members/20/notices")
        except urllib.error.HTTPError as refusal:
            with refusal:
                return b"pruned" in refusal.read()
        return False

    eventually(is_pruned)


def test_a_wait_for_an_end_says_if_that_may_have_been_pruned(tmp_path):
    with open_desk(tmp_path, "--validators", "1") as desk:

        def advice(instruction: t.Instruction) -> str:
            return desk.run(f"ending {instruction.id.hex()} --timeout 1s", [6])

        def failure(instruction: t.Instruction) -> str:
            with pytest.raises(t.DeadlineError) as raised:
                desk.client.ending(instruction, timeout=1)
            return str(raised.value)

        terms = {"asset": 121, "quantity": 1, "cash": 500, "valid_until": desk.date}
        sale, unmatched = (
            t.Instruction(20, t.Side.DELIVER, 120, 21, trade=f"{name}@{desk.date}", **terms)
            for name in ("OLD", "OPEN")
        )
        desk.send([sale, unmatched], 20)
        assert "no end is known yet" in advice(sale)

        prune_at_once(desk)
        desk.run(f"cancel {sale.trade} --member 20 --counterparty 21")
        prune_the_first_notice(desk)
        eventually(lambda: "pruned" in advice(sale))
        eventually(lambda: "pruned" in failure(sale))

        # An end that is still to come is waited for as ever.
        desk.network.kill(0)
        desk.network.start(0, history={"retention_mib": 1_000})
        desk.network.wait_until_healthy(0)
        with desk.start(f"ending {unmatched.id.hex()} --timeout 5m") as waiting:
            failure(unmatched)
            desk.run(f"cancel {unmatched.trade} --member 20 --counterparty 21")
            assert waiting.wait() == 3


def test_the_status_of_a_file_follows_the_notices_that_are_left(tmp_path):
    with open_desk(tmp_path, "--validators", "1") as desk:
        prune_at_once(desk)
        old, new, open_ = (f"{name}@{desk.date}" for name in ("OLD", "NEW", "OPEN"))
        rows = [f"deliver,20,120,21,{it},S121,1,5.00,{desk.date}\n" for it in (old, new, open_)]
        columns = "kind,member,account,counterparty,trade,asset,quantity,cash,valid_until\n"
        (tmp_path / "day.csv").write_text(columns + "".join(rows))
        desk.run("submit day.csv")
        desk.run(f"cancel {old} --member 20 --counterparty 21")
        prune_the_first_notice(desk)
        desk.network.kill(0)
        desk.network.start(0, history={"retention_mib": 1_000})
        desk.network.wait_until_healthy(0)
        desk.run(f"instruct receive 1 S121 --cash 5 --account 121 --counterparty 20 --trade {new}")
        desk.run("submit day.csv --status")
        with open(tmp_path / "day.results.csv") as results:
            now = [row["now"] for row in csv.DictReader(results)]
        assert now == ["unknown", "settled", "unknown"]
