"""No status or file of the command line tells a script of something that did not happen."""

import os
import subprocess

import pytest

import tallyrun as t
from devnet import TALLYRUN, Devnet


@pytest.fixture
def network(tmp_path):
    port = ["--port", os.environ["TALLYRUN_PORT"]] if "TALLYRUN_PORT" in os.environ else []
    with Devnet(tmp_path / "net", "--accounts", "1000", *port) as network:
        yield network


def cli(network, *words, **more):
    env = os.environ | {"XDG_STATE_HOME": str(network.folder / "state")}
    command = [TALLYRUN, *map(str, words), "--network", network.folder]
    return subprocess.run(command, env=env, text=True, **{"capture_output": not more} | more)


def test_a_draft_that_has_not_settled_does_not_exit_as_one_that_has(network):
    keys = [network.folder / f"{it}.key" for it in range(2)]
    for member, key in enumerate(keys):
        subprocess.run([TALLYRUN, "keys", "new", key, "--development", str(member)], check=True)
    draft, buyer = network.folder / "trade.json", t.SecretKey.development(1).public.hex()
    terms = ["trade", 1, "S101", "--from", 100, "--to", 101, "--cash", 5, "--key", keys[0]]
    assert cli(network, *terms, "--cosigner", buyer, "--draft", draft).returncode == 0
    asked = cli(network, "sign", draft)
    assert "waiting for" in asked.stdout
    assert asked.returncode != 0, "status 0 means certified, and the buyer has not even signed"


@pytest.mark.parametrize(
    "words",
    [["transfer", 1, "USD", "--from", 100, "--to", 101, "--json"], ["epoch", "--json"]],
    ids=["receipt", "epochs"],
)
def test_a_proof_that_could_not_be_written_is_no_success(network, words):
    with open("/dev/full", "w") as full:
        done = cli(network, *words, stdout=full, stderr=subprocess.PIPE)
    assert done.returncode != 0 or "space" in done.stderr


def test_two_bulk_files_do_not_share_their_results(network):
    for name, amount in ("pay.csv", 1), ("pay", 10**12):
        rows = f"kind,from,to,asset,quantity\ntransfer,100,101,USD,{amount}\n"
        (network.folder / name).write_text(rows)
        cli(network, "submit", network.folder / name)
    assert "settled" in (network.folder / "pay.results.csv").read_text()
