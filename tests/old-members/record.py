"""Makes members.tar.xz: a stopped validator of release 0.4.0, and what its members' programs kept.

Run it with that release's Python SDK, as `record.py TALLYRUN FOLDER_OF_JARS`. It sets its clock
back to 2024, so that the archive is of the past on every machine.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import tallyrun as t
from tallyrun._hashing import digest

HERE = Path(__file__).resolve().parent
NEW_YEAR_S = 1_704_067_200
DATE_MS = (NEW_YEAR_S + 2 * 86_400) * 1000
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


def record(binary: str, jars: str) -> None:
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
            heights = {"booked": book_in_java(jars, "PT30S", "booked")}
        finally:
            devnet.terminate()
    assert book_in_java(jars, "PT2S", "unsent") == 0
    Path("heights.json").write_text(json.dumps(heights))
    forget_this_machine()
    with tarfile.open(HERE / "members.tar.xz", "w:xz") as archive:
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
