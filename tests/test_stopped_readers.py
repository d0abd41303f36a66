"""A stranger who stops reading holds no more than its share of memory, on any path."""

import contextlib
import itertools
import os
import re
import struct
import time
from collections.abc import Iterator

import pytest

import strangers
import tallyrun as t
from devnet import ROOT, Devnet, eventually
from strangers import Connection, forgeries, group, number
from test_strangers import cores_used, make_history, peak_mib

MEMORY_MIB = 64
MOTIONS = [t.Propose(t.Suspend(1))] * 255
WAIT = "timeout_ms=60000"
NOTHING = "00" * 32


def envelopes(genesis: t.Genesis) -> Iterator[bytes]:
    return itertools.islice(forgeries(genesis, MOTIONS), 1_200)


def groups(genesis: t.Genesis) -> Iterator[bytes]:
    """The junk has its report at once."""
    each = forgeries(genesis, MOTIONS)
    return (group([b"junk", *itertools.islice(each, 40)]) for _ in range(50))


def subjects(_: t.Genesis) -> Iterator[bytes]:
    expiry = number(int(time.time() * 1e3) + 3_600_000)
    body = number(256) + b"".join(expiry + os.urandom(32) for _ in range(256))
    return itertools.repeat(body, 1_060)


def exchanges(_: t.Genesis) -> Iterator[bytes]:
    return itertools.repeat(bytes(3), 1_060)


POSTS = {
    "/v1/envelopes": [(WAIT, envelopes), (f"{WAIT}&hold=true", envelopes)],
    "/v1/submissions": [(WAIT, groups), (f"{WAIT}&hold=true", groups)],
    "/v1/inquiries": [("", subjects)],
    "/v1/shares": [("", exchanges)],
}
GETS = {
    "/v1/envelopes/{id}": f"/v1/envelopes/{NOTHING}?wait=none",
    "/v1/accounts/{id}": "/v1/accounts/0",
    "/v1/guards/{id}": f"/v1/guards/{NOTHING}",
    "/v1/checkpoints/{id}": "/v1/checkpoints/1",
    "/v1/turns/{id}": f"/v1/turns/{NOTHING}?height=1",
    "/v1/positions": "/v1/positions?member=0",
    "/v1/endings/{id}": f"/v1/endings/{NOTHING}?timeout_ms=0",
    "/v1/members/{id}/notices": "/v1/members/0/notices?timeout_ms=0",
    "/v1/members/{id}/instructions": "/v1/members/0/instructions",
    "/v1/members/{id}/lines/{debtor}": "/v1/members/0/lines/1",
    "/v1/members/{id}/prices": "/v1/members/0/prices",
} | {
    path: path
    for path in [
        "/",
        "/metrics",
        "/openapi.json",
        "/v1/appointments",
        "/v1/assets",
        "/v1/blocks",
        "/v1/blocks/stream",
        "/v1/declaration",
        "/v1/directory",
        "/v1/epochs",
        "/v1/evidence",
        "/v1/genesis",
        "/v1/governors",
        "/v1/health",
        "/v1/keys",
        "/v1/latest",
        "/v1/lines",
        "/v1/motions",
        "/v1/obligations",
        "/v1/parties",
        "/v1/roster",
        "/v1/status",
        "/v1/validators",
    ]
}


@pytest.fixture(scope="module")
def lone(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stopped-readers")
    with Devnet(folder, "--validators", "1", "--accounts", "1000") as network:
        make_history(network, 1)
        yield network


@pytest.fixture
def network(lone):
    """A new process for each case. Time is no limit, so a stranger soon has all that it can get."""
    lone.kill(0)
    limits = {"memory_mib": MEMORY_MIB, "address_cpu_ms_per_second": 4_000}
    lone.start(0, api={"limits": limits, "threads": 1})
    lone.wait_until_healthy(0)
    return lone


def stop_reading(network: Devnet, path: str, bodies: Iterator[bytes | None]) -> None:
    """Gives the answers no room, and then all the room that they want, but takes none of them."""
    pid, before = network.pids[0], peak_mib(network.pids[0])
    stranger = Connection(network.urls[0], "127.0.0.2", reply_window=0)
    with contextlib.closing(stranger.socket):
        # It may be cut off at any moment.
        with contextlib.suppress(OSError):
            for body in bodies:
                stranger.ask(path, body)
            stranger.wait_until(lambda: stranger.answered > 0)
            eventually(lambda: cores_used(pid, 0.1) < 0.25)
            stranger.reads = False
            stranger.send(strangers.frame(strangers.SETTINGS, 0, 0, struct.pack(">HI", 4, 1 << 20)))
        eventually(lambda: cores_used(pid, 0.1) < 0.25)
        assert stranger.answered > 0 or "memory_cut_off" in network.text(0, "/metrics")
        print(f"{path} took {peak_mib(pid) - before} MiB")
        assert peak_mib(pid) - before < MEMORY_MIB
        assert network.get(0, "/v1/blocks?limit=1")


def test_every_route_has_a_case():
    sources = (ROOT / "crates/node/src/api").rglob("*.rs")
    routes = re.findall(r'\.route\(\s*"([^"]+)"', "".join(file.read_text() for file in sources))
    assert {*routes, "/"} == {*GETS, *POSTS}


@pytest.mark.parametrize(
    ("path", "bodies"),
    [(f"{route}?{query}", bodies) for route, cases in POSTS.items() for query, bodies in cases],
)
def test_envelopes_whose_answers_are_not_read_take_a_share_of_memory(network, path, bodies):
    stop_reading(network, path, bodies(network.genesis))


@pytest.mark.parametrize("route", GETS)
def test_reads_whose_answers_are_not_read_take_a_share_of_memory(network, route):
    stop_reading(network, GETS[route], itertools.repeat(None, 4_000))
