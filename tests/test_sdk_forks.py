"""The Python SDK in a process that forks, runs out of threads, or closes a client in mid-call."""

import asyncio
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hsm
import tallyrun as t
from devnet import PATIENCE, ROOT, Devnet

PRELUDE = f"""
import asyncio, os, resource, signal, sys, tallyrun as t
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
key = t.SecretKey.development(0)
def in_workers(count, work):
    for _ in range(count):
        if os.fork() == 0:
            signal.alarm({PATIENCE // 2})
            work()
            os._exit(0)
    ends = [os.waitstatus_to_exitcode(os.wait()[1]) for _ in range(count)]
    assert not any(ends), ends
def in_turns(count, work):
    # SoftHSM empties its token's file at each login, and another process then finds no token.
    for _ in range(count):
        in_workers(1, work)
"""

OWN_CLIENTS = """
parent = t.Client.open(sys.argv[1], reader=key)
asyncio.run(parent.account(100))
async def pay():
    async with t.Client.open(sys.argv[1], reader=key) as client:
        await client.submit(client.sign([t.Transfer(100, 101, t.CASH, 1)], [key]), timeout=2)
in_workers(8, lambda: [asyncio.run(pay()) for _ in range(3)])
"""

BLOCKING_CLIENTS = """
import pytest
used, unused = (t.BlockingClient(t.Client.open(sys.argv[1])) for _ in range(2))
used.account(1)
def work():
    with unused:
        unused.survey()
        assert unused.account(2).id == 2 and unused.blocks(1)
    with used, pytest.raises(RuntimeError, match="forked"):
        used.account(2)
in_workers(2, work)
assert used.account(3).id == unused.account(3).id == 3
"""

SIGNERS = """
t.Pkcs11Signer(sys.argv[1]).close()
in_turns(2, lambda: t.Pkcs11Signer(sys.argv[1]).sign(bytes(32)))
with t.Pkcs11Signer(sys.argv[1]) as kept:
    in_turns(2, lambda: t.Pkcs11Signer(sys.argv[1]).sign(bytes(32)))
    kept.sign(bytes(32))
"""

INHERITED_SIGNER = """
with t.Pkcs11Signer(sys.argv[1]) as signer:
    signature = signer.sign(bytes(32))
    def work():
        with signer:
            assert signer.sign(bytes(32)) == signature
    in_turns(2, work)
    work()
"""

FAILING_SIGNER = """
import pathlib, pytest
pin = pathlib.Path(sys.argv[1].rpartition("file:")[2])
signer, right = t.Pkcs11Signer(sys.argv[1]), pin.read_text()
def fail(reason):
    with pytest.raises(t.SignerError, match=reason):
        signer.sign(bytes(32))
def recover():
    pin.unlink()
    fail("cannot read")
    pin.write_text(right)
    signer.sign(bytes(32))
def refused_once():
    pin.write_text("000000")
    in_turns(1, lambda: fail("incorrect, and a token locks"))
    in_turns(2, lambda: fail("incorrect, and is not tried again"))
    signer.sign(bytes(32))
"""


def run(program: str, argument: object) -> None:
    command = [sys.executable, "-c", PRELUDE + program, str(argument)]
    subprocess.run(command, timeout=PATIENCE, check=True)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "300") as network:
        yield network


def test_workers_use_clients_of_their_own_while_their_parent_keeps_one_open(network):
    with ThreadPoolExecutor(4) as parents:
        list(parents.map(lambda _: run(OWN_CLIENTS, network.folder), range(16)))


def test_the_extension_has_no_locks_that_share_a_table_of_threads():
    """The test above meets such a table only by chance."""
    command = "cargo tree --locked --offline -p tallyrun-python --all-features --edges normal"
    crates = subprocess.check_output(command.split(), cwd=ROOT, text=True)
    assert "tokio" in crates and "parking_lot" not in crates


def test_a_worker_can_use_an_unused_blocking_client_and_is_refused_a_used_one(network):
    run(BLOCKING_CLIENTS, network.folder)


PROGRAMS = {
    "own": SIGNERS,
    "inherited": INHERITED_SIGNER,
    "after a failure": f"{FAILING_SIGNER}in_turns(1, recover)",
    "but never with a refused pin": f"{FAILING_SIGNER}refused_once()",
}


@pytest.mark.parametrize("program", PROGRAMS.values(), ids=PROGRAMS)
def test_a_worker_opens_a_token_that_its_parent_has_opened(tmp_path, monkeypatch, program):
    uri = hsm.Token(tmp_path, monkeypatch).new_key("desk")
    with open(tmp_path / "softhsm.conf", "a") as settings:
        settings.write("library.reset_on_fork = true\n")
    run(program, uri)


def test_a_worker_does_not_repeat_a_login_whose_answer_it_has_missed(tmp_path, monkeypatch):
    token = hsm.Token(tmp_path, monkeypatch)
    uri = token.unreliable(token.new_key("desk"))
    with open(tmp_path / "softhsm.conf", "a") as settings:
        settings.write("library.reset_on_fork = true\n")
    program = f"""{FAILING_SIGNER}
signer = t.Pkcs11Signer(sys.argv[1] + "&timeout=5s")
def miss():
    (hang := pin.with_name("hang-login")).touch()
    fail("has not answered")
    hang.unlink()
    fail("has not answered")
in_turns(1, miss)
"""
    run(program, uri)


@pytest.mark.anyio
async def test_a_task_that_submits_again_to_a_closed_client_lets_others_run(network):
    async with t.Client.open(network.folder) as client:
        envelope = client.sign([t.Transfer(100, 101, t.CASH, 1)], [t.SecretKey.development(0)])
    for call in client.submit, client.lookup:
        has_run = asyncio.Event()
        asyncio.get_running_loop().call_soon(has_run.set)
        assert await call(envelope, timeout=0) == t.Unknown("the client is closed")
        assert has_run.is_set()


@pytest.mark.anyio
async def test_a_client_works_once_its_threads_can_start(network, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    async with t.Client.open(network.folder, reader=t.SecretKey.development(0)) as client:
        with monkeypatch.context() as patch, pytest.raises(RuntimeError, match="new thread"):
            patch.setattr(threading.Thread, "start", refuse)
            await client.account(1)
        assert (await asyncio.wait_for(client.account(1), PATIENCE / 2)).id == 1
