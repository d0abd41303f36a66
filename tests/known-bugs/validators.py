"""What the scripts in this folder share: real validators as separate processes, signed payments, and faults.

Run from the root of a checkout. It takes the encoder, the relay and the shim from tests/outside.
"""

import contextlib
import ctypes
import http.client
import itertools
import json
import mmap
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import ports
from nacl.signing import SigningKey
from wire import H, Wire, entry, network_id, uv

OUTSIDE = Path("tests/outside").resolve()
CONTROL = "--control" in sys.argv
BINARY = str(Path(os.environ.get("TALLYRUN", "target/release/tallyrun")).absolute())
now, sleep, began = time.time, time.sleep, time.time()
NETS = []


def say(*words):
    print(f"{now() - began:6.1f}", *words, flush=True)


def option(name, usual):
    return type(usual)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else usual


def finish(status, words):
    for net in NETS:
        net.close()
    print(("OK:", "BUG:", "COULD NOT RUN:")[status], words, flush=True)
    os._exit(status)


sys.excepthook = lambda *error: (traceback.print_exception(*error), finish(2, repr(error[1])))
signal.signal(signal.SIGTERM, lambda *_: finish(2, "stopped"))


def die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


def until(test, seconds, pause=0.1):
    end = now() + seconds
    while not (result := test()) and now() < end:
        sleep(pause)
    return result


class Links(ctypes.Structure):
    _fields_ = [
        ("cut", ctypes.c_uint8 * 16 * 16),
        ("route", ctypes.c_uint8 * 16 * 16),
        ("seat", ctypes.c_uint8 * 16),
        ("delay_ms", ctypes.c_uint16 * 16 * 16),
        ("loss_per_mille", ctypes.c_uint16),
        ("uplink_kb", ctypes.c_uint16),
    ]


class Shim(ctypes.Structure):
    _fields_ = [
        (k, ctypes.c_int64)
        for k in [
            "clock_ms",
            "sync_us",
            "full",
            "sync_fails",
            "countdown",
            "sync_lies",
            "process",
            "clock_before_ms",
            "clock_since_ns",
            "slow_us",
        ]
    ] + [("op", ctypes.c_char * 8), ("path", ctypes.c_char * 32)]


def shared(kind, path):
    path.write_bytes(bytes(4096))
    with open(path, "r+b") as file:
        return kind.from_buffer(mmap.mmap(file.fileno(), 0))


class Node:
    def __init__(s, net, id):
        s.net, s.id, s.dir, s.port, s.process, s.extra = (
            net,
            id,
            net.dir / f"node{id}",
            net.port + id,
            None,
            net.extra,
        )
        s.data = s.dir / "data"
        (s.dir / "shim.trash").mkdir(parents=True)
        s.shim = shared(Shim, s.dir / "shim.control")
        s.shim.sync_us, s.shim.process = 1000, id

    def configure(s):
        net = s.net
        addresses = json.dumps([net.address(j) for j in range(max(net.n, s.id + 1))])
        (s.dir / "config.toml").write_text(
            f'genesis = "../layout/genesis.json"\nkey = "validator.key"\ndata = "data"\n[api]\nlisten = "127.0.0.1:{s.port}"\n'
            f'[peers]\nlisten = "127.0.0.1:{net.port + 20 + s.id}"\naddresses = {addresses}\n{s.extra}\n'
        )

    def start(s, binary=None):
        s.configure()
        env = dict(
            os.environ,
            NO_COLOR="1",
            **dict(LD_PRELOAD=str(s.net.dir / "shim.so"), SHIM=str(s.dir / "shim"))
            if s.net.has_shim
            else {},
        )
        with open(s.dir / "log", "a") as log:
            s.process = subprocess.Popen(
                [binary or s.net.binary, "node"],
                cwd=s.dir,
                env=env,
                stdout=log,
                stderr=log,
                preexec_fn=die_with_parent,
            )

    def runs(s):
        return s.process and s.process.poll() is None

    def stop(s, how=signal.SIGTERM):
        s.runs() and (s.process.send_signal(how), s.process.wait())

    def kill(s):
        s.stop(signal.SIGKILL)

    def pause(s, on=True):
        s.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT)

    def clock(s, ms):
        s.shim.clock_before_ms, s.shim.clock_since_ns, s.shim.clock_ms = (
            s.shim.clock_ms,
            time.time_ns(),
            ms,
        )

    def log(s):
        return (s.dir / "log").read_text(errors="replace")

    def ask(s, path, body=None, timeout=2, headers=None):
        if headers is None:
            headers = {}
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", s.port, timeout=timeout)
        ) as it:
            try:
                it.request("POST" if body else "GET", path, body, headers)
                reply = it.getresponse()
                return reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                return 0, b""

    def json(s, path):
        return json.loads(s.ask(path, headers={"Accept": "application/json"})[1] or "{}")

    def status(s):
        return s.json("/v1/status")

    def healthy(s):
        return s.ask("/v1/health")[0] == 200

    def metric(s, name):
        return sum(
            map(
                float,
                re.findall(
                    rf"^tallyrun_{name}(?:{{.*}})? (\S+)", s.ask("/metrics")[1].decode(), re.M
                ),
            )
        )

    def brief(s):
        it = s.status()
        return f"v{s.id}: " + (
            f"epoch {it['epoch']} view {it['view']} committed {it['committed']} certified {it['certified']} {it['health'].get('reason') or 'healthy'}"
            if it
            else "down"
        )

    def post(s, envelope, wait="certified", ms=3000, more="", headers=None):
        if headers is None:
            headers = {}
        status, data = s.ask(
            f"/v1/envelopes?wait={wait}&timeout_ms={ms}{more}",
            envelope,
            ms / 1000 + 2,
            {
                "Content-Type": "application/octet-stream",
                "Accept": "application/octet-stream",
                **headers,
            },
        )
        return (
            Wire(data, set()).fate()
            if status == 200
            else dict(json.loads(data), a="refused")
            if status
            else dict(a="down")
        )


class Net:
    def __init__(
        s, n=4, extra="", shim=False, relay=False, binary=BINARY, devnet=(), accounts=2000
    ):
        s.n, s.extra, s.has_shim, s.binary, s.relay, s.nodes, s.closed = (
            n,
            extra,
            shim,
            binary,
            None,
            [],
            False,
        )
        s.dir, s.claims = Path(tempfile.mkdtemp(prefix="tallyrun-")), contextlib.ExitStack()
        NETS.append(s)
        s.port = s.claims.enter_context(
            ports.claim(60, int(os.environ.get("TALLYRUN_PORT", 11300)))
        )
        s.has_relay = relay
        layout = s.dir / "layout"
        s.env = dict(os.environ, XDG_STATE_HOME=str(s.dir / "state"), TALLYRUN_NETWORK=str(layout))
        made = subprocess.Popen(
            [
                binary,
                "devnet",
                "--dir",
                layout,
                "--validators",
                str(n),
                "--accounts",
                str(accounts),
                "--port",
                str(s.port + 64),
                *devnet,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=s.env,
            preexec_fn=die_with_parent,
        )  # only for its genesis and keys
        until(lambda: (layout / "network.json").exists() or made.poll() is not None, 30, 0.02)
        sleep(0.3)
        made.terminate()
        made.wait()
        s.genesis = json.loads((layout / "genesis.json").read_text())
        s.network = network_id(s.genesis)
        s.keys = {party: SigningKey(H(b"development-party", uv(party))) for party in range(101)}
        s.links = shared(Links, s.dir / "links")
        for p, j in itertools.product(range(16), repeat=2):
            s.links.route[p][j], s.links.seat[p] = j, p
        if shim:
            subprocess.run(
                [
                    "cc",
                    "-O2",
                    "-w",
                    "-DMOST=16",
                    f"-DPORT={s.port}",
                    "-shared",
                    "-fPIC",
                    "-o",
                    s.dir / "shim.so",
                    OUTSIDE / "shim.c",
                    "-ldl",
                ],
                check=True,
            )
        for id in range(n):
            s.nodes.append(node := Node(s, id))
            shutil.copy(layout / f"validator-{id}/validator.key", node.dir)
            node.configure()
        s.publish()
        inits = [
            subprocess.Popen(
                [binary, "init"], cwd=it.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            for it in s.nodes
        ]
        assert not any([it.wait() for it in inits]), "init failed"
        if relay:
            subprocess.run(
                ["cc", "-O2", "-w", "-DMOST=16", "-o", s.dir / "relay", OUTSIDE / "relay.c"],
                check=True,
            )
            s.relay = subprocess.Popen(
                [s.dir / "relay", s.dir / "links", str(s.port)], preexec_fn=die_with_parent
            )

    def address(s, seat):
        return f"127.0.0.1:{s.port + 20 * (1 + s.has_relay) + seat}"

    def publish(s):
        listed = [
            dict(
                name=f"validator-{it.id}", api=f"http://127.0.0.1:{it.port}", peer=s.address(it.id)
            )
            for it in s.nodes
        ]
        (s.dir / "layout/network.json").write_text(
            json.dumps(dict(network=s.network.hex(), genesis="genesis.json", validators=listed))
        )

    def start(s):
        for node in s.nodes:
            node.start()
        assert until(lambda: all(it.healthy() for it in s.nodes), 40), "the network did not start"

    def command(s, *words, cwd=None):
        done = subprocess.run(
            [s.binary, *map(str, words)], env=s.env, cwd=cwd, capture_output=True, text=True
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def cut(s, pairs=()):
        pairs = set(pairs)
        for p, q in itertools.product(range(16), repeat=2):
            s.links.cut[p][q] = (p, q) in pairs

    def split(s, side):
        s.cut((p, q) for p in range(16) for q in range(16) if (p in side) != (q in side))

    def delay(s, least, most):
        for p, q in itertools.combinations(range(16), 2):
            s.links.delay_ms[p][q] = s.links.delay_ms[q][p] = random.randint(least, most)

    def sign(s, entries, party, life=60):
        key = s.keys[party]
        head = s.network + uv(int((now() + life) * 1000))
        body = (
            uv(random.getrandbits(63), 1)
            + bytes(key.verify_key)
            + uv(len(entries))
            + b"".join(entries)
        )
        return (
            head
            + body
            + uv(1)
            + key.sign(b"\x08tallyrun" + H(b"envelope", head + H(b"body", body))).signature
        )

    def payment(s, count=1, life=60, party=None):
        party = random.randrange(16) if party is None else party
        return s.sign(
            [entry((0, party, random.randrange(100, 1000), 0, 1)) for _ in range(count)],
            party,
            life,
        )

    def load(s, each=10, count=5):
        """Sends each validator so many envelopes a second, until the returned event is set."""
        stop = threading.Event()

        def run(node):
            while not stop.wait(1 / each) and not s.closed:
                node.post(s.payment(count), "none", 500)

        for node in s.nodes:
            threading.Thread(target=run, args=[node], daemon=True).start()
        return stop

    def first_commit(s, nodes, seconds, wait="committed"):
        """The time until a payment that is signed from now on has committed. A new one is tried every 0.2 s."""
        start, times = now(), []

        def attempt(node):
            if (
                node.post(s.payment(), wait, 8000)["a"]
                in ("receipt", "certified")[wait == "certified" :]
            ):
                times.append(now() - start)

        for node in itertools.cycle(nodes):
            if times or now() > start + seconds:
                return min(times, default=None)
            threading.Thread(target=attempt, args=[node], daemon=True).start()
            sleep(0.2)

    def show(s):
        [say("   ", it.brief()[:230]) for it in s.nodes]

    def close(s):
        s.closed = True
        for node in s.nodes:
            node.kill()
        if s.relay:
            s.relay.kill()
            s.relay.wait()
        s.claims.close()
        print("kept", s.dir) if "--keep" in sys.argv else shutil.rmtree(s.dir, ignore_errors=True)
