"""Whatever answers at a validator's address, a submission ends at its deadline as not known yet."""

import asyncio
import contextlib
import itertools
import json
import socket
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import astuple, replace

import pytest

import tallyrun as t
from tallyrun._codec import U64, encode
from test_vectors import FATES, GENESIS, KEYS, fate


def http(status: int, body: bytes) -> list[bytes]:
    return [b"HTTP/1.1 %d X\r\ncontent-length: %d\r\n\r\n" % (status, len(body)), body]


def refusal(retry_after_ms: object) -> list[bytes]:
    problem = {"code": "malformed", "message": "no\n\x1b[2J", "retry_after_ms": retry_after_ms}
    return http(400, json.dumps(problem).encode())


ENDLESS = b"HTTP/1.1 200 OK\r\n\r\n"
ANSWERS = {
    "silence": itertools.repeat(b""),
    "not http": [b"\0\1\2\r\n\r\n"],
    "a trickle": itertools.chain([ENDLESS], itertools.repeat(b"\0")),
    "a flood": itertools.chain([ENDLESS], itertools.repeat(bytes(4 << 20))),
    "a proxy's error": http(502, b"<html>"),
    "deep json": http(400, b"[" * 100_000),
    "one final refusal": refusal(None),
    "an absurd pause": refusal(10**400),
    "millions of outcomes": http(200, b"\3" + bytes(33) + encode(2**21, U64) + bytes(2**21)),
}


@pytest.mark.parametrize("name", ANSWERS)
def test_a_submission_ends_unknown(name):
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            await reader.readuntil(b"\r\n\r\n")
            for part in ANSWERS[name]:
                writer.write(part)
                await writer.drain()
                await asyncio.sleep(0.01)
        except (OSError, asyncio.CancelledError):
            pass
        writer.close()

    async def submit() -> t.Verdict:
        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with t.Client(GENESIS, [url]) as client, asyncio.timeout(60):
            verdict = await client.submit(client.sign([t.Sweep(1, 2, 0)], KEYS), timeout=0.5)
        server.close()
        return verdict

    verdict = asyncio.run(submit())
    assert isinstance(verdict, t.Unknown) and verdict.refusal is None
    assert "\x1b" not in str(astuple(verdict)[0])


def test_a_result_whose_epoch_nobody_will_prove_is_no_refusal():
    result = fate(FATES["certified"][0])
    certificate = result.proof.certificate
    certificate = replace(certificate, checkpoint=replace(certificate.checkpoint, epoch=1))
    result = replace(result, proof=replace(result.proof, links=(), certificate=certificate))
    polled = set()

    async def submit() -> t.Verdict:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
                method, path, *_ = (await reader.readuntil(b"\r\n\r\n")).split()
                answer = replace(result, result=replace(result.result, envelope=envelope.id))
                if method == b"POST":
                    writer.writelines(http(200, b"\3" + bytes(answer)))
                elif b"/epochs" in path and path not in polled:
                    polled.add(path)
                    writer.writelines(http(200, b"\0"))
                else:
                    writer.writelines(refusal(None))
                await writer.drain()

        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with t.Client(GENESIS, [f"{url}/{nth}" for nth in range(4)]) as client:
            envelope = client.sign([t.Sweep(1, 2, 0)], KEYS)
            verdict = await client.submit(envelope, timeout=1)
        server.close()
        return verdict

    verdict = asyncio.run(submit())
    assert isinstance(verdict, t.Unknown) and verdict.refusal is None


def test_closing_a_blocking_client_ends_the_calls_that_wait_on_it():
    with socket.create_server(("127.0.0.1", 0)) as silent, ThreadPoolExecutor() as threads:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        with t.BlockingClient(t.Client(GENESIS, [url])) as client:
            call = threads.submit(client.account, 1, timeout=600)
            connection, _ = silent.accept()
        with connection, pytest.raises(CancelledError):
            call.result(timeout=60)
    client.close()


def test_an_envelope_of_another_network_is_neither_sent_nor_called_expired():
    foreign = t.Envelope.sign(bytes(32), 1, 1, [t.Entry("", False, t.Sweep(1, 2, 0))], KEYS)
    with t.BlockingClient(t.Client(GENESIS, ["http://127.0.0.1:1"])) as client:
        for verdict in [client.submit(foreign, timeout=1), client.lookup(foreign, timeout=1)]:
            assert isinstance(verdict, t.Unknown) and "for another network" in str(verdict)
