"""No status or file of the command line tells a script of something that did not happen."""

import json
import os
import subprocess

import pytest

import tallyrun as t
from devnet import TALLYRUN, Devnet
from false_api import false_api, in_the_first_epoch
from lying_relay import ask
from retired_quorum import statement_of_expiry
from tallyrun._codec import encode
from tallyrun._hashing import digest
from tallyrun.proofs import Fate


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


@pytest.mark.parametrize("first_protocol", [2, 3])
def test_a_file_that_is_partly_paid_is_not_called_expired(hasty_network, first_protocol):
    """The second run meets an API that orders nothing, and states the expiry as its validator."""
    network = hasty_network
    row, file = "transfer,100,101,USD,1\n", network.folder / "day.csv"
    file.write_text("kind,from,to,asset,quantity\n" + row)
    assert cli(network, "submit", file).returncode == 0
    # The journal becomes that of two rows, of which the first is paid.
    journal, before = network.folder / "day.csv.journal", digest("bulk-file", file.read_bytes())
    file.write_text(file.read_text() + row)
    after = digest("bulk-file", file.read_bytes())
    journal.write_text(journal.read_text().replace(before.hex(), after.hex()))

    def expire(path, _):
        if "/envelopes" not in path:
            # A turn is signed only once the head is proven.
            return ask(network.urls[0] + path) if first_protocol == 3 else (404, b"")
        events = map(json.loads, journal.read_text().splitlines())
        *_, last = (
            t.Envelope.parse(bytes.fromhex(it["signed"])) for it in events if "signed" in it
        )
        statement = statement_of_expiry(network.genesis, 0, last.id, last.content.expiry)
        return 200, encode(statement, Fate)

    with false_api(in_the_first_epoch(expire)) as url:
        listing = json.loads((network.folder / "network.json").read_text())
        listing["validators"][0]["api"] = url
        (false := network.folder / "false.json").write_text(json.dumps(listing))
        environment = os.environ | {"XDG_STATE_HOME": str(network.folder / "state")}
        command = [TALLYRUN, "submit", file, "--network", false]
        done = subprocess.run(command, env=environment, text=True, capture_output=True, check=False)
    assert "1 settled" in done.stdout and "an envelope expired" in done.stdout
    assert done.returncode == 6, "status 5 means that it is safe to sign all of it again"
