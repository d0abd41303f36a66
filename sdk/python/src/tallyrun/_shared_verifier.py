"""A verifier whose memory is the Rust client's, so that what either learns counts for both."""

from dataclasses import replace

from . import _bls
from ._bridge import Bridge, unwrap
from .epochs import Memory
from .genesis import Genesis
from .verifier import Verifier


class SharedVerifier(Verifier):
    def __init__(self, genesis: Genesis, bridge: Bridge) -> None:
        self._bridge = bridge
        # The stamp as it came, its part for the epochs, and the memory of that moment.
        self._copy: tuple[bytes, object, Memory] = (b"", None, Memory())
        super().__init__(genesis)

    @property
    def memory(self) -> Memory:
        stamp, epochs, memory = self._copy
        while (present := self._bridge.memory_stamp()) != stamp:
            height, present_epochs = unwrap(present)
            if present_epochs != epochs:
                memory = self._fetch()
            stamp, epochs, memory = present, present_epochs, replace(memory, height=height)
        self._copy = stamp, epochs, memory
        return memory

    @memory.setter
    def memory(self, verified: Memory) -> None:
        self._bridge.recall(bytes(verified))

    def _fetch(self) -> Memory:
        memory = Memory.parse(self._bridge.memory())
        for change in memory.changes:
            for seat in change.next.validators.values():
                if seat.voting_key not in self._voting_keys:
                    self._voting_keys[seat.voting_key] = _bls.parse_key(seat.voting_key)
        return memory
