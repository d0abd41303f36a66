"""The extension that ``crates/python`` builds."""

from collections.abc import Callable
from typing import Any, ClassVar

class Bridge:
    def call(self, request: str) -> bytes: ...
    def call_without_gil(self, request: str) -> bytes: ...
    def next_events(self) -> list[tuple[int, bytes, bytes]]: ...
    def close(self) -> None: ...

class Source:
    data: bytes
    at: int
    end: int
    def __init__(self, data: bytes) -> None: ...
    def count(self, most: int) -> int: ...

class Reader:
    Byte: ClassVar[Callable[[], Reader]]
    Unsigned: ClassVar[Callable[[int], Reader]]
    Signed: ClassVar[Callable[[], Reader]]
    Wide: ClassVar[Callable[[], Reader]]
    Array: ClassVar[Callable[[int], Reader]]
    Bytes: ClassVar[Callable[[], Reader]]
    Text: ClassVar[Callable[[], Reader]]
    Choice: ClassVar[Callable[[tuple[object, ...]], Reader]]
    Choices: ClassVar[Callable[[tuple[object, ...]], Reader]]
    List: ClassVar[Callable[[Reader], Reader]]
    Union: ClassVar[Callable[[tuple[Reader, ...]], Reader]]
    Sized: ClassVar[Callable[[Reader], Reader]]
    Struct: ClassVar[Callable[[Callable[..., object], tuple[Reader, ...]], Reader]]
    Custom: ClassVar[Callable[[Callable[[Source], object]], Reader]]
    def read(self, source: Source) -> Any: ...
