"""The pool under a thinly provisioned ext4 volume fills up, so writes succeed and syncs fail."""

import os
import re
import subprocess

import pytest

import tallyrun as t
from desk import open_desk
from devnet import TALLYRUN, eventually

BLOCK = 4096


@pytest.fixture
def inside(tmp_path):
    """The prefix of a command that runs in a namespace for mounts, which ends with the test."""
    if os.geteuid() != 0 or not os.path.exists("/dev/loop-control"):
        pytest.skip("a volume takes root and a loop device")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", "echo; cat"], **pipes) as holder:
        assert holder.stdout.readline()
        yield ["nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"]


def test_a_validator_says_to_mount_the_volume_anew_and_then_starts(tmp_path, inside):
    def run(script: str) -> str:
        command = [*inside, "sh", "-ec", f"cd {tmp_path}; {script}"]
        return subprocess.check_output(command, text=True)

    run("mkdir pool disk; mount -t tmpfs -o size=100m none pool; truncate -s 2G pool/image")
    groups = run("mkfs.ext4 -q -b 4096 -N 2048 -J size=16 pool/image; dumpe2fs pool/image")
    free = " ".join(re.findall(r"^  Free blocks: (.*)", groups, re.MULTILINE))
    # The journal and the tables have their room, so only data is refused.
    used = 0
    for first, last in (map(int, ends) for ends in re.findall(r"(\d+)-(\d+)", free)):
        if first > used:
            run(f"fallocate -o {used * BLOCK} -l {(first - used) * BLOCK} pool/image")
        used = last + 1
    run("mount -o loop pool/image disk")

    log, wrapper = tmp_path / "log", tmp_path / "validator"
    wrapper.write_text(f'#!/bin/sh\nexec {" ".join(inside)} {TALLYRUN} "$@" 2>{log}\n')
    wrapper.chmod(0o755)
    with open_desk(tmp_path / "network", "--no-settler") as desk:
        network = desk.network
        config = network.folder / "validator-3/config.toml"
        network.kill(3)
        data = f'data = "{tmp_path}/disk/data"'
        config.write_text(re.sub(r"(?m)^data = .*", data, config.read_text()))

        def runs_until(condition) -> bool:
            """False if it ends by itself before that."""
            with subprocess.Popen([wrapper, "node", "--config", config]) as validator:
                try:
                    eventually(lambda: validator.poll() is not None or condition())
                    return validator.poll() is None
                finally:
                    validator.kill()

        def is_healthy() -> bool:
            try:
                return network.get(3, "/v1/status")["health"]["healthy"]
            except OSError:
                return False

        def fill_the_pool_and_pay() -> None:
            if is_healthy():
                run("cat /dev/zero >>pool/others 2>&- || true")
            desk.send([t.Transfer(0, 1, t.CASH, amount) for amount in range(1, 1_000)], 0)

        assert not runs_until(fill_the_pool_and_pay)
        assert "mount the volume anew" in log.read_text()
        run("rm pool/others")
        assert runs_until(is_healthy) or "mount the volume anew" in log.read_text()
        run("umount disk; mount -o loop pool/image disk")
        assert runs_until(is_healthy), log.read_text()
