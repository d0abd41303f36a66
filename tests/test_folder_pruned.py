"""A folder goes on, and advices stay true, after validators have pruned what came before."""

import contextlib
import urllib.error

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import eventually
from exports import snapshot
from folders import offices, pending, sell
from iso import APPLE
from readers import Postgres
from test_partial_exports import Books, Market

TIGHT = dict(snapshot_period_ms=1_000, snapshot_min_mib=0, retention_mib=1, min_results_ms=0)


def restart(desk, history):
    for validator in range(4):
        desk.network.kill(validator)
        desk.network.start(validator, history=history)
        desk.network.wait_until_healthy(validator)


def serves(desk, validator, path):
    try:
        return desk.network.text(validator, path)
    except urllib.error.HTTPError as refusal:
        return refusal.code != 410


def test_a_folder_and_its_advices_go_on_after_an_epoch_has_ended_and_been_pruned(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk, contextlib.closing(Postgres()) as postgres:
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        seller, _ = pair = offices(desk, 1, 2)
        sell(*pair, "A")
        seller.send()
        market = Market(desk, 3, 4)
        begun = market.trade("BEGUN", 1_000)
        market.settle(begun, 600)
        desk.run(
            f"govern set-parameters --max-skew-ms 750 --max-block-work {8 << 20}"
            f" --max-lane-work {16 << 20} --max-uncertified-work {64 << 20}"
        )
        desk.run("epoch --wait-for 1")
        height = desk.client.account(0).height
        notices = int(desk.network.get(0, f"/v1/parties?min_height={height}")[3]["notices"])
        restart(desk, TIGHT)

        def is_pruned():
            desk.send([t.Transfer(0, 100, t.CASH, 1)] * 8_000, 0)
            statuses = (desk.network.get(it, "/v1/status") for it in range(4))
            return all(int(it["oldest"]) > height for it in statuses) and not any(
                serves(desk, it, f"/v1/members/3/notices?from={notices - 1}") for it in range(4)
            )

        eventually(is_pruned)
        sell(*pair, "B", 5, 5)
        seller.send()
        assert eventually(lambda: pending(seller) == ["A", "B"])

        newcomer, _ = others = offices(desk, 3, 4)
        sell(*others, "C")
        sell(*others, "D", cash=91, link="C")
        assert newcomer.send(status=3) == {"C": "refused", "D": "pending"}

        restart(desk, {"retention_mib": 10_000})
        file = snapshot(desk)
        market.settle(begun)
        books = Books(desk, postgres, f"--snapshot {file}")
        told = books.advices(3, "late", f"--from-opening {int(file.stem)}")
        assert "earlier parts may have settled" in told["BEGUN: DELI 400 CRDT 400.00 USD"]
