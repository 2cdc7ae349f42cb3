"""Holds the second implementation to the vectors in docs/spec/vectors.txt, as the node is held."""

import re
import unittest
from pathlib import Path

import mail
import protocol
from encoding import Refused
from protocol import LEAF, Epoch

DOCUMENT = (Path(__file__).parents[2] / "docs/spec/vectors.txt").read_text(encoding="utf-8")
BLOCK = DOCUMENT.split("\n\n")[1]
VECTORS = {
    name: bytes.fromhex(digits) for name, digits in re.findall(r"^(\w+)(.*(?:\n .*)*)", BLOCK, re.M)
}

SEEDS = [bytes([byte]) * 32 for byte in (1, 2, 3)]
ALICE, BOB, CAROL = map(protocol.person_of, SEEDS)
GROUP, KEY, SECRET, EPHEMERAL = b"\x47" * 20, b"\x0c" * 32, b"\x0b" * 32, b"\x0e" * 32
SERIALS = {ALICE: 0, BOB: 300, CAROL: 2**40}
BOBS_LEAF = dict(
    group=GROUP, person=BOB, serial=300, revision=2, answers=70_000, key=protocol.leaf_key(SECRET)
)
MAIL_SECRET = b"\x0f" * 32
MAIL_LEAF = BOBS_LEAF | dict(answers=None, mail_key=protocol.leaf_key(MAIL_SECRET))


def header(serials=SERIALS, **changes):
    fields = dict(group=GROUP, height=200, parent=b"\x33" * 32, ledger=[b"\x11" * 20, b"\x22" * 20])
    return protocol.make_header(SEEDS[0], KEY, serials, **fields | dict(keep_s=86_400) | changes)


def in_shorthand(epoch):
    body = next(messages(epoch))[0]
    return body | dict(content=body["content"] | dict(text=bytes(range(32, 127)).decode() + "\né"), shorthand=True)


def messages(epoch):
    """The three of them, each with its body."""
    run, earlier = b"\x05" * 5, dict(run=b"\x06" * 5, count=9)
    content = dict(
        text="Bridge is out", reply_to=None, position=None, urgent=False, mentions=[], acknowledge=None
    )
    body = dict(content=content, clock=7, sent_at_unix_s=1_800_000_000, set_back_s=0, retry_tag=None)
    yield body, epoch.seal_message(
        SEEDS[1], KEY, body, is_in_time=False, number=dict(run=run, count=2),
        after=("Previous", None), exceptions=[], run_ends=[], urgent=False, is_leftover=False, generation=0,
    )
    extended = body | dict(extensions=[(40_000, b"depth 2 m"), (900, b"")])
    content = dict(
        text="¿Dónde estás?", reply_to=VECTORS["message_id"], urgent=True, mentions=[ALICE],
        position=dict(lat_e7=-334_489_000, lon_e7=1_512_093_000), acknowledge=("Mentioned", None),
    )
    body = body | dict(content=content, set_back_s=60, retry_tag=b"\x07" * 12)
    yield body, epoch.seal_message(
        SEEDS[1], KEY, body, is_in_time=True, number=dict(run=run, count=1000),
        after=("Messages", [earlier]), exceptions=[(epoch.roster.index(CAROL), ("Nothing", None))],
        run_ends=[earlier], urgent=True, is_leftover=True, generation=3,
    )
    yield extended, epoch.seal_message(
        SEEDS[1], KEY, extended, is_in_time=False, number=dict(run=run, count=3),
        after=("Previous", None), exceptions=[], run_ends=[], urgent=False, is_leftover=False, generation=0,
    )


def handover_id(epoch, keys, retry_tag):
    wrapped = [(bytes([it]) * 32, bytes([it]) * 48) for it in range(keys)]
    part = protocol.HANDOVER.encode(dict(to=[CAROL], since_unix_s=1_800_000_000, messages=5, keep_s=None, keys=wrapped))
    body = next(messages(epoch))[0] | dict(retry_tag=retry_tag, extensions=[(6, part)])
    sealed = epoch.seal_message(
        SEEDS[1], KEY, body, is_in_time=False, number=dict(run=b"\x05" * 5, count=2),
        after=("Previous", None), exceptions=[], run_ends=[], urgent=False, is_leftover=False, generation=0,
    )
    return epoch.open_message(KEY, sealed)[1]


def update(*action):
    return dict(author=ALICE, under=b"\x11" * 20, after=[b"\x22" * 20], action=action, is_in_doubt=False)


def removal(terms, until=None):
    seen = [dict(run=b"\x05" * 5, count=2)]
    return update("Remove", dict(person=BOB, generation=1, seen=seen, requests=[], loss=None, terms=(terms, until)))


def ledger_vectors():
    profile = dict(
        person=BOB, name="Bob", addresses=[("V4", (bytes([192, 0, 2, 1]), 7400))], relays=[], version=1,
        card=b"\x0d" * 8, certificate=None,
    )
    signature = protocol.sign(SEEDS[1], "profile", protocol.PROFILE.encode(profile))
    tap = update("Tap", [dict(profile=(profile, signature), generation=2)])
    terms = [cause + repeat for cause in ("Unstated", "Sweeping", "Distrust", "Ordinary") for repeat in ("", "Repeat")]
    later = ["DistrustDated", "DistrustForLoss", "OrdinaryRepeatDatedForLoss"]
    settings = [("Brief", [b"\x44" * 16]), ("Succession", [((BOB, 1), (BOB, 2))])]
    extent = dict(person=BOB, generation=1, run=b"\x05" * 5, counts=[(0, 1), (3, 300)], by_unix_s=1_800_000_000)
    formers = zip([ALICE, BOB, CAROL], [None, "Ordinary", "Distrust"])
    return {
        "removal": protocol.make_signed(protocol.UPDATE, "update", SEEDS[0], removal("Distrust")),
        "removal_ids": b"".join(protocol.update_id(removal(it)) for it in terms),
        "later_terms_ids": b"".join(protocol.update_id(removal(it, 1_800_000_000)) for it in later),
        "tap": protocol.make_signed(protocol.UPDATE, "update", SEEDS[0], tap),
        "hold_id": protocol.update_id(update("Hold", [(BOB, 2)])),
        "setting_ids": b"".join(protocol.update_id(update("Set", it)) for it in settings),
        "cut_id": protocol.update_id(update("Cut", [extent])),
        "formers": b"".join(sorted(protocol.former(person, 2, 3, cause) for person, cause in formers)),
    }


LETTERHEAD = dict(group=GROUP, writer=ALICE, seat=b"\x11" * 20, card=b"\x0d" * 8, mark=bytes(13), serial=1_800_000_000)


def letter(epoch):
    return LETTERHEAD, b"\x05" + protocol.U64.encode(epoch.tag["height"]) + epoch.tag["hash"]


def stick(epoch):
    keys = [MAIL_LEAF["mail_key"], mail.identity_key(CAROL)]
    bundle = mail.seal(SEEDS[0], letter(epoch), ("Group", GROUP), keys, EPHEMERAL)
    lead = (300).to_bytes(4, "little") + mail.stick_check(bundle, 300)
    return mail.HEADER + lead + bundle + mail.HEADER + mail.END


def damaged(data):
    """With one bit changed, in each byte in turn."""
    return (data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in range(len(data)))


class Vectors(unittest.TestCase):
    def setUp(self):
        self.epoch = Epoch(GROUP, VECTORS["header"], SERIALS)

    def test_it_makes_the_same_bytes_as_the_node(self):
        epoch = Epoch(GROUP, header(), SERIALS)
        (_, message), (_, full_message), (_, extended) = messages(epoch)
        crowd = {number.to_bytes(2, "big") * 16: number for number in range(499)} | {ALICE: 0}
        made = {
            "leaf": protocol.make_signed(LEAF, "leaf", SEEDS[1], BOBS_LEAF),
            "leaf_hash": protocol.leaf_hash(BOBS_LEAF),
            "shorthand": protocol.plaintext_of(in_shorthand(self.epoch)),
            "mail_leaf": protocol.make_signed(LEAF, "leaf", SEEDS[1], MAIL_LEAF),
            "stick": stick(epoch),
            "header": header(),
            "epoch_hash": epoch.hash,
            "root_hash": Epoch(GROUP, header(crowd, height=0, parent=None, keep_s=None), crowd).hash,
            "fingerprint": protocol.fingerprint(KEY),
            "sealed_key": epoch.seal_key(KEY, BOBS_LEAF, EPHEMERAL),
            "message": message,
            "message_id": epoch.open_message(KEY, message)[1],
            "full_message": full_message,
            "full_message_id": epoch.open_message(KEY, full_message)[1],
            "extended_message": extended,
            "extended_message_id": epoch.open_message(KEY, extended)[1],
            "handover_ids": b"".join(
                handover_id(epoch, keys, tag) for tag in (b"\x07" * 12, None) for keys in (2, 14, 15)
            ),
        } | ledger_vectors()
        self.assertEqual(made.keys(), VECTORS.keys())
        for name, data in made.items():
            with self.subTest(name):
                self.assertEqual(data.hex(), VECTORS[name].hex())

    def test_it_reads_the_nodes_messages_with_nothing_but_a_leafs_secret(self):
        leaf = protocol.read_signed(LEAF, "leaf", "person", VECTORS["leaf"])
        key = self.epoch.open_key(VECTORS["sealed_key"], leaf, SECRET)
        for name, (body, _) in zip(["message", "full_message", "extended_message"], messages(self.epoch)):
            read = self.epoch.open_message(key, VECTORS[name])
            self.assertEqual(read, (BOB, VECTORS[f"{name}_id"], body))

    def test_it_opens_the_nodes_bundle_with_a_mail_key_or_an_identity_and_no_byte_of_the_file_can_change(self):
        (bundle,) = mail.bundles_in(VECTORS["stick"])
        bob = MAIL_LEAF["mail_key"], protocol.HPKE.kem.derive_key_pair(MAIL_SECRET).private_key
        carol, alice = ((mail.identity_key(protocol.person_of(it)), mail.identity_private(it)) for it in SEEDS[::-2])
        for reader in (bob, carol):
            self.assertEqual(mail.open_bundle(bundle, ("Group", GROUP), *reader), letter(self.epoch))
        self.assertRaises(Refused, mail.open_bundle, bundle, ("Group", GROUP), *alice)
        for data in list(damaged(bundle))[:120]:
            self.assertRaises(Refused, mail.open_bundle, data, ("Group", GROUP), *bob)
        for data in damaged(VECTORS["stick"]):
            self.assertRaises(Refused, list, mail.bundles_in(data))

    def test_it_reads_the_nodes_shorthand(self):
        self.assertEqual(protocol.body_in(VECTORS["shorthand"]), in_shorthand(self.epoch))

    def test_a_list_of_extensions_that_is_empty_cut_short_or_too_long_does_not_open(self):
        body = next(messages(self.epoch))[0]
        for tail in [b"\0", b"\1\7\2x", protocol.EXTENSIONS.encode([(1, bytes(12_285))])]:
            self.assertRaises(Refused, protocol.body_in, protocol.plaintext_of(body) + tail)

    def test_no_byte_can_be_changed_but_the_one_that_is_not_signed(self):
        for data in damaged(VECTORS["header"]):
            self.assertRaises(Refused, Epoch, GROUP, data, SERIALS)
        for data in damaged(VECTORS["sealed_key"]):
            self.assertRaises(Refused, self.epoch.open_key, data, BOBS_LEAF, SECRET)
        *signed, in_time = damaged(VECTORS["full_message"])
        for data in signed:
            self.assertRaises(Refused, self.epoch.open_message, KEY, data)
        self.epoch.open_message(KEY, in_time)

    def test_the_door_is_shut_to_a_stranger_an_old_leaf_and_a_key_of_low_order(self):
        for change in [{"person": bytes(32)}, {"serial": 299}, {"key": bytes(32)}]:
            self.assertRaises(Refused, self.epoch.seal_key, KEY, BOBS_LEAF | change, EPHEMERAL)
        self.epoch.seal_key(KEY, BOBS_LEAF | {"serial": 299, "answers": 300}, EPHEMERAL)

    def test_a_sealed_key_serves_for_one_epoch_one_leaf_and_the_committed_key(self):
        other, sealed = Epoch(GROUP, header(height=201), SERIALS), VECTORS["sealed_key"]
        self.assertRaises(Refused, other.open_key, sealed, BOBS_LEAF, SECRET)
        self.assertRaises(Refused, self.epoch.open_key, sealed, BOBS_LEAF | {"revision": 3}, SECRET)
        wrong = self.epoch.seal_key(bytes(32), BOBS_LEAF, EPHEMERAL)
        self.assertRaises(Refused, self.epoch.open_key, wrong, BOBS_LEAF, SECRET)
