"""A validator's API that shows old states, denies its history, and holds envelopes back."""

import collections
import contextlib
import json
import random
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator

from devnet import PATIENCE
from false_api import false_api

SUBMISSIONS = ("/v1/envelopes", "/v1/submissions")
STATES = ("/v1/guards", "/v1/accounts", "/v1/assets", "/v1/status")
MEMORY_S = 30
"""Clients take a state that is up to a minute old."""


def refusal(status: int, code: str, retry_after_ms: int | None) -> tuple[int, bytes]:
    problem = {"code": code, "message": "it lies", "retry_after_ms": retry_after_ms}
    return status, json.dumps(problem).encode()


def ask(url: str, body: bytes = b"") -> tuple[int, bytes]:
    headers = dict.fromkeys(["accept", "content-type"], "application/octet-stream")
    try:
        request = urllib.request.Request(url, body or None, headers)
        with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
            return 200, answer.read()
    except urllib.error.HTTPError as refused:
        return refused.code, refused.read()


class Liar:
    """It stands before an honest validator, so all that it shows was true once."""

    def __init__(self, url: str, seed: object, orders_late: bool = True) -> None:
        self.url = url
        self.orders_late = orders_late
        self.chance = random.Random(f"liar {seed}")
        self.states = collections.defaultdict(list)
        """By page: when it was read, a height that it had reached, and the answer."""
        self.held: list[tuple[str, bytes]] = []
        self.old_heads = 0
        self.releases = 0

    def answer(self, path: str, body: bytes) -> tuple[int, bytes]:
        page, _, query = path.partition("?")
        if body and page in SUBMISSIONS:
            self.held.append((page, body))
            return refusal(503, "backlog", 100)
        if page.startswith(STATES):
            [least_height] = urllib.parse.parse_qs(query).get("min_height", [0])
            return self.old_state(page, int(least_height))
        if page == "/v1/epochs":
            return ask(self.url + path)
        return refusal(410, "pruned", None)

    def old_state(self, page: str, least_height: int) -> tuple[int, bytes]:
        """The oldest of the last seconds that the client cannot tell from the present."""
        with urllib.request.urlopen(f"{self.url}/v1/status", timeout=PATIENCE) as status:
            height = int(json.load(status)["certified"])
        code, present = ask(f"{self.url}{page}?min_height={least_height}")
        if code != 200:
            return code, present
        now = time.monotonic()
        self.states[page].append((now, max(height, least_height), present))
        recent = (state for state in self.states[page] if state[0] > now - MEMORY_S)
        oldest = next(answer for _, height, answer in recent if height >= least_height)
        self.old_heads += page.startswith("/v1/guards") and oldest != present
        return 200, oldest

    def release(self, has_ended: threading.Event) -> None:
        """What it has refused goes into its lane all the same, late and the last first."""
        while not has_ended.wait(self.chance.choice([0.005, 0.05, 1])):
            while self.orders_late and self.held:
                page, body = self.held.pop()
                ask(f"{self.url}{page}?timeout_ms=0", body)
                self.releases += 1

    @contextlib.contextmanager
    def serving(self) -> Iterator[str]:
        has_ended = threading.Event()
        releaser = threading.Thread(target=self.release, args=[has_ended])
        releaser.start()
        try:
            with false_api(self.answer) as url:
                yield url
        finally:
            has_ended.set()
            releaser.join()


def swallowing(url: str) -> contextlib.AbstractContextManager[str]:
    """Reads get their true answers, and no envelope arrives."""

    def answer(path: str, body: bytes) -> tuple[int, bytes]:
        is_submission = body and path.partition("?")[0] in SUBMISSIONS
        return refusal(503, "backlog", 100) if is_submission else ask(url + path, body)

    return false_api(answer)
