"""A client believes an epoch only on the word of more than a third of its addresses.

test_proven_reads.py has the same for every read by every reader.
"""

import contextlib
import json
import os
import socket
import subprocess
import time
import urllib.request
from dataclasses import replace

import pytest

import readers
import tallyrun as t
from devnet import TALLYRUN, Devnet, eventually
from false_api import false_api
from retired_quorum import certify
from tallyrun._codec import encode
from tallyrun._hashing import digest
from tallyrun.proofs import CheckpointProof, Fate

GOVERNOR = t.SecretKey(digest("development-governor", b""))
MEMBER = t.SecretKey.development(0)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "1000") as network:
        yield network


def test_a_new_client_asks_around_before_it_believes_its_home(network):
    """Its home has a quorum of retired keys. Its other addresses are honest, up and current."""
    with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
        parameters = replace(network.genesis.parameters, max_skew_ms=999)
        decision = t.Propose(t.Reconfigure(t.SetParameters(parameters)))
        template = client.submit(client.sign([decision], [GOVERNOR]))
        eventually(lambda: all(network.get(it, "/v1/status")["epoch"] == 1 for it in range(4)))
        envelope = client.sign([t.Transfer(100, 101, t.CASH, 10**15)], [MEMBER])
        assert client.submit(envelope).outcomes == ("insufficient_cash",)

    def home(path, body):
        result = replace(template.result, envelope=envelope.id, outcomes=(t.Outcome.SETTLED,))
        checkpoint = replace(
            template.proof.checkpoint,
            results_root=template.path.root(result.leaf),
            time=time.time_ns() // 1_000_000,
        )
        proof = CheckpointProof((), certify(network.genesis, checkpoint, range(3)))
        return 200, encode(replace(template, result=result, proof=proof), Fate)

    outcomes = []
    with false_api(home) as url:
        for _ in range(20):
            with t.BlockingClient(t.Client(network.genesis, [url, *network.urls[1:]])) as client:
                outcomes += client.submit(envelope).outcomes
    assert outcomes.count("settled") == 0, f"{outcomes.count('settled')} of 20 were deceived"


@pytest.fixture
def counted(network):
    """The URL of an honest validator, and the questions on epochs that it has been asked."""

    def forward(path, _):
        if path.startswith("/v1/epochs"):
            asked.append(path)
        accept = {"Accept": "application/octet-stream"}
        request = urllib.request.Request(network.urls[0] + path, headers=accept)
        with urllib.request.urlopen(request) as answer:
            return 200, answer.read()

    asked = []
    with false_api(forward) as url:
        yield url, asked


def test_the_command_line_asks_again_only_after_an_hour_by_either_clock(network, counted, tmp_path):
    def asks(urls: list[str]) -> bool:
        validators = [listing["validators"][0] | {"api": url} for url in urls]
        genesis = str(network.folder / "genesis.json")
        file = listing | {"genesis": genesis, "validators": validators}
        (tmp_path / "network.json").write_text(json.dumps(file))
        asked.clear()
        command = [TALLYRUN, "account", "100", "--network", tmp_path]
        subprocess.run(command, env=os.environ | {"XDG_STATE_HOME": str(tmp_path)}, check=True)
        return bool(asked)

    def edit(age_ms: int = 0, boot: str = "", uptime_ms: int = 0, time_ms: int = 0) -> None:
        """Makes it older by so much."""
        saved = json.loads(path.read_text())
        saved["age_ms"] += age_ms
        saved["at"]["boot"] += boot
        saved["at"]["uptime_ms"] -= uptime_ms
        saved["at"]["time"] = int(saved["at"]["time"]) - time_ms
        path.write_text(json.dumps(saved))

    url, asked = counted
    listing = json.loads((network.folder / "network.json").read_text())
    urls = [url] * 4
    assert asks(urls) and not asks(urls)
    [path] = (tmp_path / "tallyrun").glob("*.confirmation")
    edit(time_ms=600_000)
    assert not asks(urls)
    for older in [
        {"time_ms": 3_600_000},
        # The clock has been set back to the time of the confirmation, and to before it.
        {"age_ms": 3_590_000, "uptime_ms": 10_000},
        {"time_ms": -60_000},
        {"boot": "another"},
    ]:
        edit(**older)
        assert asks(urls) and not asks(urls), older
    path.write_text("{")
    assert asks(urls) and not asks(urls)
    assert asks([*urls, network.urls[1]])


def test_validators_that_have_gone_need_not_confirm(network, tmp_path):
    listing = json.loads((network.folder / "network.json").read_text())
    listing["genesis"] = str(network.folder / listing["genesis"])
    file, program = tmp_path / "network.json", tmp_path / "Read.java"
    program.write_text(
        """import org.tallyrun.*;
        class Read { public static void main(String[] args) throws Exception {
          try (var client = Client.builder(Network.read(java.nio.file.Path.of(args[0]))).build()) {
            client.account(new AccountId(100)).join().orElseThrow();
          }
        } }"""
    )
    with contextlib.ExitStack() as stack:
        deaf = [stack.enter_context(socket.socket()) for _ in range(8)]
        for it in deaf:
            it.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{it.getsockname()[1]}" for it in deaf]
        gone = [{"name": "left", "api": url, "peer": "", "gone": True} for url in urls]
        file.write_text(json.dumps(listing | {"validators": listing["validators"] + gone}))
        with t.BlockingClient(t.Client.open(file)) as client:
            assert client.account(100).id == 100
        environment = os.environ | {"XDG_STATE_HOME": str(tmp_path)}
        subprocess.run([TALLYRUN, "epoch", "--network", file], env=environment, check=True)
        subprocess.run(["java", "-cp", readers.JARS, program, file], check=True)
