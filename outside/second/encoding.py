"""Section 1 of docs/spec. A type is a pair of functions, which write and read it."""

import io
from collections import namedtuple

Type = namedtuple("Type", "encode read")


class Refused(Exception):
    """Something that a node must not accept."""


def require(holds, rule):
    if not holds:
        raise Refused(rule)


def decode(kind, data):
    stream = io.BytesIO(data)
    value = kind.read(stream)
    require(not stream.read(1), "no bytes are left over")
    return value


def array(size):
    def whole(data):
        require(len(data) == size, f"there are {size} bytes")
        return data

    return Type(whole, lambda stream: whole(stream.read(size)))


def unsigned(bits):
    def encode(number):
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode(number >> 7)

    def read(stream):
        number = 0
        for shift in range(0, bits, 7):
            (byte,) = array(1).read(stream)
            number |= (byte & 127) << shift
            if byte < 128 and number < 1 << bits:
                return number
            require(byte >= 128, f"a number has {bits} bits")
        raise Refused("a varint ends")

    return Type(encode, read)


def mapped(kind, down, up):
    return Type(lambda value: kind.encode(down(value)), lambda stream: up(kind.read(stream)))


def sequence(*kinds):
    return Type(
        lambda values: b"".join(kind.encode(it) for kind, it in zip(kinds, values, strict=True)),
        lambda stream: tuple(kind.read(stream) for kind in kinds),
    )


def record(**fields):
    """As a dictionary."""
    return mapped(
        sequence(*fields.values()),
        lambda value: [value[name] for name in fields],
        lambda values: dict(zip(fields, values)),
    )


def listof(kind):
    return Type(
        lambda values: U64.encode(len(values)) + b"".join(map(kind.encode, values)),
        lambda stream: [kind.read(stream) for _ in range(U64.read(stream))],
    )


def choice(**variants):
    """As a variant's name and its content."""
    names = list(variants)

    def read(stream):
        number = U32.read(stream)
        require(number < len(names), "a variant exists")
        return names[number], variants[names[number]].read(stream)

    return Type(lambda it: U32.encode(names.index(it[0])) + variants[it[0]].encode(it[1]), read)


def optional(kind):
    return Type(
        lambda value: b"\0" if value is None else b"\1" + kind.encode(value),
        lambda stream: kind.read(stream) if BOOL.read(stream) else None,
    )


def _truth(byte):
    require(byte in (b"\0", b"\1"), "a bool is 0 or 1")
    return byte == b"\1"


def _text(data):
    try:
        return data.decode()
    except UnicodeDecodeError:
        raise Refused("a string is UTF-8") from None


UNIT = mapped(sequence(), lambda _: (), lambda _: None)
BOOL = mapped(array(1), lambda value: bytes([value]), _truth)
U16, U32, U64 = map(unsigned, (16, 32, 64))
I32 = mapped(U32, lambda n: n << 1 ^ n >> 31, lambda n: n >> 1 ^ -(n & 1))
BYTES = mapped(listof(array(1)), lambda data: [bytes([byte]) for byte in data], b"".join)
STRING = mapped(BYTES, str.encode, _text)
