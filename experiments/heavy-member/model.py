#!/usr/bin/env python3
"""What three ways of sending one heavy member's envelopes ask of the busiest uplink."""

from typing import NamedTuple

# Packets' headers and parity.
OVERHEAD = 1.15
# The mean one-way delay of the `continents` profile, in seconds.
HOP = 0.12


class Case(NamedTuple):
    name: str
    validators: int
    uplink_mbit: float
    # Bytes in one second of the load.
    heavy: float
    others: float


def ways(case: Case) -> dict[str, tuple[float, int]]:
    """The bytes that the busiest validator sends, and the hops that a result takes more."""
    n = case.validators
    share = case.others * (n - 1) / n
    # Any n - f pieces must do, since f relays may drop theirs.
    pieces = case.heavy * (n - 1) / (n - (n - 1) // 3)
    return {
        "home alone": (share + case.heavy * (n - 1), 0),
        "spread by the client": (share + case.heavy * (n - 1) / n, 2),
        "coded relay": (share + pieces, 1),
    }


for case in [
    Case("closing-burst", 16, 60, heavy=210_000 * 17, others=90_000 * 17 + 4_000 * 270),
    Case("national", 100, 1_000, heavy=78_000 * 45, others=262_000 * 45 + 4_000 * 170),
    Case("2M a second, 70% from one", 100, 1_000, heavy=1.4e6 * 17, others=0.6e6 * 17 + 1e6),
]:
    for way, (sent, hops) in ways(case).items():
        seconds = sent * OVERHEAD * 8 / (case.uplink_mbit * 1e6)
        print(f"{case.name:26} {way:21} {seconds:5.2f} s of the uplink, {hops * HOP:.2f} s more")
