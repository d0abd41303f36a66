"""Catches dates in seconds, as the Rust client does, which plays no part in signing here."""

import re
import time

from .errors import MalformedError
from .transactions import DatedInstruction, Instruction, Transaction

_NEAR_MS = 400 * 86_400_000
_TEN_DIGITS = re.compile("@([0-9]{10})$")


def refuse_seconds(transaction: Transaction) -> None:
    """Only for what this program signs: on the ledger such a transaction is valid."""
    match transaction:
        case DatedInstruction(instruction, dated):
            if _is_in_seconds(dated.settle_at, instruction.valid_until):
                raise MalformedError(
                    f"the settlement date {dated.settle_at} is in seconds, but must be in"
                    f" milliseconds; write {dated.settle_at}000"
                )
        case Instruction(trade=trade, valid_until=valid_until):
            digits = _TEN_DIGITS.search(trade)
            if digits and _is_in_seconds(int(digits[1]), valid_until):
                raise MalformedError(
                    f"`{trade}` ends in seconds, but the date of an id is in milliseconds;"
                    f" write {trade}000"
                )


def _is_in_seconds(number: int, valid_until: int) -> bool:
    times = (valid_until, time.time_ns() // 1_000_000)
    return 10**9 <= number < 10**10 and any(abs(number * 1_000 - ms) < _NEAR_MS for ms in times)
