"""Shows that every check can fail: each is given a sound record, then that record tampered with.

Run with `python3 -m unittest discover -s outside`.
"""

import copy
import tempfile
import unittest
from pathlib import Path

import judge
from mesh.node import search

GROUP = "river"
A, B, C, D = PEOPLE = ["ann", "bo", "cy", "di"]


class Story:
    """A small sound record: Ann adds three, writes twice, removes Di, and writes twice more.

    The entries that tests tamper with have names: `story["saved m1"]`.
    """

    def __init__(self):
        self.entries, self._named = [], {}
        for node, person in enumerate(PEOPLE):
            self.add("started", f"start {node}", node=node, life=0, person=person, token="t", mode=0o600)
        self.call("found", "found", {"id": GROUP})
        self.call("join", "join", {"updates": ["j1", "j2", "j3"]}, people=[B, C, D])
        for node in range(4):
            self.epoch(node, 1, added=PEOPLE)
        for number, person in enumerate([B, C, D], 1):
            self.event(0, "seat", {"person": person, "generation": 0, "state": "standing", "by": A})
            self.update(f"j{number}", {"join": person}, 1)
        self.add("load", "load")
        self.add("partition", "partition", sides=[])
        self.message("m1", 1, [1, 2, 3])
        self.message("m2", 1, [1, 2, 3])
        self.call("remove", "remove", {"update": "r"}, people=[D])
        for node in range(3):
            self.seat(node, D, "removed", A, f"removal at {node}")
        for node in range(3):
            self.epoch(node, 2, removed=[D])
        self.update("r", {"remove": D}, 2)
        self.message("s1", 2, [1, 2])
        self.message("m3", 2, [1, 2])
        self.call("resend", "resend", {"id": "m1"}, body=self["send m1"]["body"])
        self.ending()

    def __getitem__(self, name):
        return self._named[name]

    def add(self, kind, label=None, **fields):
        entry = {"t": len(self.entries), "kind": kind, **fields}
        self.entries.append(entry)
        self._named[label] = entry
        return entry

    def call(self, label, op, reply, **fields):
        self.add("call", label, node=0, life=0, op=op, group=GROUP, began=len(self.entries) - 0.1,
                 wall_ms=1000, status=200, reply=reply, **fields)

    def event(self, node, kind, body, label=None):
        event = {"cursor": len(self.entries), "group": GROUP, "what": {kind: copy.deepcopy(body)}}
        self.add("event", label, node=node, life=0, event=event, durable_by=1500, wall_ms=2000)

    def epoch(self, node, height, added=(), removed=()):
        body = {"id": epoch(height), "added": added, "removed": removed, "key_fingerprint": height,
                "leaf_serial": 0}
        self.event(node, "epoch", body, f"epoch {height} at {node}")

    def seat(self, node, person, state, by, label=None):
        self.event(node, "seat", {"person": person, "generation": 0, "state": state, "by": by}, label)

    def update(self, id_, kind, height):
        report = {"id": id_, "kind": kind, "state": "applied", "settled": True, "epoch": epoch(height)}
        self.event(0, "update", report, id_)

    def message(self, id_, height, readers):
        self.call(f"send {id_}", "send", {"id": id_}, body={"text": id_, "retry_key": id_})
        message = {"id": id_, "sender": A, "content": {"text": id_}, "clock": len(self.entries),
                   "epoch": epoch(height), "steady_unix_s": 1, "after_removal": False, "left_out": 0}
        self.event(0, "accepted", message, f"accepted {id_}")
        for reader in readers:
            self.event(reader, "shown", message, f"{id_} at {reader}")
        delivery = {"id": id_, "state": "saved", "holders": [B, C], "epoch": epoch(height)}
        self.event(0, "delivery", delivery, f"saved {id_}")

    def ending(self):
        self.add("quiet")
        for label in ("survey", "last survey"):
            views = [[view("member", 2, [A, B, C])] for _ in range(3)] + [[view("out", 1, PEOPLE)]]
            self.add("survey", label, began=len(self.entries) + 10, views=views)
        events = [entry["event"] for entry in self.entries if entry.get("node") == 1 and "event" in entry]
        self.add("log", "log", node=1, life=0, events=copy.deepcopy(events))
        self.add("absence", "absence", node=1, wanted=400, behind=400, back=True,
                 stats={"commits_processed": 1})
        self.add("stats", "stats", node=1, stats={"old_states_max": 8})
        self.add("lost_cursor", "cursor", node=1, status=409, reply={"error": "unknown_cursor"})
        self.add("probe", "probe", want=[401, "bad_token"], status=401, changed=False,
                 reply={"error": "bad_token", "message": "Give the token"})
        self.add("file", "file", node=1, name="api-token", found=["token"])
        self.add("file", "index", node=1, name="conversations.db", found=[])
        self.add("lost_index", "lost index", node=1, files=["conversations.db"])
        self.add("old_removal", "old removal", agreed=True, read=True, leaked=False)
        self.add("death", "death", before="saved", after="saved", first="sent")
        self.add("waiting_removal", "waiting removal", read=True, stayed=True)
        self.add("first_views", "restart", node=1, life=0, views=[view("member", 2, [A, B, C])])
        self.add("lone_start", "lone start", alone={"waiting": "listening"}, read=True, leaked=False)
        self.add("gap", "gap", urgent=False, seconds=16, apart=[["ahead", 1]],
                 healed=[["ahead", 1], ["shown", 0], ["shown", 1]])
        self.add("leftover", "leftover", joiner=[["shown", 1], ["late", 0]], holder=[["shown", 0], ["shown", 1]],
                 state={"waiting": "listening"}, names_only_the_holder=True)
        roll = {"reached": ["near"], "missing": ["far"], "left_out": ["joiner"], "acknowledged": [],
                "awaited": ["far", "near"]}
        self.add("roll_call", "roll call", apart=roll, events=["near"], healed={
            **roll, "reached": ["far", "near"], "missing": [], "acknowledged": ["near"], "awaited": ["far"]})
        self.add("requests", "requests", stranger=True, restarted=True, accepted=False, acquaintance=False,
                 written_in=False, declined=True, blocked=True)
        for name, seen in judge.organisation.STORIES.items():
            self.add("story", f"story {name}", name=name, seen=dict(seen))
        self.add("wire", "wire", largest=1200, found=[])
        self.add("exchange", "chain", node=1, trouble="chain", agreed=True, seconds=2, read=True)
        self.add("full_disk", "full disk", node=1, status=503, reply={"error": "disk_full"},
                 shortage="disk", agreed=True, holders=[C], caught_up=True)
        for node, other in ((0, B), (1, A)):
            self.add("answers", f"answers {node}", node=node, life=0, safety_numbers={other: "12"},
                     deliveries={} if node else {"m1": {"state": "saved"}},
                     updates=[] if node else [{"id": "r", "state": "applied"}],
                     conversations={GROUP: ["m1", "m2", "s1", "m3"]})

    def body(self, name):
        """What the named event says."""
        [body] = self[name]["event"]["what"].values()
        return body

    def drop(self, name):
        self.entries.remove(self[name])

    def repeat(self, name, **changes):
        self.entries.append({**copy.deepcopy(self[name]), **changes})

    def swap(self, one, other):
        self[one]["event"], self[other]["event"] = self[other]["event"], self[one]["event"]

    def see(self, node, *views, survey="last survey"):
        """Changes what a node reports in a survey."""
        self[survey]["views"][node] = list(views)

    def end_with(self, roster):
        for node in range(3):
            self.see(node, view("member", 2, roster))


def epoch(height):
    return {"height": height, "hash": f"hash {height}"}


def view(standing, height, roster):
    return {"id": GROUP, "name": "River", "standing": standing,
            "to_go": 0, "waiting": None, "flooding": [], "shortage": None, "two_faced": [],
            "members": [{"id": person} for person in roster],
            "epoch": {"id": epoch(height), "roster": roster, "key_fingerprint": height}}


def restore_and_write_to_the_removed(story):
    story.repeat("start 0", life=1, t=100)
    story.repeat("send m1", life=1, began=101, t=102, body={"text": "m4", "retry_key": "m4"},
                 reply={"id": "m4"})
    story.repeat("saved m1", life=1, t=103)
    story.entries[-1]["event"]["what"]["delivery"]["id"] = "m4"


def drop_the_removal(story, t, ended_by):
    """All drop Di's removal at this time, and learn of one after the restored node has written."""
    restore_and_write_to_the_removed(story)
    for at, state, by in ((t, "standing", A), (110, "removed", ended_by)):
        for node in range(1, 3):
            story.event(node, "seat", {"person": D, "generation": 0, "state": state, "by": by})
            story.entries[-1]["t"] = at


def let_the_removal_fall(story):
    """Only Bo holds it. Cy, who lacks it, removes Ann and Bo, and is told with Di. This is the documented case."""
    story.drop("removal at 2")
    for node in (2, 0, 1):
        story.seat(node, A, "removed", C, f"Ann is out at {node}")
        story.seat(node, B, "removed", C, f"Bo is out at {node}")
    for node in (0, 1):
        story.seat(node, D, "standing", A, f"dropped at {node}")
        story.event(node, "standing", "out")
        story.see(node, view("out", 2, [A, B, C]))
    story.event(0, "update", {**story.body("r"), "state": {"refused": "starter_lost_seat"}})
    for node in (2, 3):
        story.event(node, "removal_fell", {"person": D, "by": A}, f"told {node}")
        story.see(node, view("member", 3, [C, D]))
    return story


def fall_with(name, **changes):
    """The documented fall, but with this changed in every account of Ann's or Bo's seat."""
    def tamper(story):
        let_the_removal_fall(story)
        for node in range(3):
            story.body(f"{name} is out at {node}").update(changes)
    return tamper


def fall_before_the_holder_is_out(story):
    let_the_removal_fall(story).drop("Bo is out at 1")
    story.repeat("Bo is out at 1")


def fall_though_the_remover_held_it(story):
    let_the_removal_fall(story).entries.insert(story.entries.index(story["Ann is out at 2"]), story["removal at 2"])
    story.seat(2, C, "removed", D)


def fall_though_nobody_else_held_it(story):
    let_the_removal_fall(story).drop("removal at 1")
    story.drop("dropped at 1")


def fall_on_one_nodes_word(name, node, **changes):
    """The documented fall, but only Ann or Bo says that their own seat has ended."""
    def tamper(story):
        fall_with(name, **changes)(story)
        for other in {0, 1, 2} - {node}:
            story.drop(f"{name} is out at {other}")
    return tamper


def fall_untold_beside_a_rival_that_failed(story):
    let_the_removal_fall(story).drop("told 2")
    story.repeat("remove", node=1, status=503, reply={"error": "disk_full"})


def remove_again_after(fall):
    """Cy removes Di once the fall is over, which explains nothing that came before."""
    def tamper(story):
        fall(story)
        for node in (2, 3):
            story.seat(node, D, "removed", C)
    return tamper


def fall_untold(story):
    let_the_removal_fall(story).drop("told 2")
    story.drop("told 3")


def log_nothing(story, node):
    story.add("started", node=4, life=0, person="eve")
    for survey in ("survey", "last survey"):
        story[survey]["views"].append([])
    story.entries = [entry for entry in story.entries if (entry["kind"], entry.get("node")) != ("event", node)]
    story["log"].update(node=node, events=[])
    return story


def set_a_clock_back(story, got_ms, durable_ms):
    """The odd nodes are on another machine. Every request is dated 1000."""
    story.add("machine", machines=2)
    story["m1 at 1"].update(wall_ms=got_ms, durable_by=durable_ms)
    return story


def report_lost_in_another_group_only(story):
    story.event(0, "standing", "member")
    story.call("lost", "lost", {"updates": [{"group": "lake", "update": "l"}]}, people=[C])
    story.update("l", {"remove": C}, 2)


def list_only(story, roster):
    """Gives epoch 2 another roster, by everyone's account."""
    for node in range(3):
        story.body(f"epoch 2 at {node}").update(removed=[it for it in PEOPLE if it not in roster])
        for survey in ("survey", "last survey"):
            story.see(node, view("member", 2, roster), survey=survey)


def refresh(story, serial):
    report = {"id": "f", "kind": "refresh", "state": "pending", "settled": False, "epoch": epoch(2)}
    story.event(0, "update", report)
    story.epoch(0, 3)
    story.body("epoch 3 at 0").update(leaf_serial=serial)
    story.update("f", "refresh", 3)


def offer(story, name, kind, node, **changes):
    story.event(node, kind, {**story.body(name), **changes})


def revoke(story, known=(D,), person=D, heir="heir"):
    story.call("revoke", "revoke", {}, people=[person])
    if heir:
        story.add("started", node=4, life=0, person=heir)
        story.call("confirm", "confirm", {}, people=[heir], old=person)
    story.add("membership", node=1, life=0, organisation={"lost": [{"person": it} for it in known]})


def write_to_the_revoked(story):
    revoke(story)
    story.event(0, "lost", {"person": D})
    story.message("m4", 1, [1, 2])


def mistold(name):
    """One tampering for each fact of this story."""
    return {fact: lambda s, fact=fact: s[f"story {name}"]["seen"].update({fact: "otherwise"})
            for fact in judge.organisation.STORIES[name]}


def overlook_a_late_joiners_member(story):
    story["load"].update(t=0)
    list_only(story, [A, B])
    story["last survey"]["views"][1][0]["members"].append({"id": C})


# For each check, by its number in PROMISES.md, the lies that it must catch.
TAMPERINGS = {
    1: {
        "one holder": lambda s: s.body("saved m1").update(holders=[B]),
        "the sender counts itself": lambda s: s.body("saved m1").update(holders=[A, B]),
        "a holder outside the epoch": lambda s: s.body("saved m3").update(holders=[B, D]),
        "a holder beyond a partition": lambda s: s["partition"].update(sides=[[0, 1]]),
        "a holder that was down": lambda s: s["partition"].update(kind="down", node=2),
    },
    2: {
        "a member misses one": lambda s: s.drop("m2 at 1"),
        "a member since removed misses one": lambda s: s.drop("m2 at 3"),
        "a member misses one after a removal": lambda s: s.drop("s1 at 1"),
        "a wiped member gets nothing back": lambda s: s.repeat("start 1", life=1),
        "an epoch that nobody entered": lambda s: s.body("saved m1").update(epoch=epoch(9)),
    },
    3: {
        "two keys": lambda s: s.body("epoch 2 at 1").update(key_fingerprint=9),
        "two rosters": lambda s: s.body("epoch 2 at 1").update(removed=[C]),
        "a view with another roster": lambda s: s.see(1, view("member", 2, [A, B])),
    },
    4: {
        "a revoked key is still listed": lambda s: revoke(s, person=C),
        "a member is behind": lambda s: s.see(1, view("member", 1, PEOPLE)),
        "a member lacks the group": lambda s: s.see(1),
        "the removed never hears": lambda s: s.see(3, view("member", 1, PEOPLE)),
        "a schism that one side reports": lambda s: s.see(3, view("schism", 3, [D])),
        "two names": lambda s: s.see(1, {**view("member", 2, [A, B, C]), "name": "Lake"}),
    },
    5: {"agreement comes late": lambda s: s.see(1, view("member", 1, PEOPLE), survey="survey")},
    6: {
        "sealed under the old epoch": lambda s: s.body("saved m3").update(epoch=epoch(1)),
        "the next epoch lists the removed": lambda s: list_only(s, PEOPLE),
        "shown to the removed": lambda s: s.repeat("m3 at 1", node=3),
    },
    7: {
        "swapped": lambda s: s.swap("m1 at 1", "m2 at 1"),
        "twice": lambda s: s.repeat("m3 at 1"),
    },
    8: {
        "never saved": lambda s: s.body("saved m3").update(state="sent"),
        "never heard of again": lambda s: s.drop("saved m3"),
        "unsent by a member": lambda s: s.body("saved m3").update(state="unsent"),
    },
    9: {
        "dropped": lambda s: s.drop("r"),
        "pending for good": lambda s: s.body("r").update(state="pending"),
        "applied in an epoch that lacks it": lambda s: s.body("r").update(epoch=epoch(1)),
        "a join that no epoch lists": lambda s: s.body("j1").update(kind={"join": "eve"}),
        "a seat that was not lost": lambda s: s.body("j1").update(state={"refused": "starter_lost_seat"}),
        "done by nobody": lambda s: s.body("j1").update(state={"refused": "already_done"}),
        "a full group of four": lambda s: s.body("j1").update(state={"refused": "group_full"}),
    },
    10: {
        "the removed stays": lambda s: s.end_with(PEOPLE),
        "a member vanishes": lambda s: s.end_with([A, B]),
        "a member whom nobody added": lambda s: s["join"].update(people=[B, D]),
    },
    11: {
        "replay": lambda s: s["absence"].update(stats={"commits_processed": 400}),
        "never back": lambda s: s["absence"].update(back=False),
        "the group stalls": lambda s: s["absence"].update(behind=3),
    },
    12: {"nine old states": lambda s: s["stats"].update(stats={"old_states_max": 9})},
    13: {
        "shown to an outsider": lambda s: s.repeat("m3 at 1", node=3),
        "shown to one whom the next epoch does not list": lambda s: s.repeat("s1 at 1", node=3),
    },
    14: {
        "sealed under the old epoch": lambda s: s.body("saved m3").update(epoch=epoch(1)),
        "the next epoch lists the removed": lambda s: list_only(s, PEOPLE),
    },
    15: {
        "settled while cut off": lambda s: s["partition"].update(sides=[[0]]),
        "settled, then refused": lambda s: s.event(
            0, "update", {**s.body("r"), "state": {"refused": "starter_lost_seat"}}),
        "it falls, and a holder keeps its seat": fall_with("Bo", state="standing"),
        "it falls, and the holder only left": fall_with("Bo", by=B),
        "it falls, and its starter keeps its seat": fall_with("Ann", state="standing"),
        "it falls, and its starter only left": fall_with("Ann", by=A),
        "it falls before the holder is out": fall_before_the_holder_is_out,
        "it falls, though its starter's remover held it": fall_though_the_remover_held_it,
        "it falls, and nobody but its starter ever held it": fall_though_nobody_else_held_it,
        "it falls, and only its starter says that it is overturned": fall_on_one_nodes_word("Ann", 0, state="overturned"),
        "it falls, and only the holder says that it is out": fall_on_one_nodes_word("Bo", 1),
        "it falls untold, and a rival removed nobody": fall_untold_beside_a_rival_that_failed,
        "it falls untold, and is made again later": remove_again_after(fall_untold),
        "nobody else held it, and it is made again later": remove_again_after(fall_though_nobody_else_held_it),
        "it falls, and a member is not told": lambda s: let_the_removal_fall(s).drop("told 2"),
        "it falls, and its target is not told": lambda s: let_the_removal_fall(s).drop("told 3"),
    },
    16: {
        "a restored node writes to the removed": restore_and_write_to_the_removed,
        "the witnesses drop the removal for a while": lambda s: drop_the_removal(s, 101, ended_by=A),
    },
    17: {"a member is marked": lambda s: s.body("m1 at 1").update(after_removal=True)},
    18: {
        "saved is taken back": lambda s: s.event(0, "delivery", {**s.body("saved m3"), "state": "sent"}),
    },
    19: {
        "other text": lambda s: s.body("m1 at 1").update(content={"text": "forged"}),
        "another sender": lambda s: s.body("m1 at 1").update(sender=C),
        "another ID": lambda s: s.body("m1 at 1").update(id="m9"),
        "made a reply": lambda s: s.body("m2 at 1")["content"].update(reply_to="m1"),
        "made urgent": lambda s: s.body("m1 at 1")["content"].update(urgent=True),
    },
    20: {
        "two clocks": lambda s: s.body("m1 at 1").update(clock=0),
        "below what was shown": lambda s: s["saved m1"]["event"].update(
            what={"shown": {**s.body("m1 at 1"), "id": "theirs", "clock": 999}}),
    },
    21: {
        "a new ID": lambda s: s["resend"].update(reply={"id": "m9"}),
        "accepted twice": lambda s: s.repeat("accepted m1"),
        "answered, but not on disk": lambda s: s.drop("accepted m1"),
    },
    22: {
        "a stream ends for no reason": lambda s: s.add("stream_ended", node=1),
        "the stream skips one": lambda s: s.drop("m1 at 1"),
        "the stream repeats one": lambda s: s.repeat("m3 at 1"),
        "a member has no events": lambda s: log_nothing(s, 1),
        "the log is lost": lambda s: s["log"].update(events=[]),
        "someone without a group streams what its log lacks": lambda s: log_nothing(s, 4).repeat("m1 at 1", node=4),
        "the log is reordered": lambda s: s["log"]["events"].reverse(),
    },
    23: {"taken as good": lambda s: s["cursor"].update(status=200, reply=[])},
    24: {
        "a new token": lambda s: s.repeat("start 1", token="u"),
        "a new identity": lambda s: s.repeat("start 1", person="eve"),
        "a readable file": lambda s: s["start 1"].update(mode=0o644),
    },
    25: {
        "no token is needed": lambda s: s["probe"].update(status=200, reply={}),
        "a refusal changes something": lambda s: s["probe"].update(changed=True),
        "a 500": lambda s: s["resend"].update(status=500, reply={"error": "oops"}),
    },
    26: {"a panic": lambda s: s.add("crash", node=2, status=101)},
    27: {
        "a long datagram": lambda s: s["wire"].update(largest=1201),
        "text on the air": lambda s: s["wire"].update(found=["text or name"]),
        "the token in the log": lambda s: s["file"].update(name="log"),
        "text in the first index": lambda s: s["index"].update(found=["text or name"]),
        "only the rebuilt index is searched": lambda s: s["index"].update(t=999),
        "there was no index to delete": lambda s: s["lost index"].update(files=[]),
    },
    28: {
        "a higher epoch loses": lambda s: s.epoch(1, 3),
        "a greater hash loses": lambda s: s.body("epoch 2 at 1")["id"].update(hash="hash 9"),
    },
    29: {"a wiped sender gets nothing back": lambda s: s.repeat("start 0", life=1)},
    30: {"a shared group is missed": report_lost_in_another_group_only},
    31: {
        "never agreed": lambda s: s["chain"].update(agreed=False),
        "never read": lambda s: s["chain"].update(read=False),
    },
    32: {"agreement comes late": lambda s: s["chain"].update(seconds=10.1)},
    33: {
        "a send is taken": lambda s: s["full disk"].update(status=200, reply={"id": "m9"}),
        "it does not say so": lambda s: s["full disk"].update(shortage=None),
        "it gives a receipt": lambda s: s["full disk"].update(holders=[B, C]),
        "its keys stop too": lambda s: s["full disk"].update(agreed=False),
        "it never catches up": lambda s: s["full disk"].update(caught_up=False),
    },
    34: {
        "another state": lambda s: s["answers 0"].update(deliveries={"m1": {"state": "sent"}}),
        "a forgotten message": lambda s: s["answers 0"].update(deliveries={"m1": None}),
        "a change with no event": lambda s: s["answers 0"]["updates"][0].update(state="pending"),
    },
    35: {
        "more to go": lambda s: s.see(1, {**view("member", 2, [A, B, C]), "to_go": 1}),
        "a shut gate": lambda s: s.see(1, {**view("member", 2, [A, B, C]), "waiting": "rekeying"}),
        "an honest flooder": lambda s: s.see(1, {**view("member", 2, [A, B, C]), "flooding": [A]}),
    },
    36: {
        "another order": lambda s: s["answers 1"]["conversations"][GROUP].reverse(),
        "an index that stays empty": lambda s: s["answers 1"].update(conversations={}),
    },
    37: {
        "two numbers": lambda s: s["answers 1"].update(safety_numbers={A: "13"}),
        "one number for all": lambda s: s["answers 1"].update(safety_numbers={A: "12", C: "12"}),
    },
    38: {
        "in the future": lambda s: s["m1 at 1"].update(durable_by=2002),
        "before the send": lambda s: s["m1 at 1"].update(durable_by=998),
        "before the send, on another machine": lambda s: set_a_clock_back(s, 1030, 949),
        "by more than the clients saw the clocks differ": lambda s: set_a_clock_back(s, 920, 869),
        "another machine's clock differs": lambda s: set_a_clock_back(s, 920, 900)["m1 at 2"].update(durable_by=900),
        "one machine has one clock": lambda s: s["m1 at 1"].update(wall_ms=920, durable_by=920),
    },
    39: {
        "in an event": lambda s: s.event(1, "twins", {"sender": A, "contents": []}),
        "in a view, for a while": lambda s: s.see(
            1, {**view("member", 2, [A, B, C]), "two_faced": [A]}, survey="survey"),
    },
    40: {
        "the join is overturned": lambda s: s["old removal"].update(agreed=False),
        "the message never goes": lambda s: s["old removal"].update(read=False),
        "the removed reads it": lambda s: s["old removal"].update(leaked=True),
    },
    41: {
        "held up by the dead": lambda s: s["death"].update(before="sent"),
        "held up for good": lambda s: s["death"].update(after="sent"),
        "saved with one holder": lambda s: s["death"].update(first="saved"),
    },
    42: {
        "it omits a member": lambda s: list_only(s, [A, B]),
        "it lists the removed": lambda s: list_only(s, PEOPLE),
    },
    43: {"the leaf is the same": lambda s: refresh(s, serial=0)},
    44: {"a step back": lambda s: s.repeat("epoch 1 at 1")},
    45: {
        "too many": lambda s: s.body("m1 at 1").update(left_out=1),
        "the removed is counted": lambda s: s.body("m3 at 1").update(left_out=1),
        "too few": lambda s: list_only(s, [A, B]),
        "too few, at a late joiner": overlook_a_late_joiners_member,
    },
    46: {
        "signed again": lambda s: s["waiting removal"].update(stayed=False),
        "the message never goes": lambda s: s["waiting removal"].update(read=False),
    },
    47: {
        "an earlier epoch": lambda s: s["restart"].update(views=[view("member", 1, PEOPLE)]),
        "the group is gone": lambda s: s["restart"].update(views=[]),
    },
    48: {
        "sealed alone": lambda s: s["lone start"].update(alone="sent"),
        "the message never goes": lambda s: s["lone start"].update(read=False),
        "the removed reads it": lambda s: s["lone start"].update(leaked=True),
    },
    49: {
        "never offered": lambda s: s["gap"].update(apart=[]),
        "the gap is skipped": lambda s: s["gap"].update(apart=[["shown", 1]]),
        "never shown in its turn": lambda s: s["gap"]["healed"].pop(),
    },
    50: {
        "offered late": lambda s: s["gap"].update(seconds=31),
        "an urgent one waits like any other": lambda s: s["gap"].update(urgent=True),
    },
    51: {
        "sealed before the user's word": lambda s: s["leftover"].update(state="sent"),
        "the user is not told whom it waits for": lambda s: s["leftover"].update(names_only_the_holder=False),
        "dropped in silence": lambda s: s["leftover"]["joiner"].pop(),
        "shown out of order": lambda s: s["leftover"].update(joiner=[["shown", 1], ["shown", 0]]),
        "shown twice": lambda s: s["leftover"]["holder"].append(["shown", 0]),
    },
    52: {
        "offered to the removed": lambda s: offer(s, "m3 at 1", "ahead", 3),
        "late to the removed": lambda s: offer(s, "m3 at 1", "late", 3),
        "other text": lambda s: offer(s, "m3 at 1", "ahead", 1, content={"text": "forged"}),
        "an honest message won't open": lambda s: s.event(1, "unreadable", A),
    },
    53: {
        "someone out of reach is reached": lambda s: s["roll call"]["apart"].update(reached=["far", "near"]),
        "the joiner is only missing": lambda s: s["roll call"]["healed"].update(left_out=[]),
        "the acknowledgement is lost": lambda s: s["roll call"]["healed"].update(acknowledged=[]),
        "it is told twice": lambda s: s["roll call"]["events"].append("near"),
    },
    54: {
        "a stranger is let in": lambda s: s["requests"].update(stranger=False),
        "a restart accepts": lambda s: s["requests"].update(restarted=False),
        "an acquaintance has to ask": lambda s: s["requests"].update(acquaintance=True),
        "a block does nothing": lambda s: s["requests"].update(blocked=False),
    },
    55: mistold("names"),
    56: mistold("theft"),
    57: mistold("replacement"),
    58: mistold("first strike"),
    59: mistold("admins"),
    60: mistold("expiry"),
    61: {
        "a node never hears": lambda s: revoke(s, known=()),
        "the key keeps its seat": lambda s: revoke(s, known=(C,), person=C),
        "nobody replaces it": lambda s: revoke(s, heir=None),
        "a message is sealed for it": write_to_the_revoked,
    },
    62: {"501 members": lambda s: s.epoch(0, 3, added=list(range(498)))},
}


def complaints(story, check):
    [result] = judge.judge(judge.History(story.entries), [check])
    return result.broken


class Checks(unittest.TestCase):
    def test_a_sound_record_passes_every_check(self):
        for check in judge.CHECKS:
            with self.subTest(check.__name__):
                self.assertEqual(complaints(Story(), check), [])

    def test_every_check_catches_its_tamperings(self):
        for number, check in enumerate(judge.CHECKS, 1):
            for name, tamper in TAMPERINGS[number].items():
                with self.subTest(f"{check.__name__}: {name}"):
                    story = Story()
                    tamper(story)
                    self.assertTrue(complaints(story, check))

    def test_a_refresh_with_a_newer_leaf_is_sound(self):
        story = Story()
        refresh(story, serial=7)
        self.assertEqual(complaints(story, judge.gate.a_refresh_is_applied_only_with_a_newer_leaf), [])

    def test_a_new_life_does_not_answer_for_a_removal_that_was_refused(self):
        for dropped_at in (99, 105):
            story = Story()
            drop_the_removal(story, dropped_at, ended_by=D)
            self.assertEqual(complaints(story, judge.removal.new_lives_answer_for_removals), [])

    def test_a_settled_removal_may_fall_as_documented(self):
        self.assertEqual(complaints(let_the_removal_fall(Story()), judge.updates.settled_removals_stand), [])

    def test_nobody_is_told_of_a_fall_who_has_a_rivals_removal_even_an_earlier_one(self):
        story = let_the_removal_fall(Story())
        story.drop("told 2")
        story.seat(2, D, "removed", C)
        story.entries[-1]["t"] = story["remove"]["began"] - 1
        self.assertEqual(complaints(story, judge.updates.settled_removals_stand), [])

    def test_a_member_who_was_away_may_hear_of_a_fall_only_with_the_removal_that_mended_it(self):
        story = Story()
        remove_again_after(lambda s: let_the_removal_fall(s).drop("told 3"))(story)
        self.assertEqual(complaints(story, judge.updates.settled_removals_stand), [])

    def test_a_node_that_was_never_in_a_group_may_have_no_events(self):
        self.assertEqual(complaints(log_nothing(Story(), 4), judge.node.event_log_never_changes), [])

    def test_a_clock_that_the_clients_saw_to_be_behind_is_allowed_for(self):
        self.assertEqual(complaints(set_a_clock_back(Story(), 920, 899), judge.views.events_are_dated_truly), [])

    def test_a_revocation_that_all_have_heard_is_sound(self):
        story = Story()
        revoke(story)
        self.assertEqual(complaints(story, judge.organisation.a_revocation_reaches_and_binds_everyone), [])

    def test_a_full_disk_is_an_answer_only_where_and_when_it_was_full(self):
        for nodes, ended, is_sound in (([0], 100, True), ([1], 100, False), ([0], -100, False)):
            story = Story()
            story["send m3"].update(status=503, reply={"error": "disk_full"})
            story.add("no_space", began=-200, nodes=nodes).update(t=ended)
            self.assertEqual(not complaints(story, judge.node.errors_are_as_documented), is_sound)

    def test_a_small_group_is_never_full(self):
        story = Story()
        story["join"].update(status=409, reply={"error": "group_full"})
        self.assertTrue(complaints(story, judge.node.errors_are_as_documented))
        story = Story()
        story.body("j1").update(state={"refused": "group_full"})
        self.assertTrue(complaints(story, judge.updates.updates_are_accounted_for))

    def test_ahead_settles_a_debt_only_behind_a_message_that_every_disk_has_lost(self):
        def story_with(is_saved=False, readers=(), is_restored=True, is_offered=True, is_passed=False):
            story = Story()
            story.message("gone", 2, readers)
            if not is_saved:
                story.body("saved gone")["state"] = "sent"
            if is_passed:
                story.message("between", 2, [1, 2])
            story.message("after", 2, [2])
            if is_offered:
                offer(story, "after at 2", "ahead", 1)
            if is_restored:
                story.repeat("start 0", life=1, t=1000)
            return [it for it in complaints(story, judge.saved.owed_messages_are_shown) if "message after" in it]

        self.assertEqual(story_with(), [])
        for change in ({"is_saved": True}, {"readers": [2]}, {"is_restored": False}, {"is_offered": False},
                       {"is_passed": True}):
            self.assertEqual(len(story_with(**change)), 1, change)

    def test_an_heir_is_owed_what_the_lost_device_was(self):
        story = Story()
        revoke(story)
        self.assertEqual(len(complaints(story, judge.saved.owed_messages_are_shown)), 2)

    def test_a_schism_that_both_sides_report_is_no_failure_to_converge(self):
        story = Story()
        for node in range(3):
            story.see(node, view("schism", 2, [A, B, C]))
        story.see(3, view("schism", 3, [D]))
        self.assertEqual(complaints(story, judge.epochs.members_converge), [])

    def test_the_search_of_a_disk_finds_plain_text_in_any_file(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "data").mkdir()
            Path(folder, "data", "index").write_bytes(b"\xff\0the bridge\0")
            found = list(search(Path(folder), {"text": "bridge", "token": "1234"}))
        self.assertEqual(found, [("index", ["text"])])


if __name__ == "__main__":
    unittest.main()
