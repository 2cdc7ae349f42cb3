"""Leaves, headers, the door, messages and some updates, as sections 4 to 6 of docs/spec give them.

It shares no code with the node, nor any library: signatures are libsodium's, and HPKE and the
cipher are on OpenSSL. What a node must refuse raises `Refused`.
"""

import io

import nacl.exceptions
import nacl.signing
import pyhpke
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

import blake3
import shorthand
from encoding import BOOL, BYTES, I32, STRING, U16, U32, U64, UNIT, Refused
from encoding import array, choice, decode, listof, mapped, optional, record, require, sequence

PERSON, GROUP, UPDATE_ID, MESSAGE_ID, HASH = map(array, (32, 20, 20, 16, 32))
NUMBER = record(run=array(5), count=U32)
OPTIONS = choice(
    Neither=record(), Answers=record(answers=U64), MailKey=record(mail_key=array(32)),
    Both=record(answers=U64, mail_key=array(32)),
)


def _with_options(leaf: dict) -> dict:
    number = (leaf["answers"] is not None) + 2 * ("mail_key" in leaf)
    return leaf | {"options": (["Neither", "Answers", "MailKey", "Both"][number], leaf)}


LEAF = mapped(
    record(group=GROUP, person=PERSON, serial=U64, revision=U64, options=OPTIONS, key=array(32)),
    _with_options,
    lambda leaf: {"answers": None} | leaf.pop("options")[1] | leaf,
)
HEADER = record(
    group=GROUP, height=U64, parent=optional(HASH), author=PERSON, ledger=listof(UPDATE_ID),
    roster=array(20), serials=array(20), keep_s=optional(U32), commitment=array(32),
)
EPOCH_ID = record(height=U64, hash=HASH)
SEALED_KEY = record(enc=array(32), ciphertext=BYTES)
END = record(number=NUMBER, keep_s=optional(U32))
AFTER = choice(Nothing=UNIT, Previous=UNIT, Messages=listof(NUMBER), Expiring=listof(END), Dated=sequence(listof(END), U64, U64))
ENVELOPE = record(
    epoch=record(height=U64, hash=array(20)), sender=U16, number=NUMBER, after=AFTER,
    exceptions=listof(sequence(U16, AFTER)), run_ends=listof(NUMBER), urgent=BOOL, is_leftover=BOOL,
    generation=U32,
)
SEALED = record(envelope=ENVELOPE, ciphertext=BYTES, signature=BYTES, is_in_time=BOOL)
CONTENT = record(
    text=STRING, reply_to=optional(MESSAGE_ID), position=optional(record(lat_e7=I32, lon_e7=I32)),
    urgent=BOOL, mentions=listof(PERSON), acknowledge=optional(choice(Everyone=UNIT, Mentioned=UNIT)),
)
BODY = record(content=CONTENT, clock=U64, sent_at_unix_s=U64, set_back_s=U64, retry_tag=optional(array(12)))
EXTENSIONS = listof(sequence(U16, BYTES))
HANDOVER_KIND, MOST_STEWARDS = 6, 12
HANDOVER = record(
    to=listof(PERSON), since_unix_s=U64, messages=U32, keep_s=optional(U32), keys=listof(sequence(array(32), BYTES))
)
ADDRESS = choice(V4=sequence(array(4), U16), V6=sequence(array(16), U16))
# What belongs to organisations is not implemented, and must be absent.
ABSENT = optional(choice())
PROFILE = record(
    person=PERSON, name=STRING, addresses=listof(ADDRESS), relays=listof(sequence(PERSON, ADDRESS)),
    version=U64, card=array(8), certificate=ABSENT,
)
INVITES = listof(record(profile=sequence(PROFILE, BYTES), generation=U32))
TERMS = choice(
    **{
        cause + repeat + dated + loss: U64 if dated else UNIT
        for loss in ("", "ForLoss")
        for dated in ("", "Dated")
        for cause in ("Unstated", "Sweeping", "Distrust", "Ordinary")
        for repeat in ("", "Repeat")
    }
)
REMOVE = record(
    person=PERSON, generation=U32, seen=listof(NUMBER), requests=listof(UPDATE_ID), loss=ABSENT, terms=TERMS
)
EXTENT = record(person=PERSON, generation=U32, run=array(5), counts=listof(sequence(U32, U32)), by_unix_s=U64)
OTHER = choice()
SEAT = sequence(PERSON, U32)
SETTING = choice(
    Keep=optional(U32), Admins=listof(SEAT), Claim=optional(PERSON), Brief=listof(array(16)),
    Succession=listof(sequence(SEAT, SEAT)),
)
ACTION = choice(
    Found=OTHER, Join=INVITES, Remove=REMOVE, Rename=STRING, Introduce=OTHER, Merge=UNIT, Recall=OTHER,
    Replace=OTHER, Reinstate=OTHER, Set=SETTING, Summary=HASH, Tap=INVITES, Hold=listof(sequence(PERSON, U32)), Vouch=UNIT, Allege=OTHER,
    Accuse=OTHER, Acquit=PERSON, Cut=listof(EXTENT), Question=OTHER, LetStay=OTHER,
)
UPDATE = record(author=PERSON, under=optional(UPDATE_ID), after=listof(UPDATE_ID), action=ACTION, is_in_doubt=BOOL)

HPKE = pyhpke.CipherSuite.new(pyhpke.KEMId(0x0020), pyhpke.KDFId(0x0001), pyhpke.AEADId(0x0003))


def hashed(size, purpose, encoded):
    return blake3.digest(STRING.encode("tidewater") + STRING.encode(purpose) + encoded)[:size]


def person_of(seed):
    return bytes(nacl.signing.SigningKey(seed).verify_key)


def sign(seed, purpose, encoded):
    return nacl.signing.SigningKey(seed).sign(hashed(32, purpose, encoded)).signature


def verify(person, purpose, encoded, signature):
    try:
        nacl.signing.VerifyKey(person).verify(hashed(32, purpose, encoded), signature)
    except (nacl.exceptions.BadSignatureError, ValueError):
        raise Refused(f"a {purpose} is signed") from None


def make_signed(kind, purpose, seed, value):
    return sequence(kind, BYTES).encode((value, sign(seed, purpose, kind.encode(value))))


def read_signed(kind, purpose, signer, data):
    value, signature = decode(sequence(kind, BYTES), data)
    verify(value[signer], purpose, kind.encode(value), signature)
    return value


def update_id(update):
    return hashed(20, "update id", UPDATE.encode(update))


def former(person, ended, named, unanswered):
    first = ended | [None, "Ordinary", "Distrust"].index(unanswered) << 30
    return person + first.to_bytes(4, "little") + named.to_bytes(4, "little")


def is_later(this, that):
    return this < that if abs(this - that) >= 2**63 else this > that


def leaf_key(secret):
    return HPKE.kem.derive_key_pair(secret).public_key.to_public_bytes()


def leaf_hash(leaf):
    return hashed(32, "leaf id", LEAF.encode(leaf))


def fingerprint(key):
    return blake3.derive_key("tidewater key fingerprint", key)[:16]


def _listing(serials):
    roster = sorted(serials)
    return {
        "roster": hashed(20, "roster", listof(PERSON).encode(roster)),
        "serials": hashed(20, "serials", listof(U64).encode([serials[it] for it in roster])),
    }


def _commitment(header, key):
    blank = HEADER.encode(header | {"commitment": bytes(32)})
    return blake3.derive_key("tidewater key commitment", key + blank)


def make_header(seed, key, serials, **fields):
    """`serials` has each member's, and `fields` are the group, height, parent and ledger."""
    header = fields | _listing(serials) | {"author": person_of(seed)}
    return make_signed(HEADER, "header", seed, header | {"commitment": _commitment(header, key)})


class Epoch:
    """A header that has been checked, with its roster and serials."""

    def __init__(self, group, signed_header, serials):
        self.header = header = read_signed(HEADER, "header", "author", signed_header)
        require(header["group"] == group, "the group is this one")
        require(header["height"] < 2**53, "the height is below 2^53")
        require((header["height"] == 0) == (header["parent"] is None), "only a root has no parent")
        require(len(header["ledger"]) <= 1024 and len(serials) <= 500, "it is within bounds")
        require(header["author"] in serials, "the author is listed")
        require(_listing(serials).items() <= header.items(), "the header names the listing")
        self.serials, self.roster = serials, sorted(serials)
        self.hash = hashed(32, "epoch", HEADER.encode(header))
        self.tag = {"height": header["height"], "hash": self.hash[:20]}

    def seal_key(self, key, leaf, ephemeral_secret):
        listed = self.serials.get(leaf["person"])
        require(leaf["group"] == self.header["group"] and listed is not None, "its owner is listed")
        require(not is_later(listed, leaf["serial"]) or leaf["answers"] == listed, "it is not old")
        try:
            enc, sender = HPKE.create_sender_context(
                HPKE.kem.deserialize_public_key(leaf["key"]),
                self._info(leaf),
                eks=HPKE.kem.derive_key_pair(ephemeral_secret),
            )
        except ValueError:
            raise Refused("the leaf's key is not of low order") from None
        return SEALED_KEY.encode({"enc": enc, "ciphertext": sender.seal(key)})

    def open_key(self, data, leaf, secret):
        sealed, private = decode(SEALED_KEY, data), HPKE.kem.derive_key_pair(secret).private_key
        try:
            receiver = HPKE.create_recipient_context(sealed["enc"], private, self._info(leaf))
            key = receiver.open(sealed["ciphertext"])
        except (pyhpke.OpenError, ValueError):
            raise Refused("it was sealed for this epoch and leaf") from None
        require(_commitment(self.header, key) == self.header["commitment"], "it is the header's key")
        return key

    def seal_message(self, seed, key, body, is_in_time, **envelope):
        envelope |= {"epoch": self.tag, "sender": self.roster.index(person_of(seed))}
        ciphertext = _cipher(key, envelope).encrypt(bytes(12), plaintext_of(body), None)
        signature = sign(seed, "message", self._signed_part(envelope, ciphertext))
        sealed = {"envelope": envelope, "ciphertext": ciphertext, "signature": signature}
        return SEALED.encode(sealed | {"is_in_time": is_in_time})

    def open_message(self, key, data):
        """Its sender, its ID and its body."""
        sealed = decode(SEALED, data)
        envelope, ciphertext = sealed["envelope"], sealed["ciphertext"]
        require(envelope["sender"] < len(self.roster), "the sender is listed")
        sender = self.roster[envelope["sender"]]
        verify(sender, "message", self._signed_part(envelope, ciphertext), sealed["signature"])
        try:
            plaintext = _cipher(key, envelope).decrypt(bytes(12), ciphertext, None)
        except InvalidTag:
            raise Refused("it opens") from None
        body = body_in(plaintext)
        if body["retry_tag"] is not None:
            named = self.header["group"] + sender + body["retry_tag"] + CONTENT.encode(body["content"])
            parts = [_without_stewards(*it) for it in body.get("extensions", [])]
            return sender, _extended(hashed(16, "retried message id", named), parts), body
        named = self.header["group"] + sender + NUMBER.encode(envelope["number"]) + BODY.encode(body)
        return sender, _extended(hashed(16, "message id", named), body.get("extensions")), body

    def _info(self, leaf):
        return hashed(32, "door", self.header["group"] + self.hash + leaf_hash(leaf))

    def _signed_part(self, envelope, ciphertext):
        name = {"height": self.header["height"], "hash": self.hash}
        digest = hashed(32, "ciphertext", BYTES.encode(ciphertext))
        return sequence(EPOCH_ID, ENVELOPE, array(32)).encode((name, envelope, digest))


def plaintext_of(body):
    plaintext = BODY.encode(body) + (EXTENSIONS.encode(body["extensions"]) if "extensions" in body else b"")
    stream = io.BytesIO(plaintext)
    return BYTES.encode(shorthand.write(BYTES.read(stream))) + stream.read() if "shorthand" in body else plaintext


def body_in(plaintext):
    """It has `extensions` only if there are some, and `shorthand` only if it is in that."""
    stream = io.BytesIO(plaintext)
    if shorthand.is_marked(text := BYTES.read(stream)):
        require(not shorthand.is_marked(text := shorthand.read(text)), "shorthand stands for UTF-8")
        return body_in(BYTES.encode(text) + stream.read()) | {"shorthand": True}
    stream.seek(0)
    body = BODY.read(stream)
    if rest := stream.read():
        body["extensions"] = decode(EXTENSIONS, rest)
        require(body["extensions"] and len(rest) <= 12_288, "extensions are some, and at most 12 KiB")
    return body


def _extended(plain_id, parts):
    if not parts:
        return plain_id
    return hashed(16, "extended id", plain_id + EXTENSIONS.encode(parts))


def _without_stewards(kind: int, data: bytes) -> tuple[int, bytes]:
    """A part as every retry has it: a handover keeps the keys of its `to` and of its sender."""
    if kind != HANDOVER_KIND:
        return kind, data
    try:
        handover = decode(HANDOVER, data)
    except Refused:
        return kind, data
    keys, kept = handover["keys"], len(handover["to"]) + 1
    if kept < len(keys) <= kept + MOST_STEWARDS and all(len(ciphertext) == 48 for _, ciphertext in keys):
        return kind, HANDOVER.encode(handover | {"keys": keys[:kept]})
    return kind, data


def _cipher(key, envelope):
    name = sequence(U16, NUMBER).encode((envelope["sender"], envelope["number"]))
    return ChaCha20Poly1305(blake3.keyed(key, name))
