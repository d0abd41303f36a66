"""How many envelopes a validator may be sent, once it has refused one or failed."""

from .errors import Problem

_SHORTEST_STEP_MS = 100
_LONGEST_STEP_MS = 1_000


class Window:
    """It begins closed, opens for one envelope, and doubles with each round trip."""

    def __init__(self, until: int, answer_took_ms: int, refusal: Problem | None) -> None:
        self._opens = until
        self._step_ms = min(max(answer_took_ms, _SHORTEST_STEP_MS), _LONGEST_STEP_MS)
        self._sent = 0
        self._refusal = refusal

    def room(self, now: int) -> int:
        return 0 if now < self._opens else max((1 << self._steps(now)) - self._sent, 0)

    def send(self, now: int) -> None:
        if self._sent == 0:
            self._opens = now
        self._sent += 1

    def refusal(self, now: int) -> Problem | None:
        """The validator's last word, until it has been seen to take an envelope."""
        return self._refusal if self._steps(now) == 0 else None

    def _steps(self, now: int) -> int:
        return min((now - self._opens) // self._step_ms, 64) if self._sent else 0
