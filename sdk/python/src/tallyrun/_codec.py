"""Canonical bytes, derived from the type hints of dataclasses.

A dataclass is its fields in order, a union or an enum is numbered by position, and
``tuple[T, ...]`` is a list. A class with another form has ``_write`` and ``_read``. See "Canonical
bytes" in docs/reference/wire.md. The reading itself is done by ``crates/python``.
"""

import dataclasses
import enum
import functools
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, Self, TypeVar

from ._native import Reader, Source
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
    source = _source(data)
    value = read_part(source, hint)
    if source.at != source.end:
        raise MalformedError("something follows the end")
    return value


def decode_start(hint: Any, data: bytes) -> Any:
    """Decodes a value from the first bytes, and ignores the rest."""
    return read_part(_source(data), hint)


def read_within(source: Any, hint: Any, max_bytes: int) -> Any:
    """Objects take many times the room of their bytes, so this bounds what a liar's can take."""
    end, source.end = source.end, min(source.end, source.at + max_bytes)
    value = read_part(source, hint)
    source.end = end
    return value


def write_part(out: bytearray, value: object, hint: Any) -> None:
    _codec(hint).write(out, value)


def read_part(source: Any, hint: Any) -> Any:
    return _codec(hint).reader.read(source)


def reader_of(hint: Any) -> Callable[[Any], Any]:
    """As ``read_part``, without looking the hint up each time."""
    return _codec(hint).reader.read


def write_flags(out: bytearray, *flags: bool) -> None:
    """In one byte, the first as its lowest bit."""
    out.append(sum(encode(flag, bool)[0] << place for place, flag in enumerate(flags)))


def read_flags(source: Any, count: int) -> list[bool]:
    byte = read_part(source, U8)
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


def _source(data: bytes) -> Source:
    return Source(data if isinstance(data, bytes) else bytes(memoryview(data)))


def _write_varint(out: bytearray, value: int) -> None:
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)


class _Codec(NamedTuple):
    write: Callable[[bytearray, Any], None]
    reader: Reader


@functools.cache
def _codec(hint: Any) -> _Codec:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin is Annotated:
        base, size = arguments
        if size == "signed":
            return _Codec(_write_signed, Reader.Signed())
        if size == "wide":
            return _Codec(_write_wide, Reader.Wide())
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
        return _Codec(_write_bytes, Reader.Bytes())
    if hint is str:
        return _Codec(_write_text, Reader.Text())
    if issubclass(hint, enum.Enum):
        return _choice(list(hint))
    if hasattr(hint, "_write"):
        return _Codec(hint._write, Reader.Custom(hint._read))
    return _struct(hint)


def _integer(bits: int) -> _Codec:
    def write(out: bytearray, value: int) -> None:
        if not isinstance(value, int) or value >> bits:
            raise MalformedError(f"{value!r} is not a whole number from 0 to 2^{bits}-1")
        if bits == 8:
            out.append(value)
        else:
            _write_varint(out, value)

    return _Codec(write, Reader.Byte() if bits == 8 else Reader.Unsigned(bits))


def _write_signed(out: bytearray, value: int) -> None:
    if not isinstance(value, int) or value >> 127 not in (0, -1):
        raise MalformedError(f"{value!r} is not a whole number from -2^127 to 2^127-1")
    _write_varint(out, (value << 1) ^ (value >> 127))


def _write_wide(out: bytearray, value: int) -> None:
    if not isinstance(value, int) or value >> 255 not in (0, -1):
        raise MalformedError(f"{value!r} is not a whole number from -2^255 to 2^255-1")
    out += value.to_bytes(32, "little", signed=True)


def _sized(inner: _Codec) -> _Codec:
    def write(out: bytearray, value: Any) -> None:
        inner.write(part := bytearray(), value)
        _write_bytes(out, bytes(part))

    return _Codec(write, Reader.Sized(inner.reader))


def _array(length: int) -> _Codec:
    def write(out: bytearray, value: bytes) -> None:
        if len(value) != length:
            raise MalformedError(f"expected {length} bytes, not {len(value)}")
        out += value

    return _Codec(write, Reader.Array(length))


def _write_bytes(out: bytearray, value: bytes) -> None:
    _write_varint(out, len(value))
    out += value


def _write_text(out: bytearray, text: str) -> None:
    if not isinstance(text, str):
        raise MalformedError(f"{text!r} is not a string")
    _write_bytes(out, text.encode())


def _list(item: _Codec) -> _Codec:
    def write(out: bytearray, values: tuple[Any, ...]) -> None:
        _write_varint(out, len(values))
        for value in values:
            item.write(out, value)

    return _Codec(write, Reader.List(item.reader))


def _choice(options: list[Any]) -> _Codec:
    def write(out: bytearray, value: Any) -> None:
        if value not in options:
            raise MalformedError(f"{value!r} is not allowed here")
        _write_varint(out, options.index(value))

    return _Codec(write, Reader.Choice(tuple(options)))


def _choices(options: list[Any]) -> _Codec:
    """A list of an enum's members, a byte each. A block can have millions of outcomes."""
    assert len(options) <= 0x80
    numbers = {option: number for number, option in enumerate(options)}

    def write(out: bytearray, values: tuple[Any, ...]) -> None:
        if not numbers.keys() >= set(values):
            raise MalformedError("a list has a value that is not allowed in it")
        _write_bytes(out, bytes(map(numbers.__getitem__, values)))

    return _Codec(write, Reader.Choices(tuple(options)))


def _option(some: _Codec) -> _Codec:
    is_some = _codec(bool)

    def write(out: bytearray, value: Any) -> None:
        is_some.write(out, value is not None)
        if value is not None:
            some.write(out, value)

    return _Codec(write, Reader.Union((Reader.Struct(type(None), ()), some.reader)))


def _union(variants: tuple[type, ...]) -> _Codec:
    tag = _choice(list(variants))

    by_type = {getattr(variant, "__origin__", variant): variant for variant in variants}

    def write(out: bytearray, value: Any) -> None:
        variant: Any = by_type.get(type(value), type(value))
        tag.write(out, variant)
        _variant(variant).write(out, value)

    return _Codec(write, Reader.Union(tuple(_variant(it).reader for it in variants)))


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

    return _Codec(write, Reader.Struct(cls, tuple(field.reader for _, field in fields)))
