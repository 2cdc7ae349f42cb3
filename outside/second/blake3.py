"""BLAKE3, from its specification, for outputs of up to 32 bytes.

Python's usual package wraps the very crate that the node uses, and so would check nothing. This is
slow, and only for tests.
"""

import struct

IV = struct.unpack(">8I", bytes.fromhex(
    "6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19"))
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS_THEN_DIAGONALS = (
    (0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15),
    (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14),
)
START, END, PARENT, ROOT, KEYED, CONTEXT, MATERIAL = (1 << bit for bit in range(7))
CHUNK, BLOCK, WORD = 1024, 64, 0xFFFFFFFF


def digest(data):
    return _subtree(data, 0, struct.pack("<8I", *IV), 0, ROOT)


def keyed(key, data):
    return _subtree(data, 0, key, KEYED, ROOT)


def derive_key(context, material):
    key = _subtree(context.encode(), 0, struct.pack("<8I", *IV), CONTEXT, ROOT)
    return _subtree(material, 0, key, MATERIAL, ROOT)


def _subtree(data, first_chunk, key, mode, root):
    if len(data) > CHUNK:
        chunks = 1 << ((len(data) - 1) // CHUNK).bit_length() - 1
        left = _subtree(data[: chunks * CHUNK], first_chunk, key, mode, 0)
        right = _subtree(data[chunks * CHUNK :], first_chunk + chunks, key, mode, 0)
        return _compress(key, left + right, 0, mode | PARENT | root)
    starts, chain = range(0, max(len(data), 1), BLOCK), key
    for at in starts:
        flags = mode | (START if at == 0 else 0) | (END | root if at == starts[-1] else 0)
        chain = _compress(chain, data[at : at + BLOCK], first_chunk, flags)
    return chain


def _compress(chain, block, counter, flags):
    v = [*struct.unpack("<8I", chain), *IV[:4], counter & WORD, counter >> 32, len(block), flags]
    words = struct.unpack("<16I", block.ljust(BLOCK, b"\0"))
    for _ in range(7):
        taken = iter(words)
        for a, b, c, d in COLUMNS_THEN_DIAGONALS:
            for first, second in ((16, 12), (8, 7)):
                v[a] = v[a] + v[b] + next(taken) & WORD
                v[d] = _rotate(v[d] ^ v[a], first)
                v[c] = v[c] + v[d] & WORD
                v[b] = _rotate(v[b] ^ v[c], second)
        words = [words[at] for at in PERMUTATION]
    return struct.pack("<8I", *(low ^ high for low, high in zip(v, v[8:])))


def _rotate(word, bits):
    return (word >> bits | word << 32 - bits) & WORD
