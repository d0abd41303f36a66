"""A network that is still at protocol 1 can go back to release 0.3.1."""

import subprocess

import pytest

from desk import Desk
from devnet import ROOT, Devnet, eventually


def test_validators_that_stopped_seconds_apart_all_go_on(tmp_path):
    script = ROOT / "tests/old-network/build-old-release"
    old = subprocess.check_output([script, "0.3.1"], text=True).strip()
    if not old:
        pytest.skip("git does not have release 0.3.0")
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
            # Without the settings that it does not know.
            config = tmp_path / f"validator-{validator}/config.toml"
            config.write_text(config.read_text().partition("start_wait_ms")[0])
            listen = network.urls[validator].removeprefix("http://")
            network.start(validator, f"{old}/tallyrun", api={"listen": listen})
        for validator in 0, 1, 2:
            network.wait_until_healthy(validator)
        assert desk.outcome(pay) == "settled"
        assert desk.json(f"result {before['id']} --validator 0")["height"] == before["height"]
