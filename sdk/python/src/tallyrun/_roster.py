"""What a client remembers of each validator, and so whom it chooses.

This module and ``_delivery`` are the Rust SDK's ``policy``, where each rule has its reason. They
have no I/O, clock or randomness, and both SDKs replay the same transcripts. A validator is known by
its place among the URLs, and times are milliseconds on any clock that does not go back.
"""

import itertools
import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Literal

_log = logging.getLogger("tallyrun")

_STANDBYS = 3
_GROUP = 4
_FIRST_WINDOW = 8
_UPLINK_BYTES = 25_000_000
_FIRST_PENALTY_MS = 2_000
_LONGEST_PENALTY_MS = 128_000
_RESULTS_PER_ROUND = 8
_MOST_ROUNDS = 64
_LONGEST_REST_MS = 30_000

Fault = Literal["failed", "overtaken", "false alarm", "slow"]


@dataclass
class _Record:
    round_trip_ms: int
    measured: bool = False
    rests_until: int = 0
    holds_from: int = 0
    avoided_until: int = 0
    penalty_ms: int = 0
    window: int = _FIRST_WINDOW
    """How many envelopes it may lead at once."""
    limit: float = math.inf
    """The same after it has failed, or said that it is swamped. It is never exceeded."""
    envelopes: int = 0
    size: int = 0


class Roster:
    def __init__(self, home: int, guesses_ms: Iterable[int]) -> None:
        self._home = home
        self._records = [_Record(guess) for guess in guesses_ms]
        self._records[home].window = 2**32 - 1
        self._turn = 0
        self._saved_results = _MOST_ROUNDS * _RESULTS_PER_ROUND
        self._sort()

    def __len__(self) -> int:
        return len(self._records)

    def measure(self, validator: int, round_trip_ms: int) -> None:
        record = self._records[validator]
        if not record.measured or round_trip_ms < record.round_trip_ms:
            record.round_trip_ms, record.measured = round_trip_ms, True
            self._sort()

    def round_trip_ms(self, validator: int) -> int:
        return self._records[validator].round_trip_ms

    def ranked(self, now: int) -> list[int]:
        """All that may be asked, the best first."""
        awake = (it for it in self._nearest_first if self._records[it].rests_until <= now)
        return sorted(awake, key=lambda it: self.is_avoided(it, now))

    def is_avoided(self, validator: int, now: int) -> bool:
        return now < self._records[validator].avoided_until

    def rest(self, validator: int, pause_ms: int, now: int) -> None:
        record = self._records[validator]
        record.rests_until = max(record.rests_until, now + min(pause_ms, _LONGEST_REST_MS))

    def limit(self, validator: int) -> None:
        if validator != self._home:
            self._records[validator].limit = 1

    def rest_as_standby(self, validator: int, pause_ms: int, now: int) -> None:
        self._records[validator].holds_from = now + min(pause_ms, _LONGEST_REST_MS)

    def blame(self, validator: int, fault: Fault, asked: int, now: int) -> None:
        record = self._records[validator]
        # One failure is noticed by every request in flight, and must count once.
        if asked < record.avoided_until:
            return
        relapsed = now < record.avoided_until + _LONGEST_PENALTY_MS
        doubled = 2 * record.penalty_ms if relapsed else 0
        record.penalty_ms = min(max(doubled, _FIRST_PENALTY_MS), _LONGEST_PENALTY_MS)
        record.avoided_until, record.window = now + record.penalty_ms, 1
        _log.info("avoiding validator %d for %d ms: %s", validator, record.penalty_ms, fault)

    def lead(self, size: int, now: int, eligible: Callable[[int], bool]) -> int | None:
        """Chooses a lead for an envelope, which counts against it until it is released."""
        near = self._near(1, now, lambda it: self._is_within_limit(it) and eligible(it))
        if not near:
            return None
        least_busy = min(near, key=lambda it: self._records[it].size)
        lead = next(filter(self._has_room, near), least_busy)
        self._records[lead].envelopes += 1
        self._records[lead].size += size
        return lead

    def release(self, lead: int, size: int) -> None:
        self._records[lead].envelopes -= 1
        self._records[lead].size -= size

    def credit(self, lead: int, asked: int) -> None:
        record = self._records[lead]
        record.window += asked >= record.avoided_until
        record.limit += 1

    def standbys(self, max_faulty: int, now: int, eligible: Callable[[int], bool]) -> list[int]:
        """One from the nearest group, one from the next, and so on, in every combination."""
        wanted = min(_STANDBYS, max_faulty)
        near = self._near(wanted, now, eligible)
        size = min(max(len(near) // max(wanted, 1), 1), _GROUP)
        self._turn += 1
        groups = range(min(wanted, len(near) // size))
        picked = (near[group * size + self._turn // size**group % size] for group in groups)
        return [it for it in picked if self._records[it].holds_from <= now]

    def count_result(self) -> None:
        self._saved_results = min(self._saved_results + 1, _MOST_ROUNDS * _RESULTS_PER_ROUND)

    def pay_for_round(self) -> bool:
        if self._saved_results < _RESULTS_PER_ROUND:
            return False
        self._saved_results -= _RESULTS_PER_ROUND
        return True

    def _is_within_limit(self, validator: int) -> bool:
        return self._records[validator].envelopes < self._records[validator].limit

    def _has_room(self, validator: int) -> bool:
        record = self._records[validator]
        return record.envelopes < record.window and record.size < _UPLINK_BYTES // len(self)

    def _near(self, least: int, now: int, eligible: Callable[[int], bool]) -> list[int]:
        ranked = itertools.islice(filter(eligible, self.ranked(now)), _STANDBYS * _GROUP)
        return [it for at, it in enumerate(ranked) if at < least or not self.is_avoided(it, now)]

    def _sort(self) -> None:
        self._nearest_first = sorted(
            range(len(self)), key=lambda it: (it != self._home, self.round_trip_ms(it))
        )
