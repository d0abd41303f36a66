"""Canonical bytes, derived from the type hints of dataclasses.

A dataclass is its fields in order, a union or an enum is numbered by position, and
``tuple[T, ...]`` is a list. A class with another form has ``_write`` and ``_read``. See "Canonical
bytes" in docs/reference/wire.md.
"""

import dataclasses
import enum
import functools
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, Self, TypeVar

from .errors import MalformedError

T = TypeVar("T")

# An integer is annotated with its bits, and a run of bytes with its length.
U8 = Annotated[int, 8]
U16 = Annotated[int, 16]
U32 = Annotated[int, 32]
U64 = Annotated[int, 64]
I128 = Annotated[int, "signed"]
I256 = Annotated[int, "wide"]
Bytes32 = Annotated[bytes, 32]
Bytes64 = Annotated[bytes, 64]
Bytes96 = Annotated[bytes, 96]


def encode(value: object, hint: Any = None) -> bytes:
    out = bytearray()
    hint = hint or type(value)
    _codec(hint).write(out, value)
    return bytes(out)


def decode(cls: type[T], data: bytes) -> T:
    return typing.cast(T, decode_as(cls, data))


def decode_as(hint: Any, data: bytes) -> Any:
    source = _Source(data)
    value = _codec(hint).read(source)
    if source.at != len(data):
        raise MalformedError("something follows the end")
    return value


def decode_start(hint: Any, data: bytes) -> Any:
    """Decodes a value from the first bytes, and ignores the rest."""
    return _codec(hint).read(_Source(data))


def read_within(source: Any, hint: Any, max_bytes: int) -> Any:
    """Objects take many times the room of their bytes, so this bounds what a liar's can take."""
    end, source.end = source.end, min(source.end, source.at + max_bytes)
    value = _codec(hint).read(source)
    source.end = end
    return value


def write_part(out: bytearray, value: object, hint: Any) -> None:
    _codec(hint).write(out, value)


def read_part(source: Any, hint: Any) -> Any:
    return _codec(hint).read(source)


def write_flags(out: bytearray, *flags: bool) -> None:
    """In one byte, the first as its lowest bit."""
    out.append(sum(encode(flag, bool)[0] << place for place, flag in enumerate(flags)))


def read_flags(source: Any, count: int) -> list[bool]:
    [byte] = source.take(1)
    if byte >> count:
        raise MalformedError("a flag is unknown to this version of the SDK")
    return [bool(byte >> place & 1) for place in range(count)]


class Canonical:
    """A dataclass that users can keep or pass on as its canonical bytes."""

    @classmethod
    def parse(cls, data: bytes) -> Self:
        return decode(cls, data)

    def __bytes__(self) -> bytes:
        return encode(self)


class Sized:
    """In a union, its bytes begin with their length, so that a reader can step over them."""


class _Source:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0
        self.end = len(data)

    def take(self, count: int) -> bytes:
        start, self.at = self.at, self.at + count
        if self.at > self.end:
            raise MalformedError("the bytes end too soon, or a part of them is too long")
        return self.data[start : self.at]

    def count(self, most: int | None = None) -> int:
        """That of a list, whose items take at least a byte each."""
        count = self.varint()
        if count > self.end - self.at or (most is not None and count > most):
            raise MalformedError("a list has more items than it can")
        return count

    def varint(self, bits: int = 64) -> int:
        value = 0
        for count, byte in enumerate(self.data[self.at : self.at + bits // 7 + 1]):
            value |= (byte & 0x7F) << (7 * count)
            if byte < 0x80:
                if value >> bits or (count and not byte):
                    break
                self.at += count + 1
                return value
        raise MalformedError("an integer is cut short, padded or too large")


def _write_varint(out: bytearray, value: int) -> None:
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)


class _Codec(NamedTuple):
    write: Callable[[bytearray, Any], None]
    read: Callable[[_Source], Any]


@functools.cache
def _codec(hint: Any) -> _Codec:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin is Annotated:
        base, size = arguments
        if size == "signed":
            return _Codec(_write_signed, _read_signed)
        if size == "wide":
            return _Codec(_write_wide, _read_wide)
        if size is Sized:
            return _sized(_codec(base))
        return _integer(size) if base is int else _array(size)
    if origin is tuple and isinstance(arguments[0], enum.EnumType):
        return _choices(list(arguments[0]))
    if origin is tuple:
        return _list(_codec(arguments[0]))
    if origin in (types.UnionType, typing.Union) and arguments[1:] == (types.NoneType,):
        return _option(_codec(arguments[0]))
    if origin in (types.UnionType, typing.Union):
        return _union(arguments)
    if hint is bool:
        return _choice([False, True])
    if hint is bytes:
        return _Codec(_write_bytes, _read_bytes)
    if hint is str:
        return _Codec(_write_text, _read_text)
    if issubclass(hint, enum.Enum):
        return _choice(list(hint))
    if hasattr(hint, "_write"):
        return _Codec(hint._write, hint._read)
    return _struct(hint)


def _integer(bits: int) -> _Codec:
    def write(out: bytearray, value: int) -> None:
        if not isinstance(value, int) or value >> bits:
            raise MalformedError(f"{value!r} is not a whole number from 0 to 2^{bits}-1")
        if bits == 8:
            out.append(value)
        else:
            _write_varint(out, value)

    return _Codec(write, lambda source: source.take(1)[0] if bits == 8 else source.varint(bits))


def _write_signed(out: bytearray, value: int) -> None:
    if not isinstance(value, int) or value >> 127 not in (0, -1):
        raise MalformedError(f"{value!r} is not a whole number from -2^127 to 2^127-1")
    _write_varint(out, (value << 1) ^ (value >> 127))


def _read_signed(source: _Source) -> int:
    zigzag = source.varint(128)
    return (zigzag >> 1) ^ -(zigzag & 1)


def _write_wide(out: bytearray, value: int) -> None:
    if not isinstance(value, int) or value >> 255 not in (0, -1):
        raise MalformedError(f"{value!r} is not a whole number from -2^255 to 2^255-1")
    out += value.to_bytes(32, "little", signed=True)


def _read_wide(source: _Source) -> int:
    return int.from_bytes(source.take(32), "little", signed=True)


def _sized(inner: _Codec) -> _Codec:
    def write(out: bytearray, value: Any) -> None:
        inner.write(part := bytearray(), value)
        _write_bytes(out, bytes(part))

    def read(source: _Source) -> Any:
        length, start = source.varint(), source.at
        value = inner.read(source)
        if source.at != start + length:
            raise MalformedError("a value is not as long as it says")
        return value

    return _Codec(write, read)


def _array(length: int) -> _Codec:
    def write(out: bytearray, value: bytes) -> None:
        if len(value) != length:
            raise MalformedError(f"expected {length} bytes, not {len(value)}")
        out += value

    return _Codec(write, lambda source: source.take(length))


def _write_bytes(out: bytearray, value: bytes) -> None:
    _write_varint(out, len(value))
    out += value


def _read_bytes(source: _Source) -> bytes:
    return source.take(source.varint())


def _write_text(out: bytearray, text: str) -> None:
    if not isinstance(text, str):
        raise MalformedError(f"{text!r} is not a string")
    _write_bytes(out, text.encode())


def _read_text(source: _Source) -> str:
    try:
        return _read_bytes(source).decode()
    except UnicodeDecodeError as error:
        raise MalformedError("a string is not UTF-8") from error


def _list(item: _Codec) -> _Codec:
    def write(out: bytearray, values: tuple[Any, ...]) -> None:
        _write_varint(out, len(values))
        for value in values:
            item.write(out, value)

    return _Codec(write, lambda source: tuple(item.read(source) for _ in range(source.count())))


def _choice(options: list[Any]) -> _Codec:
    def write(out: bytearray, value: Any) -> None:
        if value not in options:
            raise MalformedError(f"{value!r} is not allowed here")
        _write_varint(out, options.index(value))

    def read(source: _Source) -> Any:
        number = source.varint()
        if number >= len(options):
            raise MalformedError(f"variant {number} is unknown to this version of the SDK")
        return options[number]

    return _Codec(write, read)


def _choices(options: list[Any]) -> _Codec:
    """A list of an enum's members, a byte each. A block can have millions of outcomes."""
    assert len(options) <= 0x80
    numbers = {option: number for number, option in enumerate(options)}

    def write(out: bytearray, values: tuple[Any, ...]) -> None:
        if not numbers.keys() >= set(values):
            raise MalformedError("a list has a value that is not allowed in it")
        _write_bytes(out, bytes(map(numbers.__getitem__, values)))

    def read(source: _Source) -> tuple[Any, ...]:
        chosen = _read_bytes(source)
        if max(chosen, default=0) >= len(options):
            raise MalformedError(f"variant {max(chosen)} is unknown to this version of the SDK")
        return tuple(map(options.__getitem__, chosen))

    return _Codec(write, read)


def _option(some: _Codec) -> _Codec:
    is_some = _codec(bool)

    def write(out: bytearray, value: Any) -> None:
        is_some.write(out, value is not None)
        if value is not None:
            some.write(out, value)

    return _Codec(write, lambda source: some.read(source) if is_some.read(source) else None)


def _union(variants: tuple[type, ...]) -> _Codec:
    tag = _choice(list(variants))

    by_type = {getattr(variant, "__origin__", variant): variant for variant in variants}

    def write(out: bytearray, value: Any) -> None:
        variant: Any = by_type.get(type(value), type(value))
        tag.write(out, variant)
        _variant(variant).write(out, value)

    return _Codec(write, lambda source: _variant(tag.read(source)).read(source))


@functools.cache
def _variant(hint: Any) -> _Codec:
    is_sized = isinstance(hint, type) and issubclass(hint, Sized)
    return _sized(_codec(hint)) if is_sized else _codec(hint)


def _struct(cls: Any) -> _Codec:
    hints = typing.get_type_hints(cls, include_extras=True)
    fields = [(field.name, _codec(hints[field.name])) for field in dataclasses.fields(cls)]

    def write(out: bytearray, value: Any) -> None:
        for name, field in fields:
            field.write(out, getattr(value, name))

    return _Codec(write, lambda source: cls(*[field.read(source) for _, field in fields]))
