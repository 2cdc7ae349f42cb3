"""Real nodes, the clients that use them, and the record of both.

The record is one JSON object a line: `t` is the wall time and `k` the kind. People are node
numbers, groups and messages the starts of their IDs, an epoch is "height:hash", and a text is its
serial number with a digest. A *life* (`l`) is one disk: a wipe or a restore begins the next.
"""

import asyncio
import contextlib
import hashlib
import itertools
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import zlib
from collections import defaultdict

from inquiry import inquire, inquire_without_index
from relay import MARK, reached_from

HANG_S = 30
PASS_OVER_S = 40  # How long the quiet lasts before a user gives up on a member who is out of reach.
ANSWER_S = 5  # How long a user takes to answer a question about the other side, or about doubted members.
SEATED = ("member", "schism", "stranded")
WORDS = "water bridge medic north convoy fuel shelter radio road closed open need send boat camp clear 橋 köprü мост <b> \"out\" \\ 🚤 \n".split(" ")


class Unusable(Exception):
    """The run can't go on, so it says nothing about the promises."""


def digest(text):
    return text.split(" ", 1)[0] + "#" + hashlib.sha256(text.encode()).hexdigest()[:8]


def extensions_of(message):
    return {kind: body for extension in message.get("extensions", ()) for kind, body in extension.items()}


def self_made(message):
    """What a message says that a node has worded: a step of an SOS, or its user's answer to an order once more."""
    found = extensions_of(message)
    if "sos" in found:
        return {"sos": found["sos"]["id"][:16], "step": found["sos"]["step"]}
    return "answer" in found and not message["content"]["text"] and {"answer": found["answer"]["of"][:16], "can": found["answer"]["can"]}


def name_of(group, message):
    """What tells a message from all others that clients have sent. For most that is the text."""
    text, extensions = digest(message["content"]["text"]), extensions_of(message)
    if handover := extensions.get("handover"):
        return f"handover/{group}/{message['sender'][:8]}/{handover['since_unix_s']}/" + "+".join(sorted(person[:8] for person in handover["to"]))
    return f"forward/{group}/{message['sender'][:8]}/{text}" if "forwarded" in extensions else text


def extras(content, message):
    found = {key: content[key][:16] if key == "reply_to" else content[key] for key in ("urgent", "position", "reply_to") if content.get(key)}
    for kind, body in extensions_of(message).items():
        if kind in ("pin", "revise", "unmark"):  # The messages that it names, the original first.
            found[kind] = [name[:16] for name in filter(None, [body.get("of"), *sorted(body.get("replaces", ()))])]
        elif kind == "marker":
            found[kind] = body["symbol"]
    return found or None


def checksum(group, kind, data):
    return zlib.crc32(json.dumps([group, kind, data]).encode())


def epoch_name(epoch):
    return epoch and f"{epoch['height']}:{epoch['hash'][:20]}"


async def open_request(api, method, path, body=None, headers=None):
    host, port, token = api
    reader, writer = await asyncio.open_connection(host, port, limit=1 << 22)
    fields, data = {"Host": f"{host}:{port}", "Authorization": f"Bearer {token}"}, b""
    if body is not None:
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        fields.update({"Content-Type": "application/json", "Content-Length": len(data)})
    head = "".join(f"{name}: {value}\r\n" for name, value in {**fields, **(headers or {})}.items())
    writer.write(f"{method} {path} HTTP/1.0\r\n{head}\r\n".encode() + data)
    return reader, writer


async def request(api, method, path, body=None, headers=None):
    """The status and the body, or (None, None) if no whole answer came."""
    writer = None
    try:
        reader, writer = await open_request(api, method, path, body, headers)
        head, _, text = (await reader.read()).partition(b"\r\n\r\n")
        return int(head.split()[1]), json.loads(text)
    except (OSError, ValueError, IndexError):
        return None, None
    finally:
        if writer:
            writer.close()


class Node:
    """One device. `api` is None while no process serves."""

    def __init__(self, world, index):
        self.world, self.n = world, index
        self.folder = world.folder / f"n{index}"
        self.folder.mkdir(exist_ok=True)
        self.data, self.flags, self.environment = self.folder / "data", [], {}
        self.process = self.api = self.person = self.card = self._follower = self.backup_life = self._token = None
        self.paused, self.life, self.cursor, self._paused_at, self.stale_cursors = False, 0, 0, 0, []
        self.standing, self.epoch, self.roster, self.states, self.words = {}, {}, defaultdict(set), {}, {}
        self.turns, self.waiting = defaultdict(asyncio.Lock), defaultdict(int)
        self._switch, self._waited = asyncio.Lock(), (None, 0)
        self.messages = defaultdict(list)  # Those that this life was shown, by group.
        self.sent, self._last_saved = {}, None  # How to repeat each send of this life, and the last that was saved.

    @property
    def running(self):
        return self.api is not None and not self.paused

    def note(self, kind, **fields):
        self.world.note(kind, n=self.n, l=self.life, **fields)

    async def _launch(self, data, listen, log):
        (data / "api.json").unlink(missing_ok=True)
        command = [self.world.binary, "node", "--data", data, "--identity", self.folder / "identity", "--no-discovery",
                   "--api", self.world.relay.home_ip(self.n) + ":0", "--listen", listen,
                   "--advertise", self.world.relay.front(self.n), "--log", self.world.log, *self.flags]
        with open(self.folder / log, "ab") as errors:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=errors,
                                       process_group=self.world.process_group, env=os.environ | self.environment)
        for _ in range(3000):
            await asyncio.sleep(0.01)
            try:
                found = json.loads((data / "api.json").read_text())
                host, port = found["url"].removeprefix("http://").split(":")
                return process, (host, int(port), found["token"])
            except (OSError, ValueError):
                if process.poll() is not None:
                    break
        process.kill()
        process.wait()
        return process, None

    def _last_words(self, log="log"):
        return (self.folder / log).read_text(errors="replace")[-400:].replace(str(self.folder), "NODE")

    async def start(self, may_fail=False):
        """Starts a process on whatever disk there is."""
        async with self._switch:
            if self.process:
                return
            self.note("starting")
            process, api = await self._launch(self.data, self.world.relay.home(self.n), "log")
            if not api:
                self.note("no_start", status=process.returncode, log=self._last_words(), expected=may_fail)
                return
            self.process, self.api, self._token = process, api, api[2]
            self.note("up", how="start")
            self.world.spawn(self._introduce(api, self.life, (self.data / "api.json").stat().st_mode & 0o777))
            self._follower = self.world.spawn(self._follow(api))
        if self.person:
            self.world.spawn(self.look(why="start"))
            self.world.spawn(self.try_stale_cursors())
        if self._last_saved and self._last_saved[0] < self.life:
            self.world.spawn(self.world.repeat_after_loss(*self._last_saved[1:]))
            self._last_saved = None

    async def _introduce(self, api, life, mode):
        status, me = await request(api, "GET", "/v1/me")
        if status == 200 and life == self.life:
            self.note("started", person=me["id"], token=hashlib.sha256(api[2].encode()).hexdigest()[:16], mode=mode)

    def search_files(self):
        """Records which of its files show a text, a name, or the token where that does not belong."""
        files, clear = [file for file in self.folder.rglob("*") if file.is_file() and file.name != "filler"], []
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                content = file.read_bytes()
                if MARK.encode() in content or self._token.encode() in content and file.name not in ("api.json", "api-token"):
                    clear.append(file.name)
        self.note("files", count=len(files), clear=clear)

    async def try_stale_cursors(self):
        """Asks as a client would that has not noticed the loss of a disk."""
        for life, cursor in self.stale_cursors[-2:]:
            now = self.life
            status, reply = await self.get(f"/v1/events?after={cursor}&limit=1")
            if now == self.life:
                self.note("stale_cursor", of=life, c=cursor, status=status, error=reply["error"] if status == 409 else None)

    async def kill(self, then=None, examine=True):
        """SIGKILL. `then` may be "wipe" or "restore". A copy of the disk is then read out, off the network."""
        async with self._switch:
            if self.process:
                self.check_alive()
            if process := self.process:
                process.kill()
                self.process, self.api, self.paused = None, None, False
                self.note("down", how="kill")
                while process.poll() is None:
                    await asyncio.sleep(0.002)
                await self._follower
            elif not then:
                return
            if (examine or then) and self.data.exists():
                copy = self.world.folder / f"copy{next(self.world.serials)}"
                shutil.copytree(self.data, copy)
                self.world.examinations.append(self.world.spawn(self._examine(copy, self.life, self.cursor, time.time())))
            if then:
                self.search_files()
                shutil.rmtree(self.data, ignore_errors=True)
                if then == "restore":
                    shutil.copytree(self.folder / "backup", self.data)
                if self.cursor:
                    self.stale_cursors.append((self.life, self.cursor))
                self.life, self.cursor, self.sent, self.messages = self.life + 1, 0, {}, defaultdict(list)
                self.standing, self.epoch, self.roster, self.states, self.words = {}, {}, defaultdict(set), {}, {}
                self.note("life", how=then, parent=self.backup_life if then == "restore" else None)

    async def _examine(self, copy, life, cursor, at):
        async with self.world.examiners:
            process, api = await self._launch(copy, self.world.relay.home_ip(self.n) + ":0", "copy-log")
            if api:
                status, events = await self._read_log(api, cursor)
                self.world.note("disk", n=self.n, l=life, at=at, after=cursor, status=status, events=events)
                process.kill()
                process.wait()
            else:
                self.world.note("no_start", n=self.n, l=life, status=process.returncode, log=self._last_words("copy-log"), expected=False)
            shutil.rmtree(copy)

    async def _read_log(self, api, cursor):
        events = []
        while True:
            status, page = await request(api, "GET", f"/v1/events?after={cursor}&limit=500")
            if status != 200 or not page:
                return status, events
            events += [[event["cursor"], *self.world.compact(event)] for event in page]
            cursor = page[-1]["cursor"]

    async def read_again(self):
        """Pages through the whole log, for comparison with what the stream gave."""
        upto = self.cursor
        status, events = await self._read_log(self.api, 0)
        self.note("log", status=status, upto=upto, sums=[[event[0], checksum(*event[1:])] for event in events])

    async def read_logbook(self):
        """The ICS 309 of all its groups, without the notices."""
        asked, groups = time.time(), (await self.get("/v1/groups"))[1]
        if groups:
            period = "&from=1990-01-01&to=2090-01-01" if self.environment else ""  # Times of arrival are by its own clock.
            status, log = await self.get("/v1/log?groups=" + ",".join(group["id"] for group in groups) + period)
            lines = [[line["id"][:16], self.world.who(line["sender"]), self.world.aliases.get(line["id"]) or digest(line["text"]), line["arrived_at_unix_s"]]
                     for line in (log["lines"] if status == 200 else ()) if line["sender"] and line["id"][:16] not in self.world.self_made]
            self.note("logbook", asked=asked, status=status, lines=lines)

    async def back_up(self):
        """Copies the disk aside at one instant, as a snapshot of the file system would."""
        async with self._switch:
            if not self.data.exists():
                return
            if self.process:
                self.process.send_signal(signal.SIGSTOP)
                tasks = f"/proc/{self.process.pid}/task"
                for _ in range(2000):
                    try:
                        if all(open(f"{tasks}/{task}/stat").read().rsplit(") ")[-1][0] == "T" for task in os.listdir(tasks)):
                            break
                    except OSError:
                        pass
                    await asyncio.sleep(0.001)
            shutil.rmtree(self.folder / "backup", ignore_errors=True)
            shutil.copytree(self.data, self.folder / "backup")
            self.backup_life = self.life
            self.note("backup")
            if self.process and not self.paused:
                self.process.send_signal(signal.SIGCONT)

    def pause(self):
        if self.running:
            self.paused = True
            self.process.send_signal(signal.SIGSTOP)
            self.note("down", how="pause")

    def resume(self):
        if self.paused:
            self.paused, self._paused_at = False, time.time()
            self.process.send_signal(signal.SIGCONT)
            self.note("up", how="resume")

    def use_of_cores(self):
        """For how many seconds its threads have run, and have waited for a core, since this was last asked."""
        try:
            tasks = f"/proc/{self.process.pid}/task"
            rows = [open(f"{tasks}/{task}/schedstat").read().split() for task in os.listdir(tasks)]
            now = self.process.pid, *(sum(int(row[column]) for row in rows) / 1e9 for column in (0, 1))
        except (OSError, AttributeError, IndexError):
            return None
        before, self._waited = self._waited, now
        return [max(now[column] - before[column], 0) for column in (1, 2)] if before[0] == now[0] else None

    def check_alive(self):
        if self.process and self.process.poll() is not None:
            self.note("crash", status=self.process.returncode, log=self._last_words())
            self.note("down", how="crash")
            self.process, self.api, self.paused = None, None, False

    async def ask(self, method, path, body=None):
        """One request. It is never given up while the process lives, or it could overtake a later one."""
        if not (api := self.api):
            return None, None
        answer, began = asyncio.ensure_future(request(api, method, path, body)), time.time()
        while not (await asyncio.wait([answer], timeout=5))[0]:
            if self.running and time.time() - max(began, self._paused_at) > HANG_S:
                self.note("hang", request=f"{method} {path[:60]}")
                began = math.inf
        return answer.result()

    async def get(self, path):
        return await self.ask("GET", path)

    async def look(self, group=None, why=None):
        """Records and returns what the node says of its groups."""
        asked, life, who = time.time(), self.life, self.world.who
        status, body = await self.get(f"/v1/groups/{self.world.groups[group]}" if group else "/v1/groups")
        if status != 200 or life != self.life:
            return []
        views = []
        for seen in [body] if group else body:
            epoch = seen["epoch"] or {}
            views.append({"g": seen["id"][:8], "standing": seen["standing"], "ep": epoch_name(epoch.get("id")),
                          "roster": sorted(map(who, epoch.get("roster", []))), "key": epoch.get("key_fingerprint"),
                          "members": [[who(m["id"]), m["generation"]] for m in seen["members"]],
                          "former": [[who(m["id"]), m["generation"], m["seat"], m["is_removed"]] for m in seen["former"]],
                          **{key: [who(p) for p in seen[key]] for key in ("questions", "suspects", "waiting_list", "waiting_singly", "doubted", "wronged", "unheard", "two_faced", "flooding")},
                          "name": zlib.crc32(seen["name"].encode()),
                          "other_side": (other := seen["other_side"]) and {"id": other["id"], "authors": list(map(who, other["authors"]))},
                          **{key: seen[key] for key in ("waiting", "old_states", "shortage", "to_go", "is_in_doubt")},
                          "replacements": [who(r["new"]) for r in seen["replacements"]]})
        self.note("views", asked=asked, why=why, views=views)
        return views

    async def _follow(self, api):
        while self.api is api:
            writer = durable = None
            try:
                reader, writer = await open_request(api, "GET", f"/v1/events/stream?after={self.cursor}")
                if (status := (await reader.readline()).split()[1:2]) == [b"409"]:
                    self.note("cursor_refused", c=self.cursor)
                    return
                while status == [b"200"] and (line := await reader.readline()).endswith(b"\n"):
                    if line.startswith(b"data:"):
                        self._take(json.loads(line[5:]), durable)
                        durable = None
                    elif line.startswith(b": durable_by "):
                        durable = durable if self.environment else int(line[13:]) / 1000
                    elif line.startswith(b": durable_by_monotonic ") and self.environment:  # Its wall clock is wrong.
                        durable = int(line[23:]) / 1e6 + self.world.booted_at
            except OSError:
                pass
            finally:
                if writer:
                    writer.close()
            if self.api is api:
                await asyncio.sleep(0.1)
                self.check_alive()
            if self.api is api:
                self.note("stream_ended")

    def _take(self, event, durable):
        group, kind, data = self.world.compact(event)
        self.cursor = event["cursor"]
        self.note("ev", c=self.cursor, d=durable, g=group, w=kind, x=data)
        if kind in ("standing", "epoch"):
            self.world.changed_at = time.time()
        if kind == "update" and data["op"] == "join":
            self.world.invitations[data["id"]] = data["st"] == "pending" and (self.n, group, data["p"])
        if kind == "shown" and self.world.last_looks:
            self.messages[group].append(event["what"][kind])
        elif kind == "asked":
            self.world.spawn(self.world.say_yes(self, group))
        elif kind == "standing":
            if data == "member" and self.standing.get(group) != data:
                self.world.spawn(self.ask("POST", f"/v1/groups/{event['group']}/accept"))
            self.standing[group] = data
        elif kind == "epoch":
            self.epoch[group] = data["ep"]
            self.roster[group] = self.roster[group].union(data["add"]).difference(data["rem"])
        elif kind == "delivery":
            self.states[data["id"]] = data["st"]
            if data["st"] == "saved" and data["id"] in self.sent:
                self._last_saved = (self.life, *self.sent[data["id"]])
            if data["st"] == "waiting:question":
                self.world.spawn(self.world.answer_questions(self, group))
        elif kind == "update":
            self.words[data["id"]] = data


class World:
    """All the nodes of one run, and what can be done to them."""

    def __init__(self, binary, folder, relay, record, seed, process_group, log, count):
        self.binary, self.folder, self.relay, self.process_group, self.log = binary, folder, relay, process_group, log
        self.record, self.rng, self.serials = record, random.Random(seed), itertools.count(1)
        self.plan = random.Random(f"plan {seed}")  # For a run's main choices. What `rng` draws next depends on timing.
        self.nodes = [Node(self, index) for index in range(count)]
        self.everyone, self.full_ids = range(count), {}
        self.people, self.groups, self.pools, self.rules, self._slots = {}, {}, {}, {}, {}
        self.tasks, self.loads, self.examinations, self.examiners = set(), [], [], asyncio.Semaphore(3)
        self.failure, self._answering, self.hushed_until, self.changed_at = None, set(), 0, 0
        self.expiring, self.is_quiet = set(), False
        self.share_for_cause, self._deciding, self.invitations = 0.3, set(), {}
        self.last_looks = []  # What else each node is asked whenever the run may end.
        self.aliases = {}  # The names of the messages that have no text of their own.
        self.admins, self.self_made = {}, set()
        self.booted_at = min(-time.monotonic() + time.time() for _ in range(100))
        self.lasting_s = 30  # For how long, at least, the `lasting` rules hold in the quiet.

    def note(self, kind, **fields):
        self.record.write(json.dumps({"t": round(time.time(), 4), "k": kind, **fields}, separators=(",", ":")) + "\n")

    def spawn(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.failure = self.failure or task.exception()
        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    def who(self, person):
        return self.people.get(person, -1)

    def compact(self, event):
        what, who = event["what"], self.who
        kind, x = (what, None) if isinstance(what, str) else next(iter(what.items()))
        is_message = kind in ("shown", "ahead", "late", "accepted")
        if is_message and not x["content"]["text"] and list(extensions_of(x)) in (["pin_copy"], ["outdated"], ["spare_key"]):
            copy, word = extensions_of(x).get("pin_copy"), extensions_of(x).get("outdated", {})
            kind, x = "silent", {"id": x["id"][:16], "by": who(x["sender"]), "ep": epoch_name(x["epoch"]), "copy": copy and [copy["of"][:16], digest(copy["text"])],
                                 "ends": bool(copy and copy["of"] in copy["replaces"] and not copy["text"]), "marks": len(word.get("marks", ())), "back": [who(it["person"]) for it in word.get("caught_up", ())]}
        elif is_message and (words := self_made(x)):
            self.self_made.add(x["id"][:16])
            kind, x = "silent", {"id": x["id"][:16], "by": who(x["sender"]), "ep": epoch_name(x["epoch"]), "copy": None, "marks": 0, **words,
                                 "clock": x["clock"], "steady": x["steady_unix_s"], "tail": x["id"][-16:], "marked": x["after_removal"]}
        elif is_message:
            if (name := name_of(event["group"][:8], x)).startswith(("handover/", "forward/")):
                self.aliases[x["id"]] = name
            x = {"id": x["id"][:16], "by": who(x["sender"]), "ep": epoch_name(x["epoch"]), "tx": name,
                 "clock": x["clock"], "steady": x["steady_unix_s"], "tail": x["id"][-16:], "left_out": x["left_out"], "extras": extras(x["content"], x),
                 **({"marked": True} if x["after_removal"] else {})}
        elif kind in ("cleared", "marked"):
            x = {"id": x["id"][:16]}
        elif kind == "dated":
            x = {"id": x["id"][:16], "clock": x["clock"], "steady": x["steady_unix_s"]}
        elif kind == "delivery":
            state = x["state"] if isinstance(x["state"], str) else "waiting:" + x["state"]["waiting"]
            x = {"id": x["id"][:16], "st": state, "ep": epoch_name(x["epoch"]), "holders": list(map(who, x["holders"]))}
        elif kind == "epoch":
            x = {"ep": epoch_name(x["id"]), "add": list(map(who, x["added"])), "rem": list(map(who, x["removed"])),
                 "key": x["key_fingerprint"], "via": x["via"], "by": who(x["author"]), "serial": x["leaf_serial"]}
        elif kind == "seat":
            x = {"p": who(x["person"]), "gen": x["generation"], "st": x["state"], "by": who(x["by"]), "undone": x["is_undone"]}
        elif kind == "update":
            op, person = (x["kind"], None) if isinstance(x["kind"], str) else next(iter(x["kind"].items()))
            state = x["state"] if isinstance(x["state"], str) else "refused:" + x["state"]["refused"]
            x = {"id": x["id"][:16], "op": op, "p": person and who(person), "st": state, "settled": x["settled"], "ep": epoch_name(x["epoch"])}
        elif kind == "expired":
            x = {**x, "epoch": epoch_name(x["epoch"])}
        elif isinstance(x, dict):
            x = {key: self.people.get(value, value) if isinstance(value, str) else value for key, value in x.items()}
        return event["group"][:8], kind, x

    # The network.

    def rule(self, name, a, b, **fields):
        """Adds or replaces one rule. See relay.py. `unfair` links are too slow for any time limit."""
        if "kbit_s" in fields:
            fields["channel"] = [self._slots.setdefault(name, len(self._slots)), fields.pop("kbit_s"), fields.pop("queue_s", 0.5)]
        self.change_rules({**self.rules, name: {"a": sorted(a), "b": sorted(b), **fields}})

    def lift(self, prefix):
        """Ends the rules whose names begin so."""
        self.change_rules({name: rule for name, rule in self.rules.items() if not name.startswith(prefix)})

    def change_rules(self, rules):
        if changed := [name for name in {*rules, *self.rules} if rules.get(name) != self.rules.get(name)]:
            touched = {n for name in changed for rule in (rules.get(name), self.rules.get(name)) if rule for n in rule["a"] + rule["b"]}
            self.rules = rules
            self.relay.set_rules(list(rules.values()))
            self.note("net", changed=sorted(changed), touched=sorted(touched), rules=rules)

    def link(self, loss=0.05, delay=0.02, jitter=0.02):
        self.rule("link", self.everyone, self.everyone, loss=loss, delay=delay, jitter=jitter, duplicate=0.01, corrupt=0.002 if loss else 0)

    def partition(self, sides, name="fault/split", one_way=False):
        sides = [sorted(side) for side in sides]
        self.change_rules({**self.rules, **{f"{name}/{i}": {"a": side, "b": sorted(itertools.chain(*sides[i + 1:])), "cut": True, "one_way": one_way}
                                       for i, side in enumerate(sides[:-1])}})

    async def hold(self, nodes, seconds=30, name="fault/hold"):
        """They hear nobody else, and all that they send to the others arrives at the end."""
        others = set(self.everyone) - set(nodes)
        self.rule(name + "/in", others, nodes, cut=True, one_way=True)
        self.rule(name + "/out", nodes, others, hold_until=time.time() + seconds, one_way=True)
        await asyncio.sleep(seconds)
        self.lift(name)

    # Clients.

    async def each(self, nodes, action):
        await asyncio.gather(*(action(self.nodes[n]) for n in nodes))

    async def boot(self):
        async def one(node):
            await node.start()
            status, me = await node.ask("PUT", "/v1/me", {"name": f"{MARK} {node.n}"})
            if status != 200:
                raise Unusable(f"node {node.n} did not start: {node._last_words()}")
            node.person, node.card, self.people[me["id"]] = me["id"], me["card"], node.n
        self.link(loss=0)
        self.spawn(self._watch())
        for first in range(0, len(self.nodes), 16):
            await self.each(self.everyone[first:first + 16], one)

    async def _watch(self):
        for tick in itertools.count():
            before = time.time()
            await asyncio.sleep(0.25)
            if (lag := time.time() - before - 0.25) > 0.25:
                self.note("client_late", s=round(lag, 3))
            if tick % 4 == 0:
                waits = [wait for node in self.nodes[::len(self.nodes) // 8] if (wait := node.use_of_cores()) is not None]
                busy, starved = (round(sum(wait[column] for wait in waits) / max(len(waits), 1), 3) for column in (0, 1))
                self.note("relay", **self.relay.figures(), busy=busy, starved=starved)
                for node in self.nodes:
                    node.check_alive()

    async def call(self, node, group, op, method, path, body=None, **facts):
        serial, life = next(self.serials), node.life
        node.note("call", i=serial, g=group, op=op, **facts)
        if op == "keep":
            self.expiring.add(group)
        status, reply = await node.ask(method, path, body)
        short = None
        if status == 200:
            ids = reply.get("updates") or [reply.get("update") or reply.get("id")] if op in ("send", "join", "remove", "refresh", "confirm") else []
            short = [each[:16] for each in ids if each]
            self.full_ids.update(zip(short, ids))
        self.note("reply", i=serial, n=node.n, l=life, status=status, ids=short, error=reply.get("error") if status and status != 200 else None)
        return status, short

    async def insist(self, node, group, op, method, path, body=None, also=(), **facts):
        """Repeats a call under one retry key until it is answered, or the disk is lost."""
        life, deadline = node.life, time.time() + 200
        while node.life == life and time.time() < deadline:
            if node.running:
                status, ids = await self.call(node, group, op, method, path, body, **facts)
                if status not in (None, 429, 503, *also):
                    return ids
            await asyncio.sleep(0.02 if also else 0.25)
        return None

    async def found(self, members, pool=None):
        """A new group of these nodes. Later joiners are drawn from the pool."""
        members = list(members)
        founder = self.nodes[members[0]]
        status, reply = await founder.ask("POST", "/v1/groups", {"name": f"{MARK} {len(self.groups)}"})
        if status != 200:
            raise Unusable(f"no group was founded: {reply}")
        group = reply["id"][:8]
        self.groups[group], self.pools[group] = reply["id"], list(pool or members)
        self.note("group", g=group, founder=founder.n)
        await self.update(founder, group, "join", members[1:])
        if not await self.until(lambda: len({self.nodes[n].epoch.get(group) for n in members}) == 1 and len(founder.roster[group]) == len(members), 60):
            raise Unusable("a group did not form in a minute")
        self.note("formed", g=group)
        return group

    async def until(self, condition, seconds):
        deadline = time.time() + seconds
        while not condition():
            if time.time() > deadline:
                return False
            await asyncio.sleep(0.02)
        return True

    async def send(self, node, group, size=None, eager=False, then=None, draft=None, **facts):
        """One message, after the earlier ones of this sender. An eager client also retries a group that is not there yet."""
        life = node.life
        node.waiting[group] += 1
        try:
            async with node.turns[group]:
                if node.life != life:
                    return None
                key = f"m{next(self.serials)}"
                size = size or int(20 * 20 ** self.rng.random())
                text = (f"{key} {MARK} é " + " ".join(self.rng.choices(WORDS, k=size // 4)))[:max(size, 24)]
                arguments = (node, group, "send", "POST", f"/v1/groups/{self.groups[group]}/messages")
                body = {"text": text, "retry_key": key, "urgent": self.rng.random() < 0.05}
                if size % 10 == 0:
                    body["position"] = {"lat_e7": -size * 7919, "lon_e7": size}
                if size % 3 == 0 and (last := next(reversed(node.sent), None)) and node.sent[last][0][1] == group:
                    body["reply_to"] = self.full_ids[last]
                if draft:
                    body = {"text": text, "retry_key": key, **draft}
                ids = await self.insist(*arguments, body, also=(404, 409) if eager else (), key=key, tx=digest(text), extras=extras(body, body), **facts)
        finally:
            node.waiting[group] -= 1
        if ids and node.life == life:
            node.sent[ids[0]] = arguments, body
        if ids and then:
            await then()
        if ids and (then or self.rng.random() < 0.04):
            self.spawn(self._repeat(life, arguments, body, key=key, tx=digest(text)))
        return ids and ids[0]

    async def _repeat(self, life, arguments, body, **facts):
        """A client that missed the answer, and one that uses a key twice."""
        await asyncio.sleep(self.rng.uniform(0, 6))
        if arguments[0].life == life:
            await self.insist(*arguments, body, again=True, **facts)
        if arguments[0].life == life and arguments[2] == "send" and self.rng.random() < 0.3:
            other = {**body, "text": "x" + body["text"]}
            await self.insist(*arguments, other, again=True, key=facts["key"], tx=digest(other["text"]), misuse=True)

    async def repeat_after_loss(self, arguments, body):
        """A client that has outlived its node's disk repeats its last send: as soon as the group is back, a while later, or never."""
        node, group = arguments[:2]
        life, wait = node.life, self.rng.choice([0, self.rng.uniform(0, 15), None, None])
        if wait is not None and group not in self.expiring and await self.until(lambda: node.standing.get(group) in SEATED, 30):
            await asyncio.sleep(wait)
            if node.life == life and not self.is_quiet:
                await self.insist(*arguments, body, again=True, after_loss=True, key=body["retry_key"], tx=digest(body["text"]))

    async def update(self, node, group, op, people=(), view=None, then=None):
        """A join, a tap on the waiting list, a removal (of oneself: leaving) or a refresh."""
        life, key, base = node.life, f"u{next(self.serials)}", f"/v1/groups/{self.groups[group]}"
        facts, body, query = {"key": key, "people": list(people)}, None, f"?retry_key={key}"
        if op == "tap":
            op, facts["tap"] = "join", True
            method, path, body = "POST", base + "/waiting-list", {"people": [self.nodes[n].person for n in people]}
        elif op == "join":
            method, path, body = "POST", base + "/members", {"cards": [self.nodes[n].card for n in people]}
        elif op == "refresh":
            method, path = "POST", base + "/refresh"
        else:
            view = view or next(iter(await node.look(group)), None)
            if not view or people[0] not in dict(view["members"]) or node.life != life:
                return None
            facts["gen"] = dict(view["members"])[people[0]]
            method, path = ("POST", base + "/leave") if people[0] == node.n else ("DELETE", f"{base}/members/{self.nodes[people[0]].person}")
            if people[0] != node.n and self.rng.random() < self.share_for_cause:
                facts["for_cause"], query = True, query + "&for_cause=true"
        arguments = (node, group, op, method, path + query)
        ids = await self.insist(*arguments, body, **facts)
        if ids and then:
            await then()
        if ids and (then or self.rng.random() < 0.1):
            self.spawn(self._repeat(life, arguments, body, **facts))
        return ids and ids[0]

    def members(self, group, among=None):
        """The running nodes that say that they are members."""
        return [node for node in (self.nodes if among is None else map(self.nodes.__getitem__, among))
                if node.running and node.standing.get(group) in SEATED]

    async def any_update(self, group, node=None, mix=(1, 1, 1), spare=(), targets=None, guests=None, then=None, least=4):
        """A join, a removal or a refresh, by these weights, as its starter sees the group."""
        rng = self.rng
        node = node or rng.choice(self.members(group) or [None])
        view = node and next(iter(await node.look(group)), None)
        if not view or view["standing"] not in SEATED:
            return None
        seated, spare = dict(view["members"]), [*spare, *self.admins.get(group, ())]
        op = rng.choices(("join", "remove", "refresh"), mix)[0]
        outside = [n for n in (self.pools[group] if guests is None else guests) if n not in seated]
        removable = [n for n in seated if n not in spare and (targets is None or n in targets) and (n != node.n or rng.random() < 0.3)]
        if op == "join" and (waiting := [n for n in view["waiting_list"] if n in outside]) and rng.random() < 0.5:
            return await self.update(node, group, "tap", rng.sample(waiting, rng.randint(1, min(len(waiting), 3))), then=then)
        if op == "join" and outside:
            return await self.update(node, group, op, [rng.choice(outside)], then=then)
        if op == "remove" and removable and len(seated) > least:
            return await self.update(node, group, op, [rng.choice(removable)], view, then=then)
        return await self.update(node, group, "refresh", then=then)

    async def storm(self, group, count, over_s=0.0, among=None, **options):
        starters = self.members(group, among)
        self.rng.shuffle(starters)
        work = []
        for node in itertools.islice(itertools.cycle(starters), count):
            work.append(self.spawn(self.any_update(group, node, **options)))
            await asyncio.sleep(over_s / count)
        if work:
            await asyncio.wait(work, timeout=3)

    async def answer_questions(self, node, group):
        """Withdraws the earlier removals that hold up a message. After the last fault that waits, so as not to stir a heal."""
        if (node.n, group) not in self._answering and group in self.groups and time.time() > self.hushed_until:
            self._answering.add((node.n, group))
            for view in await node.look(group):
                for person in view["questions"]:
                    path = f"/v1/groups/{self.groups[group]}/questions/{self.nodes[person].person}"
                    await self.call(node, group, "withdraw", "DELETE", path, people=[person])
            self._answering.discard((node.n, group))

    async def say_yes(self, node, group):
        """Takes the ledger that a node asks about, or else vouches for the members whom it doubts and for its own guests, until it asks no more."""
        if (node.n, group) in self._deciding or group not in self.groups:
            return
        self._deciding.add((node.n, group))

        def people(view):
            return view["doubted"] or [p for p in view["waiting_singly"] if (node.n, group, p) in self.invitations.values()]
        while any(view["other_side"] or people(view) for view in await node.look(group)):
            await asyncio.sleep(ANSWER_S)
            for view in await node.look(group):
                if view["other_side"]:
                    await self.call(node, group, "take", "POST", f"/v1/groups/{self.groups[group]}/other-side", {"id": view["other_side"]["id"], "take": True})
                elif people(view):
                    await self.update(node, group, "tap", people(view))
        self._deciding.discard((node.n, group))

    async def let_all_in(self, group):
        """One member's tap for the whole waiting list, if there is one."""
        node = self.rng.choice(self.members(group) or [None])
        view = node and next(iter(await node.look(group)), None)
        return view and view["waiting_list"] and await self.update(node, group, "tap", view["waiting_list"])

    async def pass_over(self, node, view):
        """What a user does after a lost disk and a long quiet: goes on without the unheard members whom the node can't reach."""
        near = reached_from(self.rules.values(), node.n, [other.n for other in self.nodes if other.running])
        for person in set(view["unheard"]) - near:
            path = f"/v1/groups/{self.groups[view['g']]}/unheard/{self.nodes[person].person}"
            await self.call(node, view["g"], "pass_over", "DELETE", path, people=[person])

    def talk(self, per_second, groups=None, size=None):
        """Open-loop messages from uneven senders, until the task is cancelled or the load ends."""
        async def loop():
            rng = random.Random(self.rng.random())
            ranks = rng.sample(self.nodes, len(self.nodes))
            weights = list(itertools.accumulate(1 / (rank + 1) ** 0.9 for rank in range(len(ranks))))
            due = time.time()
            while True:
                due += rng.expovariate(per_second)
                await asyncio.sleep(due - time.time())
                for node in rng.choices(ranks, cum_weights=weights, k=8):
                    own = [g for g in groups or self.groups if node.standing.get(g) in SEATED and node.waiting[g] < 8]
                    if node.running and own:
                        self.spawn(self.send(node, rng.choice(own), size or (12000 if rng.random() < 0.003 else None)))
                        break
        self.loads.append(self.spawn(loop()))
        return self.loads[-1]

    def churn(self, per_second, groups=None, **options):
        async def loop():
            while True:
                await asyncio.sleep(self.rng.expovariate(per_second))
                self.spawn(self.any_update(self.rng.choice(groups or list(self.groups)), **options))
        self.loads.append(self.spawn(loop()))
        return self.loads[-1]

    async def mend(self, nodes=None, prefix="fault"):
        """Ends the faults: rules, pauses and outages."""
        self.lift(prefix)
        for n in nodes or self.everyone:
            self.nodes[n].resume()
        await self.each(nodes or self.everyone, Node.start)

    def agree(self, group):
        epochs = {node.epoch.get(group) for node in self.members(group)}
        listed = {n for node in self.members(group) for n in node.roster[group]}
        return len(epochs) == 1 and all(self.nodes[n].epoch.get(group) in epochs for n in listed if self.nodes[n].running)

    async def calm(self, groups=None, least=12, most=30):
        """No faults and no updates, though talk goes on. Longer if members differ, to see how long that lasts."""
        await asyncio.sleep(least - 1)
        deadline, agreed = time.time() + most - least, 0
        while agreed < 6 and time.time() < deadline:
            agreed = agreed + 1 if all(map(self.agree, groups or self.groups)) else 0
            await asyncio.sleep(0.25)

    async def finish(self, record_path, drain_s):
        """Ends load and faults, and waits until nothing is owed. After 30 s the links become perfect too.

        Only then are the waiting lists let in, since a tap starts the ten seconds anew. What that makes owed has 30 s.
        """
        for load in self.loads:
            load.cancel()
        await self.mend()
        self.note("quiet")
        began, has_tapped, self.is_quiet = time.time(), False, True
        self.hushed_until = began + 55
        await asyncio.sleep(12)
        while True:
            if time.time() - began > self.lasting_s and all(map(self.agree, self.groups)) or time.time() - began > 60:
                self.lift("lasting")
                self.link(loss=0)
            await asyncio.gather(*self.examinations)
            await self.mend()
            for node, views in zip(self.nodes, await asyncio.gather(*(node.look(why="end") for node in self.nodes))):
                for view in views:
                    if view["questions"] and "waiting:question" in node.states.values():
                        await self.answer_questions(node, view["g"])
                    if view["other_side"] or view["doubted"]:
                        self.spawn(self.say_yes(node, view["g"]))
                    if view["unheard"] and node.life and time.time() - began > PASS_OVER_S:
                        await self.pass_over(node, view)
            for look in self.last_looks:
                await self.each(self.everyone, look)
            self.note("end")
            self.record.flush()
            if self.failure or time.time() - began > drain_s:
                break
            judge = subprocess.Popen([sys.executable, os.path.dirname(os.path.abspath(__file__)) + "/judge.py", record_path])
            await self.until(lambda: judge.poll() is not None, 120)
            if judge.wait() == 0 and self.changed_at < time.time() - 6 and not self._deciding and not any(any(node.waiting.values()) for node in self.nodes):
                if has_tapped or not any(await asyncio.gather(*map(self.let_all_in, self.groups))):
                    break
                has_tapped, drain_s = True, time.time() - began + 30
                await asyncio.sleep(7)
            await asyncio.sleep(5)
        await asyncio.gather(*(node.look(why="end") for node in self.nodes))
        for look in self.last_looks:
            await self.each(self.everyone, look)
        await asyncio.sleep(0.5)
        self.note("end")
        for node in self.nodes:
            if node.running:
                await node.read_again()
                await node.try_stale_cursors()
                node.note("stats", stats=(await node.get("/v1/stats"))[1])
                node.note("warnings", warnings=(await node.get("/v1/warnings"))[1])
                if organisation := ((await node.get("/v1/organisation"))[1] or {}).get("organisation"):
                    node.note("losses", lost=[self.who(device["person"]) for device in organisation["lost"]])
                peers = (await node.get("/v1/peers"))[1] or []
                node.note("peers", around=[p["address"] for p in peers if p["address"] and int(p["address"].split(".")[2]) < 100])
        asked = self.rng.sample(self.nodes, min(14, len(self.nodes)))
        for node in asked:
            node.search_files()
            if node.running:
                await node.read_logbook()
                await inquire(node)
        if forgetful := next((node for node in asked if node.running and node.sent), None):
            await inquire_without_index(forgetful)
        self.note("done", overflows=self.relay.overflows())
