"""Bundles and files of mail, as docs/spec/mail.md gives them. It opens no enclosure."""

import io
from collections.abc import Iterator
from typing import Any

import blake3
import nacl.signing
import pyhpke
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from encoding import BYTES, U32, U64, Refused, array, choice, decode, listof, optional, record, require, sequence
from protocol import GROUP, HPKE, PERSON, SEALED_KEY, UPDATE_ID, hashed, sign, verify

ADDRESSEE = choice(Group=GROUP, Newcomer=PERSON)
COVER = record(label=array(16), salt=array(16), prints=listof(array(4)))
BUNDLE = record(cover=COVER, slots=listof(SEALED_KEY), sealed=BYTES)
LETTERHEAD = record(group=GROUP, writer=PERSON, seat=optional(UPDATE_ID), card=array(8), mark=array(13), serial=U64)
SIGNED_HEAD = sequence(LETTERHEAD, BYTES)
HEADER, END = b"Tidewater mail 2\n", b"\xff" * 20

Addressee = tuple[str, bytes]
Record = dict[str, Any]


def identity_key(person: bytes) -> bytes:
    return bytes(nacl.signing.VerifyKey(person).to_curve25519_public_key())


def identity_private(seed: bytes) -> pyhpke.KEMKeyInterface:
    return HPKE.kem.deserialize_private_key(bytes(nacl.signing.SigningKey(seed).to_curve25519_private_key()))


def seal(seed: bytes, letter: tuple[Record, bytes], addressee: Addressee, keys: list[bytes], random: bytes) -> bytes:
    """`random` has 32 bytes, and stands for every draw."""
    (head, enclosures), salt = letter, random[:16]
    prints = [_print(addressee, salt, key) for key in keys]
    cover = {"label": hashed(16, "mail", ADDRESSEE.encode(addressee)), "salt": salt, "prints": prints}
    slots = []
    for key in keys:
        public, ephemeral = HPKE.kem.deserialize_public_key(key), HPKE.kem.derive_key_pair(random)
        enc, sender = HPKE.create_sender_context(public, _info(cover), eks=ephemeral)
        slots.append({"enc": enc, "ciphertext": sender.seal(random)})
    plaintext = SIGNED_HEAD.encode((head, sign(seed, "letter", _signed_part(cover, head, enclosures)))) + enclosures
    sealed = ChaCha20Poly1305(random).encrypt(bytes(12), plaintext, None)
    return BUNDLE.encode({"cover": cover, "slots": slots, "sealed": sealed})


def open_bundle(data: bytes, addressee: Addressee, key: bytes, private: pyhpke.KEMKeyInterface) -> tuple[Record, bytes]:
    """Its letterhead and its enclosures."""
    require(len(data) <= 4 << 20, "a bundle has at most 4 MiB")
    bundle = decode(BUNDLE, data)
    cover, own = bundle["cover"], _print(addressee, bundle["cover"]["salt"], key)
    require(len(cover["prints"]) == len(bundle["slots"]) <= 501, "each of at most 501 slots has a print")
    require(own in cover["prints"], "it is for this key")
    slot = bundle["slots"][cover["prints"].index(own)]
    try:
        fresh = HPKE.create_recipient_context(slot["enc"], private, _info(cover)).open(slot["ciphertext"])
        stream = io.BytesIO(ChaCha20Poly1305(fresh).decrypt(bytes(12), bundle["sealed"], None))
    except (pyhpke.OpenError, InvalidTag, ValueError):
        raise Refused("it opens") from None
    (head, signature), enclosures = SIGNED_HEAD.read(stream), stream.read()
    verify(head["writer"], "letter", _signed_part(cover, head, enclosures), signature)
    return head, enclosures


def stick_check(bundle: bytes, age_s: int) -> bytes:
    return hashed(16, "stick", hashed(32, "bundle id", blake3.digest(bundle)) + U32.encode(age_s))


def bundles_in(file: bytes) -> Iterator[bytes]:
    require(file.startswith(HEADER) and file.endswith(HEADER + END), "it is a whole file of mail")
    for part in file.split(HEADER)[1:]:
        if part == END:
            continue
        age_s, bundle = int.from_bytes(part[:4], "little"), part[20:]
        require(stick_check(bundle, age_s) == part[4:20], "a bundle passes its check")
        yield bundle


def _print(addressee: Addressee, salt: bytes, key: bytes) -> bytes:
    return hashed(4, "slot", ADDRESSEE.encode(addressee) + salt + key)


def _info(cover: Record) -> bytes:
    return hashed(32, "bundle", cover["label"] + cover["salt"])


def _signed_part(cover: Record, head: Record, enclosures: bytes) -> bytes:
    return hashed(32, "cover", COVER.encode(cover)) + LETTERHEAD.encode(head) + blake3.digest(enclosures)
