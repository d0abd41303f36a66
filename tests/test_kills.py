"""Payers are killed at random moments while validators restart, refuse and change epochs.

After each kill the same command is run again, as the guides say. Every row must be paid exactly
once, and no results may ever be untrue. `--kills 1000` is the long form.
"""

import contextlib
import csv
import json
import os
import random
import signal
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN, Devnet, eventually
from false_api import false_api
from lying_relay import ask
from tallyrun._hashing import digest

GOVERNOR = t.SecretKey(digest("development-governor", b""))
JARS = f"{ROOT}/sdk/java/target/*"
OPENING_CASH = 10**8
# A bulk file takes three envelopes. Each row pays a cent, and so many in a row have the same payee.
PAYEES, ROWS_EACH = 7, 1_100


class Trial:
    def __init__(self, network: Devnet, folder: Path, kills: int) -> None:
        self.network, self.folder, self.kills = network, folder, kills
        self.environment = {**os.environ, "XDG_STATE_HOME": str(folder / "state")}
        self.seen: Counter[str] = Counter()
        self.lock, self.is_over = threading.Lock(), threading.Event()

    def count(self, event: str, times: int = 1) -> None:
        with self.lock:
            self.seen[event] += times

    def owes_kills(self, payer: str) -> bool:
        """A quarter are Java's, which takes longer to start."""
        share = self.kills // 4 if payer == "outbox" else self.kills - self.kills // 4
        return self.seen[f"{payer} killed"] < share and not self.is_over.is_set()

    def received(self, account: int, min_height: int) -> int:
        def read() -> dict | None:
            url = f"{random.choice(self.network.urls)}/v1/accounts/{account}"
            with contextlib.suppress(Exception):
                query = f"?min_height={min_height}&timeout_ms=500"
                with urllib.request.urlopen(url + query, timeout=5) as answer:
                    return json.load(answer)["state"]["account"]

        return int(eventually(read)["holdings"][0]["amount"]) - OPENING_CASH

    def disturb(self) -> None:
        """Until no more kills are owed. Every fault is then over."""
        network = self.network

        def restart(validators: list[int], **admission: int) -> None:
            for validator in validators:
                network.kill(validator)
            for validator in validators:
                network.start(validator, admission={"min_free_mib": 1, **admission})

        def refuse() -> None:
            full = random.sample(range(4), random.choice([3, 4]))
            restart(full, min_free_mib=2**30)
            time.sleep(random.uniform(1, 3))
            restart(full)

        def change_epoch() -> None:
            parameters = network.genesis.parameters
            skew = parameters.max_skew_ms - 1 - self.seen["change_epoch"]
            change = t.Reconfigure(t.SetParameters(replace(parameters, max_skew_ms=skew)))
            with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
                client.submit(client.sign([t.Propose(change)], [GOVERNOR]), timeout=PATIENCE)

        def restart_some() -> None:
            restart(random.sample(range(4), random.choice([1, 1, 2, 4])))

        while True:
            for fault in random.sample([refuse, change_epoch, restart_some], 3):
                fault()
                self.count(fault.__name__)
                for validator in range(4):
                    network.wait_until_healthy(validator)
                time.sleep(random.uniform(0, 2))
            if not (self.owes_kills("bulk") or self.owes_kills("outbox")):
                return

    def run(self, payer: str, command: list, longest_s: float) -> tuple[int, str]:
        """Runs a payer, and perhaps ends it. Gives its exit status and what it printed."""
        options = {"stdout": subprocess.PIPE, "text": True, "env": self.environment}
        with subprocess.Popen(list(map(str, command)), **options) as process:
            try:
                if payer == "outbox":
                    assert process.stdout.readline() == "ready\n"
                if self.owes_kills(payer):
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        process.wait(random.uniform(0, longest_s))
                    # An interrupted run leaves results, which a later one must not leave standing.
                    interrupts = payer == "bulk" and random.random() < 0.3
                    process.send_signal(signal.SIGINT if interrupts else signal.SIGKILL)
                status = process.wait(3 * PATIENCE)
            finally:
                process.kill()
            self.count(f"{payer} killed" if status == -signal.SIGKILL else f"{payer} {status}")
            return status, process.stdout.read()

    def pay_files(self, payer: int) -> None:
        payees = range(payer + 1, payer + 1 + PAYEES)
        rows = "".join(f"transfer,{payer},{payee},id:0,1\n" * ROWS_EACH for payee in payees)
        file, results = (self.folder / f"{payer}{end}" for end in (".csv", ".results.csv"))
        journal, days, height = Path(f"{file}.journal"), 0, 0
        file.write_text("kind,from,to,asset,quantity\n" + rows)
        command = [TALLYRUN, "submit", file, "--network", self.network.folder]
        if self.kills > 100:
            self.leave_an_envelope_to_expire(file)
        while self.owes_kills("bulk"):
            status, deadline = None, None
            while status != 0:
                if not self.owes_kills("bulk"):
                    deadline = deadline or time.monotonic() + 3 * PATIENCE
                    assert time.monotonic() < deadline, "the file is never finished"
                home, timeout = random.randrange(4), random.choice(["300ms", "3s"])
                options = ["--validator", home, "--timeout", timeout, *["--another"] * (days > 0)]
                status, _ = self.run("bulk", [*command, *options], 0.6)
                assert status in (0, 5, 6, -signal.SIGINT, -signal.SIGKILL)
                if status >= 0 or results.exists():
                    told = list(csv.DictReader(results.read_text().splitlines()))
                    height = max(height, *(int(row["height"] or 0) for row in told))
                    for nth, payee in enumerate(payees):
                        said = Counter(row["result"] for row in told[nth * ROWS_EACH :][:ROWS_EACH])
                        assert said.keys() <= (
                            {"settled", "unknown", "unsent"} if status else {"settled"}
                        )
                        paid = self.received(payee, height) - days * ROWS_EACH
                        assert said["settled"] <= paid <= ROWS_EACH - said["unsent"], said
                    self.count("results checked")
            self.count("bulk envelopes expired", journal.read_text().count('{"expired"'))
            self.count("bulk rows paid", PAYEES * ROWS_EACH)
            # The next day has the same rows.
            journal.unlink()
            results.unlink()
            days += 1

    def leave_an_envelope_to_expire(self, file: Path) -> None:
        """A first run can only read, and the next comes when its rows must be signed again."""

        def only_read(path: str, body: bytes) -> tuple[int, bytes]:
            if "/envelopes" in path:
                return 404, b""
            with contextlib.suppress(OSError):
                return ask(random.choice(self.network.urls) + path, body)
            return 503, b""

        listing = json.loads((self.network.folder / "network.json").read_text())
        away, journal = self.network.folder / f"{file.stem}.json", Path(f"{file}.journal")
        command = [TALLYRUN, "submit", file, "--network", away, "--timeout", "3s"]

        def has_signed() -> bool:
            """Its reads fail while validators restart."""
            assert subprocess.run(command, env=self.environment, check=False).returncode == 6
            return journal.exists() and '{"signed"' in journal.read_text()

        with false_api(only_read) as url:
            for validator in listing["validators"]:
                validator["api"] = url
            away.write_text(json.dumps(listing))
            assert eventually(has_signed)
        time.sleep(60)

    def pay_from_outboxes(self, payer: int, rows: int = 8) -> None:
        days = 0
        while self.owes_kills("outbox"):
            outbox, status, heights = self.folder / f"outbox-{payer}-{days}", None, {}
            java = ["java", "-XX:TieredStopAtLevel=1", "-cp", f"{self.folder}:{JARS}", "Payer"]
            java += [self.network.folder, outbox, payer, rows]
            envelopes = set()
            while status != 0:
                lifetime_ms = 1_000 if self.owes_kills("outbox") else 10_000
                status, printed = self.run("outbox", [*java, lifetime_ms], 1.2)
                assert status in (0, -signal.SIGKILL)
                for row, outcomes, height in map(str.split, printed.split("\n")[:-1]):
                    assert (outcomes, heights.setdefault(row, height)) == ("[SETTLED]", height)
                envelopes |= {file.read_bytes() for file in outbox.glob("*.envelope")}
            days += 1
            height = max(map(int, heights.values()))
            assert [self.received(payer + 1 + row, height) for row in range(rows)] == rows * [days]
            self.count("outbox rows paid", rows)
            self.count("outbox rows signed again", len(envelopes) - rows)


@pytest.mark.parametrize("protocol", [2, 3])
def test_payers_that_are_killed_pay_each_row_once_and_leave_no_untrue_results(
    tmp_path, request, protocol
):
    subprocess.run(["javac", "-cp", JARS, "-d", tmp_path, ROOT / "tests/Payer.java"], check=True)
    kills = request.config.getoption("--kills")
    with (
        Devnet(tmp_path / "network", "--accounts", "2000", "--protocol", str(protocol)) as network,
        ThreadPoolExecutor(8) as pool,
    ):
        trial = Trial(network, tmp_path, kills)
        files, outboxes = (3, 2) if kills > 100 else (1, 1)
        jobs = [pool.submit(trial.disturb)]
        jobs += [pool.submit(trial.pay_files, 200 + 10 * nth) for nth in range(files)]
        jobs += [pool.submit(trial.pay_from_outboxes, 350 + 10 * nth) for nth in range(outboxes)]
        for job in jobs:
            job.add_done_callback(lambda job: job.exception() and trial.is_over.set())
        for job in jobs:
            job.result()
        print(dict(trial.seen))

        # Nothing that was still on its way has been paid since.
        with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
            last = client.sign([t.Transfer(100, 101, t.CASH, 1)], [t.SecretKey.development(0)])
            height = client.submit(last, timeout=PATIENCE).height
        payers = [*range(200, 200 + 10 * files, 10), *range(350, 350 + 10 * outboxes, 10)]
        paid = -sum(trial.received(payer, height) for payer in payers)
        assert paid == trial.seen["bulk rows paid"] + trial.seen["outbox rows paid"]
