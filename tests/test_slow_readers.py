"""An answer may take as long as it needs to leave, as long as it does leave."""

import contextlib
import http.client
import socket
import time

import pytest

import tallyrun as t
from devnet import PATIENCE, Devnet

SLOW_CLIENT_S = 2


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    folder = tmp_path_factory.mktemp("slow-readers")
    with Devnet(folder, "--validators", "1", "--accounts", "1000") as network:
        network.kill(0)
        network.start(0, api={"limits": {"slow_client_ms": SLOW_CLIENT_S * 1_000}})
        entries = [t.Entry("x" * 35, False, t.Transfer(0, 1, 0, 1))] * 5_000
        with t.BlockingClient(t.Client.open(network.folder)) as client:
            for _ in range(12):
                envelope = client.sign(entries, [t.SecretKey.development(0)])
                assert isinstance(client.submit(envelope), t.Certified)
        yield network


@contextlib.contextmanager
def large_page(network: Devnet):
    """With the buffers and packets of a real line, which are far smaller than loopback's."""
    with socket.socket() as line:
        line.settimeout(PATIENCE)
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1_400)
        line.connect(("127.0.0.1", int(network.urls[0].rpartition(":")[2])))
        line.sendall(
            b"GET /v1/blocks?limit=1024 HTTP/1.1\r\nhost: a\r\n"
            b"accept: application/octet-stream\r\n\r\n"
        )
        page = http.client.HTTPResponse(line)
        page.begin()
        assert page.length > 900_000
        yield page


def test_an_answer_that_is_flowing_is_not_cut_off(network):
    with large_page(network) as page:
        length, taken = page.length, 0
        while part := page.read(length // 100):
            taken += len(part)
            time.sleep(2.5 * SLOW_CLIENT_S / 100)
        assert taken == length


def test_an_answer_that_nobody_takes_is_cut_off(network):
    with large_page(network) as page:
        time.sleep(3 * SLOW_CLIENT_S)
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            page.read()
