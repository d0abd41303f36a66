"""The Rust client's check of what is about to be signed."""

import json
from typing import Any

from . import _native
from ._bridge import unwrap

# It keeps nothing and starts no thread, so threads and forks can share it.
_BRIDGE = _native.Bridge()


def check_signable(content: bytes) -> None:
    _request("check_signable", content=content.hex())


def _request(name: str, **fields: str) -> Any:
    return unwrap(_BRIDGE.call(json.dumps({name: fields})))
