"""Waiting for answers, and comparing them with those that were recorded."""

import time
from collections.abc import Callable
from typing import Any

PATIENCE = 90
"""Only a failing step waits this many seconds."""
PASSING = {"height", "proof", "certificate", "work_per_day", "cash_today", "units_today"}
"""What changes with the height or the day alone."""


class Failure(Exception):
    pass


def until(condition: Callable[[], object], what: str, pause: float = 0.2) -> None:
    deadline = time.monotonic() + PATIENCE
    reason = ""
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except Failure as failure:
            reason = f": {failure}"
        time.sleep(pause)
    raise Failure(f"waited {PATIENCE} s for {what}{reason}")


def require(condition: object, what: str) -> None:
    if not condition:
        raise Failure(what)


def require_same(old: Any, new: Any, where: str) -> None:
    """A later release may add fields to an object, and may change nothing else."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key, value in old.items():
            require_same(value, new.get(key, "(missing)"), f"{where}.{key}")
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, value in enumerate(old):
            require_same(value, new[index], f"{where}[{index}]")
    elif old != new:
        raise Failure(f"{where}: expected {str(old)[:300]}, got {str(new)[:300]}")


def holder_of(value: Any, key: str) -> dict[str, Any] | None:
    """The first object at any depth that has a field of this name."""
    if not isinstance(value, dict):
        return None
    if key in value:
        return value
    return next(filter(None, (holder_of(inner, key) for inner in value.values())), None)


def find(value: Any, key: str) -> Any:
    holder = holder_of(value, key)
    if holder is None:
        raise Failure(f"no `{key}` in {str(value)[:300]}")
    return holder[key]


def lasting(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: lasting(inner) for key, inner in value.items() if key not in PASSING}
    return [lasting(inner) for inner in value] if isinstance(value, list) else value
