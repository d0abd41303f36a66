"""The Rust client's check of what is about to be signed."""

import json
from typing import Any, NamedTuple

from . import _native
from ._bridge import unwrap

# It keeps nothing and starts no thread, so threads and forks can share it.
_BRIDGE = _native.Bridge()


class Weight(NamedTuple):
    """The most that entries add to an envelope."""

    work: int = 0
    new_keys: int = 0


def check_signable(content: bytes) -> None:
    _request("check_signable", content=content.hex())


def weigh(entry: bytes) -> Weight:
    """Raises ``MalformedError`` unless it could be signed alone."""
    return Weight(**_request("weigh", entry=entry.hex()))


def _request(name: str, **fields: str) -> Any:
    return unwrap(_BRIDGE.call(json.dumps({name: fields})))
