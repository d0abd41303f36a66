"""Strangers who attack a validator's API, each from one loopback address and without any key.

They speak HTTP/2 by hand, because no library would misbehave as they do. Each goes on until it is
stopped, and connects again whenever it is cut off.
"""

import collections
import contextlib
import itertools
import multiprocessing
import os
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator

import tallyrun as t

DATA, HEADERS, RESET, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM, END_HEADERS = 1, 4
FRAME_BYTES, STREAM_WINDOW = 16_384, 65_535


def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
    return struct.pack(">IBI", len(body) << 8 | kind, flags, stream) + body


def get(path: str) -> bytes:
    return b"\x82\x86\x04" + bytes([len(path)]) + path.encode() + b"\x01\x01x"


def post(path: str) -> bytes:
    return b"\x83" + get(path)[1:] + b"\x0f\x10\x18application/octet-stream"


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def group(envelopes: list[bytes]) -> bytes:
    offers = (number(0) + number(len(envelope)) + envelope for envelope in envelopes)
    return number(len(envelopes)) + b"".join(offers)


def forgeries(genesis: t.Genesis, transactions: list, signers: int = 1) -> Iterator[bytes]:
    """Envelopes in the parties' names, with signatures that take a full check."""
    keys = tuple(party.key for party in genesis.parties[:signers])
    signatures = tuple(t.SecretKey.development(0).sign(os.urandom(32)) for _ in keys)
    entries = tuple(t.Entry("", False, transaction) for transaction in transactions)
    first = 1 << 60
    content = t.Content(genesis.network, int(time.time() * 1e3) + 110_000, first, keys, entries)
    model = bytes(t.Envelope(content, signatures))
    return (model.replace(number(first), number(nonce), 1) for nonce in itertools.count(first))


class Connection:
    def __init__(self, url: str, address: str, reply_window: int, *, reads: bool = True) -> None:
        port = int(url.rpartition(":")[2])
        self.socket = socket.create_connection(("127.0.0.1", port), source_address=(address, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.streams = itertools.count(1, 2)
        self.window, self.answered, self.is_open = 65_535, 0, True
        self.sent, self.granted = 0, collections.Counter()
        self.reads = reads
        self.send(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
            frame(SETTINGS, 0, 0, struct.pack(">HI", 4, reply_window)),
            frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)),
        )
        if reads:
            threading.Thread(target=self._listen, daemon=True).start()

    def send(self, *frames: bytes) -> None:
        self.socket.sendall(b"".join(frames))

    def request(self, head: bytes, count: int, flags: int = END_STREAM) -> list[int]:
        streams = list(itertools.islice(self.streams, count))
        self.send(*(frame(HEADERS, END_HEADERS | flags, stream, head) for stream in streams))
        return streams

    def ask(self, path: str, body: bytes | None = None) -> None:
        """One whole request. A body waits for the connection's window and the stream's."""
        if body is None:
            self.request(get(path), 1)
            return
        [stream] = self.request(post(path), 1, flags=0)
        for start in range(0, len(body), FRAME_BYTES):
            part = body[start : start + FRAME_BYTES]
            end = start + len(part)
            self.sent += len(part)
            self.wait_until(lambda: self.sent <= self.window)
            self.wait_until(lambda end=end: end <= STREAM_WINDOW + self.granted[stream])
            self.send(frame(DATA, END_STREAM * (end == len(body)), stream, part))

    def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if not self.is_open:
                raise ConnectionResetError
            time.sleep(0.005)

    def _listen(self) -> None:
        with contextlib.suppress(OSError), self.socket.makefile("rb") as frames:
            while self.reads and len(header := frames.read(9)) == 9:
                word, _, stream = struct.unpack(">IBI", header)
                body, kind = frames.read(word >> 8), word & 255
                self.answered += kind == HEADERS
                if kind == WINDOW_UPDATE and stream == 0:
                    self.window += int.from_bytes(body, "big")
                elif kind == WINDOW_UPDATE:
                    self.granted[stream] += int.from_bytes(body, "big")
        self.is_open = False


def take_no_replies(url: str, address: str, path: str = "/metrics") -> None:
    """Asks again and again, and gives the validator no room to send the body of any reply."""
    connection = Connection(url, address, reply_window=0)
    for asked in itertools.count(0, 10):
        connection.wait_until(lambda asked=asked: asked - connection.answered < 250)
        connection.request(get(path), 10)
        time.sleep(0.008)


def read_nothing(url: str, address: str) -> None:
    """Sends requests as fast as they are taken, each with hundreds of one-byte headers."""
    connection = Connection(url, address, reply_window=65_535, reads=False)
    head = b"\x02\x04HEAD" + get("/v1/health")[1:] + b"\x93" * 300
    while True:
        connection.request(head, 1_000)


def cancel(url: str, address: str, path: str) -> None:
    """Asks for something costly, and cancels before the answers come."""
    connection = Connection(url, address, reply_window=65_535)
    while True:
        streams = connection.request(get(path), 60)
        time.sleep(0.03)
        connection.send(*(frame(RESET, 0, stream, struct.pack(">I", 8)) for stream in streams))
        time.sleep(0.01)


def hold_forgeries(url: str, address: str, genesis: t.Genesis) -> None:
    """Has the validator hold forgeries as a standby, until one block makes them all overdue."""
    forge(url, address, genesis, "/v1/envelopes?hold=true")


def forge(url: str, address: str, genesis: t.Genesis, path: str = "/v1/envelopes") -> None:
    """Sends envelopes in the name of every party, with signatures that take a full check.

    It opens all its requests first, in case the validator judges an address only at that moment.
    """
    body = next(forgeries(genesis, [t.Transfer(0, 1, 0, 1)], signers=128))
    connection = Connection(url, address, reply_window=65_535)
    streams = connection.request(post(path), 3_000, flags=0)
    time.sleep(0.5)
    for count, stream in enumerate(streams, 1):
        connection.wait_until(lambda count=count: count * len(body) <= connection.window)
        connection.send(frame(DATA, END_STREAM, stream, body))


@contextlib.contextmanager
def attacking(
    attack: Callable[..., None], urls: list[str], address: str, *arguments: object
) -> Iterator[None]:
    """Runs the attack on one connection for each URL, in a process of its own."""
    spawn = multiprocessing.get_context("spawn")
    begun = spawn.Event()
    process = spawn.Process(target=_attack_all, args=(attack, urls, address, arguments, begun))
    process.start()
    try:
        assert begun.wait(60)
        yield
        assert process.is_alive(), "the attacker failed"
    finally:
        process.kill()
        process.join()


def _attack_all(attack, urls: list[str], address: str, arguments: tuple, begun) -> None:
    def persist(url: str) -> None:
        while True:
            with contextlib.suppress(OSError):
                attack(url, address, *arguments)
            time.sleep(0.01)

    threading.excepthook = lambda failure: (print(failure), os._exit(1))
    for url in urls:
        threading.Thread(target=persist, args=(url,)).start()
    begun.set()
    threading.Event().wait()
