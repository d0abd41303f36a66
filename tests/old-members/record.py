"""Records a stopped validator of an earlier release, and what its members' programs kept.

Run it with that release's Python SDK, as `record.py TALLYRUN FOLDER_OF_JARS`. It sets its clock
back to 2024, so that the archive is of the past on every machine. It needs protocol 3, and git has
the forms of it that recorded 0.4.0 and 0.4.1.
"""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

import tomli_w

import tallyrun as t
from tallyrun._hashing import digest

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "old-network"))

import postgres  # noqa: E402

NEW_YEAR_S = 1_704_067_200
DATE_MS = (NEW_YEAR_S + 2 * 86_400) * 1000
BALANCES = "SELECT account, asset, amount FROM balances ORDER BY 1, 2"
ISO_EDITS = {"2027-03-01": "2024-01-01", "2027-03-02": "2024-01-03", "birch": "member-1"}
HOUSE = 9
VENUE = t.SecretKey.development(100)
GOVERNOR = t.SecretKey(digest("development-governor", b""))


def book_in_java(jars: str, timeout: str, name: str) -> int:
    command = ["java", "-cp", f"{jars}/*", HERE / "Booker.java", timeout, name]
    return int(subprocess.check_output(command).split()[-1])


def forget_this_machine() -> None:
    for name in "validator.log", "data/CLOCK":
        Path("validator-0", name).unlink()
    network = json.loads(Path("network.json").read_text())
    [validator] = network["validators"]
    network["validators"] = [{key: validator[key] for key in ("name", "api", "peer")}]
    Path("network.json").write_text(json.dumps(network))


def submit(binary: str, *words: str, status: int = 0) -> None:
    assert subprocess.run([binary, "submit", *words]).returncode == status


def send_files(binary: str) -> None:
    """A finished file, one whose journal lacks its last result, and a folder of messages."""
    for name, payee, count in [("finished", 121, 10), ("interrupted", 122, 7_000)]:
        rows = f"transfer,120,{payee},USD,0.01\n" * count
        Path(f"{name}.csv").write_text("kind,from,to,asset,quantity\n" + rows)
        submit(binary, f"{name}.csv", "--rows", str(count))
    journal = Path("interrupted.csv.journal")
    *lines, last = journal.read_text().splitlines(keepends=True)
    assert last.startswith('{"certified"')
    journal.write_text("".join(lines))
    Path("interrupted.results.csv").unlink()

    message = (HERE.parents[1] / "crates/iso20022/samples/sese.023.xml").read_text()
    for old, new in ISO_EDITS.items():
        assert old in message, old
        message = message.replace(old, new)
    Path("inbox").mkdir()
    Path("inbox/A-1.xml").write_text(message)
    Path("names.csv").write_text("kind,name,ledger\nsecurity,US0378331005,S101\n")
    submit(binary, "inbox", "--out", "advices", "--names", "names.csv")


async def send_fees() -> None:
    signers = [t.SecretKey.development(23)]
    async with t.Client.open(".") as client, t.Outbox("fees", client, 23, "fees", signers) as fees:
        for key in "FEE-1", "FEE-2":
            await fees.send(key, [t.Transfer(123, 124, t.CASH, 1)])


def expect(client: t.BlockingClient, outcomes: str, *entries: t.Entry | t.Transaction) -> None:
    keys = [*map(t.SecretKey.development, (HOUSE, 6, 7, 8, 30)), GOVERNOR]
    verdict = client.submit(client.sign(entries, keys))
    assert " ".join(verdict.outcomes) == outcomes, (entries, verdict)


def once(id_: str, cents: int) -> tuple[t.Entry, t.Transaction]:
    return t.Entry("", True, t.Once(HOUSE, id_, DATE_MS)), t.Transfer(130, 131, t.CASH, cents)


def use_protocol_3(client: t.BlockingClient) -> None:
    """Each of its kinds of transaction, and some of their failures."""
    expect(client, "settled settled", *once("ONCE", 1))
    expect(client, "repeated repeated", *once("ONCE", 1))
    expect(client, "id_in_use id_in_use", *once("ONCE", 2))
    expect(client, "out_of_turn out_of_turn", t.Turn(HOUSE, "x", b"1" * 32), t.OpenAccount(9))
    expect(client, "settled", t.RequireConsent(206))
    quotes = t.Quote(t.CASH, 1, 1, 10**6), t.Quote(108, 90, 110)
    expect(client, "settled", t.PostPrices(HOUSE, 1, DATE_MS, quotes))
    expect(client, "settled settled", t.SetLine(HOUSE, 8, 100), t.SetLine(HOUSE, 7, 0))
    expect(client, "settled settled", t.RequireLines(HOUSE), t.AppointPoster(HOUSE, 100))
    sale = t.Book(108, 109, 108, 20, t.CASH, 2_000, DATE_MS)
    expect(client, "uncovered", sale)
    expect(client, "no_line", t.Book(106, 109, 108, 20, t.CASH, 2_000, DATE_MS))
    expect(client, "settled settled", t.Pledge(108, HOUSE, t.CASH, 500), t.Pledge(107, HOUSE, 0, 9))
    expect(client, "matched", sale)
    expect(client, "settled", t.Withhold(8, sale.net))
    side = t.Instruction(7, t.Side.DELIVER, 107, 6, 107, 1, 1, f"W@{DATE_MS}", DATE_MS)
    expect(client, "pending", side.dated(DATE_MS, withheld=True))
    expect(client, "settled", t.Propose(t.CloseOut(7, HOUSE)))
    expect(client, "settled", t.Release(107, HOUSE, t.CASH, 4, 109))


def save_answer(name: str, path: str) -> None:
    """The tests of the formats have a copy of these."""
    [validator] = json.loads(Path("network.json").read_text())["validators"]
    for suffix, kind in ("json", "json"), ("bin", "octet-stream"):
        headers = {"Accept": f"application/{kind}"}
        request = urllib.request.Request(f"{validator['api']}/v1/{path}", headers=headers)
        Path(f"{name}.{suffix}").write_bytes(urllib.request.urlopen(request).read())


def export(binary: str) -> None:
    with postgres.running() as server:
        subprocess.run([binary, "export", "--once", "--postgres", server.url], check=True)
        Path("export.sql").write_text(server.dump())
        Path("balances.txt").write_text(server.query(BALANCES))


def take_snapshots_and_deltas(binary: str) -> None:
    config = Path("validator-0/config.toml")
    settings = tomllib.loads(config.read_text())
    often = {"snapshot_period_ms": 4_000, "delta_period_ms": 500, "snapshot_min_mib": 0}
    often |= {"closings": 1, "closing_period_ms": 8_000}
    config.write_text(tomli_w.dumps(settings | {"history": settings.get("history", {}) | often}))
    saved = Path("validator-0/data/snapshots")
    numbers = itertools.count()

    def change_guards_and_cover() -> None:
        pledge = t.Pledge(108, HOUSE, t.CASH, 1)
        expect(client, "settled settled settled", *once(f"LATER-{next(numbers)}", 1), pledge)
        time.sleep(0.2)

    with subprocess.Popen([binary, "node", "--config", config]) as validator:
        try:
            with t.BlockingClient(t.Client.open(".")) as client:
                change_guards_and_cover()
                while not list(saved.glob("../closings/*")):
                    change_guards_and_cover()
                series = client.series(23, "fees").series
                save_answer("turn", f"turns/{series.head.hex()}?height={series.height}")
                save_answer("positions", "positions?account=108")
                words = "statement --member 8 --json"
                Path("statement.json").write_bytes(
                    subprocess.check_output([binary, *words.split()])
                )
                export(binary)
                change_guards_and_cover()
                while len(list(saved.rglob("*.delta"))) < 2:
                    change_guards_and_cover()
                Path("pledged.txt").write_text(str(client.line(HOUSE, 8).line.pledges[0].quantity))
        finally:
            validator.terminate()
    assert list(saved.rglob("*.delta"))


def record(binary: str, jars: str) -> None:
    version = subprocess.check_output([binary, "--version"], text=True).split()[1]
    words = "devnet --json --dir . --validators 1 --accounts 300 --no-settler"
    with subprocess.Popen([binary, *words.split()], stdout=subprocess.PIPE) as devnet:
        try:
            devnet.stdout.readline()
            proof = subprocess.check_output([binary, "account", "0", "--json"])
            Path("ended-epoch.json").write_bytes(proof)
            with t.BlockingClient(reader := t.Client.open(".")) as client:
                client.submit(client.sign([t.Propose(t.Reconfigure(t.SetClock(1)))], [GOVERNOR]))
                subprocess.run([binary, "epoch", "--wait-for", "1"], check=True)
                envelope = client.sign([t.Book(104, 105, 105, 1, t.CASH, 50, DATE_MS)], [VENUE])
                Path("python.envelope").write_bytes(bytes(envelope))
                Path("python.verdict").write_bytes(bytes(client.submit(envelope)))
                Path("python.memory").write_bytes(bytes(reader.verifier.memory))
                use_protocol_3(client)
            asyncio.run(send_fees())
            send_files(binary)
            heights = {"booked": book_in_java(jars, "PT30S", "booked")}
        finally:
            devnet.terminate()
    take_snapshots_and_deltas(binary)
    assert book_in_java(jars, "PT2S", "unsent") == 0
    Path("heights.json").write_text(json.dumps(heights))
    forget_this_machine()
    with tarfile.open(HERE / f"{version}.tar.xz", "w:xz") as archive:
        for path in sorted(Path().iterdir()):
            archive.add(path)


if "CLOCK_SHIFT_S" in os.environ:
    record(*sys.argv[1:])
else:
    with tempfile.TemporaryDirectory() as tools, tempfile.TemporaryDirectory() as folder:
        clock, source = f"{tools}/clock.so", HERE.parent / "old-network/clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", clock, source, "-ldl"], check=True)
        environment = os.environ | {
            "LD_PRELOAD": clock,
            "CLOCK_SHIFT_S": str(NEW_YEAR_S - int(time.time())),
            "TALLYRUN_NETWORK": folder,
            "XDG_STATE_HOME": folder,
        }
        command = [sys.executable, HERE / "record.py", *map(os.path.abspath, sys.argv[1:])]
        subprocess.run(command, cwd=folder, env=environment, check=True)
