"""Shows that every clause can fail: an honest record passes, and each forgery of it breaks the clause that it is named for."""

from collections import Counter

import stories_of_authority
import stories_of_clients
import stories_of_copies
import stories_of_duties
import stories_of_faults
from judge import CLAUSES, STORIES, Judge
from world import checksum

G, E1, E2, E3 = "g", "1:aa", "2:bb", "3:cc"
ALL, REST = [0, 1, 2, 3, 4], [0, 1, 2, 3]


class Record:
    """Five members write, node 0 removes node 4, they write again, and node 1 is killed and starts. Node 5 is never invited."""

    def __init__(self):
        self.entries, self.serial, self.life = [], 0, Counter()
        self.add(0, "run", profile="self-test", seed=0, nodes=6)
        self.net(0)
        for n in range(6):
            self.add(0.1, "up", n=n, how="start")
            self.started(0.2, n)
        self.add(1, "group", g=G, founder=0)
        self.call(1, 0, "join", ["j1", "j2", "j3", "j4"], people=[1, 2, 3, 4], key="joins")
        for n in ALL:
            self.enter(1.5, n)
        for n in ALL[1:]:
            self.word(2, 0, f"j{n}", "join", n)
        self.add(2, "formed", g=G)
        self.message(5, 0, "a", E1, ALL)
        self.message(6, 0, "b", E1, ALL)
        self.call(20, 0, "remove", ["r"], people=[4], gen=0, key="removal")
        for n in ALL:
            self.event(20.1, n, "seat", p=4, gen=0, st="removed", by=0, undone=False)
        for n in REST:
            self.epoch(20.2, n, E2, rem=[4])
        self.event(20.3, 4, "standing", "out")
        self.word(20.4, 0, "r", "remove", 4)
        self.message(25, 0, "c", E2, REST)
        self.add(40, "down", n=1, how="kill")
        self.add(41, "up", n=1, how="start")
        self.views = {n: self.view(300, n, E2, REST, "end") for n in REST}
        self.views[4] = self.view(300, 4, None, [], "end", "out")
        self.add(300.5, "end")
        self.relay = self.add(301, "relay", late={"0": 1000}, seen=1000, clear_text=0)
        self.add(302, "done", overflows=0)

    def add(self, t, kind, **fields):
        self.entries.append({"t": t, "k": kind, **({"l": self.life[fields["n"]]} if "n" in fields else {}), **fields})
        return self.entries[-1]

    def started(self, t, n, **changes):
        self.add(t, "started", n=n, **{"person": f"p{n}", "token": f"t{n}", "mode": 0o600, **changes})

    def net(self, t, **rules):
        self.add(t, "net", changed=list(rules) or ["link"], touched=ALL, rules=rules)

    def event(self, t, n, kind, data=None, **fields):
        return self.add(t, "ev", n=n, c=round(t * 1000) * 1000 + len(self.entries), d=t, g=G, w=kind, x=data or fields)

    def call(self, t, n, op, ids=(), status=200, error=None, group=G, **facts):
        self.serial += 1
        self.add(t, "call", i=self.serial, n=n, g=group, op=op, **facts)
        self.add(t + 0.01, "reply", i=self.serial, n=n, status=status, ids=list(ids), error=error)

    def epoch(self, t, n, name, add=(), rem=(), serial=0):
        self.event(t, n, "epoch", ep=name, add=list(add), rem=list(rem), key="key of " + name, serial=serial)

    def enter(self, t, n):
        self.event(t, n, "standing", "member")
        self.epoch(t, n, E1, ALL)

    def word(self, t, n, name, op, person, state="applied"):
        self.event(t, n, "update", id=name, op=op, p=person, st=state, settled=True)

    def offer(self, t, n, name, by, epoch, kind="shown"):
        self.event(t, n, kind, id=name, by=by, ep=epoch, tx=name, clock=ord(name), steady=0, left_out=0)

    def message(self, t, n, name, epoch, readers, states=("sent", "saved")):
        self.call(t, n, "send", [name], key=name, tx=name)
        self.event(t + 0.01, n, "accepted", id=name, by=n, ep=None, tx=name, clock=ord(name), steady=0)
        for step, state in enumerate(states):
            self.event(t + 0.02 + step / 5, n, "delivery", id=name, st=state, ep=epoch, holders=[r for r in readers if r != n][:2 * step])
        for reader in set(readers) - {n}:
            self.offer(t + 0.1, reader, name, n, epoch)

    def view(self, t, n, epoch, roster, why, standing="member"):
        view = {"g": G, "standing": standing, "ep": epoch, "roster": roster, "key": epoch and "key of " + epoch,
                "members": [[m, 0] for m in roster], "old_states": 1}
        self.add(t, "views", n=n, asked=t, why=why, views=[view])
        return view

    def find(self, n, kind, **fields):
        return next(e for e in self.entries if e["k"] == "ev" and e["n"] == n and e["w"] == kind and all(e["x"][k] == v for k, v in fields.items()))

    def drop(self, n, kind, **fields):
        self.entries.remove(self.find(n, kind, **fields))

    def delay(self, t, n, kind, **fields):
        self.find(n, kind, **fields).update(t=t, d=t, c=round(t * 1000) * 1000)

    def wipe(self, t, n, gets_back=("a", "b", "c"), back_at=None):
        """The node comes back into the old epoch, and catches up a little later."""
        self.entries = [e for e in self.entries if not (e["k"] == "views" and e["n"] == n)]
        self.add(t, "down", n=n, how="kill")
        self.life[n] += 1
        self.add(t + 0.1, "life", n=n, how="wipe", parent=None)
        self.add(t + 0.2, "up", n=n, how="start")
        self.enter(t + 0.3, n)
        self.epoch(t + 5, n, E2, rem=[4])
        for step, name in enumerate(gets_back):
            self.offer((back_at or t + 6) + step, n, name, 0, E2 if name == "c" else E1, "shown" if n else "accepted")
        self.views[n] = self.view(300, n, E2, REST, "end")

    def verdict(self):
        return Judge(sorted(self.entries, key=lambda entry: entry["t"])).report()


def away(r):
    r.net(49, cut={"a": [0], "b": [1, 2, 3], "cut": True})
    r.net(53)


def forgets_removal(r):
    r.wipe(50, 0)
    r.message(51, 0, "d", E1, ALL)


def removed_again(r, asked=50.5, logged=50.6, holds_the_first=False, follows=False):
    """Node 0 removes node 3, tells nobody, and is wiped. Out of its reach, node 1 removes node 3 too. Node 0 writes to node 3."""
    r.call(45, 0, "remove", ["s"], people=[3], gen=0, key="s")
    r.event(45.1, 0, "seat", p=3, gen=0, st="removed", by=0, undone=False)
    r.epoch(45.2, 0, "3:dd", rem=[3])
    if holds_the_first:
        r.event(50.7, 2, "seat", p=3, gen=0, st="removed", by=0, undone=False)
    if follows:
        r.epoch(46, 2, "3:dd", rem=[3])
    r.wipe(50, 0)
    r.net(44, cut={"a": [0], "b": [1, 2, 3], "cut": True})
    r.call(asked, 1, "remove", ["t"], people=[3], gen=0, key="t")
    r.event(logged, 1, "seat", p=3, gen=0, st="removed", by=1, undone=False)
    r.message(60, 0, "d", E2, [0, 3])
    r.net(65)
    for n in (0, 1, 2):
        r.epoch(66, n, E3, rem=[] if follows and n == 2 else [3])
        r.views[n].update(ep=E3, roster=[0, 1, 2], key="key of " + E3, members=[[m, 0] for m in (0, 1, 2)])


def forgets_message(r):
    r.wipe(50, 0)
    r.message(51, 0, "d", E1, ALL)
    r.delay(60, 2, "shown", id="c")


def passes_over(r, forgets, people=(1, 2, 3), quiet=8, cut=(1, 2, 3), at=50.5, by=0, status=200):
    """Node 0 has lost its disk and is cut off. Its user goes on without some members."""
    forgets(r)
    r.net(7.9, cut={"a": list(cut), "b": [n for n in range(6) if n not in cut], "cut": True})
    r.net(53)
    r.add(quiet, "quiet")
    for person in people:
        r.call(at, by, "pass_over", people=[person], status=status)


def keeps(r):
    r.call(10, 0, "keep", keep_s=60)


def commits_after_the_end(r):
    for n in REST:
        r.epoch(303, n, E3)


def commits_every(r, step, first, last):
    """In a group whose messages expire."""
    keeps(r)
    for height, t in enumerate(range(first, last + 1, step), 3):
        for n in REST:
            r.epoch(t, n, f"{height}:dd")


def revokes(r, puppets=()):
    r.call(10, 0, "revoke", group=None, people=[3], puppets=list(puppets))


def returns(r, height=2):
    r.add(41, "return", n=1, g=G, began=41, height=height, behind=400)


def lost_settled(r):
    r.call(45, 0, "remove", ["s"], people=[3], gen=0, key="s")
    r.word(45.1, 0, "s", "remove", 3)
    r.event(45.1, 2, "seat", p=3, gen=0, st="removed", by=0, undone=False)
    r.wipe(50, 0)


def invited_again(r, inviter=2, is_split=True, is_back=True, says_removed=True):
    """Node 4 is invited to its next seat, perhaps across a split that hides its removal. It ends in the group, or overturned."""
    if is_split:
        r.net(19, cut={"a": [2, 4], "b": [0, 1, 3, 5], "cut": True})
        r.net(24)
        r.delay(24.1, 2, "seat", p=4)
        r.delay(24.2, 2, "epoch", ep=E2)
    r.call(22, inviter, "join", ["k"], people=[4], key="k")
    r.event(22.1, inviter, "seat", p=4, gen=1, st="standing", by=inviter, undone=False)
    r.word(22.2, inviter, "k", "join", 4)
    for n in REST:
        r.views[n].update({"members": r.views[n]["members"] + [[4, 1]]} if is_back else {"former": [[4, 1, "overturned", says_removed]]})


def overturns_and_seals(r):
    r.find(2, "seat", p=4)["x"].update(st="overturned", gen=1)
    r.message(30, 2, "d", E1, REST)


def waits(r, inviter=4, for_cause=False, own_removal=False):
    """Node 5 is on the waiting list, as a guest of node 4, which was removed."""
    next(e for e in r.entries if e.get("op") == "remove")["for_cause"] = for_cause
    r.call(19, inviter, "join", status=None, people=[5], key="guest")
    if own_removal:
        r.call(30, 0, "remove", status=None, people=[5], gen=0, key="out", for_cause=True)
    r.views[2].update(waiting_list=[5], former=[[4, 0, "removed", True], [5, 0, "overturned", own_removal]])


def guest_invites(r, for_cause=False, is_removed=False):
    """Only node 5's own guest is on the list."""
    waits(r, for_cause=for_cause)
    r.event(20.1, 2, "seat", p=5, gen=0, st="overturned", by=4, undone=False)
    r.entries[0]["nodes"] = 7
    r.call(19.5, 5, "join", status=None, people=[6], key="second guest")
    r.views[2].update(waiting_list=[6])
    if is_removed:
        r.call(19.6, 0, "remove", status=None, people=[5], gen=0, key="no cause")
        r.views[2]["former"][1] = [5, 0, "removed", True]


def repeats(r, ids=("a",), seals=False, **answer):
    r.wipe(50, 0)
    r.call(70, 0, "send", ids, key="a", tx="a", again=True, after_loss=True, **answer)
    if seals:
        r.event(71, 0, "delivery", id="a", st="sent", ep=E2, holders=[])


def prints(r, change=lambda lines: lines):
    r.add(301, "logbook", n=2, asked=301, status=200, lines=change([["a", 0, "a", 5], ["b", 0, "b", 6], ["c", 0, "c", 25]]))


def retried_refresh(r, serial):
    """Node 1 is killed before it answers."""
    r.call(39, 1, "refresh", status=None, people=[], key="f")
    r.epoch(39.5, 1, E2, serial=serial)
    r.call(42, 1, "refresh", ["f"], people=[], key="f")
    r.word(42.1, 1, "f", "refresh", None)


def starved(r, *clauses):
    for clause in clauses:
        FORGERIES[clause](r)
    r.add(210, "quiet")
    r.add(250, "relay", late={}, seen=0, clear_text=0, starved=30)


def inquires(r, n=0, **changes):
    answers = {"states": {"a": "saved", "r": "applied"}, "conversations": {G: ["a", "b", "c"]}, "safety_numbers": [[1 - n, "12"]]}
    r.add(301, "inquiry", n=n, since=10 ** 12, **{**answers, **changes})


def refreshes_early(r):
    r.word(50, 2, "f", "refresh", None, "pending")
    r.event(51, 2, "update", id="f", op="refresh", p=None, st="applied", settled=True, ep=E2)


def ahead_of_a_lost_one(r, shown_since=False, holder=None, epoch=E2):
    """Node 2 seals `d`, which reaches nobody, and is wiped. Node 3 is only ever offered its last message ahead."""
    r.message(45, 2, "d", epoch, [2] if holder is None else [2, holder], ["sent"])
    r.wipe(50, 2)
    if shown_since:
        r.message(70, 2, "e", E2, REST)
    r.message(80, 2, "f", E2, REST)
    r.find(3, "shown", id="f").update(w="ahead")


def ahead_of_an_expiring_one(r, has_expired):
    keeps(r)
    ahead_of_a_lost_one(r, holder=1)
    if has_expired:
        r.event(140, 1, "expired", epoch=E2)


def doubts_as_a_joiner(r, updates=24, has_ended=True, has_sealed=False):
    """Node 1 joins again at 60 s, and ends in doubt."""
    for step in range(updates):
        r.call(45 + step / 10, 0, "rename")
    r.call(50, 0, "remove", status=None, people=[1], gen=0, key="early")
    if has_ended:
        r.event(50.1, 0, "seat", p=1, gen=0, st="removed", by=0, undone=False)
    r.event(60, 1, "standing", "joining")
    if has_sealed:
        r.message(70, 1, "d", E2, REST)
    r.views[1].update(is_in_doubt=True)


def ends_as_two(r, for_cause=True, is_split=True, asks=False):
    """Node 4 removes node 3 as it is removed itself, and goes on alone."""
    next(e for e in r.entries if e.get("op") == "remove")["for_cause"] = for_cause
    if is_split:
        r.net(19, cut={"a": [4], "b": [0, 1, 2, 3, 5], "cut": True})
        r.net(24)
    r.call(21, 4, "remove", ["s"], people=[3], gen=0, key="s")
    r.word(21.1, 4, "s", "remove", 3)
    r.views[4].update(ep=E3, roster=[4], members=[[4, 0]], key="key of " + E3, other_side=asks and {"id": "q"})
    for view in r.views.values():
        view["standing"] = "schism"


def late_while_asking(r, at):
    FORGERIES["agreed_late"](r)
    r.view(at, 2, E2, REST, None).update(other_side={"id": "q"})


def late_and_starved(r: Record) -> None:
    FORGERIES["agreed_late"](r)
    r.add(25, "relay", late={}, seen=0, clear_text=0, starved=3)


def keeps_its_guest_waiting(r: Record, was_removed: bool) -> None:
    if was_removed:
        r.call(44, 0, "remove", ["w0"], people=[5], key="w0", gen=0)
    r.call(45, 2, "join", ["w1"], people=[5], key="w1")
    r.view(46, 2, E2, REST, None).update(waiting_singly=[5])


def taps_a_listed_guest(r, removed_seat):
    """Node 2 taps for node 5's second seat. Its own later join of a third is overturned."""
    r.event(45, 2, "seat", p=5, gen=1, st="standing", by=4, undone=False)
    r.call(50, 2, "join", ["t"], people=[5], key="t", tap=True)
    r.word(50.1, 2, "t", "join", 5)
    r.event(60, 0, "seat", p=5, gen=removed_seat, st="removed", by=0, undone=False)
    r.event(70, 2, "seat", p=5, gen=2, st="standing", by=2, undone=False)


def doubts(r, person, was_out):
    r.message(45, 2, "d", E2, REST)
    if was_out:
        r.event(50, 2, "standing", "out")
    r.views[2].update(waiting_list=[person], doubted=[person])


def untimed(r, clause):
    FORGERIES[clause](r)
    r.entries[0]["untimed"] = True


def behind_a_late_relay(r, clause):
    FORGERIES[clause](r)
    r.relay.update(late={"0": 900, "40": 100})


def extended(r, t, n, name, readers=REST, **extras):
    """A message with extensions."""
    r.message(t, n, name, E2, readers)
    for entry in r.entries:
        for it in (entry, entry.get("x")):
            if isinstance(it, dict) and it.get("tx") == name:
                it["extras"] = extras


def looks(r, n, kind, t=299, **fields):
    r.add(t, kind, n=n, g=G, why="end" if t == 299 else None, asked=t, **fields)


def pins(r, last=("e",), copy=("e", "e"), reader=2):
    extended(r, 50, 0, "d", pin=[])
    extended(r, 51, 0, "e", pin=["d"])
    r.event(60, reader, "silent", id="s", by=1, ep=E2, copy=copy)
    looks(r, 2, "brief", pins=[[name, name] for name in last])


def passes_on(r, epoch):
    extended(r, 50, 0, "d", pin=[])
    r.event(60, 2, "silent", id="s", by=2, ep=None, copy=["d", "d"])
    r.event(61, 2, "delivery", id="s", st="sent", ep=epoch, holders=[])


def hands_over(r, reader=2, withdrawn_at=70, quotes=(("a", 0, "a", False), ("b", 0, "b", True)), refused=0, how="revise", **facts):
    """Node 1 shares two messages with node 2. The second is withdrawn."""
    for t, step in sorted([(60, "share"), (withdrawn_at, "withdraw")]):
        name = "d" if t == min(60, withdrawn_at) else "e"
        if step == "withdraw":
            extended(r, t, 0, name, **{how: ["b"]})
            continue
        r.message(t, 1, name, E2, REST)
        next(e for e in r.entries if e.get("tx") == name).update({"to": [2], "quoted": ["b", "a"], **facts})
        looks(r, reader, "quotes", id=name, quotes=quotes, refused=refused)


def leaves_a_handover_unsaved(r, holders):
    r.message(10, 1, "d", E1, holders, states=["sent"])
    next(e for e in r.entries if e.get("tx") == "d").update(to=[2])


def hears_at_once(r):
    r.word(50.02, 2, "t", "join", 5, "pending")
    r.event(50.05, 2, "seat", p=5, gen=2, st="overturned", by=3, undone=False)


def walks(r, reader=2, shown=(1, 2), group=G, hides_at=200, at=50):
    """Node 0 shares with a group, and is at two places."""
    for t, op, place in ((at, "share", None), (at + 1, "here", 1), (at + 3, "here", 2), (hides_at, "hide", None)):
        r.add(t, "charting", n=0, g=group, op=op, asked=t, status=200, place=place)
    for step, place in enumerate(shown):
        looks(r, reader, "map", 100 + step, places=[[0, place]], markers=[])


def marks(r, *shown):
    """One marker is moved, and another taken off."""
    extended(r, 50, 0, "d", marker="place")
    extended(r, 51, 0, "e", marker="place", revise=["d"])
    extended(r, 52, 0, "f", marker="hazard")
    extended(r, 53, 1, "g", unmark=["f"])
    looks(r, 2, "map", places=[], markers=list(shown))


def corrects_a_marker(r, original):
    marks(r, "e")
    r.call(60, 0, "send", status=409, error="taken_off", key="h", tx="h", extras={"revise": [original]}, may=["taken_off"])


def mails(r, states=("sent",), readers=REST, epoch=E2, fate="sound", **counts):
    """Node 0 has no link, and its message crosses by a stick."""
    r.net(45, cut={"a": [0], "b": [1, 2, 3, 4, 5], "cut": True})
    r.message(50, 0, "d", E2, readers, states)
    r.add(50.1, "stick", n=1, writer=0, written=50.05, asked=50.06, fate=fate, counts={"taken": 1, **counts})
    r.add(60, "mailed", began=55, epochs={G: [[0, epoch], [1, E2], [2, E2], [3, E2]]})
    r.net(70)
    r.event(71, 0, "delivery", id="d", st="saved", ep=E2, holders=[1, 2])


def doubts_a_sender(r, whom=0, until=30, is_cleared=True):
    """Node 2 doubts someone from 22 s on, and marks node 0's message at 25 s."""
    r.view(22, 2, E2, REST, None).update(doubted=[whom])
    r.view(until, 2, E2, REST, None)
    r.find(2, "shown", id="c")["x"].update(marked=True)
    if is_cleared:
        r.event(30, 2, "cleared", id="c")


def removes_in_vain(r, told=REST, writes=False):
    """Node 2's removal of node 3 is settled, and then refused."""
    r.call(45, 2, "remove", ["s"], people=[3], gen=0, key="s")
    r.word(45.1, 2, "s", "remove", 3)
    if writes:
        r.message(46, 2, "d", E2, REST)
    r.word(47, 2, "s", "remove", 3, "refused:starter_lost_seat")
    for n in told:
        r.event(48, n, "removal_fell", person=3, by=2)


def misses_a_removal(r):
    r.drop(2, "seat", p=4)
    r.wipe(50, 2)
    r.message(51, 2, "d", E1, ALL)


def cut_off(r, n, since, until):
    r.net(since, cut={"a": [n], "b": [other for other in range(6) if other != n], "cut": True})
    r.net(until)


def watches(r, off=False, sleeps=False, why=None, listed=REST, to_ask=0, site="camp", age_s=1, **line):
    """Node 2 looks at the mesh's health. The changes are to its line on node 0."""
    for n in ALL:
        r.add(0.3, "equipped", n=n, site="camp", sleeps=sleeps)
    if off:
        r.add(100, "down", n=0, how="pause")
        r.add(210, "up", n=0, how="resume")
    members = [{"id": n, "concerns": [], "is_in_reach": True, "report": {"site": "camp", "age_s": 1}} for n in listed]
    members[0].update(line, report={"site": site, "age_s": age_s})
    r.add(200, "health", n=2, asked=200, why=why, to_ask=to_ask, members=members)


def makes_good(r, stands_at=60, at=70, seat=0, to=(5,), reader=2):
    """Node 5's seat is overturned, and stands again. Node 1 hands over what it missed, which no client has asked for."""
    r.event(50, 2, "seat", p=5, gen=0, st="overturned", by=4, undone=False)
    if stands_at:
        r.event(stands_at, 1, "seat", p=5, gen=seat, st="standing", by=4, undone=False)
    r.event(at, reader, "shown", id="h", by=1, ep=E2, tx=f"handover/{G}/p1/0/" + "+".join(f"p{n}" for n in to))


def waits_in_a_backup(r, went_out=False):
    r.message(45, 2, "d", None, [], ["waiting:listening"])
    backup = sorted((e for e in r.entries if e["k"] == "ev" and e["n"] == 2), key=lambda e: e["t"])
    if went_out:
        r.event(47, 2, "delivery", id="d", st="sent", ep=E2, holders=[])
    r.life[2] += 1
    r.add(50, "life", n=2, how="restore", parent=0)
    r.entries += [{**e, "t": 51, "l": 1} for e in backup]
    r.event(60, 2, "delivery", id="d", st="unsent", ep=None, holders=[])


def has_admins(r, last=(0, 1), unverified=(), orders=None):
    r.call(3, 0, "appoint", people=[0, 1])
    r.add(0.3, "enrolled", n=3)
    looks(r, 2, "office", admins=list(last), unverified=list(unverified), orders=orders or {})


def orders(r, acknowledged=(1,), unable=(3,), reached=(1, 2, 3), listed=True, called_off_by=None, relief=False):
    """Node 0 gives an order. Node 1 acknowledges it, node 3 is unable, and node 2 has yet to answer."""
    def says(t, n, name, **facts):
        r.message(t, n, name, E2, REST)
        next(e for e in r.entries if e.get("tx") == name).update(facts)
    has_admins(r, orders={"d": True} if listed else {})
    says(50, 0, "d", is_order=True)
    r.add(51, "acknowledging", n=1, g=G, id="d", asked=51, status=200)
    says(52, 3, "e", order="d", route="unable")
    if relief:
        says(53, 0, "f", to=[3], quoted=["d"])
    if called_off_by is not None:
        says(54, called_off_by, "g", order="d", route="call-off")
    looks(r, 0, "roll", id="d", acknowledged=list(acknowledged), unable=list(unable), reached=list(reached))


def calls_for_help(r, is_closed=False, is_listed=True, reader=2, **changes):
    """Node 0 calls, node 1 responds, and node 3 may close the call. Node 2 then lists it."""
    for t, n, step in ((50, 0, "raise"), (51, 1, "respond"), (52, 3, "close"))[:2 + is_closed]:
        r.add(t, "sos", n=n, op=step, id="s", asked=t, status=200)
        for other in {*REST, reader} - {n}:
            r.event(t + 0.1, other, "silent", id=step, by=n, ep=E2, copy=None, marks=0, sos="s", step=step)
    call = {"id": "s", "caller": 0, "groups": [G], "responders": [1], "reached": [], "rings": True, **changes}
    looks(r, 2, "calls", calls=[call] * is_listed)


def has_a_wrong_clock(r, ahead_s=3600, of=0, arrived_s=3605):
    """Node 0's clock is an hour ahead."""
    r.add(0.3, "clock", n=0, ahead_s=3600)
    r.add(301, "warnings", n=2, warnings={"wrong_clocks": [{"who": {"id": f"p{of}"}, "ahead_s": ahead_s}]})
    r.add(301, "logbook", n=0, asked=301, status=200, lines=[["a", 0, "a", arrived_s], ["b", 0, "b", 3606], ["c", 0, "c", 3625]])


def pins_with_more(r, more, admins=True):
    if admins:
        has_admins(r)
    extended(r, 50, 0, "d", pin=[])
    r.find(2, "shown", id="d")["x"]["extras"] = {"pin": more}


# Each of these must break nothing at all.
HONEST_DUTIES = [lambda r: watches(r, why="end"), lambda r: watches(r, off=True, age_s=101, is_in_reach=False, concerns=["silent"]),
                 doubts_a_sender, pins, lambda r: passes_on(r, E2), hands_over, walks, lambda r: walks(r, reader=4, at=10), lambda r: marks(r, "e"), mails,
                 lambda r: mails(r, fate="damaged", damaged=1), has_admins, orders, lambda r: orders(r, listed=False, called_off_by=1),
                 lambda r: orders(r, listed=False, called_off_by=3, relief=True), calls_for_help, lambda r: calls_for_help(r, True, False),
                 has_a_wrong_clock, lambda r: pins_with_more(r, ["x"])]

FORGERIES = {
    "admins_bypassed": lambda r: (has_admins(r), r.call(50, 2, "join", ["k"], people=[5], key="k")),
    "wrong_admins": lambda r: has_admins(r, last=[0]),
    "colleague_unverified": lambda r: has_admins(r, unverified=[3]),
    "false_roll_call": lambda r: orders(r, acknowledged=[1, 2]),
    "answer_missing": lambda r: orders(r, acknowledged=[]),
    "wrong_open_orders": lambda r: orders(r, listed=False),
    "false_sos": lambda r: calls_for_help(r, caller=3),
    "sos_missing": lambda r: calls_for_help(r, is_listed=False),
    "sos_silent": lambda r: calls_for_help(r, rings=False),
    "sos_stays": lambda r: calls_for_help(r, is_closed=True),
    "settled_alone": lambda r: cut_off(r, 0, 15, 22),
    "fall_untold": lambda r: removes_in_vain(r, told=[0, 2, 3]),
    "revoked_key_stays": revokes,
    "wrong_health": lambda r: watches(r, site="another"),
    "health_outdated": lambda r: watches(r, why="end", concerns=["silent"]),
    "mark_not_cleared": lambda r: doubts_a_sender(r, is_cleared=False),
    "false_brief": lambda r: pins(r, last=("d", "e")),
    "brief_missing": lambda r: pins(r, last=()),
    "unshared_message_read": lambda r: hands_over(r, quotes=[("c", 0, "c", False)]),
    "wrong_quote": lambda r: hands_over(r, quotes=[("a", 3, "a", False)]),
    "handover_missing": lambda r: hands_over(r, quotes=None),
    "withdrawn_words_shared": lambda r: hands_over(r, withdrawn_at=50),
    "outdated_unmarked": lambda r: hands_over(r, quotes=[("b", 0, "b", False)]),
    "false_outdated": lambda r: hands_over(r, quotes=[("a", 0, "a", True)]),
    "location_not_shared": lambda r: walks(r, group="another"),
    "location_for_removed": lambda r: walks(r, reader=4),
    "wrong_location": lambda r: walks(r, shown=[3]),
    "wrong_markers": lambda r: marks(r),
    "saved_by_mail": lambda r: mails(r, states=("sent", "saved")),
    "never_mailed": lambda r: mails(r, readers=[0, 1, 2]),
    "mail_never_agreed": lambda r: mails(r, epoch=E1),
    "bad_stick_unnoticed": lambda r: mails(r, fate="damaged"),
    "saved_too_early": lambda r: [r.delay(7 + n, n, "shown", id="b") for n in (1, 2, 3)],
    "never_shown": lambda r: r.drop(4, "shown", id="b"),
    "only_ahead": lambda r: r.find(3, "shown", id="c").update(w="ahead"),
    "own_message_not_back": lambda r: r.wipe(50, 0, gets_back=("a", "b")),
    "other_text": lambda r: r.find(3, "shown", id="a")["x"].update(tx="b"),
    "never_saved": lambda r: r.drop(0, "delivery", id="c", st="saved"),
    "two_rosters": lambda r: r.find(3, "epoch", ep=E2)["x"].update(rem=[2, 4]),
    "two_keys": lambda r: r.views[2].update(key="another"),
    "wrong_roster": lambda r: [view.update(members=[[0, 0], [1, 0], [2, 0]]) for view in r.views.values()],
    "view_differs_from_log": lambda r: r.epoch(100, 2, E3),
    "removed_unasked": lambda r: r.word(50, 2, "unasked", "remove", 3),
    "agreed_late": lambda r: r.delay(30.5, 3, "epoch", ep=E2),
    "never_agreed": lambda r: (r.drop(3, "epoch", ep=E2), r.views[3].update(ep=E1, roster=ALL, key="key of " + E1)),
    "schism": lambda r: r.views[4].update(standing="schism", ep=E3, roster=[4], key="key of " + E3),
    "out_and_not_told": lambda r: r.views[4].update(standing="member", ep=E1, roster=ALL, key="key of " + E1),
    "sealed_for_removed": lambda r: r.message(30, 2, "d", E1, REST),
    "sealed_for_removed_after_lost_disk": forgets_removal,
    "sealed_for_removed_witness_away": lambda r: (forgets_removal(r), away(r)),
    "shown_to_outsider": lambda r: r.offer(26, 4, "c", 0, E2),
    "out_of_order": lambda r: r.delay(7, 3, "shown", id="a"),
    "shown_twice": lambda r: r.offer(50, 1, "c", 0, E2),
    "out_of_order_after_lost_disk": forgets_message,
    "out_of_order_holder_away": lambda r: (forgets_message(r), away(r)),
    "never_sent": lambda r: r.message(50, 2, "d", None, [], ["waiting:listening"]),
    "untrue_unsent": lambda r: r.message(50, 2, "d", None, [], ["unsent"]),
    "turned_away": lambda r: r.call(50, 2, "send", status=409, error="not_a_member", key="d", tx="d"),
    "update_unaccounted": lambda r: r.word(50, 0, "r", "remove", 4, "pending"),
    "untrue_word": lambda r: (r.call(50, 2, "refresh", ["f"], people=[], key="f"), r.word(51, 2, "f", "refresh", None)),
    "settled_removal_lost": lost_settled,
    "storm_of_commits": lambda r: [r.epoch(50 + i, n, f"{3 + i}:dd") for i in range(70) for n in REST],
    "never_settled": lambda r: r.event(298, 2, "seat", p=4, gen=0, st="standing", by=0, undone=True),
    "old_keys_pile_up": lambda r: r.views[2].update(old_states=9),
    "slow_catch_up": lambda r: (returns(r), r.epoch(52, 1, E2)),
    "replayed": lambda r: (returns(r, 400), [r.epoch(42 + i / 100, 1, f"{3 + i}:dd") for i in range(398)]),
    "group_stalled": lambda r: (returns(r), r.message(42, 2, "d", E2, REST), r.delay(50, 2, "delivery", id="d", st="saved")),
    "answered_and_lost": lambda r: r.call(39.9, 1, "send", ["d"], key="d", tx="d"),
    "step_back": lambda r: r.view(41.1, 1, E1, ALL, "start"),
    "retry_key": lambda r: r.call(50, 0, "send", ["another"], key="a", tx="a", again=True),
    "refused_but_done": lambda r: next(e for e in r.entries if e["k"] == "reply" and e["ids"] == ["c"]).update(status=429),
    "log_changed": lambda r: r.add(301, "log", n=2, status=200, upto=10 ** 12,
                                   sums=[[e["c"], checksum(G, e["w"], e["x"])] for e in r.entries if e["k"] == "ev" and e["n"] == 2][:-1]),
    "stale_cursor_taken": lambda r: (r.wipe(50, 2), r.add(70, "stale_cursor", n=2, of=0, c=r.find(2, "shown", id="c")["c"], status=200)),
    "crash": lambda r: r.add(50, "crash", n=2, status=101, log="panicked"),
    "hang": lambda r: r.add(50, "hang", n=2, request="GET /v1/groups"),
    "server_error": lambda r: r.call(50, 2, "send", status=500, key="d", tx="d"),
    "false_accusation": lambda r: r.event(50, 2, "twins", sender=0),
    "clear_text": lambda r: r.relay.update(clear_text=1),
    "no_recovery_from_full_disk": lambda r: (r.add(50, "room", n=2, is_short=True), r.add(60, "room", n=2, is_short=False),
                                             r.call(90, 2, "send", status=503, error="disk_failing", key="d", tx="d")),
    "expired_early": lambda r: (keeps(r), r.event(60, 2, "expired", epoch=E2)),
    "kept_too_long": keeps,
    "revocation_late": lambda r: (revokes(r), r.view(21, 2, E2, REST, "after revocation")),
    "revoked_key_served": revokes,
    "puppet_stays": lambda r: revokes(r, [2]),
    "heir_lacks_history": lambda r: r.call(50, 0, "confirm", people=[5], old=4),
    "false_question": lambda r: r.views[2].update(questions=[3]),
    "false_doubt": lambda r: r.views[1].update(is_in_doubt=True),
    "retry_key_after_lost_disk": lambda r: repeats(r, ["another"]),
    "removed_and_back": invited_again,
    "sealed_for_overturned": overturns_and_seals,
    "wrong_waiting_list": lambda r: waits(r, for_cause=True),
    "kept_apart": ends_as_two,
    "late_on_a_busy_host": late_and_starved,
    "apart_until_answered": lambda r: late_while_asking(r, 26),
    "witness_passed_over": lambda r: passes_over(r, forgets_removal),
    "holder_passed_over": lambda r: passes_over(r, forgets_message),
    "joiner_in_doubt": doubts_as_a_joiner,
    "member_doubted": lambda r: doubts(r, 5, True),
    "wrong_logbook": lambda r: prints(r, lambda lines: lines[1:]),
    "false_warning": lambda r: r.add(301, "warnings", n=2, warnings={"is_on_two_devices": True, "wrong_clocks": []}),
    "saved_without_holders": lambda r: r.find(0, "delivery", id="c", st="saved")["x"].update(holders=[1, 4]),
    "saved_taken_back": lambda r: r.event(50, 0, "delivery", id="c", st="sent", ep=E2, holders=[1]),
    "other_content": lambda r: r.find(3, "shown", id="a")["x"].update(extras={"urgent": True}),
    "wrong_clock": lambda r: r.find(3, "shown", id="a")["x"].update(clock=1),
    "wrong_date": lambda r: r.find(3, "shown", id="a").update(d=4.9),
    "went_back": lambda r: r.epoch(50, 2, E1, add=[4]),
    "too_many_members": lambda r: r.view(50, 2, E3, list(range(501)), None),
    "refreshed_too_early": refreshes_early,
    "sealed_for_others": lambda r: (r.epoch(50, 2, E3, rem=[3]), r.message(51, 2, "d", E3, [0, 1, 2])),
    "wrong_left_out": lambda r: r.find(3, "shown", id="a")["x"].update(left_out=1),
    "two_names": lambda r: r.views[2].update(name=7),
    "left_waiting": lambda r: r.views[2].update(to_go=1),
    "answer_differs_from_log": lambda r: inquires(r, states={"a": "sent"}),
    "wrong_conversation": lambda r: inquires(r, conversations={G: ["b", "a", "c"]}),
    "wrong_safety_number": lambda r: (inquires(r), inquires(r, 1, safety_numbers=[[0, "13"]])),
    "wrong_identity": lambda r: r.started(41, 1, person="another"),
    "stream_ended": lambda r: r.add(50, "stream_ended", n=2),
    "wrong_error": lambda r: r.call(50, 2, "refresh", status=409, error="group_full", people=[], key="f"),
    "datagram_too_large": lambda r: r.relay.update(largest=1201),
    **{story: lambda r, story=story: r.add(50, "fact", clause=story, fact="it is so", seen=False, promised=True) for story in STORIES},
}

# Records close to a clause's edge: the clause, whether it must break, and how the record is made.
EDGES = {
    "a message that waited in a backup": ("untrue_unsent", False, waits_in_a_backup),
    "one that waited there, and had gone out": ("untrue_unsent", True, lambda r: waits_in_a_backup(r, went_out=True)),
    "one that came after the restore": ("untrue_unsent", True, lambda r: (waits_in_a_backup(r), r.message(70, 2, "e", None, [], ["unsent"]))),
    "a handover that makes good": ("other_text", False, makes_good),
    "a handover when nobody is back in `quick`": ("other_text", True, lambda r: (r.entries[0].update(profile="quick"), makes_good(r, stands_at=45))),
    "a handover when nobody is back": ("other_text", True, lambda r: makes_good(r, stands_at=None)),
    "one for a seat that stood only before": ("other_text", True, lambda r: makes_good(r, stands_at=45)),
    "one that comes before its reader is back": ("other_text", True, lambda r: makes_good(r, stands_at=80)),
    "one for someone who is back in another seat": ("other_text", True, lambda r: makes_good(r, seat=1)),
    "one for someone else too": ("other_text", True, lambda r: makes_good(r, to=(3, 5))),
    "one that is shown to someone removed": ("shown_to_outsider", True, lambda r: makes_good(r, reader=4)),
    "a member's pin where there are admins": ("admins_bypassed", True, lambda r: (has_admins(r), extended(r, 50, 2, "d", pin=[]))),
    "a member's call-off": ("admins_bypassed", True, lambda r: orders(r, called_off_by=3)),
    "an admin who is refused": ("wrong_admins", True, lambda r: (has_admins(r), r.call(50, 1, "join", status=403, error="not_an_admin", people=[5]))),
    "an admin who may not call off": ("wrong_admins", True, lambda r: (orders(r), r.call(60, 1, "send", status=403, error="not_yours_to_call_off", tx="h", order="d"))),
    "such a refusal with no admins": ("wrong_error", True, lambda r: r.call(50, 1, "join", status=403, error="not_an_admin", people=[5])),
    "a pin that replaces two more": ("other_content", True, lambda r: pins_with_more(r, ["x", "y"])),
    "one more with no admins": ("other_content", True, lambda r: pins_with_more(r, ["x"], admins=False)),
    "an unable that nobody gave": ("false_roll_call", True, lambda r: orders(r, unable=[2, 3])),
    "an answer that its node repeats": ("false_roll_call", False, lambda r: (orders(r), r.event(60, 2, "silent", id="s", by=3, ep=E2, copy=None, marks=0, answer="d", can=False))),
    "one that its node turns round": ("false_roll_call", True, lambda r: (orders(r), r.event(60, 2, "silent", id="s", by=3, ep=E2, copy=None, marks=0, answer="d", can=True))),
    "a reader who never had the order": ("false_roll_call", True, lambda r: orders(r, reached=[4])),
    "an unable that is left out": ("answer_missing", True, lambda r: orders(r, unable=[])),
    "an order that stays once it is called off": ("wrong_open_orders", True, lambda r: orders(r, called_off_by=1)),
    "one that is called unconfirmed beside its call-off": ("wrong_open_orders", True, lambda r: (
        orders(r, called_off_by=1), next(e for e in r.entries if e["k"] == "office").update(unconfirmed=["d"]))),
    "a responder who is none": ("false_sos", True, lambda r: calls_for_help(r, responders=[1, 3])),
    "a call that has reached someone who lacks it": ("false_sos", True, lambda r: calls_for_help(r, reached=[5])),
    "a call without its responder": ("sos_missing", True, lambda r: calls_for_help(r, responders=[])),
    "a call that someone removed hears": ("shown_to_outsider", True, lambda r: calls_for_help(r, reader=4)),
    "a warning of a right clock": ("false_warning", True, lambda r: has_a_wrong_clock(r, of=1)),
    "a right clock that is outvoted": ("false_warning", True, lambda r: (r.add(0.3, "clock", n=0, ahead_s=3600), r.add(301, "warnings", n=2, warnings={"clock_ahead_s": -3600}))),
    "a warning with another difference": ("false_warning", True, lambda r: has_a_wrong_clock(r, ahead_s=7200)),
    "a log's time by no clock": ("wrong_logbook", True, lambda r: has_a_wrong_clock(r, arrived_s=1800)),
    "a returner who doubts someone removed for cause": ("wrong_waiting_list", True, lambda r: (waits(r, own_removal=True), doubts(r, 5, True))),
    "a fall of which all are told": ("fall_untold", False, removes_in_vain),
    "a message past one's own removal that is later refused": ("sealed_for_removed", True, lambda r: removes_in_vain(r, writes=True)),
    "a new disk that seals past a removal that only others had": ("sealed_for_removed_after_lost_disk", True, misses_a_removal),
    "a removal whose epoch lists its person": ("untrue_word", True, lambda r: r.find(0, "update", id="r")["x"].update(ep=E1)),
    "a member's removal that names no epoch": ("untrue_word", True, lambda r: r.find(0, "update", id="r")["x"].update(ep=None)),
    "a removal that names its epoch": ("untrue_word", False, lambda r: r.find(0, "update", id="r")["x"].update(ep=E2)),
    "a named holder that was cut off": ("saved_without_holders", True, lambda r: cut_off(r, 1, 24, 27)),
    "a message under an epoch that nobody entered": ("other_content", True, lambda r: r.message(50, 2, "d", E3, REST)),
    "a message that is accepted twice": ("retry_key", True, lambda r: r.offer(50, 0, "c", 0, None, "accepted")),
    "a late message of a sender that kept its disk": ("out_of_order", True, lambda r: r.find(3, "shown", id="c").update(w="late")),
    "two clocks from before a lost disk": ("wrong_clock", True, lambda r: (r.wipe(50, 0), FORGERIES["wrong_clock"](r))),
    "one member with another list": ("wrong_roster", True, lambda r: r.views[3].update(members=[[0, 0], [3, 0]])),
    "a start with no epoch": ("step_back", True, lambda r: r.view(41.1, 1, None, [], "start")),
    "someone out who ends as joining": ("out_and_not_told", True, lambda r: r.views[4].update(standing="joining")),
    "someone out who hears late in `quick`": ("agreed_late", True, lambda r: (r.entries[0].update(profile="quick"), r.delay(31, 4, "standing"))),
    "someone out who hears at once there": ("agreed_late", False, lambda r: r.entries[0].update(profile="quick")),
    "an update that is in no log": ("answer_differs_from_log", True, lambda r: inquires(r, states={"z": "applied"})),
    "another error for a stale cursor": ("stale_cursor_taken", True, lambda r: FORGERIES["stale_cursor_taken"](r)[1].update(status=409, error="busy")),
    "a revocation that one node never hears of": ("revoked_key_stays", True, lambda r: (r.call(19, 0, "revoke", group=None, people=[4], puppets=[]), r.add(301, "losses", n=2, lost=[]))),
    "a message for a key that is known to be lost": ("revoked_key_served", True, lambda r: (r.call(3, 0, "revoke", group=None, people=[4], puppets=[]), r.event(4, 0, "lost", person=4))),
    "a revocation with no replacement": ("heir_lacks_history", True, revokes),
    "a wrong clock that is right": ("wrong_health", True, lambda r: watches(r, concerns=["wrong_clock"])),
    "a phone that is none": ("wrong_health", True, lambda r: watches(r, concerns=["silent_phone"])),
    "a sleeper that is not called one": ("wrong_health", True, lambda r: watches(r, sleeps=True, concerns=["silent"])),
    "a writer who was never seen": ("wrong_health", True, lambda r: watches(r, concerns=["never_seen"])),
    "a report from a node that was off": ("wrong_health", True, lambda r: watches(r, off=True, to_ask=1)),
    "a node in reach that has long been off": ("wrong_health", True, lambda r: watches(r, off=True, age_s=101)),
    "a page that lacks a member": ("health_outdated", True, lambda r: watches(r, why="end", listed=[0, 1, 2])),
    "a tap that word of a later seat follows at once": ("untrue_word", False, lambda r: (taps_a_listed_guest(r, 1), hears_at_once(r))),
    "the same, and the guest lost only an earlier seat": ("untrue_word", True, lambda r: (taps_a_listed_guest(r, 0), hears_at_once(r))),
    "a handover that two members hold, and is not saved": ("never_saved", True, lambda r: leaves_a_handover_unsaved(r, [2, 3])),
    "one that one of them has marked": ("never_saved", False, lambda r: (leaves_a_handover_unsaved(r, [2, 3]), r.event(30, 2, "marked", id="d"))),
    "one that it has cleared since": ("never_saved", True, lambda r: (leaves_a_handover_unsaved(r, [2, 3]), r.event(30, 2, "marked", id="d"), r.event(31, 2, "cleared", id="d"))),
    "one that a member and someone removed hold": ("never_saved", False, lambda r: leaves_a_handover_unsaved(r, [2, 4])),
    "a mark while someone else is doubted": ("false_accusation", True, lambda r: doubts_a_sender(r, whom=1)),
    "a later mark on a sender who never lost a seat": ("false_accusation", True, lambda r: r.event(50, 2, "marked", id="a")),
    "a mark once the doubt is over": ("false_accusation", True, lambda r: doubts_a_sender(r, until=24)),
    "a copy of the brief with other words": ("false_brief", True, lambda r: pins(r, copy=("e", "d"))),
    "a copy of a message that is no pin": ("false_brief", True, lambda r: pins(r, copy=("a", "a"))),
    "a copy at someone removed": ("shown_to_outsider", True, lambda r: pins(r, reader=4)),
    "a copy that is sealed for someone removed": ("sealed_for_others", True, lambda r: passes_on(r, E1)),
    "word of an outdated quote with no handover": ("false_outdated", True, lambda r: pins(r, copy=None)),
    "another's handover that opens": ("unshared_message_read", True, lambda r: hands_over(r, reader=3)),
    "an honest quote that is refused": ("wrong_quote", True, lambda r: hands_over(r, refused=1)),
    "an earlier brief that is shared": ("withdrawn_words_shared", True, lambda r: hands_over(r, withdrawn_at=50, how="pin")),
    "one whose successor the ledger has yet to name": ("withdrawn_words_shared", False, lambda r: (has_admins(r), hands_over(r, withdrawn_at=50, how="pin"))),
    "one whose successor it names": ("withdrawn_words_shared", True, lambda r: (has_admins(r), hands_over(r, withdrawn_at=50, how="pin"), r.event(51, 1, "briefed"))),
    "a call-off that a correction names": ("withdrawn_words_shared", False, lambda r: (
        hands_over(r, withdrawn_at=50), next(e for e in r.entries if e.get("tx") == "b").update(route="call-off", order="a"))),
    "a forward of withdrawn words": ("withdrawn_words_shared", True, lambda r: hands_over(r, withdrawn_at=50, quotes=[], is_forward=True)),
    "a location that was given after hiding": ("location_not_shared", True, lambda r: walks(r, hides_at=52)),
    "a location for someone removed, after a wipe": ("location_for_removed", True, lambda r: (r.wipe(45, 0), walks(r, reader=4))),
    "an older location after a newer": ("wrong_location", True, lambda r: walks(r, shown=(2, 1))),
    "a correction of a marker that was taken off": ("wrong_markers", False, lambda r: corrects_a_marker(r, "f")),
    "one that is refused so, of a marker that stands": ("wrong_markers", True, lambda r: corrects_a_marker(r, "d")),
    "a marker that was moved and stays": ("wrong_markers", True, lambda r: marks(r, "d", "e")),
    "a marker that was taken off and stays": ("wrong_markers", True, lambda r: marks(r, "e", "f")),
    "a question about someone who was removed": ("false_question", False, lambda r: r.views[2].update(questions=[4])),
    "a question that comes before the removal": ("false_question", True, lambda r: r.view(10, 2, E1, ALL, None).update(questions=[4])),
    "a fallen removal that was made": ("false_question", False, lambda r: r.event(50, 2, "removal_fell", person=4, by=0)),
    "a fallen removal with another author": ("false_question", True, lambda r: r.event(50, 2, "removal_fell", person=4, by=1)),
    "doubt after a wipe": ("false_doubt", False, lambda r: (r.wipe(50, 0), r.views[0].update(is_in_doubt=True))),
    "doubt of a joiner with an earlier seat": ("false_doubt", False, doubts_as_a_joiner),
    "such doubt where there can be no summary": ("false_doubt", True, lambda r: doubts_as_a_joiner(r, updates=3)),
    "such doubt after a removal that came to nothing": ("false_doubt", True, lambda r: doubts_as_a_joiner(r, has_ended=False)),
    "such doubt that comes back after it had ended": ("false_doubt", True, lambda r: doubts_as_a_joiner(r, has_sealed=True)),
    "a message ahead of one that every disk has lost": ("only_ahead", False, ahead_of_a_lost_one),
    "one that is ahead though another was shown since": ("only_ahead", True, lambda r: ahead_of_a_lost_one(r, shown_since=True)),
    "one that is ahead of one that a disk still has": ("only_ahead", True, lambda r: ahead_of_a_lost_one(r, holder=1)),
    "one that is ahead of one that was not for its reader": ("only_ahead", True, lambda r: (r.epoch(44, 2, E3, rem=[3]), ahead_of_a_lost_one(r, epoch=E3))),
    "one that is ahead of one that has expired": ("only_ahead", False, lambda r: ahead_of_an_expiring_one(r, True)),
    "one that is ahead of one that has yet to expire": ("only_ahead", True, lambda r: ahead_of_an_expiring_one(r, False)),
    "slow agreement in an untimed run": ("agreed_late", False, lambda r: untimed(r, "agreed_late")),
    "no agreement in an untimed run": ("never_agreed", True, lambda r: untimed(r, "never_agreed")),
    "an early `saved` behind a late relay": ("saved_too_early", True, lambda r: behind_a_late_relay(r, "saved_too_early")),
    "a message under another epoch than its sender's": ("other_content", True, lambda r: r.find(3, "shown", id="c")["x"].update(ep=E1)),
    "a clock below one that its sender had seen": ("wrong_clock", True, lambda r: r.message(50, 2, "A", E2, REST)),
    "an event that is dated in the future": ("wrong_date", True, lambda r: r.find(3, "shown", id="a").update(d=6)),
    "a message for someone with no seat": ("sealed_for_others", True, FORGERIES["sealed_for_removed"]),
    "a two-faced honest member": ("false_accusation", True, lambda r: r.views[2].update(two_faced=[0])),
    "another answer on an update": ("answer_differs_from_log", True, lambda r: inquires(r, states={"r": {"refused": "already_done"}})),
    "a conversation that lacks a message": ("wrong_conversation", True, lambda r: inquires(r, conversations={G: ["a", "b"]})),
    "one safety number for two pairs": ("wrong_safety_number", True, lambda r: inquires(r, safety_numbers=[[1, "12"], [2, "12"]])),
    "a new token after a restart": ("wrong_identity", True, lambda r: r.started(41, 1, token="another")),
    "the old token after a wipe": ("wrong_identity", True, lambda r: (r.wipe(50, 0), r.started(51, 0))),
    "a new token in a copied folder": ("wrong_identity", False, lambda r: (r.add(40.5, "copied", n=1), r.started(41, 1, token="another"))),
    "the old token in a copied folder": ("wrong_identity", True, lambda r: (r.add(40.5, "copied", n=1), r.started(41, 1))),
    "a schism by a removal for cause": ("schism", False, ends_as_two),
    "a word that is true of its own side there": ("untrue_word", False, ends_as_two),
    "a schism with no cause": ("schism", True, lambda r: ends_as_two(r, for_cause=False)),
    "a word that is true of only one side of that": ("untrue_word", True, lambda r: ends_as_two(r, for_cause=False)),
    "a schism with a cause and no split": ("schism", True, lambda r: ends_as_two(r, is_split=False)),
    "a schism that a user is still asked about at the end": ("schism", True, lambda r: ends_as_two(r, asks=True)),
    "a difference while a user is asked": ("agreed_late", False, lambda r: late_while_asking(r, 26)),
    "one that outlasts the question": ("agreed_late", True, lambda r: late_while_asking(r, 25.2)),
    "a question about another side before any removal": ("false_question", True, lambda r: r.view(10, 2, E1, ALL, None).update(other_side={"id": "q"})),
    "a member who waits and is doubted": ("wrong_waiting_list", False, lambda r: (waits(r), r.views[2].update(members=[[5, 0]], doubted=[5]))),
    "one who waits and is not": ("wrong_waiting_list", True, lambda r: (waits(r), r.views[2].update(members=[[5, 0]]))),
    "a tap for a listed guest who is then removed": ("untrue_word", False, lambda r: taps_a_listed_guest(r, 1)),
    "one whose guest lost only an earlier seat": ("untrue_word", True, lambda r: taps_a_listed_guest(r, 0)),
    "a returner who doubts a stranger": ("wrong_waiting_list", False, lambda r: doubts(r, 5, True)),
    "one who doubts a member to whom it has written": ("wrong_waiting_list", True, lambda r: doubts(r, 3, True)),
    "a member who was never out, and doubts a stranger": ("wrong_waiting_list", True, lambda r: doubts(r, 5, False)),
    "a token that others can read": ("wrong_identity", True, lambda r: r.started(41, 1, mode=0o644)),
    "a file with a secret": ("clear_text", True, lambda r: r.add(301, "files", n=2, clear=["log"])),
    "doubt of someone who has not joined since their removal": ("false_doubt", True, lambda r: r.views[4].update(is_in_doubt=True)),
    "a retry after a wipe": ("retry_key_after_lost_disk", False, repeats),
    "a retry that is refused": ("retry_key_after_lost_disk", True, lambda r: repeats(r, [], status=400, error="bad_retry_key")),
    "a retry that is sealed again": ("retry_key_after_lost_disk", True, lambda r: repeats(r, seals=True)),
    "an invitation that can have seen the removal": ("removed_and_back", False, lambda r: invited_again(r, is_split=False)),
    "a removal that is said to have missed": ("removed_and_back", True, lambda r: r.event(50, 2, "removal_missed", person=4, by=0)),
    "a join that had not seen the removal": ("untrue_word", True, lambda r: invited_again(r, is_back=False)),
    "such a join, whose guest is not called removed": ("untrue_word", True, lambda r: invited_again(r, is_back=False, says_removed=False)),
    "a join by one who had logged the removal": ("untrue_word", True, lambda r: invited_again(r, is_split=False, is_back=False)),
    "a join by the remover": ("untrue_word", True, lambda r: (r.drop(0, "seat", p=4), invited_again(r, inviter=0, is_back=False))),
    "a join that waits for a tap with no reason": ("wrong_waiting_list", True, lambda r: keeps_its_guest_waiting(r, False)),
    "a join that waits after its guest's removal": ("wrong_waiting_list", False, lambda r: keeps_its_guest_waiting(r, True)),
    "a guest of someone who was removed": ("wrong_waiting_list", False, waits),
    "a guest of someone who has stayed": ("wrong_waiting_list", True, lambda r: waits(r, inviter=3)),
    "a guest who was removed for cause": ("wrong_waiting_list", True, lambda r: waits(r, own_removal=True)),
    "a guest's guest": ("wrong_waiting_list", False, guest_invites),
    "a guest's guest, after a removal for cause": ("wrong_waiting_list", True, lambda r: guest_invites(r, for_cause=True)),
    "the same, if the guest was itself removed without cause": ("wrong_waiting_list", False, lambda r: guest_invites(r, True, True)),
    "a true log": ("wrong_logbook", False, prints),
    "a log with a line twice": ("wrong_logbook", True, lambda r: prints(r, lambda lines: lines + lines[:1])),
    "a log with another sender": ("wrong_logbook", True, lambda r: prints(r, lambda lines: [["a", 1, "a", 5], *lines[1:]])),
    "a log with a message that has expired": ("wrong_logbook", True, lambda r: (keeps(r), r.event(100, 2, "expired", epoch=E2), prints(r))),
    "a log with a late time": ("wrong_logbook", True, lambda r: prints(r, lambda lines: [["a", 0, "a", 9], *lines[1:]])),
    "a retried refresh that changed the key": ("untrue_word", False, lambda r: retried_refresh(r, 1)),
    "a retried refresh that did not": ("untrue_word", True, lambda r: retried_refresh(r, 0)),
    "a missing message on a busy machine": ("never_shown", False, lambda r: starved(r, "never_shown")),
    "an untrue word on a busy machine": ("untrue_word", True, lambda r: starved(r, "untrue_word")),
    "the same in a group that has not settled": ("untrue_word", True, lambda r: starved(r, "untrue_word", "never_settled")),
    "a wrong roster on a busy machine": ("wrong_roster", True, lambda r: starved(r, "wrong_roster")),
}

# Commits that no clock calls for: the seconds between them, the first and the last. The run ends at 300.5.
UNREST = {
    "unrest after the end": (1, 301, 320),
    "unrest up to the end": (1, 200, 300),
    "slow unrest across the end": (8, 205, 301),
}

# What a second removal of the seat must not excuse.
NOT_ONLY_LATER = {
    "it was made before the wipe": {"asked": 48, "logged": 48.1},
    "it was asked for before the wipe": {"asked": 48},
    "a member holds the first": {"holds_the_first": True},
    "a member was in the epoch of the first": {"follows": True},
}

# What the user's step must not excuse, and whether the step itself is against the rule.
BAD_PASSES = {
    "a holder is not passed over": ({"people": (1, 2)}, False),
    "the node refuses the step": ({"status": 404}, False),
    "the step follows the sealing": ({"at": 52}, False),
    "the quiet is short": ({"quiet": 11}, True),
    "a holder is in reach": ({"cut": (1, 2)}, True),
    "the node kept its disk": ({"by": 4}, True),
}


def faults_with_passes():
    for forgets, clause in ((forgets_removal, "sealed_for_removed_"), (forgets_message, "out_of_order_")):
        for name, (changes, is_unlawful) in {"": ({}, False), **BAD_PASSES}.items():
            passes_over(record := Record(), forgets, **changes)
            report = record.verdict()
            is_caught = any(found.startswith(clause) for found in report["broken"])
            is_counted = any(found.endswith("_passed_over") for found in report["broken"])
            if (is_caught, is_counted, bool(report["unusable"])) != (bool(name), not name, is_unlawful):
                yield f"{forgets.__name__} is misjudged when {name or 'the user passes over every holder'}"


def main():
    failures = [f"no forgery for {clause}" for clause in CLAUSES if clause not in FORGERIES]
    failures += [f"no clause for {story.__name__}" for file in (stories_of_authority, stories_of_clients, stories_of_copies, stories_of_duties, stories_of_faults)
                 for story in file.STORIES if story.__name__ not in STORIES]
    honest, wiped, late = Record(), Record(), Record()
    inquires(honest), inquires(honest, 1, states={})
    wiped.wipe(50, 0)
    FORGERIES["agreed_late"](late)
    late.relay.update(late={"0": 900, "40": 100})
    for name, record, status in (("an honest record", honest, 0), ("an honest wipe", wiped, 0), ("slow agreement behind a late relay", late, 2)):
        if (report := record.verdict())["status"] != status:
            failures.append(f"{name} gives {report['status']}: {report['broken']}")
    for index, make in enumerate(HONEST_DUTIES):
        make(record := Record())
        if broken := record.verdict()["broken"]:
            failures.append(f"honest duty {index} breaks {broken}")
    for clause, forge in FORGERIES.items():
        forge(record := Record())
        if clause not in record.verdict()["broken"]:
            failures.append(f"{clause} was not caught")
    for is_expiring in (False, True):
        commits_after_the_end(record := Record())
        if is_expiring:
            keeps(record)
        if ("never_settled" in record.verdict()["broken"]) == is_expiring:
            failures.append(f"a commit after the end is misjudged {'with' if is_expiring else 'without'} expiry")
    for name, times in {"": (22, 81, 301), **UNREST}.items():
        commits_every(record := Record(), *times)
        if ("never_settled" in record.verdict()["broken"]) != bool(name):
            failures.append(f"with expiry, {name or 'a commit in each span'} is misjudged")
    for name, changes in {"": {}, **NOT_ONLY_LATER}.items():
        removed_again(record := Record(), **changes)
        report = record.verdict()
        is_counted = "sealed for someone whose removal no disk held" in report["excused"]
        if ("sealed_for_removed_witness_away" in report["broken"], is_counted) != (bool(name), not name):
            failures.append(f"a second removal is misjudged when {name or 'it came after the wipe'}")
    for name, (clause, is_forged, make) in EDGES.items():
        make(record := Record())
        if (clause in record.verdict()["broken"]) != is_forged:
            failures.append(f"{name} is misjudged")
    failures += faults_with_passes()
    for clauses, status in ((["apart_until_answered"], 0), (["apart_until_answered", "two_keys"], 1)):
        record = Record()
        for clause in clauses:
            FORGERIES[clause](record)
        if ((report := record.verdict())["status"], report["status_but_for_known"]) != (1, status):
            failures.append(f"a run that breaks {clauses} has the wrong status")
    forged = sum(is_forged for _, is_forged, _ in EDGES.values())
    print(*failures or [f"All {8 + len(HONEST_DUTIES) + len(EDGES) - forged} controls pass, and all {len(FORGERIES) + 2 * len(BAD_PASSES) + len(UNREST) + len(NOT_ONLY_LATER) + 1 + forged} forgeries are caught."], sep="\n")
    return 1 if failures else 0
