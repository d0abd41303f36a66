"""The command line beside edited files, empty variables and pipes."""

import json
import os
import subprocess

import pytest

from desk import open_desk
from devnet import PATIENCE, TALLYRUN


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network")) as desk:
        yield desk


@pytest.mark.parametrize("forgery", ["signature", "summary", "inner key"])
def test_verify_takes_no_false_signature_and_no_key_twice(desk, forgery):
    receipt = desk.run("transfer 1000000000 USD --from 120 --to 121 --json", [3])
    [signature] = json.loads(receipt)["envelope"]["signatures"]
    old, new, reason = {
        "signature": (signature, "0" * 128, "false signature"),
        "summary": ("{", '{"outcomes":["settled"],', "`outcomes` twice"),
        "inner key": ('"result":{', '"result":{"outcomes":["settled"],', "`outcomes` twice"),
    }[forgery]
    file = desk.network.folder / "receipt.json"
    file.write_text(receipt)
    desk.run("verify receipt.json")
    file.write_text(receipt.replace(old, new, 1))
    assert reason in desk.complaint("verify receipt.json")


def test_status_counts_a_validator_once_although_its_url_is_listed_twice(desk):
    listing = json.loads((desk.network.folder / "network.json").read_text())
    listing["validators"][3]["api"] = listing["validators"][2]["api"]
    (desk.network.folder / "twice.json").write_text(json.dumps(listing))
    status = desk.json("status --network twice.json", [0, 1])
    assert status["healthy"] <= 3
    assert "validator 2 answers at this URL" in status["validators"][3]["error"]


def test_an_empty_state_home_means_the_usual_one_in_every_working_folder(desk, tmp_path):
    (work := tmp_path / "work").mkdir()
    environment = os.environ | {"HOME": str(tmp_path), "XDG_STATE_HOME": ""}
    command = [TALLYRUN, "account", "100", "--network", desk.network.folder]
    subprocess.run(command, cwd=work, env=environment, check=True)
    assert list(tmp_path.glob(".local/state/tallyrun/*.memory"))
    assert not list(work.iterdir())


def test_following_notices_ends_when_their_reader_has_gone(desk):
    trade = f"T@{desk.date}"
    desk.run(f"instruct deliver 1 S121 --account 120 --counterparty 21 --trade {trade}")
    desk.run(f"cancel {trade} --member 20 --counterparty 21")
    with desk.start("notices 20 --follow", stdout=subprocess.PIPE) as follower:
        try:
            assert "cancelled" in follower.stdout.readline()
            follower.stdout.close()
            assert follower.wait(PATIENCE / 2) == 0
        finally:
            follower.kill()
