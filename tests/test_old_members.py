"""The outbox and the memories that release 0.4.0's clients wrote go on, and book nothing twice."""

import json
import subprocess
import tarfile
from pathlib import Path

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN
from outside import ports

RECORDED = ROOT / "tests/old-members"


def run(words: str) -> int:
    return subprocess.run([TALLYRUN, *words.split()]).returncode


def book_in_java(*names: str) -> dict[str, int]:
    java = ["java", "-XX:TieredStopAtLevel=1", "-Xlog:disable", "-cp", f"{ROOT}/sdk/java/target/*"]
    command = [*java, RECORDED / "Booker.java", f"PT{PATIENCE}S", *names]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {name: int(height) for name, height in map(str.split, lines)}


@pytest.fixture(autouse=True)
def unpacked(tmp_path, monkeypatch):
    with tarfile.open(RECORDED / "members.tar.xz") as archive:
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    for name in "TALLYRUN_NETWORK", "XDG_STATE_HOME":
        monkeypatch.setenv(name, str(tmp_path))


@pytest.fixture
def validator(unpacked):
    config = "validator-0/config.toml"
    [old] = json.loads(Path("network.json").read_text())["validators"]
    with ports.claim(2, least=28_000) as port:
        for path in Path("network.json"), Path(config):
            text = path.read_text().replace(old["api"].removeprefix("http://"), f"127.0.0.1:{port}")
            path.write_text(text.replace(old["peer"], f"127.0.0.1:{port + 1}"))
        assert run(f"confirm --config {config}") == 0
        with subprocess.Popen([TALLYRUN, "node", "--config", config]) as process:
            yield
            process.kill()


def test_the_command_line_remembers_that_an_epoch_has_ended(monkeypatch, tmp_path):
    verify = "verify ended-epoch.json --genesis genesis.json"
    assert run(verify) == 7
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "without"))
    assert run(verify) == 0


def test_pythons_memory_envelope_and_verdict_are_read_back(validator):
    envelope = t.Envelope.parse(Path("python.envelope").read_bytes())
    verdict = t.Certified.parse(Path("python.verdict").read_bytes())
    reader = t.Client.open(".", memory=Path("python.memory").read_bytes())
    with t.BlockingClient(reader) as client:
        assert reader.min_height >= verdict.height
        reader.verifier.result(verdict, envelope.id)
        assert client.submit(envelope, timeout=PATIENCE).result == verdict.result


def test_an_outbox_repeats_what_it_has_booked_and_signs_anew_what_has_expired(validator):
    booked = json.loads(Path("heights.json").read_text())["booked"]
    files = [Path(f"outbox/{name}.envelope") for name in ("booked", "unsent")]
    before = [file.read_bytes() for file in files]
    heights = book_in_java("booked", "unsent")
    assert heights["unsent"] > heights["remembered"] >= heights["booked"] == booked
    assert [file.read_bytes() in before for file in files] == [True, False]
    with t.BlockingClient(t.Client.open(".", min_height=heights["unsent"])) as client:
        # Python's trade and the first of the outbox. For the second the net has closed.
        [net] = client.obligations(4)
        assert (net.obligation.trades, net.obligation.quantity) == (2, 11)
