"""A `tidewater node`, as its user and its clients meet it."""

import base64
import functools
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

from .case import HOST, PROGRAM, PROJECT, ROOT, STARTED, need, ok, run, until

# Below those that the system hands out.
PORTS = iter(range(20000, 21000))
GIVEN = ("shown", "ahead", "late")


def free_port():
    for port in PORTS:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.bind((HOST, port))
            except OSError:
                continue
            return port


@functools.cache
def preload():
    source = PROJECT / "crates/tidewater/tests/nodes/shim.c"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", ROOT / "shim.so", "-ldl"], check=True)
    return str(ROOT / "shim.so")


class Node:
    """With `shim`, its clocks can be set. The program itself is unchanged."""

    api_at = f"{HOST}:0"

    def __init__(self, name=None, air=None, *, data=None, port=None, program=PROGRAM, flags=(), side=0, shim=False):
        self.data = data or ROOT / f"node{len(STARTED)}"
        self.log = ROOT / f"{len(STARTED)}.log"
        self.port, self.program, self.flags = port or free_port(), program, list(flags)
        self.side, self.deaf_to, self.id, self.env, self.slept_s = side, set(), None, {}, 0
        if air:
            self.flags += ["--advertise", air.place(self)]
        if shim:
            self.dials = ROOT / f"dials{self.port}"
            self.dials.mkdir()
            self.env = {"LD_PRELOAD": preload(), "SHIM": str(self.dials)}
        self.start()
        me = self.call("PUT", "/v1/me", {"name": name}) if name else self.get("/v1/me")
        self.id, self.name = me["id"], me["name"]

    def __repr__(self):
        return self.name

    def spawn(self):
        places = ["--data", self.data, "--listen", f"{HOST}:{self.port}", "--api", self.api_at]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [self.program, "node", *places, "--no-discovery", *self.flags],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=log,
                env=os.environ | self.env,
                cwd=ROOT,
            )
        STARTED.append(self.process)

    def start(self, program=None):
        self.program = program or self.program
        self.spawn()

        def is_up():
            assert self.process.poll() is None, self.log.read_text()
            try:
                self.api = json.loads((self.data / "api.json").read_text())
            except (OSError, ValueError):
                return False
            return self.api["pid"] == self.process.pid

        assert until(is_up, 90, 0.005), self.log.read_text()

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def kill(self):
        self.stop(signal.SIGKILL)

    def restart(self, how=signal.SIGTERM):
        self.stop(how)
        self.start()

    def back_up(self):
        shutil.copytree(self.data, ROOT / f"backup{self.port}")

    def restore(self):
        shutil.rmtree(self.data)
        shutil.copytree(ROOT / f"backup{self.port}", self.data)

    def wipe(self):
        """Leaves only its identity."""
        for path in self.data.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "identity":
                path.unlink()

    def dial(self, name, value):
        (self.dials / "new").write_text(str(value))
        (self.dials / "new").replace(self.dials / name)

    def set_clock(self, ahead_s):
        self.dial("clock", ahead_s)

    def suspend(self, seconds):
        self.slept_s += seconds
        self.dial("slept", self.slept_s)

    def ask(self, method, path, body=None):
        """The status and the answer. A body that is no dictionary goes as bytes."""
        link = http.client.HTTPConnection(self.api["url"].removeprefix("http://"), timeout=90)
        headers = {"Authorization": "Bearer " + self.api["token"]}
        if body is not None:
            headers["Content-Type"] = "application/json" if isinstance(body, dict) else "application/octet-stream"
        try:
            link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
            answer = link.getresponse()
            data = answer.read()
        finally:
            link.close()
        return answer.status, json.loads(data) if answer.getheader("Content-Type") == "application/json" else data

    def call(self, method, path, body=None):
        end = time.monotonic() + 120
        while (answer := self.ask(method, path, body))[0] == 429 and time.monotonic() < end:
            time.sleep(0.1)
        assert answer[0] == 200, (self.data.name, method, path, answer)
        return answer[1]

    def get(self, path):
        return self.call("GET", path)

    def post(self, path, body=None):
        return self.call("POST", path, body)

    def cli(self, *words, **options):
        return run("--data", self.data, *words, program=self.program, **options)

    def do(self, *words):
        return ok(self.cli(*words))

    def card(self):
        return self.get("/v1/me")["card"]

    def groups(self):
        return self.get("/v1/groups")

    def view(self, group):
        """By ID or name. It is empty if there is no such group."""
        if not re.fullmatch("[0-9a-f]{20,}", group):
            return next((it for it in self.groups() if it["name"] == group), {})
        status, view = self.ask("GET", f"/v1/groups/{group}")
        return view if status == 200 else {}

    def epoch(self, group):
        epoch = self.view(group).get("epoch")
        return epoch and (epoch["id"]["height"], epoch["id"]["hash"])

    def standing(self, group):
        return self.view(group).get("standing")

    def is_in(self, group):
        return self.standing(group) == "member" and bool(self.epoch(group))

    def members(self, group):
        return sorted(it["name"] for it in self.view(group).get("members", []))

    def lists(self, group, other):
        return any(it["id"] == other.id for it in self.view(group).get("members", []))

    def found(self, name, *guests):
        group = self.post("/v1/groups", {"name": name})["id"]
        if guests:
            self.add(group, *guests)
        return group

    def add(self, group, *guests):
        self.post(f"/v1/groups/{group}/members", {"cards": [guest.card() for guest in guests]})
        need(lambda: all(guest.is_in(group) and guest.id in self.view(group)["epoch"]["roster"] for guest in guests))
        for guest in guests:
            guest.post(f"/v1/groups/{group}/accept")

    def remove(self, group, other):
        self.call("DELETE", f"/v1/groups/{group}/members/{other.id}")

    def send(self, group, text, **more):
        return self.post(f"/v1/groups/{group}/messages", {"text": text, **more})["id"]

    def send_file(self, group, name, data, text=""):
        file = {"name": name, "bytes": base64.b64encode(data).decode(), "message": {"text": text}}
        return self.post(f"/v1/groups/{group}/files", file)["id"]

    def pin(self, group, text):
        replaces = self.get(f"/v1/groups/{group}/brief")["replaces"]
        return self.send(group, text, extensions=[{"pin": {"replaces": replaces}}])

    def brief(self, group):
        return sorted(pin["text"] for pin in self.get(f"/v1/groups/{group}/brief")["pins"])

    def markers(self, group):
        return [it["text"] for it in self.get(f"/v1/groups/{group}/map")["markers"]]

    def state(self, group, message):
        status, answer = self.ask("GET", f"/v1/groups/{group}/messages/{message}")
        return answer["state"] if status == 200 else status

    def file_state(self, group, message, method="GET"):
        status, answer = self.ask(method, f"/v1/groups/{group}/messages/{message}/file")
        return answer["state"] if status == 200 else status

    def fetch(self, group, message, limit_s=30):
        """The file's bytes, or None."""
        until(lambda: self.file_state(group, message, "POST") == "whole", limit_s, 0.3)
        status, data = self.ask("GET", f"/v1/groups/{group}/messages/{message}/file/bytes")
        return data if status == 200 else None

    def entries(self, group):
        """The whole conversation, as the app gets it."""
        found, around = {}, ""
        while True:
            page, before = self.get(f"/v1/app/conversations/{group}/entries{around}"), len(found)
            found.update((it["place"], it) for it in page["entries"])
            if not page["more_before"] or len(found) == before:
                return [found[place] for place in sorted(found)]
            around = "?around=" + page["entries"][0]["place"]

    def events(self, after=0):
        while page := self.get(f"/v1/events?after={after}&limit=500"):
            yield from page
            after = page[-1]["cursor"]

    def of(self, *kinds):
        """What the events of these kinds say."""
        whats = [{it["what"]: None} if isinstance(it["what"], str) else it["what"] for it in self.events()]
        return [what[kind] for what in whats for kind in kinds if kind in what]

    def ids(self, *kinds):
        """Of the messages that it has, or has been given in one of these ways."""
        return {it["id"] for it in self.of(*kinds or (*GIVEN, "accepted"))}

    def has(self, message):
        return bool(self.get(f"/v1/events/search?message={message}")["events"])

    def texts(self, *kinds):
        """Other members' messages, however they were given."""
        return [it["content"]["text"] for it in self.of(*kinds or GIVEN)]

    def comes_to_read(self, text, limit_s=20):
        return until(lambda: text in self.texts(), limit_s)


def agree(group, nodes):
    epochs = {node.epoch(group) for node in nodes}
    return len(epochs) == 1 and None not in epochs


def stick(writer, reader):
    loaded = reader.post("/v1/mail/load", writer.post("/v1/mail/write"))
    print(writer, "to", reader, {name: count for name, count in loaded.items() if count})
    time.sleep(2)
