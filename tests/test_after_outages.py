"""What clients are told about gaps in history and about expiries, after an outage."""

import asyncio
import json
import os
import signal
import subprocess
import urllib.error

import pytest

import tallyrun as t
from devnet import PATIENCE, TALLYRUN, Devnet, eventually

PRUNING = {
    "snapshot_period_ms": 300,
    "snapshot_min_mib": 0,
    "retention_mib": 0,
    "min_results_ms": 0,
}
EPOCHS = 8
FIRST_BLOCK = "/v1/blocks?height=1"


def refusal(network: Devnet, validator: int) -> dict | None:
    try:
        network.get(validator, FIRST_BLOCK)
    except urllib.error.HTTPError as error:
        return json.load(error)
    return None


def is_pruned(network: Devnet, validator: int) -> bool:
    return (refusal(network, validator) or {}).get("code") == "pruned"


def test_a_height_in_a_gap_is_said_to_be_missing_here_and_is_served_once_it_is_filled_in(tmp_path):
    with Devnet(tmp_path, "--accounts", "1000", "--no-settler", "--load", "2000") as network:
        pruners, holder = (0, 1, 2), 3
        for validator in pruners:
            network.kill(validator)
            network.start(validator, history=PRUNING)
            network.wait_until_healthy(validator)
        eventually(lambda: all(is_pruned(network, validator) for validator in pruners))

        network.kill(holder)
        network.kill(0)
        config = tmp_path / "validator-0/config.toml"
        config.write_text(config.read_text().replace("retention_mib = 0\n", ""))
        network.start(0)
        eventually(lambda: is_pruned(network, 0))
        assert (
            "missing at this validator, which may yet fill it in" in refusal(network, 0)["message"]
        )

        network.start(holder)
        eventually(lambda: refusal(network, 0) is None)


@pytest.mark.benchmark
@pytest.mark.anyio
async def test_proofs_of_expiry_come_while_epochs_keep_ending(tmp_path):
    """Eight epochs are about ten seconds, so this needs idle cores."""
    environment = os.environ | {"XDG_STATE_HOME": str(tmp_path / "state")}
    with Devnet(tmp_path / "net", "--accounts", "1000", "--no-settler") as network:
        clients = [t.Client(network.genesis, network.urls, lifetime=3) for _ in range(48)]
        await asyncio.gather(*(client.account(0) for client in clients))

        async def pay(member: int) -> t.Verdict:
            await asyncio.sleep(1 + member / 12)
            entries, key = [t.Transfer(member, 100, t.CASH, 1)], t.SecretKey.development(member)
            client = clients[member]
            return await client.submit(client.sign(entries, [key]), timeout=3 * PATIENCE)

        for pid in network.pids[2:]:
            os.kill(pid, signal.SIGSTOP)
        try:
            calls = [asyncio.create_task(pay(member)) for member in range(len(clients))]
            # The outage must outlast the envelopes, and let each validator's passes drift apart.
            await asyncio.sleep(25)
        finally:
            for pid in network.pids[2:]:
                os.kill(pid, signal.SIGCONT)

        end_epoch = [TALLYRUN, "govern", "set-clock", "--ahead-s", "0", "--network", network.folder]
        for _ in range(EPOCHS):
            await asyncio.to_thread(subprocess.run, end_epoch, env=environment, capture_output=True)
            await asyncio.wait(calls, timeout=1.2)
            if all(call.done() for call in calls):
                break
        assert sum(not call.done() for call in calls) == 0
        assert all(isinstance(call.result(), t.Expired) for call in calls)
