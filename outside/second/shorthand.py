"""A text's shorthand, as docs/protocol.md describes it."""

from encoding import require

ROWS = [
    b" e",
    b"ainost",
    b"dhlr",
    b"cfgmpuwy",
    b",.bv",
    b"'01k",
    b"\n-23456789?AISTx",
    b'!"()/:BCDEFGHJKLMNOPQRUVWXYZjqz\xc3',
]


def _codes() -> dict[int, str]:
    codes, count = {byte: f"111111{byte:08b}" for byte in range(256)}, 0
    for bits, row in enumerate(ROWS, start=3):
        codes |= {byte: f"{count + at:0{bits}b}" for at, byte in enumerate(row)}
        count = 2 * (count + len(row))
    return codes


CODES = _codes()
BYTES = {code: byte for byte, code in CODES.items()}


def is_marked(data: bytes) -> bool:
    return b"\x80" <= data[:1] < b"\xc0"


def write(text: bytes) -> bytes:
    bits = "10" + "".join(CODES[byte] for byte in text)
    bits += "1" * (-len(bits) % 8)
    return int(bits, 2).to_bytes(len(bits) // 8, "big")


def read(data: bytes) -> bytes:
    text, code = bytearray(), ""
    for bit in "".join(f"{byte:08b}" for byte in data)[2:]:
        code += bit
        if code in BYTES:
            text.append(BYTES[code])
            code = ""
    require(write(bytes(text)) == data, "shorthand has one spelling")
    return bytes(text)
