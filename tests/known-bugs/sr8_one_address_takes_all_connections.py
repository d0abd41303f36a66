"""Under a limit of 1,024 open files, one stranger takes all of a validator's connections.

The stranger opens as many connections as it may, and waits on each for a block that is far ahead. Another address then asks for
health and pays. With --control the limit is 4,096 files.
"""

import contextlib
import http.client
import resource
import socket
import time

from raw_clients import CONTROL, Envelope, Http, Network, conclude, transfer

FILES = 4_096 if CONTROL else 1_024


def main():
    with Network() as net:
        net.processes[0].terminate()
        net.processes[0].wait()
        net.start(0, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
        net.wait_until_healthy()
        held = []
        for _ in range(520):
            with contextlib.suppress(OSError):
                held.append(
                    socket.create_connection(
                        ("127.0.0.1", net.ports[0]), source_address=("127.0.0.2", 0)
                    )
                )
                held[-1].sendall(
                    b"GET /v1/blocks?height=999999999&timeout_ms=60000 HTTP/1.1\r\nhost: a\r\n\r\n"
                )
            time.sleep(0.002)
        time.sleep(1)
        failures = 0
        for _ in range(10):
            try:
                member = Http(net.ports[0], "127.0.0.3", timeout=5)
                failures += (
                    member.ask("/v1/health")[0],
                    member.submit(Envelope(net.id, [7], [transfer(7, 8)])),
                ) != (200, "certified")
            except (OSError, http.client.HTTPException):
                failures += 1
            time.sleep(0.3)
        return (
            failures
            and f"{failures} of another address's 10 connections were closed without an answer"
        )


conclude(main)
