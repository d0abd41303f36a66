"""The Rust client is a good guest in a Python process."""

import asyncio
import gc
import socket
import ssl
import subprocess
import sys
import threading

import pytest

import tallyrun as t
from devnet import PATIENCE, Devnet, eventually

PAYMENT, MEMBER = t.Transfer(100, 101, t.CASH, 1), t.SecretKey.development(0)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = ["--validators", "1", "--accounts", "300"]
    with Devnet(tmp_path_factory.mktemp("network"), *options) as network:
        yield network


def test_pythons_verifier_gives_a_second_opinion_also_after_the_client_is_closed(network):
    with t.BlockingClient(client := t.Client.open(network.folder)) as blocking:
        envelope = client.sign([PAYMENT], [MEMBER])
        verdict = blocking.submit(envelope, timeout=PATIENCE)
    assert client.verifier.memory.height == verdict.height
    client.verifier.result(verdict, envelope.id)
    with pytest.raises(t.ForgeryError):
        client.verifier.result(verdict, bytes(32))


@pytest.mark.anyio
async def test_cancelling_a_call_ends_its_requests_and_closing_ends_the_calls(network):
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        head = await reader.readuntil(b"\r\n\r\n")
        if b"/v1/accounts" in head:
            steps.put_nowait("asked")
            await reader.read()
            steps.put_nowait("hung up")
        writer.write(b"HTTP/1.1 400 X\r\n\r\n")
        writer.close()

    steps = asyncio.Queue()
    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server, asyncio.timeout(7):
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        client = t.Client(network.genesis, [url])
        reading = asyncio.create_task(client.account(1, timeout=600))
        assert await steps.get() == "asked"
        reading.cancel()
        assert await steps.get() == "hung up"

        reading = asyncio.create_task(client.account(1, timeout=600))
        assert await steps.get() == "asked"
        await client.close()
        assert await steps.get() == "hung up"
        with pytest.raises(RuntimeError, match="closed"):
            await reading


def test_a_client_that_is_forgotten_leaves_no_thread(network):
    before = set(threading.enumerate())
    client = t.Client.open(network.folder, reader=MEMBER)
    asyncio.run(client.account(100, timeout=PATIENCE))
    assert set(threading.enumerate()) - before
    del client
    gc.collect()
    eventually(lambda: set(threading.enumerate()) <= before)


FORKS = """
import asyncio, os, sys, tallyrun as t
used, unused = (t.Client.open(sys.argv[1]) for _ in range(2))
asyncio.run(used.account(1))
if os.fork() == 0:
    for client in unused, t.Client.open(sys.argv[1]), used:
        try:
            print(asyncio.run(client.account(2)).id)
        except RuntimeError as error:
            print(error)
    sys.exit()
assert os.wait()[1] == 0
print(asyncio.run(used.account(3)).id)
"""


def test_a_forked_process_has_clients_of_its_own_and_none_needs_closing(network):
    command = [sys.executable, "-c", FORKS, network.folder]
    first, second, third, parent = subprocess.check_output(command, timeout=PATIENCE).splitlines()
    assert (first, second, parent) == (b"2", b"2", b"3") and b"forked" in third


def test_a_client_goes_through_the_proxy_that_the_environment_names(network, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv("TALLYRUN_PROXY", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for direct in "127.0.0.1", ", ".join(url.split("/")[2] for url in network.urls):
            monkeypatch.setenv("no_proxy", direct)
            asyncio.run(t.Client.open(network.folder).account(1, timeout=PATIENCE))
        for direct in "", "127.0.0.1:1":
            monkeypatch.setenv("no_proxy", direct)
            with pytest.raises(t.DeadlineError, match="through the proxy"):
                asyncio.run(t.Client.open(network.folder).account(1, timeout=1))
        with proxy.accept()[0] as connection:
            assert connection.recv(100).startswith(b"CONNECT 127.0.0.1:")


@pytest.mark.parametrize(
    "context", [ssl._create_unverified_context(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)]
)
def test_a_context_that_cannot_be_carried_over_is_refused(network, context):
    with pytest.raises(ValueError, match="PEM file"):
        t.Client.open(network.folder, tls=context)
