"""What the scripts beside this file share: a network of their own, raw clients, and the verdict.

They run from the root of a checkout. TALLYRUN names another binary, and TALLYRUN_PORT the port from
which the network looks for free ones. Clients connect from 127.0.0.2 and up, because 127.0.0.1 is
among the `shared_addresses`, which have no limits.
"""

import contextlib
import http.client
import json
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
from pathlib import Path

import h2.config
import h2.connection
import h2.events
import h2.settings
from blake3 import blake3
from nacl.signing import SigningKey

ROOT = Path.cwd()
TALLYRUN = str(Path(os.environ.get("TALLYRUN", ROOT / "target/release/tallyrun")).absolute())
PYTHON = str(ROOT / "target/venv/bin/python")
CONTROL = "--control" in sys.argv
BINARY = "application/octet-stream"
VENUE = 100


# The bytes of docs/wire.md.


def H(purpose, data):
    return blake3(b"tallyrun/" + purpose + b"\0" + data).digest()


def now_ms():
    return int(time.time() * 1000)


def sized(data):
    return uv(len(data)) + data


def text(it):
    return sized(it.encode())


def listed(items):
    return uv(len(items)) + b"".join(items)


def uv(*numbers):
    out = bytearray()
    for x in numbers:
        while x > 127:
            out.append(x & 127 | 128)
            x >>= 7
        out.append(x)
    return bytes(out)


def take_uv(data, at):
    x = shift = 0
    while True:
        byte = data[at]
        at, x, shift = at + 1, x | (byte & 127) << shift, shift + 7
        if byte < 128:
            return x, at


_keys = {}


def key(party):
    if party not in _keys:
        _keys[party] = SigningKey(H(b"development-party", uv(party)))
    return _keys[party]


def public(party):
    return bytes(key(party).verify_key)


def signature(secret, digest):
    return secret.sign(b"\x08tallyrun" + digest).signature


def transfer(a, b, asset=0, quantity=1):
    return uv(0, 0, 0, a, b, asset, quantity)


def book(a, b, asset, quantity, currency, cash, at):
    return uv(0, 0, 20) + sized(uv(a, b, asset, quantity, currency, cash, at))


def settle(ids):
    return uv(0, 0, 21) + sized(listed([it + b"\0" for it in ids]))


def net_id(a, b, asset, currency, at):
    return H(b"net", uv(min(a, b), max(a, b), asset, currency, at))


def instruct(member, side, account, counterparty, asset, quantity, cash, trade, valid_until):
    return (
        uv(0, 0, 3, member, side, account, counterparty, asset, quantity, cash)
        + text(trade)
        + uv(valid_until, 0)
    )


class Envelope:
    def __init__(self, network, signers, entries, life_ms=60_000):
        self.expiry = now_ms() + life_ms
        rest = uv(random.getrandbits(60)) + listed([public(it) for it in signers]) + listed(entries)
        self.body = H(b"body", rest)
        self.id = H(b"envelope", network + uv(self.expiry) + self.body)
        self.bytes = (
            network
            + uv(self.expiry)
            + rest
            + listed([signature(key(it), self.id) for it in signers])
        )


def group(envelopes):
    return listed([uv(0) + sized(it) for it in envelopes])


def subjects(envelopes):
    return listed([uv(it.expiry) + it.body for it in envelopes])


FATES = ["unknown", "pending", "committed", "certified", "expired"]


def reports(data):
    """Each whole report as (place, kind, the fate's name or the error's code)."""
    at, found = 0, []
    while at + 6 <= len(data) and at + 6 + (
        length := int.from_bytes(data[at : at + 4], "little")
    ) <= len(data):
        place, kind = data[at + 4], data[at + 5]
        found.append(
            (
                place,
                kind,
                json.loads(data[at + 6 : at + 6 + length])["code"]
                if kind == 2
                else FATES[data[at + 6]],
            )
        )
        at += 6 + length
    return found


def make_pass(network, party, url, life_ms=3_600_000):
    rest = public(party) + uv(now_ms() + life_ms) + H(b"url", text(url))
    return (rest + signature(key(party), H(b"pass", network + rest))).hex()


# Clients.


class Http:
    """One HTTP/1.1 connection."""

    def __init__(self, port, source="127.0.0.1", timeout=30, headers=None):
        self.connection = http.client.HTTPConnection(
            "127.0.0.1", port, timeout=timeout, source_address=(source, 0)
        )
        self.headers = headers or {}

    def ask(self, path, body=None, accept=BINARY):
        try:
            self.connection.request(
                "GET" if body is None else "POST",
                path,
                body,
                {"content-type": BINARY, "accept": accept, **self.headers},
            )
            reply = self.connection.getresponse()
            return reply.status, reply.read()
        except BaseException:
            self.connection.close()
            raise

    def json(self, path):
        return json.loads(self.ask(path, accept="application/json")[1])

    def submit(self, envelope, query=""):
        """The fate's name, or the error's code."""
        status, body = self.ask("/v1/envelopes" + query, envelope.bytes)
        self.last_body = body
        return FATES[body[0]] if status == 200 else json.loads(body)["code"]


class Http2:
    """One HTTP/2 connection. It takes only the answers of requests that were made with `read`."""

    def __init__(self, port, source, window=65_535, headers=None):
        self.socket = socket.create_connection(("127.0.0.1", port), source_address=(source, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.h2 = h2.connection.H2Connection(
            h2.config.H2Configuration(
                validate_outbound_headers=False, normalize_outbound_headers=False
            )
        )
        self.h2.initiate_connection()
        self.h2.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: window})
        self.h2.increment_flow_control_window(1 << 30)
        self.headers, self.bodies, self.statuses, self.ended, self.closed = (
            list((headers or {}).items()),
            {},
            {},
            set(),
            False,
        )
        self.pump(0.05)

    def start(self, path, body=None, read=True):
        stream = self.h2.get_next_available_stream_id()
        head = [
            (":method", "GET" if body is None else "POST"),
            (":scheme", "http"),
            (":authority", "127.0.0.1"),
            (":path", path),
        ]
        self.h2.send_headers(
            stream,
            [*head, ("content-type", BINARY), ("accept", BINARY), *self.headers],
            end_stream=body is None,
        )
        self.bodies[stream] = bytearray()
        if read:
            self.h2.increment_flow_control_window(1 << 29, stream)
        rest = memoryview(body or b"")
        while rest and not self.closed and stream not in self.ended:
            size = min(self.h2.local_flow_control_window(stream), 16_384, len(rest))
            if size:
                self.h2.send_data(stream, bytes(rest[:size]), end_stream=size == len(rest))
                rest = rest[size:]
            else:
                self.pump(0.05)
        self.pump(0)
        return stream

    def pump(self, wait):
        try:
            self.socket.settimeout(30)
            self.socket.sendall(self.h2.data_to_send())
            self.socket.settimeout(wait)
            data = self.socket.recv(1 << 20)
        except (BlockingIOError, TimeoutError):
            return
        except OSError:
            data = b""
        self.closed |= not data
        for event in self.h2.receive_data(data):
            if isinstance(event, h2.events.DataReceived):
                self.bodies[event.stream_id] += event.data
            elif isinstance(event, h2.events.ResponseReceived):
                self.statuses[event.stream_id] = int(dict(event.headers)[b":status"])
            elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                self.ended.add(event.stream_id)


# The network.


class Network:
    """A development network whose validators are this script's own processes. `settings` replaces lines of their configs."""

    def __init__(self, validators=4, accounts=10_000, settings=None, options=()):
        self.plan, self.settings, self.processes = (
            ["--validators", str(validators), "--accounts", str(accounts), *options],
            settings or {},
            {},
        )

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="tallyrun-"))
        os.environ["XDG_STATE_HOME"] = str(self.folder / "state")
        try:
            self.lay_out()
            for number in range(len(self.ports)):
                self.start(number)
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def lay_out(self):
        port = ["--port", os.environ["TALLYRUN_PORT"]] if "TALLYRUN_PORT" in os.environ else []
        self.dir, log = self.folder / "devnet", self.folder / "devnet.log"
        with open(log, "w") as output:
            devnet = subprocess.Popen(
                [TALLYRUN, "devnet", "--dir", self.dir, "--no-settler", *self.plan, *port],
                stdout=output,
                stderr=output,
            )
        try:
            end = time.time() + 60
            while "Ctrl-C stops" not in log.read_text():
                if devnet.poll() is not None or time.time() > end:
                    raise RuntimeError("the devnet did not start: " + log.read_text())
                time.sleep(0.05)
            description = json.loads((self.dir / "network.json").read_text())
        finally:
            devnet.send_signal(signal.SIGINT)
            devnet.wait(30)
        self.id = bytes.fromhex(description["network"])
        self.ports = [int(it["api"].rsplit(":", 1)[1]) for it in description["validators"]]
        for config in self.dir.glob("validator-*/config.toml"):
            lines = [
                f"{name} = {self.settings[name]}"
                if (name := line.split(" = ")[0]) in self.settings
                else line
                for line in config.read_text().splitlines()
            ]
            config.write_text("\n".join(lines) + "\n")

    def start(self, number, **more):
        with open(self.folder / f"{number}.log", "a") as log:
            command = [TALLYRUN, "node", "--config", self.dir / f"validator-{number}/config.toml"]
            self.processes[number] = subprocess.Popen(command, stdout=log, stderr=log, **more)

    def wait_until_healthy(self):
        end = time.time() + 60
        for port in self.ports:
            while True:
                with contextlib.suppress(OSError):
                    if Http(port).ask("/v1/health")[0] == 200:
                        break
                if time.time() > end:
                    raise RuntimeError("the validators did not become healthy")
                time.sleep(0.1)

    def memory_mib(self, number, field="VmRSS"):
        status = Path(f"/proc/{self.processes[number].pid}/status").read_text()
        return int(status.split(field + ":")[1].split()[0]) // 1024

    def metrics(self, number, prefix):
        lines = Http(self.ports[number]).ask("/metrics")[1].decode().splitlines()
        return {
            name: float(value)
            for name, value in (it.rsplit(" ", 1) for it in lines if it.startswith(prefix))
        }

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def conclude(main):
    """`main` returns what is wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = main()
    except Exception:
        traceback.print_exc()
        print("COULD NOT RUN")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "OK: the system behaved rightly")
    sys.exit(1 if wrong else 0)
