"""A network with obligations goes from an earlier release to this one, and then to protocol 3."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import devnet
import tallyrun as t
from desk import VENUE, Desk, open_desk
from devnet import eventually, old_release

SHARE = 5
OFTEN = {"snapshot_period_ms": 3_000, "delta_period_ms": 500, "snapshot_min_mib": 0}


def leave_business_open(desk: Desk, seller: int, buyer: int) -> t.Obligation:
    """A net that is open, a stopped one and a pending side. Gives a half-settled trade."""
    desk.fund({(seller, SHARE): 100, (buyer, t.CASH): 100_000})
    nets = [t.Book(3, 4, SHARE, 7, t.CASH, 9, desk.date + it) for it in range(2)]
    desk.send(nets, VENUE)
    desk.send([t.Waive(3, nets[1].net, t.Stopped())], 3)
    terms = SHARE, 100, 100_000, f"DUE@{desk.date}", desk.date
    sale = t.Instruction(1, t.Side.DELIVER, seller, 2, *terms).dated(desk.date - 7_200_000)
    purchase = t.Instruction(2, t.Side.RECEIVE, buyer, 1, *terms).dated(desk.date - 7_200_000)
    desk.send([sale, purchase, late_side(desk, 1)], 1, 2)
    [due] = eventually(lambda: desk.owed(due=True))
    desk.send([t.Settle((t.Leg(due.id, 50),))], VENUE)
    return due


def late_side(desk: Desk, member: int) -> t.DatedInstruction:
    way = t.Side.DELIVER if member == 1 else t.Side.RECEIVE
    terms = SHARE, 1, 500, f"LATE@{desk.date}", desk.date
    return t.Instruction(member, way, member, 3 - member, *terms).dated(desk.date)


def not_ready(desk: Desk) -> list[int] | None:
    return (desk.network.get(0, "/v1/status")["next_protocol"] or {}).get("not_ready")


def go_back_and_forth(desk: Desk, old: Path, wait_for_a_new_result: Callable[[], None]) -> None:
    """The old release takes over snapshots, deltas and blocks that this one has written."""
    network = desk.network
    upgraded = network.get(3, "/v1/status")["certified"]
    saved = (network.folder / "validator-3/data/snapshots").glob
    eventually(lambda: any(int(file.stem) > upgraded for file in saved("*.snapshot")))
    eventually(lambda: not_ready(desk) == [])
    network.kill(3)
    network.start(3, old)
    eventually(lambda: not_ready(desk) == [3])
    assert desk.outcome("govern raise-protocol 3") == "unsupported_protocol"
    # Now the quorum needs it.
    network.kill(2)
    wait_for_a_new_result()
    network.start(2)
    network.wait_until_healthy(2)
    network.kill(3)
    network.start(3)
    network.wait_until_healthy(3)


def raise_the_protocol(desk: Desk) -> None:
    eventually(lambda: not_ready(desk) == [])
    assert desk.outcome("govern raise-protocol 3") == "settled"
    for validator in range(4):
        eventually(lambda at=validator: desk.network.get(at, "/v1/status")["protocol"] == 3)
        desk.network.wait_until_healthy(validator)


@pytest.mark.parametrize("release", ["0.4.0", "0.4.1"])
def test_validators_upgrade_in_turn_under_load_and_each_mixed_quorum_settles(
    tmp_path, monkeypatch, release
):
    old = old_release(release)
    monkeypatch.setattr(devnet, "TALLYRUN", old)
    with open_desk(tmp_path, "--no-settler") as desk, ThreadPoolExecutor(1) as threads:
        network, results, done = desk.network, [], threading.Event()
        # This one will start from a snapshot, and the others from their blocks.
        network.kill(3)
        network.start(3, old, history=OFTEN)
        seller, buyer, payee = desk.empty_accounts(1, 2, 7)
        due = leave_business_open(desk, seller, buyer)
        owed, opened = [desk.owed(member) for member in (1, 3)], desk.client.min_height

        def trade() -> None:
            entries = [
                t.Transfer(0, payee, t.CASH, 1),
                t.Book(8, 9, SHARE, 1, t.CASH, 2, desk.date),
            ]
            while not done.is_set():
                results.extend(desk.send(entries * 10, 0, VENUE))

        def wait_for_a_new_result() -> None:
            count = len(results)
            eventually(lambda: len(results) > count + 1 or (load.done() and load.result()))

        load = threads.submit(trade)
        try:
            for validator in range(4):
                folder = tmp_path / f"validator-{validator}"
                if validator == 3:
                    saved = (folder / "data/snapshots").glob
                    eventually(lambda f=saved: any(int(it.stem) > opened for it in f("*.snapshot")))
                network.kill(validator)
                wait_for_a_new_result()
                desk.run(f"audit --config {folder}/config.toml")
                network.start(validator)
                network.wait_until_healthy(validator)
            wait_for_a_new_result()
            # The other case settles its old obligation under the old protocol.
            if release == "0.4.1":
                go_back_and_forth(desk, old, wait_for_a_new_result)
                raise_the_protocol(desk)
            wait_for_a_new_result()
        finally:
            done.set()
        load.result()

        assert not list(tmp_path.rglob("*.damaged*"))
        assert [desk.owed(member) for member in (1, 3)] == owed
        assert desk.holdings(payee) == {t.CASH: 10 * len(results)}
        assert [it.trades for it in desk.owed(8)] == [10 * len(results)]
        assert network.get(0, "/v1/status")["protocol"] == (3 if release == "0.4.1" else 2)
        [closing] = desk.send([t.Settle((t.Leg(due.id),)), late_side(desk, 2)], VENUE, 2)
        assert closing.outcomes == (t.Outcome.SETTLED, t.Outcome.MATCHED)
        assert [desk.holdings(it) for it in (seller, buyer)] == [{t.CASH: 100_000}, {SHARE: 100}]
        first = results[0].result.envelope.hex()
        for validator in range(4):
            assert "certified" in network.get(validator, f"/v1/envelopes/{first}?wait=certified")
            assert network.get(validator, "/v1/evidence") == []
        network.kill(0)
        assert desk.json(f"audit --config {tmp_path}/validator-0/config.toml")["certified"] > opened
