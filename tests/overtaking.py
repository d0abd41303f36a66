"""Lets something happen on the ledger between two requests of a command."""

import contextlib
import json
import threading
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator

from desk import Desk
from devnet import PATIENCE
from false_api import Answer, false_api

IN_JSON = ("/v1/parties", "/v1/assets")


@contextlib.contextmanager
def overtaken(desk: Desk, prefix: str, act: Callable[[], int]) -> Iterator[str]:
    """Yields the option for a network that calls `act` before each request with this prefix.

    That returns a height, which the validator must reach before it gets the request.
    """
    turn = threading.Lock()

    def relay_to(url: str) -> Answer:
        def answer(path: str, body: bytes) -> tuple[int, bytes]:
            if path.startswith(prefix):
                with turn:
                    height = act()
                while answer(f"/v1/accounts/0?min_height={height}", b"")[0] != 200:
                    pass
            form = "json" if path.startswith(IN_JSON) else "octet-stream"
            headers = dict.fromkeys(["accept", "content-type"], f"application/{form}")
            request = urllib.request.Request(url + path, body or None, headers)
            try:
                with urllib.request.urlopen(request, timeout=PATIENCE) as true:
                    return true.status, true.read()
            except urllib.error.HTTPError as refusal:
                return refusal.code, refusal.read()

        return answer

    network = json.loads((desk.network.folder / "network.json").read_text())
    with contextlib.ExitStack() as relays:
        for validator, url in zip(network["validators"], desk.network.urls, strict=True):
            validator["api"] = relays.enter_context(false_api(relay_to(url)))
        (desk.network.folder / "overtaken.json").write_text(json.dumps(network))
        yield "--network overtaken.json"
