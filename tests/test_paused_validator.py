"""What a validator says of itself when it wakes from a pause."""

import contextlib
import os
import signal
import socket
from pathlib import Path

from devnet import PATIENCE, Devnet, eventually

PAUSE_MS = 8_000


def test_it_is_not_healthy_before_it_has_caught_up(tmp_path: Path) -> None:
    with Devnet(tmp_path, "--accounts", "300", "--no-settler") as network:

        def block_time(validator: int) -> int:
            return int(network.get(validator, "/v1/status")["time"])

        network.wait_until_healthy(3)
        port = int(network.urls[3].rpartition(":")[2])
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as probe:
            joined = block_time(3)
            eventually(lambda: block_time(3) > joined)
            os.kill(network.pids[3], signal.SIGSTOP)
            is_healthy = False
            try:
                paused = block_time(0)
                eventually(lambda: block_time(0) > paused + PAUSE_MS)
                # It may have hung up on a connection that was idle for so long.
                with contextlib.suppress(ConnectionError):
                    probe.sendall(b"GET /v1/health HTTP/1.0\r\n\r\n")
                    os.kill(network.pids[3], signal.SIGCONT)
                    is_healthy = b" 200 " in probe.recv(16)
            finally:
                os.kill(network.pids[3], signal.SIGCONT)
        assert not is_healthy or block_time(3) > paused + PAUSE_MS / 4
        network.wait_until_healthy(3)
