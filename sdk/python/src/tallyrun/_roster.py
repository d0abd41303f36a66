"""What a client remembers of each validator, and so whom it chooses.

This module, ``_delivery``, ``_watch`` and ``_window`` are the Rust SDK's ``policy``, where each
rule and constant has its reason. They have no I/O, clock or randomness, and both SDKs replay the
same transcripts. A validator is known by its place among the URLs, and times are milliseconds on
any clock that does not go back.
"""

import bisect
import logging
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Literal

from ._watch import Watch
from ._window import Window
from .errors import Problem

_log = logging.getLogger("tallyrun")

_FIRST_TRUST = 8
_HOME_TRUST = 2**64 - 1
_UPLINK_BYTES = 25_000_000
_FIRST_PENALTY_MS = 2_000
_LONGEST_PENALTY_MS = 128_000
_RESULTS_PER_ROUND = 8
_MOST_ROUNDS = 64
_PAUSE_MS = 200
_LONGEST_REST_MS = 30_000
_MOST_PLACES = 65_536

Fault = Literal["failed", "overtaken", "false alarm", "slow"]


@dataclass
class _Record:
    round_trip_ms: int
    measured: bool = False
    rests_until: int = 0
    avoided_until: int = 0
    penalty_ms: int = 0
    trust: int = _FIRST_TRUST
    """How many envelopes it should lead at once."""
    has_delivered: bool = False
    """Whether it has led an envelope to its result since its last fault."""
    window: Window | None = None
    """None until it refuses or fails."""
    watch: Watch = field(default_factory=Watch)
    envelopes: int = 0
    size: int = 0

    def room(self, now: int) -> float:
        return self.window.room(now) if self.window else math.inf

    def send(self, now: int) -> None:
        if self.window:
            self.window.send(now)


class Roster:
    def __init__(self, home: int, guesses_ms: Iterable[int]) -> None:
        self.read_was_cut_short = False
        """Whether a read has ended without an answer, and none has begun since."""
        self._home = home
        self._records = [_Record(guess) for guess in guesses_ms]
        self._records[home].trust = _HOME_TRUST
        self.youngest_result = 0
        """When the youngest envelope that has a result was sent."""
        self.is_wary = False
        """Whether a lead has ever sat on an envelope. Its neighbours may be its accomplices."""
        self._deliveries = 0
        self._line: list[int] = []
        self._places: OrderedDict[bytes, tuple[int, int]] = OrderedDict()
        """For each envelope without a result, the number of its first delivery, and its expiry."""
        self._saved_results = _MOST_ROUNDS * _RESULTS_PER_ROUND
        self._last_round = 0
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
        """All that may be asked for a read, the best first."""
        awake = (it for it in self._nearest_first if self._records[it].rests_until <= now)
        return sorted(awake, key=lambda it: self.is_avoided(it, now) or self.is_silent(it))

    def is_avoided(self, validator: int, now: int) -> bool:
        return now < self._records[validator].avoided_until

    def rest(self, validator: int, pause_ms: int, now: int) -> None:
        record = self._records[validator]
        record.rests_until = max(record.rests_until, now + min(pause_ms, _LONGEST_REST_MS))

    def blame(self, validator: int, fault: Fault, asked: int, now: int) -> None:
        record = self._records[validator]
        # One failure is noticed by every request in flight, and must count once.
        if asked < record.avoided_until:
            return
        relapsed = now < record.avoided_until + _LONGEST_PENALTY_MS
        doubled = 2 * record.penalty_ms if relapsed else 0
        record.penalty_ms = min(max(doubled, _FIRST_PENALTY_MS), _LONGEST_PENALTY_MS)
        record.avoided_until = now + record.penalty_ms
        record.trust, record.has_delivered = 1, False
        self.is_wary |= fault == "overtaken"
        _log.info("avoiding validator %d for %d ms: %s", validator, record.penalty_ms, fault)

    def tick(self, now: int) -> tuple[list[int], bool]:
        """Returns whom to ping, and whether a lead has fallen silent. All then get a roll call."""
        lead_fell_silent = is_news = False
        for record in self._records:
            before = record.watch.presence
            record.watch.tick(record.round_trip_ms)
            if record.envelopes > 0 and record.watch.presence != before:
                lead_fell_silent = True
                is_news |= before == "present"
        pings = []
        for validator, record in enumerate(self._records):
            if is_news:
                record.watch.call()
            if record.watch.begin_ping(record.envelopes > 0, now):
                pings.append(validator)
        return pings, lead_fell_silent

    def pinged(self, validator: int, was_answered: bool, now: int) -> None:
        if was_answered:
            self._records[validator].watch.answered(now)
        else:
            self._records[validator].watch.failed(now + self._pause_ms(validator))

    def is_silent(self, validator: int) -> bool:
        return self._records[validator].watch.presence == "silent"

    def close(
        self, validator: int, is_lead: bool, why: Problem | None, asked: int, now: int
    ) -> None:
        """The validator has refused an envelope that it was sent at ``asked``, or has failed it."""
        wished_ms = (why.retry_after_ms or 0) if why else 0
        least_ms = _PAUSE_MS if why and not is_lead else self._pause_ms(validator)
        pause_ms = max(min(wished_ms, _LONGEST_REST_MS), least_ms)
        self._records[validator].window = Window(now + pause_ms, now - asked, why)

    def refusals(self, now: int) -> dict[int, Problem]:
        """Who has closed its window by a refusal, and with which."""
        return {
            validator: problem
            for validator, record in enumerate(self._records)
            if record.window and (problem := record.window.refusal(now))
        }

    def lead(
        self, size: int, lot: int, ahead: int, now: int, eligible: Callable[[int], bool]
    ) -> int | None:
        """Chooses a lead for an envelope, which counts against it until it is released."""
        candidates, trusted = [], []
        for lead in self._nearest_first:
            record = self._records[lead]
            if record.watch.presence == "present" and record.room(now) > ahead and eligible(lead):
                if self._is_trusted(record) and not self.is_avoided(lead, now):
                    if not self.is_wary or lead == self._home or record.has_delivered:
                        break
                    trusted.append(lead)
                candidates.append(lead)
        else:
            if not candidates:
                return None
            reputable = (it for it in candidates if not self.is_avoided(it, now))
            lightest = min(reputable, key=lambda it: self._records[it].size, default=candidates[0])
            lead = trusted[lot % len(trusted)] if trusted else lightest
        record = self._records[lead]
        record.send(now)
        record.envelopes += 1
        record.size += size
        return lead

    def release(self, lead: int, size: int) -> None:
        self._records[lead].envelopes -= 1
        self._records[lead].size -= size

    def credit(self, lead: int, asked: int) -> None:
        record = self._records[lead]
        if asked >= record.avoided_until:
            record.trust = _HOME_TRUST if lead == self._home else record.trust + 1
            record.has_delivered = True

    def standby(self, lot: int, now: int, eligible: Callable[[int], bool]) -> int | None:
        """Draws one from all validators. One whose window is closed is not replaced."""
        candidates = [it for it in self._nearest_first if not self.is_silent(it) and eligible(it)]
        reputable = [it for it in candidates if not self.is_avoided(it, now)]
        if not candidates:
            return None
        standby = reputable[lot % len(reputable)] if reputable else candidates[0]
        if self._records[standby].room(now) == 0:
            return None
        self._records[standby].send(now)
        return standby

    def next_number(self) -> int:
        self._deliveries += 1
        return self._deliveries

    def keep_place(self, envelope: bytes, number: int, expires: int, now: int) -> int:
        """The number of the envelope's first delivery, which may be this one."""
        places = self._places
        while places and (len(places) >= _MOST_PLACES or next(iter(places.values()))[1] < now):
            places.popitem(last=False)
        return places.setdefault(envelope, (number, expires))[0]

    def forget_place(self, envelope: bytes) -> None:
        self._places.pop(envelope, None)

    def ahead_of(self, delivery: int) -> int:
        """How many older deliveries wait for a lead."""
        return bisect.bisect_left(self._line, delivery)

    def join_line(self, delivery: int) -> None:
        if not self._is_in_line(delivery):
            bisect.insort(self._line, delivery)

    def leave_line(self, delivery: int) -> None:
        if self._is_in_line(delivery):
            del self._line[self.ahead_of(delivery)]

    def count_result(self, sent: int) -> None:
        self.youngest_result = max(self.youngest_result, sent)
        self._saved_results = min(self._saved_results + 1, _MOST_ROUNDS * _RESULTS_PER_ROUND)

    def pay_for_round(self, now: int) -> bool:
        if self._saved_results < _RESULTS_PER_ROUND and now < self._last_round + _PAUSE_MS:
            return False
        self._saved_results = max(self._saved_results - _RESULTS_PER_ROUND, 0)
        self._last_round = now
        return True

    def _is_in_line(self, delivery: int) -> bool:
        place = self.ahead_of(delivery)
        return self._line[place : place + 1] == [delivery]

    def _is_trusted(self, record: _Record) -> bool:
        return record.envelopes < record.trust and record.size < _UPLINK_BYTES // len(self)

    def _pause_ms(self, validator: int) -> int:
        return _PAUSE_MS * (1 + self._nearest_first.index(validator))

    def _sort(self) -> None:
        self._nearest_first = sorted(
            range(len(self)), key=lambda it: (it != self._home, self.round_trip_ms(it))
        )
