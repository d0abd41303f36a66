"""A devnet whose validator 0 talks to its peers through relays, and can be cut off from them."""

import contextlib
import json
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import sdk_network


@contextlib.contextmanager
def network(readers="anyone"):
    """Yields the folder, and an event that cuts the links while it is set. The APIs stay open."""
    cut, started = threading.Event(), []

    def bound(port):
        it = socket.socket(type=socket.SOCK_DGRAM)
        it.bind(("127.0.0.1", port))
        return it

    def forward(front, port):
        backs, senders = {}, {}
        while True:
            for ready in select.select([front, *senders], [], [])[0]:
                data, sender = ready.recvfrom(65536)
                if ready is front and sender not in backs:
                    backs[sender] = bound(0)
                    senders[backs[sender]] = sender
                if cut.is_set():
                    continue
                if ready is front:
                    backs[sender].sendto(data, ("127.0.0.1", port))
                else:
                    front.sendto(data, senders[ready])

    def relay(peer):
        port = int(peer.rsplit(":", 1)[1])
        front = bound(port + 40 if "TALLYRUN_PORT" in os.environ else 0)
        threading.Thread(target=forward, args=(front, port), daemon=True).start()
        return f"127.0.0.1:{front.getsockname()[1]}"

    with sdk_network.devnet("--no-settler") as folder:
        nodes = sdk_network.validators(folder)
        direct = [node["peer"] for node in nodes]
        relayed = [relay(it) for it in direct]
        try:
            for number, node in enumerate(nodes):
                addresses = direct[:1] + relayed[1:] if number == 0 else relayed[:1] + direct[1:]
                config = Path(node["dir"]) / "config.toml"
                line = f"addresses = {json.dumps(addresses)}"
                text = config.read_text().replace('readers = "anyone"', f'readers = "{readers}"')
                config.write_text(re.sub(r"(?m)^addresses = .*$", line, text))
                os.kill(node["pid"], signal.SIGKILL)
                time.sleep(0.5)
                started.append(
                    subprocess.Popen(
                        node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                    )
                )
            for node in nodes:
                for tries_left in reversed(range(150)):
                    with contextlib.suppress(*[OSError] * bool(tries_left)):
                        urllib.request.urlopen(node["api"] + "/v1/health")
                        break
                    time.sleep(0.2)
            yield folder, cut
        finally:
            for process in started:
                process.kill()
                process.wait()
