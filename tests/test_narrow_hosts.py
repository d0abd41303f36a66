"""A validator on a host that limits its files, its rights or its packets."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN, Devnet, eventually
from test_hosts import pay, restarted

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
NOBODY = 65534


@pytest.mark.parametrize(("files", "limits"), [(1_024, {}), (4_096, {"connections": 100})])
def test_one_address_does_not_get_all_connections(tmp_path, files, limits):
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(Devnet(tmp_path, "--validators", "1", "--accounts", "300"))
        network._config(0, {"api": {"limits": limits}})
        stack.enter_context(restarted(network, "prlimit", f"--nofile={files}"))
        api = ("127.0.0.1", int(network.urls[0].rpartition(":")[2]))
        for _ in range(520):
            line = stack.enter_context(socket.create_connection(api, PATIENCE, ("127.0.0.2", 0)))
            # The first answer shows that the validator has got to the second, which waits.
            with contextlib.suppress(ConnectionError):
                line.sendall(
                    b"GET /v1/health HTTP/1.1\r\nhost: a\r\n\r\n"
                    b"GET /v1/blocks?height=999999999&timeout_ms=60000 HTTP/1.1\r\nhost: a\r\n\r\n"
                )
                line.recv(1)
        assert network.get(0, "/v1/status")["validator"] == 0
        assert isinstance(pay(network), t.Certified)


@as_root
def test_a_packaged_validator_starts_after_the_runbook_for_a_second_chain():
    step = re.search(
        r"did not end as this node remembers.*", (ROOT / "docs/operate/backups.md").read_text()
    )
    leaves_folders = "Leave the two folders in place" in step[0]
    with tempfile.TemporaryDirectory() as name, Devnet(Path(name), "--accounts", "300") as network:
        network.kill(0)
        home = network.folder / "validator-0"
        binary = shutil.copy(TALLYRUN, name)
        # As in the package, the user owns its two folders, and can only read what is around them.
        subprocess.run(["chgrp", "-R", str(NOBODY), name], check=True)
        subprocess.run(["chmod", "-R", "g=rX", name], check=True)
        for folder in home / "data", home / "validator.key.epochs":
            os.chown(folder, NOBODY, NOBODY)
            away = tempfile.mkdtemp(dir=name)
            for moved in list(folder.iterdir()) if leaves_folders else [folder]:
                shutil.move(moved, away)
        user = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        network._launch(0, [*user, binary, "node", "--config", home / "config.toml"])
        network.wait_until_healthy(0)


@as_root
def test_health_names_a_path_whose_packets_are_too_small(tmp_path):
    folder, rows = tmp_path / "net", tmp_path / "rows.csv"
    payments = (f"transfer,100,101,USD,0.01,{os.urandom(16).hex()}\n" for _ in range(2_000))
    rows.write_text("kind,from,to,asset,quantity,reference\n" + "".join(payments))
    own_loopback = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command = [*own_loopback, TALLYRUN, "devnet", "--json", "--dir", folder, "--accounts", "300"]
    with contextlib.ExitStack() as stack:
        devnet = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(devnet.terminate)
        assert json.loads(devnet.stdout.readline())["network"]
        inside = ["nsenter", f"--net=/proc/{devnet.pid}/ns/net"]
        subprocess.run([*inside, "ip", "link", "set", "lo", "mtu", "400"], check=True)
        submit = [*inside, TALLYRUN, "submit", rows, "--network", folder]
        payer = stack.enter_context(subprocess.Popen(submit))
        stack.callback(payer.kill)

        def status() -> str:
            asked = [*inside, TALLYRUN, "status", "--network", folder]
            return subprocess.run(asked, capture_output=True, text=True, check=False).stdout

        eventually(lambda: "packets are too long for the path" in status())
        subprocess.run([*inside, "ip", "link", "set", "lo", "mtu", "1280"], check=True)
        eventually(lambda: "4 of 4 are healthy" in status())
