"""Whether a validator is still there."""

from typing import Literal

TICK_MS = 100
_RESEND_MS = 250
_MEMORY_PINGS = 16


class Watch:
    def __init__(self) -> None:
        self.presence: Literal["present", "called", "silent"] = "present"
        self._sent: int | None = None
        """When the ping left that has no answer yet."""
        self._ticks = 0
        self._lately_ms = 0
        self._next_ping = 0

    def tick(self, round_trip_ms: int) -> None:
        """Counts a tick, and gives the validator up if its answer is overdue."""
        if self._sent is not None:
            self._ticks += 1
            if self._ticks * TICK_MS >= 2 * max(round_trip_ms, self._lately_ms) + _RESEND_MS:
                self.presence = "silent"

    def call(self) -> None:
        if self.presence == "present":
            self.presence = "called"

    def begin_ping(self, is_leading: bool, now: int) -> bool:
        is_wanted = is_leading or self.presence != "present"
        leaves = is_wanted and self._sent is None and now >= self._next_ping
        if leaves:
            self._sent, self._ticks = now, 0
        return leaves

    def answered(self, now: int) -> None:
        took_ms = 0 if self._sent is None else now - self._sent
        self._lately_ms = max(took_ms, self._lately_ms * (_MEMORY_PINGS - 1) // _MEMORY_PINGS)
        self.presence, self._sent = "present", None

    def failed(self, next_ping: int) -> None:
        self.presence, self._sent, self._next_ping = "silent", None, next_ping
