"""A validator on a host that is short of something: a reader of its log, files, or a disk."""

import contextlib
import os
import socket
import subprocess

import pytest

import tallyrun as t
from devnet import PATIENCE, TALLYRUN, Devnet, eventually

STALL = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { while (!access(getenv("STALLED"), F_OK)) usleep(10000); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""


@pytest.fixture
def lone(tmp_path):
    with Devnet(tmp_path / "network", "--validators", "1", "--accounts", "300") as network:
        yield network


@contextlib.contextmanager
def restarted(network: Devnet, *prefix: str, **options):
    network.kill(0)
    command = [*prefix, TALLYRUN, "node", "--config", network._config(0, {})]
    with subprocess.Popen(command, **options) as validator:
        try:
            eventually(lambda: network._is_listening(0))
            network.wait_until_healthy(0)
            yield validator
        finally:
            validator.kill()


def pay(network: Devnet, timeout: float = PATIENCE) -> t.Verdict:
    with t.BlockingClient(t.Client.open(network.folder)) as client:
        envelope = client.sign([t.Transfer(100, 101, t.CASH, 1)], [t.SecretKey.development(0)])
        return client.submit(envelope, timeout=timeout)


def test_a_validator_whose_log_nobody_reads_settles_and_stops(lone):
    reader, writer = os.pipe()
    with open(reader), open(writer, "wb") as log:
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
        os.set_blocking(writer, True)
        with restarted(lone, stderr=log) as validator:
            assert isinstance(pay(lone), t.Certified)
            validator.terminate()
            assert validator.wait(PATIENCE) == 0


def test_idle_clients_leave_a_validator_the_files_that_it_needs(lone):
    with (
        restarted(lone, "prlimit", "--nofile=256:256") as validator,
        contextlib.ExitStack() as clients,
    ):
        port = int(lone.urls[0].rpartition(":")[2])
        for _ in range(300):
            client = clients.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))
            client.sendall(b"HEAD /v1/health HTTP/1.1\r\nhost: validator\r\n\r\n")
            assert client.recv(1_000)
            assert len(os.listdir(f"/proc/{validator.pid}/fd")) < 224
        assert isinstance(pay(lone), t.Certified)


def test_a_validator_whose_disk_hangs_says_so_and_sends_members_elsewhere(lone, tmp_path):
    library, stalled = tmp_path / "stall.so", tmp_path / "stalled"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=STALL, text=True, check=True)
    environment = os.environ | {"LD_PRELOAD": str(library), "STALLED": str(stalled)}
    with restarted(lone, env=environment):
        stalled.touch()
        eventually(lambda: "disk" in str(lone.get(0, "/v1/status")["health"]["reason"]))
        assert "\ntallyrun_disk_wait_seconds 0\n" not in lone.text(0, "/metrics")
        eventually(lambda: "disk" in str(pay(lone, timeout=0.5).refusal))
        stalled.unlink()
        assert isinstance(pay(lone), t.Certified)
