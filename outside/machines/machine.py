"""One machine's share of a run. After a power cut the same command carries on where the timetable then is."""

import contextlib
import os
import random
import shutil
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from mesh import answers
from mesh.node import Node, doomed_process_group
from mesh.organisation import enrol
from mesh.record import wall_ms
from mesh.responder import MARK, Responder

from . import kit as kits, records

# About two messages a person a minute, and an update every second and a half among 520.
PACE = 0.04
LOAD_S = 130
# The moments at which a storm begins, how long it lasts, and the share of people who start an update in it.
STORMS, STORM_S, STORM_SHARE = (15, 78, 120), 10, 0.25
BACKUP_AT, REVOCATION_AT, LOST_DISKS_AT, REPLACEMENT_AT = 3, 22, 68, 102
FULL_DISK_AT, FULL_DISK_S = 36, 14
# So many nodes of each machine are killed, and as many paused, in this stretch.
OUTAGES, OUTAGES_FROM, OUTAGES_UNTIL, OUTAGE_S = 6, 5, 42, 12
SURVEY_EVERY_S, QUIET_S = 2, 70
# Every so many nodes are asked about all their conversations and acquaintances, which takes 500 requests each.
ASKED_ONE_IN = 21
SIGN_OF_LIFE_S = 0.05


class Survivor(Responder):
    """A responder who writes down each request before making it, and after a power cut repeats the last send."""

    def __init__(self, node, kit, record, rng, past):
        self._spared = {kit.people[kit.parts[part]].person for part in kits.PARTS}
        super().__init__(node, [it for it in kit.people if it.person not in self._spared], record, rng, PACE)
        sends = {call["body"]["retry_key"]: call for call in past if call.get("op") == "send"}
        self._sent = [(call["life"], call["group"], call["body"]) for call in sends.values()]
        self.accepted = [(call["life"], call["group"], call["reply"]["id"])
                         for call in sends.values() if call["status"] == 200]
        self._unanswered = [sent for sent, call in zip(self._sent, sends.values()) if call["status"] in (None, 503)]

    def call(self, op, group, method, path, body=None, client=None, **about):
        if client := client or self.node.client:
            self._record.add("asked", node=self.node.index, life=client.life, op=op, group=group,
                             wall_ms=wall_ms(), body=body, **about)
            return super().call(op, group, method, path, body, client, **about)
        return None, None

    def _work(self):
        for sent in self._unanswered:
            self._insist(*sent)
        super()._work()

    def _pick_group(self, at_least):
        if group := super()._pick_group(at_least):
            group["members"] = [member for member in group["members"] if member["id"] not in self._spared]
        return group


class Machine:
    """Runs its nodes, their load and their faults by the clock."""

    def __init__(self, options):
        self._options, self._kit = options, kits.load(options.kit)
        options.out.mkdir(parents=True, exist_ok=True)
        earlier = sorted(options.out.glob("record-*.jsonl"))
        # What was recorded before the power went, by node. The machine's own entries are under None.
        self._past = defaultdict(list)
        for path in earlier:
            for entry in records.read(path):
                self._past[entry.get("node")].append(entry)
        self._start = len(earlier)
        path = options.out / f"record-{options.machine}-{self._start}.jsonl"
        self._record = records.MachineRecord(path, options.load_begins)
        self._responders = {}

    def play(self):
        """Runs to the end, or until the power goes."""
        kit, options = self._kit, self._options
        self._record.add("machine", seed=kit.seed, nodes=len(kit.people), machines=len(kit.hosts),
                         load_begins=options.load_begins)
        threading.Thread(target=self._show_life, daemon=True).start()
        with doomed_process_group() as process_group:
            for person in kit.people[options.machine::len(kit.hosts)]:
                self._responders[person.index] = self._responder(person, process_group)
            if not self._start:
                os.sync()
            self._for_each(lambda responder: responder.node.start())
            if not self._start:
                self._found_groups()
            self._load()
            self._quiet()
            self._for_each(self._last_look)
            self._record.add("finished")

    def _rng(self, purpose):
        return random.Random(f"{self._kit.seed}/{self._options.machine}/{purpose}")

    def _show_life(self):
        while True:
            self._record.add("alive")
            time.sleep(SIGN_OF_LIFE_S)

    def _for_each(self, act):
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(act, self._responders.values()))

    def _sleep_until(self, moment):
        time.sleep(max(0, moment - self._record.now()))

    def _responder(self, person, process_group):
        options, folder = self._options, self._options.data / str(person.index)
        if not self._start:
            shutil.copytree(options.kit / "nodes" / str(person.index), folder)
        node = Node(person.index, options.binary, folder, kits.Network(self._kit.hosts), self._record,
                    process_group, options.log)
        node.person, node.card = person.person, person.card
        past = self._past[person.index]
        life = max((entry.get("life", 0) for entry in past), default=0)
        cursors = [entry["event"]["cursor"] for entry in past if entry["kind"] == "event" and entry["life"] == life]
        node.carry_on(life, max(cursors, default=0))
        return Survivor(node, self._kit, self._record, self._rng(f"{person.index}/{self._start}"), past)

    def _found_groups(self):
        for first, *others in self._kit.groups:
            if founder := self._responders.get(first):
                _, created = founder.call("found", None, "POST", "/v1/groups", {"name": MARK})
                founder.add(created["id"], [self._kit.people[other] for other in others])

    def _load(self):
        parts = {self._kit.parts[part] for part in kits.PARTS}
        talkers = [responder for index, responder in self._responders.items() if index not in parts]
        self._sleep_until(0)
        began = self._record.now() if self._start else 0
        for responder in talkers:
            if began >= LOAD_S:
                responder.stop()
            responder.begin()
        steps = [threading.Timer(at - self._record.now(), act, arguments)
                 for at, act, *arguments in self._timetable(talkers, began) if at >= began]
        for step in steps:
            step.start()
        self._sleep_until(LOAD_S)
        for responder in talkers:
            responder.stop()
        for thread in steps + talkers:
            thread.join()
        self._record.add("load_ended")

    def _timetable(self, talkers, began):
        """Yields (time, action, arguments...). The draws are the same at each start."""
        rng, parts = self._rng("timetable"), self._kit.parts
        played = {entry["name"] for entry in self._past[None] if entry["kind"] == "played"}
        for at in STORMS:
            for responder in rng.sample(talkers, round(len(talkers) * STORM_SHARE)):
                yield at + rng.uniform(0, STORM_S), responder.hurry
        nodes = [it.node for it in talkers if it.node.index not in parts.values()]
        for number, node in enumerate(rng.sample(nodes, 2 * OUTAGES)):
            begin, end = (node.kill, node.start) if number % 2 else (node.pause, node.resume)
            at, seconds = rng.uniform(OUTAGES_FROM, OUTAGES_UNTIL), rng.uniform(0, OUTAGE_S)
            # A node can't start on a disk without a free byte, so on that machine they are back before then.
            if self._fills_its_disk():
                at = min(at, FULL_DISK_AT - OUTAGE_S - 2)
            yield at, _outage, begin, seconds, end
        if self._fills_its_disk():
            yield FULL_DISK_AT, self._fill_disk
        for part, at, act in (("restored", BACKUP_AT, _back_up), ("restored", LOST_DISKS_AT, _restore),
                              ("wiped", LOST_DISKS_AT, _wipe), ("officer", REVOCATION_AT, self._revoke),
                              ("officer", REPLACEMENT_AT, self._certify), ("confirmer", REPLACEMENT_AT, self._confirm)):
            # A part is played late if the machine was off at its time.
            if (responder := self._responders.get(parts[part])) and act.__name__ not in played:
                yield max(at, began), self._play_part, act, responder

    def _play_part(self, act, responder):
        act(responder)
        self._record.add("played", name=act.__name__)

    def _fills_its_disk(self):
        return self._options.machine == len(self._kit.hosts) - 1

    def _fill_disk(self):
        """Takes every free block, and any that the nodes give up, so that their writes really fail."""
        began, ballast = self._record.now(), self._options.data / "ballast"
        with open(ballast, "wb", buffering=0) as file:
            while self._record.now() < began + FULL_DISK_S:
                for size in (1 << 28, 1 << 22, 1 << 12):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
                time.sleep(0.1)
        ballast.unlink()
        self._record.add("no_space", began=began, nodes=list(self._responders))

    def _part(self, name):
        return self._kit.people[self._kit.parts[name]]

    def _revoke(self, officer):
        lost = self._part("lost").person
        officer.call("revoke", None, "POST", "/v1/organisation/revocations", {"person": lost, "age_s": 1},
                     people=[lost])

    def _certify(self, officer):
        enrol(officer.node, self._responders[self._kit.parts["heir"]].node, replaces=self._part("lost").person)

    def _confirm(self, member):
        """Confirms the heir whenever it is offered. The group is usually full, so someone may have to make room."""
        heir, lost = self._part("heir").person, self._part("lost").person
        while self._record.now() < LOAD_S - 1:
            for view in member.node.client.get("/v1/groups"):
                if view["replacements"]:
                    status, _ = member.call("confirm", view["id"], "PUT", f"/replacements/{heir}",
                                            people=[heir], old=lost)
                    if status != 200:
                        spared = {self._part(part).person for part in kits.PARTS}
                        other = max({it["id"] for it in view["members"]} - spared)
                        member.call("remove", view["id"], "DELETE", f"/members/{other}", people=[other])
            time.sleep(0.5)

    def _quiet(self):
        for at in range(LOAD_S, LOAD_S + QUIET_S, SURVEY_EVERY_S):
            if self._record.now() < at + SURVEY_EVERY_S / 2:
                self._sleep_until(at)
                self._for_each(lambda responder: self._survey(responder, at))

    def _survey(self, responder, at):
        began, views = self._record.now(), responder.node.client.get("/v1/groups") or []
        responder.node.note("views", round=at, began=began, views=records.steady(views))
        responder.withdraw_questions(views)

    def _last_look(self, responder):
        node = responder.node
        node.note("log", events=node.client.log())
        node.note("stats", stats=node.client.get("/v1/stats"))
        node.note("membership", **node.client.get("/v1/organisation"))
        if node.index % ASKED_ONE_IN == 0:
            answers.ask(responder)
        node.kill_and_search()


def _outage(begin, seconds, end):
    begin()
    time.sleep(seconds)
    end()


def _back_up(responder):
    responder.node.back_up()
    os.sync()


def _restore(responder):
    responder.node.lose_disk(restore=True)
    os.sync()
    responder.node.start()


def _wipe(responder):
    responder.node.lose_disk(restore=False)
    responder.node.start()
