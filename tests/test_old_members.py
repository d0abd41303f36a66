"""What releases 0.4.0 to 0.5.0 have stored goes on, and nothing is booked or paid twice."""

import asyncio
import csv
import importlib
import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN, eventually
from outside import ports

RECORDED = ROOT / "tests/old-members"
# The record of 0.4.0 has no files and no export. Other tests make those with that release itself.
since_0_4_1 = pytest.mark.parametrize("unpacked", ["0.4.1", "0.5.0"], indirect=True)
only_0_5_0 = pytest.mark.parametrize("unpacked", ["0.5.0"], indirect=True)


def run(words: str) -> int:
    return subprocess.run([TALLYRUN, *words.split()]).returncode


def book_in_java(*names: str) -> dict[str, int]:
    java = ["java", "-XX:TieredStopAtLevel=1", "-Xlog:disable", "-cp", f"{ROOT}/sdk/java/target/*"]
    command = [*java, RECORDED / "Booker.java", f"PT{PATIENCE}S", *names]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {name: int(height) for name, height in map(str.split, lines)}


@pytest.fixture(autouse=True, params=["0.4.0", "0.4.1", "0.5.0"])
def unpacked(tmp_path, monkeypatch, request):
    with tarfile.open(RECORDED / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    for name in "TALLYRUN_NETWORK", "XDG_STATE_HOME":
        monkeypatch.setenv(name, str(tmp_path))
    return request.param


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


def answer(words: str) -> dict:
    return json.loads(subprocess.check_output([TALLYRUN, *words.split(), "--json"]))


def results(name: str, column: str) -> list[str]:
    with open(f"{name}.results.csv") as file:
        return [row[column] for row in csv.DictReader(file)]


def raise_the_protocol() -> None:
    eventually(lambda: run("govern raise-protocol 3") == 0)
    assert run("epoch --wait-for 2") == 0


def test_the_blocks_replay_to_the_same_roots():
    assert answer("audit --config validator-0/config.toml")["certified"] > 0


@since_0_4_1
def test_the_validator_starts_from_its_snapshot_and_deltas(validator):
    assert run("transfer 1 USD --from 130 --to 131") == 0
    assert not list(Path().rglob("*.damaged*"))


@pytest.mark.parametrize(
    ("unpacked", "is_raised"),
    [("0.4.1", False), ("0.4.1", True), ("0.5.0", False)],
    indirect=["unpacked"],
)
def test_journals_end_as_they_began_and_send_nothing_again(validator, is_raised):
    if is_raised:
        raise_the_protocol()
    for name, payee, count in [("finished", 121, 10), ("interrupted", 122, 7_000)]:
        assert run(f"submit {name}.csv --rows {count}") == 0
        assert results(name, "result") == ["settled"] * count
        with t.BlockingClient(t.Client.open(".")) as client:
            assert client.account(payee).balance(asset=t.CASH) == 10**8 + count
    sent = results("inbox", "envelope")
    assert run("submit inbox --out advices --names names.csv") == 0
    assert results("inbox", "envelope") == sent


@since_0_4_1
def test_the_export_goes_on_with_the_same_balances(unpacked, validator, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "tests/old-network")
    monkeypatch.delenv("PGPORT")
    if unpacked == "0.4.1":
        raise_the_protocol()
    with importlib.import_module("postgres").running() as server:
        server.query(Path("export.sql").read_text())
        assert run(f"export --once --postgres {server.url}") == 0
        others = "FROM balances WHERE account NOT IN (130, 131) ORDER BY 1, 2"
        before = Path("balances.txt").read_text().splitlines()
        expected = [line for line in before if not line.startswith(("130|", "131|"))]
        assert server.query(f"SELECT account, asset, amount {others}").splitlines() == expected


async def fees_repeat() -> list[bool]:
    fee, signers = [t.Transfer(123, 124, t.CASH, 1)], [t.SecretKey.development(23)]
    keys = "FEE-1", "FEE-2", "FEE-3"
    async with t.Client.open(".") as client, t.Outbox("fees", client, 23, "fees", signers) as fees:
        return [(await fees.send(key, fee, timeout=PATIENCE)).is_repeat for key in keys]


@only_0_5_0
def test_turns_ids_cover_and_statements_are_as_they_were_left(validator):
    assert run("verify statement.json --genesis genesis.json") == 0
    assert asyncio.run(fees_repeat()) == [True, True, False]

    # The notes of the old turns give back what the journals had.
    shutil.rmtree("fees")
    assert asyncio.run(fees_repeat()) == [True] * 3
    sent = [results(name, "envelope") for name in ("finished", "inbox")]
    for lost in "finished.csv.journal", "inbox/.journal", *Path().glob("*.results.csv"):
        Path(lost).unlink()
    assert run("recover finished.csv") == 0
    assert run("submit finished.csv --rows 10") == 0
    assert run("recover inbox --party 0") == 0
    assert run("submit inbox --out advices --names names.csv") == 0
    assert [results(name, "envelope") for name in ("finished", "inbox")] == sent

    with t.BlockingClient(t.Client.open(".")) as client:
        assert client.account(124).balance(asset=t.CASH) == 10**8 + 3
        assert client.used_id(9, "ONCE").used_id is None, "its date has passed"
        assert client.account(206).account.needs_consent
        [pledge] = client.line(9, 8).line.pledges
        assert pledge.quantity == int(Path("pledged.txt").read_text())
        assert client.line(9, 7).line.survivor == 9
        [net] = client.obligations(8)
        assert net.obligation.low.withheld
