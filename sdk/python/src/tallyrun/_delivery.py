"""One envelope's way to its result: it always has a lead, and gets standbys in rounds."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

from ._roster import Roster
from .errors import Problem

_SHORTEST_HOLD_MS = 600
_FIRST_ROUND_MS = 2_000

Reply = Literal["pending", "receipt", "failed"] | Problem
"""Any answer but a certified result."""


@dataclass(eq=False)
class Attempt:
    """The envelope's stay with one validator. Once it is ``taken``, its result is asked for."""

    validator: int
    role: Literal["lead", "standby"]
    began: int
    taken: bool = False


@dataclass(frozen=True)
class Terms:
    size: int
    max_faulty: int
    expires: int
    """It is offered to nobody after this."""
    gives_up: int | None = None
    """Nor from this time on, if nobody has taken it."""


class Delivery:
    def __init__(self, roster: Roster, terms: Terms, now: int) -> None:
        self._roster = roster
        self._terms = terms
        self._began = now
        self._open: list[Attempt] = []
        self._tried: set[int] = set()
        self._rescuers: list[Attempt] = []
        self._refusals: dict[int, Problem] = {}
        self._taken = False
        self._failures = 0
        self._rounds = 0
        self._next_lead: int | None = now
        self._next_round = now

    def poll(self, now: int) -> list[Attempt]:
        """The attempts that begin now. Call it after every reply, and at the deadline."""
        before = len(self._open)
        if now > self._terms.expires or self._is_hopeless(now):
            self._next_lead, self._next_round = None, now + _FIRST_ROUND_MS
            return []
        if self._next_lead is None:
            self._need_lead(now)
        new_round = False
        if now >= self._next_round:
            self._next_round = now + max(_FIRST_ROUND_MS, now - self._began)
            new_round = self._rounds == 0 or self._roster.pay_for_round()
        lead_is_due = self._next_lead is not None and now >= self._next_lead
        if lead_is_due or (new_round and self._rounds >= 2):
            self._choose_lead(now)
        if new_round:
            self._rounds += 1
            busy = {attempt.validator for attempt in self._open} | self._firm()
            chosen = self._roster.standbys(self._terms.max_faulty, now, lambda it: it not in busy)
            self._open += [Attempt(validator, "standby", now) for validator in chosen]
        return self._open[before:]

    def deadline(self) -> int:
        lead = self._next_lead
        return self._next_round if lead is None else min(lead, self._next_round)

    def replied(self, attempt: Attempt, reply: Reply, now: int) -> bool:
        """Returns whether the attempt goes on, with a question about the result."""
        roster, validator = self._roster, attempt.validator
        self._taken |= not isinstance(reply, Problem)
        if reply in ("pending", "receipt") and not attempt.taken:
            if attempt.role == "standby" and reply == "pending":
                self._rescuers.append(attempt)
            attempt.taken = True
            return True
        if isinstance(reply, Problem):
            rest = roster.rest if attempt.role == "lead" else roster.rest_as_standby
            rest(validator, reply.retry_after_ms or 0, now)
            if attempt.role == "lead" and reply.code in ("backlog", "no_quorum"):
                roster.limit(validator)
            prompt = attempt.began + roster.round_trip_ms(validator) + _SHORTEST_HOLD_MS // 2
            if attempt.role == "lead" and now > prompt:
                roster.blame(validator, "slow", attempt.began, now)
            # Those two codes say nothing of whether the envelope is acceptable.
            if not attempt.taken and reply.code not in ("expired", "hold_ended"):
                self._refusals[validator] = reply
        else:
            roster.blame(validator, "failed", attempt.began, now)
            roster.limit(validator)
            roster.rest_as_standby(validator, _FIRST_ROUND_MS, now)
        self._open.remove(attempt)
        if attempt.role == "lead":
            roster.release(validator, self._terms.size)
            self._tried.add(validator)
            self._failures += validator not in self._firm()
        return False

    def certified(self, ordered: int, now: int) -> None:
        """The envelope has a certified result, in a block that was made at ``ordered``."""
        self._roster.count_result()
        for rescuer in self._rescuers:
            if ordered < rescuer.began + _SHORTEST_HOLD_MS:
                self._roster.blame(rescuer.validator, "false alarm", rescuer.began, now)
        if not self._leads():
            return
        lead, *others = self._leads()
        # If it was late and nobody stepped in, then the whole chain was slow.
        if ordered >= lead.began + _SHORTEST_HOLD_MS and (self._rescuers or others):
            self._roster.blame(lead.validator, "overtaken", lead.began, now)
        else:
            self._roster.credit(lead.validator, lead.began)

    def is_over(self, now: int) -> bool:
        return not self._open and self._is_hopeless(now)

    def refusal(self) -> Problem | None:
        """Why it is refused, if an honest validator has said so and none can still order it."""
        nobody_has_it = not self._open and (not self._taken or self._is_turned_down())
        if nobody_has_it and len(self._refusals) > self._terms.max_faulty:
            return commonest(self._refusals.values())
        return None

    def close(self) -> None:
        """Must be called in the end, whatever became of the envelope."""
        for lead in self._leads():
            self._roster.release(lead.validator, self._terms.size)
        self._open.clear()

    def _choose_lead(self, now: int) -> None:
        self._next_lead = None
        size, busy = self._terms.size, {lead.validator for lead in self._leads()} | self._firm()
        # Those that have failed this envelope go last, or the home would be asked for ever.
        lead = self._roster.lead(size, now, lambda it: it not in busy and it not in self._tried)
        if lead is None:
            self._tried.clear()
            lead = self._roster.lead(size, now, lambda it: it not in busy)
        if lead is None:
            self._failures = max(2, self._failures + 1)
            self._need_lead(now)
        else:
            self._open.append(Attempt(lead, "lead", now))

    def _need_lead(self, now: int) -> None:
        if not self._leads():
            self._next_lead = now + backoff_ms(self._failures)

    def _leads(self) -> list[Attempt]:
        return [attempt for attempt in self._open if attempt.role == "lead"]

    def _firm(self) -> set[int]:
        """Those that have refused for good."""
        return {it for it, problem in self._refusals.items() if problem.retry_after_ms is None}

    def _is_turned_down(self) -> bool:
        return len(self._firm()) > min(self._terms.max_faulty, len(self._roster) - 1)

    def _is_hopeless(self, now: int) -> bool:
        unwanted = not self._taken and self._failures > 0 and not self._leads()
        gives_up = self._terms.gives_up
        return self._is_turned_down() or (unwanted and gives_up is not None and now >= gives_up)


def backoff_ms(failures: int) -> int:
    return 0 if failures < 2 else 20 << min(failures - 2, 5)


def commonest(problems: Collection[Problem]) -> Problem:
    codes = Counter(problem.code for problem in problems)
    return max(problems, key=lambda problem: codes[problem.code])
