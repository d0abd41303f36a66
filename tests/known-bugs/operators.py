"""A network that is founded by the ceremony and run by the runbooks, with payments and a checker."""

import asyncio
import json
import logging
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

NEW = os.path.abspath(os.environ.get("TALLYRUN", "target/release/tallyrun"))
OLD = os.path.abspath(os.environ.get("OLD_TALLYRUN", "target/old-release/tallyrun"))
NEXT = os.path.abspath(os.environ.get("NEXT_TALLYRUN", "target/release/tallyrun-next"))
CONTROL = "--control" in sys.argv
OPENING = 10**12
_began = time.time()
_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
logging.getLogger("tallyrun").setLevel(logging.ERROR)


class CannotRun(Exception):
    pass


def say(*words):
    print(f"[{time.time() - _began:6.1f}]", *words, flush=True)


def until(condition, seconds, pause=0.1):
    end = time.time() + seconds
    while True:
        value = condition()
        if value or time.time() > end:
            return value
        time.sleep(pause)


_taken = set()


def free_port():
    low, high = map(int, os.environ.get("PORTS", "23000-24999").split("-"))
    for _ in range(1000):
        port = random.SystemRandom().randint(low, high)
        try:
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=kind) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in _taken:
            _taken.add(port)
            return port
    raise CannotRun("no free port")


class Node:
    def __init__(self, net, seat):
        self.net, self.seat, self.name = net, seat, f"v{seat:02}"
        self.home = net.dir / self.name
        self.etc, self.data = self.home / "etc", self.home / "data"
        self.etc.mkdir(parents=True)
        self.key, self.config = self.etc / "validator.key", self.etc / "config.toml"
        self.peer, self.api = f"127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
        self.process, self.binary = None, net.binary
        net.cli("keys", "new", self.key, "--validator")

    def write_config(self, *more):
        net = self.net
        text = net.cli(
            "config",
            "--network",
            net.dir,
            "--key",
            self.key,
            "--balances",
            net.dir / "balances.csv",
            "--data",
            self.data,
            *more,
        ).stdout
        self.config.write_text(text)
        for section, lines in net.settings.items():
            self.set(section, lines)

    def set(self, section, lines):
        text = self.config.read_text()
        if f"\n[{section}]\n" not in text:
            text += f"\n[{section}]\n"
        self.config.write_text(text.replace(f"\n[{section}]\n", f"\n[{section}]\n{lines}\n"))

    def start(self, binary=None, env=None):
        self.binary = binary or self.binary
        with open(self.home / "log", "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "node", "--config", self.config, "--stop-with-stdin"],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1", **(env or {})},
            )

    def running(self):
        return self.process is not None and self.process.poll() is None

    def send(self, number):
        if self.running():
            self.process.send_signal(number)

    def stop(self, number=signal.SIGTERM):
        if self.process is None:
            return None
        self.send(number)
        self.send(signal.SIGCONT)
        try:
            code = self.process.wait(60)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
            code = "hung"
        self.process.stdin.close()
        self.process = None
        return code

    def get(self, path, timeout=3):
        try:
            with _http.open(self.api + path, timeout=timeout) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except Exception as error:
            return 0, json.dumps({"reason": f"no answer: {error}"})

    def json(self, path, timeout=3):
        return json.loads(self.get(path, timeout)[1])

    def healthy(self):
        return self.get("/v1/health")[0] == 200

    def health(self):
        return self.json("/v1/health").get("reason") or "healthy"

    def metrics(self):
        code, text = self.get("/metrics")
        rows = [line.rsplit(" ", 1) for line in text.splitlines() if code == 200 and line[0] != "#"]
        return {name.removeprefix("tallyrun_"): float(value) for name, value in rows}

    def whole(self):
        metrics = self.metrics()
        return metrics.get("unchecked_heights") == 0 and metrics.get("missing_heights") == 0

    def log(self, lines=12):
        return "\n".join(
            line[:260] for line in (self.home / "log").read_text().splitlines()[-lines:]
        )

    def tool(self, command, binary=None):
        return self.net.cli(
            command, "--config", self.config, binary=binary or self.binary, check=False
        )


class Net:
    """`settings` maps a section of the config to lines that are added to it."""

    def __init__(self, size=4, binary=NEW, settings=None, accounts=64, assemble=(), members=4):
        self.dir = Path(tempfile.mkdtemp(prefix="tallyrun-op-"))
        self.binary, self.settings, self.nodes, self.loads = binary, settings or {}, [], []
        self.accounts, self.members = accounts, members
        _nets.append(self)
        rows = ["name,role,key,proof,venues\n"]
        roles = [(f"m{n}", "member") for n in range(members)] + [("bank", "issuer")]
        for name, role in roles + [(name, "governor") for name in ("chair", "clerk", "third")]:
            self.cli("keys", "new", f"{name}.key")
            rows.append(
                self.cli(
                    "genesis",
                    "enrol",
                    "--key",
                    f"{name}.key",
                    "--network-name",
                    "harbour",
                    "--name",
                    name,
                    "--role",
                    role,
                ).stdout
            )
        (self.dir / "parties.csv").write_text("".join(rows))
        (self.dir / "assets.csv").write_text("symbol,decimals,issuer\nEUR,2,bank\nACME,0,bank\n")
        with open(self.dir / "balances.csv", "w") as file:
            file.write("account,member,asset,amount\n")
            for a in range(accounts):
                file.write(
                    f"{a},{a % members},0,{OPENING}\n"
                    + (f"{a},{a % members},1,{OPENING}\n" if a < 64 else "")
                )
        for seat in range(size):
            node = Node(self, seat)
            self.nodes.append(node)
            (self.dir / f"{node.name}.json").write_text(
                self.cli(
                    "genesis",
                    "describe",
                    "--key",
                    node.key,
                    "--network-name",
                    "harbour",
                    "--name",
                    node.name,
                    "--peer",
                    node.peer,
                    "--api",
                    node.api,
                ).stdout
            )
        when = () if "--time" in assemble else ("--time", "2026-01-05T08:00:00Z")
        self.cli(
            "genesis",
            "assemble",
            "--name",
            "harbour",
            *when,
            "--validators",
            *[f"{node.name}.json" for node in self.nodes],
            "--parties",
            "parties.csv",
            "--assets",
            "assets.csv",
            "--balances",
            "balances.csv",
            *assemble,
        )
        for node in self.nodes:
            node.write_config()

    def found(self):
        inits = [
            subprocess.Popen(
                [self.binary, "init", "--config", node.config], stdout=subprocess.DEVNULL
            )
            for node in self.nodes
        ]
        if any([init.wait() for init in inits]):
            raise CannotRun("init failed")
        for node in self.nodes:
            node.start()
        self.require_health()
        return self

    def require_health(self, nodes=None, seconds=60):
        if not self.wait(nodes, seconds):
            raise CannotRun(f"not healthy: {self.report()}")

    def wait(self, nodes=None, seconds=30):
        nodes = nodes or [node for node in self.nodes if node.process]
        return until(lambda: all(node.healthy() for node in nodes), seconds)

    def report(self):
        return "".join(f"\n    {node.name}: {node.health()}" for node in self.nodes if node.process)

    def cli(self, *words, binary=None, check=True, desk="desk"):
        home = str(self.dir / desk)
        env = {
            **os.environ,
            "HOME": home,
            "XDG_STATE_HOME": home,
            "XDG_DATA_HOME": home,
            "TALLYRUN_NETWORK": str(self.dir),
            "NO_COLOR": "1",
        }
        done = subprocess.run(
            [binary or self.binary, *map(str, words)],
            cwd=self.dir,
            env=env,
            capture_output=True,
            text=True,
            timeout=300,
        )
        if check and done.returncode:
            raise CannotRun(
                f"{' '.join(map(str, words[:3]))} exited with {done.returncode}: {done.stdout}{done.stderr}"
            )
        done.text = (done.stdout + done.stderr).strip()
        return done

    def epoch(self):
        return int(json.loads(self.cli("epoch", "--json").stdout)["epoch"])

    def govern(self, *words, wait=True):
        """Both governors sign one envelope, and the next epoch is awaited."""
        epoch = self.epoch()
        done = self.cli("govern", *words, "--key", "chair.key", "--key", "clerk.key")
        if wait:
            self.cli("epoch", "--wait-for", epoch + 1)
        return done

    def list_nodes(self):
        path = self.dir / "network.json"
        listing = json.loads(path.read_text())
        listing["validators"] = [{"name": n.name, "api": n.api, "peer": n.peer} for n in self.nodes]
        path.with_suffix(".new").write_text(json.dumps(listing))
        path.with_suffix(".new").rename(path)

    def admit(self):
        node = Node(self, len(self.nodes))
        path = self.dir / f"{node.name}.json"
        path.write_text(self.cli("keys", "credentials", node.key, "--address", node.peer).stdout)
        self.govern("admit-observer", node.name, path)
        node.write_config("--peer", node.peer, "--api", node.api)
        self.nodes.append(node)
        self.list_nodes()
        node.start()
        return node

    def rekey(self, node, rename=True):
        epoch, new, path = self.epoch(), Path(f"{node.key}.next"), node.home / "next.json"
        self.cli("keys", "new", new, "--validator")
        path.write_text(self.cli("keys", "credentials", new, "--seat", node.seat).stdout)
        self.cli("upkeep", "replace-credentials", node.seat, path, "--key", node.key)
        self.cli("epoch", "--wait-for", epoch + 1)
        if rename:
            new.rename(node.key)

    def move(self, node):
        epoch, peer, path = self.epoch(), f"127.0.0.1:{free_port()}", node.home / "next.json"
        path.write_text(
            self.cli("keys", "credentials", node.key, "--seat", node.seat, "--address", peer).stdout
        )
        self.cli("upkeep", "replace-credentials", node.seat, path, "--key", node.key)
        self.cli("epoch", "--wait-for", epoch + 1)
        node.config.write_text(
            node.config.read_text().replace(f'listen = "{node.peer}"', f'listen = "{peer}"')
        )
        node.peer = peer
        node.stop()
        node.start()
        self.list_nodes()

    def pay(self, seconds=10, binary=None):
        """One payment between two accounts that the load leaves alone."""
        return self.cli(
            "transfer",
            1,
            "EUR",
            "--from",
            60,
            "--to",
            61,
            "--key",
            f"m{60 % self.members}.key",
            "--timeout",
            f"{seconds}s",
            binary=binary,
            check=False,
        )

    def load(self, **options):
        self.loads.append(Load(self, **options))
        return self.loads[-1]

    def close(self):
        for load in self.loads:
            load.going = load.patient = False
        for node in self.nodes:
            node.stop(signal.SIGKILL)
        if os.environ.get("KEEP"):
            say("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


class Load(threading.Thread):
    """Sends transfers and instructions among the accounts 0 to 55, and records every verdict."""

    def __init__(self, net, rate=10, size=20):
        super().__init__(daemon=True)
        self.net, self.rate, self.size, self.going, self.patient = net, rate, size, True, True
        self.certified, self.expired, self.open = [], [], {}
        self.start()

    def run(self):
        asyncio.run(self.send_all())

    async def send_all(self):
        from tallyrun import Certified, Client, Expired, Instruction, SecretKey, Side, Transfer

        net, tasks, known, clients = self.net, set(), 0, []
        keys = [SecretKey.read(net.dir / f"m{n}.key") for n in range(net.members)]

        async def send(envelope, moves):
            self.open[envelope.id] = envelope
            while self.patient:
                verdict = await clients[-1].submit(envelope, timeout=5)
                if isinstance(verdict, (Certified, Expired)):
                    del self.open[envelope.id]
                    if isinstance(verdict, Expired):
                        return self.expired.append(envelope.id)
                    settled = [
                        m
                        for m, outcome in zip(moves, verdict.outcomes, strict=False)
                        if outcome.name == "SETTLED"
                    ]
                    return self.certified.append(
                        (envelope.id, verdict.height, verdict.first_index, settled, time.time())
                    )
                await asyncio.sleep(0.2)

        while self.going:
            urls = [node.api for node in net.nodes if not getattr(node, "gone", False)]
            if urls != known:
                from tallyrun import Genesis

                known = urls
                clients.append(
                    Client(Genesis.read(net.dir / "genesis.json"), random.sample(urls, len(urls)))
                )
            if len(tasks) < 60 and self.rate:
                m = random.randrange(net.members)
                moves = [
                    (
                        m + net.members * random.randrange(56 // net.members),
                        random.randrange(56),
                        random.randint(1, 99),
                    )
                    for _ in range(self.size)
                ]
                moves = [move for move in moves if move[0] != move[1]]
                entries = [Transfer(a, b, 0, q) for a, b, q in moves]
                end = int(time.time() + random.choice([3, 20, 600])) * 1000
                entries.append(
                    Instruction(
                        m,
                        Side.DELIVER,
                        m,
                        (m + 1) % net.members,
                        1,
                        1,
                        5,
                        f"{random.getrandbits(60)}@{end}",
                        end,
                        True,
                    )
                )
                task = asyncio.create_task(send(clients[-1].sign(entries, [keys[m]]), moves))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
            await asyncio.sleep(1 / (self.rate or 10))
        await asyncio.gather(*tasks)
        for client in clients:
            await client.close()

    def finish(self, seconds=90):
        self.going = False
        self.join(seconds)
        self.patient = False
        self.join(10)

    def check(self, nodes, sample=150):
        """What each node says against the record. Returns the differences."""
        faults, balances = [], [OPENING] * 56
        for _, _, _, moves, _ in self.certified:
            for a, b, quantity in moves:
                balances[a] -= quantity
                balances[b] += quantity
        if self.open:
            faults.append(f"{len(self.open)} envelopes have no verdict")
        top = max(row[1] for row in self.certified)
        for node in nodes:
            prunes = node.metrics().get("prunes")
            for id, height, index, _, _ in random.sample(
                self.certified, min(sample, len(self.certified))
            ):
                fate = node.json(f"/v1/envelopes/{id.hex()}?timeout_ms=0&wait=none")
                text = json.dumps(fate)
                moved = f'"height": {height},' not in text or f'"first_index": {index},' not in text
                if moved and not (prunes and ("unknown" in text or "pruned" in text)):
                    faults.append(
                        f"{node.name} says {text[:200]} of what was certified at {height}/{index}"
                    )
                    break
            faults += asyncio.run(self.compare(node, balances, top)) if not self.open else []
        return faults

    async def compare(self, node, balances, top):
        from tallyrun import Client, Genesis

        async with Client(
            Genesis.read(self.net.dir / "genesis.json"), [node.api], min_height=top
        ) as client:
            found = [(await client.account(a, timeout=10)).balance(0) for a in range(56)]
        return (
            []
            if found == balances
            else [f"{node.name} has other balances than the certified results give"]
        )


_nets = []


def main(test):
    """`test` returns what is wrong, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test()
        verdict, code = (f"BUG: {wrong}", 1) if wrong else ("OK: the system behaved rightly", 0)
    except CannotRun as error:
        verdict, code = f"COULD NOT RUN: {error}", 2
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"COULD NOT RUN: {error!r}", 2
    for net in _nets:
        net.close()
    print(verdict, flush=True)
    os._exit(code)
