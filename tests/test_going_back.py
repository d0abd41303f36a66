"""A network that is still at protocol 1 can go back to release 0.3.1."""

import re
import subprocess
import time
from pathlib import Path

import pytest

from desk import Desk
from devnet import ROOT, Devnet, eventually


@pytest.fixture
def old() -> Path:
    script = ROOT / "tests/old-network/build-old-release"
    folder = subprocess.check_output([script, "0.3.1"], text=True).strip()
    if not folder:
        pytest.skip("git does not have release 0.3.0")
    return Path(folder, "tallyrun")


def go_back(network: Devnet, validator: int, old: Path) -> None:
    # Without the settings that it does not know.
    config = network.folder / f"validator-{validator}/config.toml"
    config.write_text(config.read_text().partition("start_wait_ms")[0])
    listen = network.urls[validator].removeprefix("http://")
    network.start(validator, old, api={"listen": listen})


def test_validators_that_stopped_seconds_apart_all_go_on(tmp_path, old):
    with Devnet(tmp_path, "--accounts", "1000", "--protocol", "1") as network:
        desk = Desk(network, None)
        pay = f"transfer 1 USD --from 0 --to 1 {desk.key(0)}"
        network.kill(0)
        # By then deputies have taken the turns of the one that has stopped.
        height = network.get(1, "/v1/status")["committed"]
        eventually(lambda: network.get(1, "/v1/status")["committed"] > height + 20)
        before = desk.json(pay)
        for validator in 1, 2, 3:
            network.kill(validator)

        # The quorum needs the one that stopped first.
        for validator in 0, 1, 2:
            go_back(network, validator, old)
        for validator in 0, 1, 2:
            network.wait_until_healthy(validator)
        assert desk.outcome(pay) == "settled"
        assert desk.json(f"result {before['id']} --validator 0")["height"] == before["height"]


def test_the_runbook_leaves_no_doubt_of_a_first_upgrade_to_the_second(tmp_path, old):
    runbook = (ROOT / "docs/upgrading.md").read_text().split("### Back to 0.3.1")[1].split("\n#")[0]
    validators = range(4)
    with Devnet(tmp_path, "--accounts", "1000", "--protocol", "1") as network:
        desk = Desk(network, None)
        pay = f"transfer 1 USD --from 0 --to 1 {desk.key(0)}"

        def is_in_doubt(validator: int) -> bool:
            health = network.get(validator, "/v1/status")["health"]
            return "in doubt" in (health.get("reason") or "")

        def stop_all() -> None:
            for validator in validators:
                network.kill(validator)

        assert desk.outcome(pay) == "settled"
        stop_all()
        now_ms = time.time_ns() // 1_000_000
        for validator in validators:
            # What a start notes after a stop of two hours. The file keeps its time of birth.
            origin = tmp_path / f"validator-{validator}/data/ORIGIN"
            heading = origin.read_text().splitlines()[0]
            origin.write_text(f"{heading}\ndoubted {now_ms - 7_200_000}\n")
            network.start(validator)
        eventually(lambda: all(map(is_in_doubt, validators)))

        stop_all()
        for validator in validators:
            go_back(network, validator, old)
        for validator in validators:
            network.wait_until_healthy(validator)
            for name in re.findall(r"delete `(\w+)` in its data folder", runbook):
                (tmp_path / f"validator-{validator}/data/{name}").unlink()
        # A block of a folder's first second does not tell it from a copy.
        eventually(
            lambda: all(
                int(network.get(validator, "/v1/status")["time"]) > now_ms + 3_000
                for validator in validators
            )
        )

        stop_all()
        for validator in validators:
            network.start(validator)
            assert not is_in_doubt(validator)
        for validator in validators:
            network.wait_until_healthy(validator)
        assert desk.outcome(pay) == "settled"
