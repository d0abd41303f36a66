"""The heights that receipts have shown a client, below which it reads nothing.

A receipt is one validator's word, so a liar could name a height that never comes. Only a proof
refutes it: its envelope's result at another height, or a lower block that is already too late for
the envelope. One of those exists once the envelope has expired. The liar's receipts then count for
nothing. What others say of their heights is no proof, since one host may have several addresses.
"""

from typing import NamedTuple


class Claim(NamedTuple):
    validator: int
    envelope: bytes
    expiry: int
    height: int


class Claims:
    def __init__(self) -> None:
        # Of each validator, two that no certified block has reached: the highest, and the oldest,
        # which can be refuted first. If those are true they cover the rest.
        self._open: dict[int, list[Claim]] = {}
        self.liars: set[int] = set()

    def hear(self, claim: Claim) -> None:
        its = self._open.get(claim.validator, [])
        if claim.validator not in self.liars and (not its or its[-1].height < claim.height):
            self._open[claim.validator] = [*its[:1], claim]

    def certified(self, height: int, time: int, holding: bytes | None = None) -> None:
        """A certified block has been verified, perhaps with the result of an envelope."""

        def is_false(claim: Claim) -> bool:
            if claim.envelope == holding:
                return claim.height != height
            return claim.height > height and claim.expiry < time

        self.liars.update(it.validator for it in self.open() if is_false(it))
        claims, self._open = self.open(), {}
        for claim in claims:
            if claim.height > height:
                self.hear(claim)

    def open(self) -> list[Claim]:
        """What a read that begins now must respect, but for those who turn out to be liars."""
        return [claim for its in self._open.values() for claim in its]
