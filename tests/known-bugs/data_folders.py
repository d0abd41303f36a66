"""A small network of real validators, and a client that signs by docs/wire.md."""

import atexit
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

BIN = os.path.abspath(os.environ.get("TALLYRUN", "target/release/tallyrun"))
CONTROL = "--control" in sys.argv


def H(purpose, data):
    return blake3(b"tallyrun/" + purpose + b"\0" + data).digest()


def uv(*numbers):
    out = bytearray()
    for x in numbers:
        while x > 127:
            out.append(x & 127 | 128)
            x >>= 7
        out.append(x)
    return bytes(out)


def text(it):
    return uv(len(it)) + it.encode()


def sized(it):
    return uv(len(it)) + it


def option(it):
    return uv(0) if it is None else uv(1, it)


def entry(kind, fields, linked=False, reference=""):
    return text(reference) + uv(int(linked), kind) + fields


def transfer(a, b, asset, quantity, **more):
    return entry(0, uv(a, b, asset, quantity), **more)


def ms():
    return int(time.time() * 1000)


KEYS = {p: SigningKey(H(b"development-party", uv(p))) for p in range(102)} | {
    "gov": SigningKey(H(b"development-governor", b""))
}


def verdict(code, words):
    print(("OK: ", "BUG: ", "COULD NOT RUN: ")[code] + words, flush=True)
    sys.exit(code)


def main(run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        run()
    except Exception as error:
        traceback.print_exc()
        verdict(2, repr(error))


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(step)


def free_ports(count):
    first = int(os.environ.get("TALLYRUN_PORT", 13000))
    for base in random.sample(range(first, first + 1980, 20), 99):
        try:
            for port in range(base, base + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as it:
                        it.bind(("127.0.0.1", port))
            return base
        except OSError:
            pass
    raise RuntimeError("no free ports")


class Node:
    def __init__(s, net, v, url):
        s.net, s.v, s.port, s.dir, s.process, s.env, s.binary = (
            net,
            v,
            int(url.rsplit(":", 1)[1]),
            net.dir / f"validator-{v}",
            None,
            {},
            BIN,
        )
        s.data, s.config = s.dir / "data", s.dir / "config.toml"

    def set(s, section, **values):
        lines = s.config.read_text()
        for key, value in values.items():
            lines = re.sub(rf"^{key} = .*\n", "", lines, flags=re.M)
            if value is not None:
                lines = lines.replace(
                    f"[{section}]\n", f"[{section}]\n{key} = {json.dumps(value)}\n"
                )
        s.config.write_text(lines)

    def start(s):
        if s.alive():
            return
        with open(s.dir / "log", "a") as log:
            s.process = subprocess.Popen(
                [s.binary, "node", "--config", s.config],
                env=dict(os.environ, NO_COLOR="1", **s.env),
                stdout=log,
                stderr=log,
            )

    def alive(s):
        return s.process is not None and s.process.poll() is None

    def kill(s, how=signal.SIGKILL):
        if s.alive():
            s.process.send_signal(how)
            s.process.wait()
        s.process = None

    def log(s):
        return (s.dir / "log").read_text(errors="replace")

    def ask(s, path, body=None, timeout=8):
        """The HTTP status and the JSON answer, or (0, {}) if there is none."""
        link = http.client.HTTPConnection("127.0.0.1", s.port, timeout=timeout)
        try:
            link.request(
                "POST" if body else "GET",
                path,
                body,
                {"Accept": "application/json", "Content-Type": "application/octet-stream"},
            )
            reply = link.getresponse()
            data = reply.read()
            return reply.status, data.decode() if path == "/metrics" else json.loads(data)
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def status(s):
        return s.ask("/v1/status", timeout=2)[1]

    def healthy(s):
        return s.status().get("health", {}).get("healthy")

    def metric(s, name):
        found = re.search(rf"^tallyrun_{name} (\S+)", s.ask("/metrics")[1] or "", re.M)
        return found and float(found[1])

    def send(s, e, wait="certified", timeout_ms=5000):
        return s.ask(f"/v1/envelopes?wait={wait}&timeout_ms={timeout_ms}", e["bytes"])

    def fate(s, e):
        return s.ask(
            f"/v1/envelopes/{e['id']}?expiry={e['expiry']}&body={e['body']}&wait=certified&timeout_ms=1000"
        )

    def files(s, pattern):
        return sorted(s.data.glob(pattern))


class Net:
    def __init__(
        s, validators=4, accounts=20000, protocol=2, horizon_ms=None, before_init=None, **history
    ):
        s.top = Path(tempfile.mkdtemp(prefix="tallyrun-"))
        s.dir, s.nodes, pid = s.top / "net", [], os.getpid()
        atexit.register(lambda: os.getpid() == pid and s.close())
        os.environ["XDG_STATE_HOME"] = str(s.top / "state")
        # devnet is run only for its genesis, keys and configs.
        devnet = subprocess.Popen(
            [
                BIN,
                "devnet",
                "--no-settler",
                "--dir",
                s.dir,
                "--validators",
                str(validators),
                "--accounts",
                str(accounts),
                "--protocol",
                str(protocol),
                "--port",
                str(free_ports(2 * validators)),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        until(lambda: (s.dir / "network.json").exists() or devnet.poll() is not None, 60, 0.02)
        time.sleep(0.3)
        devnet.terminate()
        devnet.wait()
        listed = json.loads((s.dir / "network.json").read_text())
        s.genesis = json.loads((s.dir / "genesis.json").read_text())
        if horizon_ms:
            s.genesis["parameters"].update(
                horizon_ms=horizon_ms, max_skew_ms=min(1000, horizon_ms // 12)
            )
            (s.dir / "genesis.json").write_text(json.dumps(s.genesis))
        s.nodes = [Node(s, v, it["api"]) for v, it in enumerate(listed["validators"])]
        for node in s.nodes:
            shutil.rmtree(node.data)
            shutil.rmtree(node.dir / "validator.key.epochs", ignore_errors=True)
            node.set("history", **history)
        if before_init:
            before_init(s)
        inits = [
            subprocess.Popen(
                [node.binary, "init", "--config", node.config],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
            )
            for node in s.nodes
        ]
        for it in inits:
            error = it.communicate()[1]
            assert not it.returncode, error
        s.id = bytes.fromhex(
            re.search(r"network (\w+)", (s.nodes[0].data / "FORMAT").read_text())[1]
        )
        (s.dir / "network.json").write_text(json.dumps(dict(listed, network=s.id.hex())))

    def start(s, seconds=90):
        for node in s.nodes:
            node.start()
        assert until(lambda: all(node.healthy() for node in s.nodes), seconds), (
            "the network did not start"
        )
        return s

    def close(s):
        for node in s.nodes:
            node.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(s.top, ignore_errors=True)

    def sign(s, entries, parties, life_ms=10000):
        keys, expiry = [KEYS[it] for it in parties], ms() + life_ms
        head, body = (
            s.id + uv(expiry),
            uv(random.getrandbits(63), len(keys))
            + b"".join(bytes(it.verify_key) for it in keys)
            + uv(len(entries))
            + b"".join(entries),
        )
        id = H(b"envelope", head + H(b"body", body))
        return dict(
            id=id.hex(),
            expiry=expiry,
            body=H(b"body", body).hex(),
            bytes=head
            + body
            + uv(len(keys))
            + b"".join(it.sign(b"\x08tallyrun" + id).signature for it in keys),
        )

    def cli(s, *words, timeout=60):
        return subprocess.run(
            [BIN, *map(str, words)],
            env=dict(os.environ, TALLYRUN_NETWORK=str(s.dir)),
            capture_output=True,
            text=True,
            timeout=timeout,
        )


def kind_of(answer):
    code, it = answer
    return (
        "down"
        if not code
        else it
        if isinstance(it, str)
        else "refused:" + it["code"]
        if code != 200
        else next(iter(it))
    )


def payments(net, node, count=4000):
    """Settles one envelope of about 45 bytes a payment, and returns it with its height."""
    e = net.sign([transfer(0, 1, 0, 1, reference="x" * 35)] * count, [0])
    answer = node.send(e)
    if kind_of(answer) != "certified":
        time.sleep(0.2)
        return None
    proof = answer[1]["certified"]["proof"]
    return dict(e, height=(proof["links"] or [proof["certificate"]["checkpoint"]])[0]["height"])


def last_segment(node):
    return int(node.files("chain/*.log")[-1].stem)


def grow(net, node, segment, seconds=180):
    """Sends payments to validator 0 until this node's chain has reached that segment, or the node has gone."""
    assert until(
        lambda: (
            not node.alive()
            or last_segment(node) >= segment
            or (payments(net, net.nodes[0]) and False)
        ),
        seconds,
        0.02,
    ), "the chain did not grow"


def lines(node, words):
    return [
        it[28:].replace(str(node.dir) + "/", "")
        if it[:1].isdigit()
        else it.replace(str(node.dir) + "/", "")
        for it in node.log().splitlines()
        if words in it
    ]
