#!/usr/bin/env python3
"""Has a release's own program write the data folders of a team and of an organisation.

    write.py PROGRAM OUT team|organisation|guests|shift|camp [--freeze]

Each folder gets a `shown.json`: what its node last answered, and what the tests need to know of it. With
`--freeze`, the files that mean nothing after a stop are left out. See README.md.
"""

import base64
import http.client
import json
import random
import shutil
import ssl
import subprocess
import sys
import time
from pathlib import Path

PROGRAM, OUT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
# Loopback addresses that nothing else uses, so that a node finds its own free again.
NET, PORT = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}", 14747
NODES = []


def until(what, holds):
    deadline = time.monotonic() + 90
    while not (result := holds()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        time.sleep(0.05)
    return result


def request(link, method, path, body, token):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    link.request(method, path, None if body is None else json.dumps(body), headers)
    answer = link.getresponse()
    return answer.status, json.loads(answer.read())


class Node:
    def __init__(self, name):
        self.name, self.data, self.ip = name, OUT / name.lower(), f"{NET}.{len(NODES) + 1}"
        self.process, self.retries, self.phone = None, [], None
        NODES.append(self)

    def start(self):
        flags = ["--listen", f"{self.ip}:{PORT}", "--api", "127.0.0.1:0", "--no-discovery", "--log", "error"]
        self.process = subprocess.Popen([PROGRAM, "--data", self.data, "node", *flags], stdout=subprocess.PIPE)
        assert self.process.stdout.readline(), f"{self.name} did not start"
        self.api = json.loads((self.data / "api.json").read_text())
        self.id = self.get("/v1/me")["id"]

    def stop(self):
        self.process.terminate()
        assert self.process.wait() == 0

    def attempt(self, method, path, body=None):
        link = http.client.HTTPConnection(self.api["url"].removeprefix("http://"))
        return request(link, method, path, body, self.api["token"])

    def call(self, method, path, body=None):
        status, answer = self.attempt(method, path, body)
        assert status == 200, (self.name, path, answer)
        return answer

    def get(self, path):
        return self.call("GET", path)

    def cli(self, *words):
        return subprocess.check_output([PROGRAM, "--data", self.data, *words], text=True).strip()

    def once(self, path, body):
        """A request with a retry key, which has to give the same answer after an upgrade."""
        answer = self.call("POST", path, body)
        self.retries.append({"path": path, "body": body, "answer": answer})
        return answer["id"]

    def group(self, group):
        return self.attempt("GET", f"/v1/groups/{group}")[1]

    def found(self, name, *guests):
        group = self.once(f"/v1/groups?retry_key={name}", {"name": name})
        self.call("POST", f"/v1/groups/{group}/members", {"cards": [it.get("/v1/me")["card"] for it in guests]})
        for guest in guests:
            guest.join(group)
        return group

    def join(self, group):
        until(f"{self.name} is a member", lambda: self.group(group).get("standing") == "member")
        self.call("POST", f"/v1/groups/{group}/accept")

    def send(self, group, text, **more):
        return self.once(f"/v1/groups/{group}/messages", {"text": text, "retry_key": text, **more})

    def say(self, group, readers, text, **more):
        sent = self.send(group, text, **more)
        for reader in readers:
            until(f"{reader.name} has {text!r}", lambda it=reader: text in json.dumps(it.events(), ensure_ascii=False))
        return sent

    def events(self):
        events = []
        while page := self.get(f"/v1/events?after={events[-1]['cursor'] if events else 0}"):
            events += page
        return events

    def acknowledge(self, group, sender, order):
        self.call("POST", f"/v1/groups/{group}/messages/{order}/acknowledge")
        is_noted = lambda it: isinstance(it, dict) and it.get("acknowledged") == {"id": order, "by": self.id}  # noqa: E731
        until("it is acknowledged", lambda: any(is_noted(it["what"]) for it in sender.events()))

    def read_all(self, group):
        page = self.get(f"/v1/app/conversations/{group}/entries")
        seen = {"seen": [it["place"] for it in page["entries"]], "as_of": page["as_of"]}
        self.call("POST", f"/v1/app/conversations/{group}/read", seen)

    def pair(self, name):
        self.call("PUT", "/v1/phone-listener", {"address": f"{self.ip}:{PORT}"})
        code = self.call("POST", "/v1/phones", {"name": name})["link"].split("#pair=")[1]
        authority = ssl.PEM_HEADER + "\n" + self.get("/v1/phones")["listener"]["certificate"] + "\n" + ssl.PEM_FOOTER
        link = http.client.HTTPSConnection(self.ip, PORT, context=ssl.create_default_context(cadata=authority))
        self.phone = request(link, "POST", "/pair", {"code": code}, "")[1]["token"]

    def note(self, *more):
        groups = self.get("/v1/groups")
        paths = ["/v1/me", "/v1/app/conversations", "/v1/blocked", "/v1/phones", "/v1/organisation/revocations", *more]
        for group in groups:
            paths += [f"/v1/groups/{group['id']}", f"/v1/groups/{group['id']}/updates"]
        for retry in self.retries:
            if "acknowledge" in retry["body"]:
                paths.append(f"{retry['path']}/{retry['answer']['id']}/roll-call")
        shown = {"listen": self.api["listen"], "phone": self.phone, "retries": self.retries}
        shown |= {"answers": {path: self.get(path) for path in paths}, "events": self.events()}
        (self.data / "shown.json").write_text(json.dumps(shown, ensure_ascii=False, separators=(",", ":")) + "\n")


def agree(group, *nodes):
    views = lambda: [it.group(group) for it in nodes]  # noqa: E731
    is_settled = lambda it: all(one["state"] == "applied" for one in it.get(f"/v1/groups/{group}/updates"))  # noqa: E731
    until("all is applied", lambda: all(map(is_settled, nodes)))
    until("they agree", lambda: len({json.dumps([it["name"], it["epoch"]]) for it in views()}) == 1)


def team():
    ana, ben, cruz, dee = everyone = [Node(name) for name in ["Ana", "Ben", "Cruz", "Dee"]]
    for node in everyone:
        node.start()
        node.cli("name", node.name)
    river = ana.found("River", ben, cruz, dee)
    dee.say(river, [ana, ben, cruz], "Dee is at the north ramp")
    order = ana.say(river, [ben, cruz, dee], "Report your fuel", acknowledge="everyone", urgent=True)
    ben.acknowledge(river, ana, order)
    position = {"lat_e7": 297600000, "lon_e7": -953700000}
    ben.say(river, [ana, cruz], "Топливо: 40 л", reply_to=order, mentions=[ana.id], position=position)
    # Enough to have the ledger folded.
    for number in range(80):
        ana.cli("group", "rename", river, f"River {79 - number}".removesuffix(" 0"))
        agree(river, *everyone)
    ana.cli("group", "admins", "River", "Ana", "Ben")
    ana.cli("group", "remove", "River", "Dee")
    until("Dee is out", lambda: dee.group(river)["standing"] == "out")
    ben.cli("group", "refresh", "River")
    agree(river, ana, ben, cruz)
    dee.note()
    dee.stop()

    ferry = ben.found("Ferry", ana, cruz)
    ben.cli("group", "keep", "Ferry", "30d")
    ben.say(ferry, [ana, cruz], "This is kept for a month")
    ana.cli("block", dee.id)
    ana.pair("Ana's phone")
    for node in (ana, cruz):
        node.read_all(river)
    ben.say(river, [ana, cruz], "Nobody has read this")
    ana.call("PUT", f"/v1/app/conversations/{river}/draft", {"text": "Half a thought", "urgent": True})

    for node in (ana, cruz):
        node.stop()
    ben.send(river, "Sent, and not yet saved")
    ben.note()
    ben.stop()
    # Cruz's folder is put back from a backup, and is in doubt until the others have answered.
    shutil.copytree(cruz.data, OUT / "backup")
    shutil.rmtree(cruz.data)
    (OUT / "backup").rename(cruz.data)
    cruz.start()
    cruz.send(river, "Waiting in doubt")
    until("it misses the others", lambda: all(len(cruz.group(it)["unheard"]) == 2 for it in (river, ferry)))
    cruz.note()
    cruz.stop()
    # Ana's device dies with a message waiting, and with its journal not folded.
    ana.start()
    ana.send(river, "Waiting for anyone")
    ana.note()


def equip(everyone: list[Node]) -> str:
    """Starts them from a kit, in which the first is an officer. Gives their group."""
    base, office = everyone[0], OUT / "office"
    office.mkdir()
    (office / "words").write_text("dry socks")
    rows = "".join(f"{it.ip}:{PORT},{it.name},{it.name} crew,{'yes' * (it is base)},River\n" for it in everyone)
    (office / "people.csv").write_text("Address,Name,Role,Officer,Groups\n" + rows)
    run = lambda *words: subprocess.check_output([PROGRAM, *words, "--passphrase-file", "words"], cwd=office)  # noqa: E731
    run("charter", "relief", "create", "Tidewater Relief")
    made = json.loads(run("provision", "people.csv", "--out", "kit", "--charter", "relief", "--json"))
    river = made["groups"][0]["id"]
    for node, person in zip(everyone, made["people"], strict=True):
        (office / person["folder"]).rename(node.data)
        node.start()
    shutil.rmtree(office)
    for node in everyone:
        node.join(river)
    return river


def organisation():
    base, boat, medic, radio = everyone = [Node(name) for name in ["Base", "Boat", "Medic", "Radio"]]
    river = equip(everyone)
    radio.say(river, [base, boat, medic], "Radio check")
    order = base.say(river, [boat, medic], "Return to base", acknowledge="everyone")
    medic.acknowledge(river, base, order)
    radio.stop()
    NODES.remove(radio)
    shutil.rmtree(radio.data)
    base.cli("lost", "Radio")
    for node in NODES:
        until("it is revoked", lambda it=node: it.get("/v1/organisation/revocations"))
        until("Radio is out", lambda it=node: radio.id not in it.group(river)["epoch"]["roster"])
    boat.say(river, [base, medic], "After the revocation")
    agree(river, *NODES)
    for node in NODES:
        node.note()
        node.stop()


def guests() -> None:
    """What release 0.1.0 could not store. Boat and Radio each invite a guest while Base removes them."""
    base, medic, boat, radio, guest, puppet = everyone = [
        Node(name) for name in ["Base", "Medic", "Boat", "Radio", "Guest", "Puppet"]
    ]
    for node in everyone:
        node.start()
        node.cli("name", node.name)
    river = base.found("River", medic, boat, radio)
    depth = [{"unknown": {"kind": 40000, "bytes": "ZGVwdGg="}}]
    marked = medic.say(river, [base], "Gauge reading", extensions=depth, acknowledge="everyone")
    base.acknowledge(river, medic, marked)
    base.cli("mark", marked)
    medic.cli("name", "Medic 2")
    until("Base has the name", lambda: base.get(f"/v1/groups/{river}/renamed"))
    base.read_all(river)
    for node in (medic, boat, radio):
        node.stop()
    base.cli("group", "remove", "River", "Boat")
    base.cli("group", "remove", "River", "Radio", "--for-cause")
    until("both are out", lambda: len(base.group(river)["members"]) == 2)
    base.stop()
    for node in (medic, boat, radio):
        node.start()
    for host, it in ((boat, guest), (radio, puppet)):
        host.cli("group", "add", river, it.get("/v1/me")["card"])
        it.join(river)
    until("Medic has the guests", lambda: len(medic.group(river)["members"]) == 6)
    base.start()
    for node in (base, medic):
        until("a guest waits", lambda it=node: it.group(river)["waiting_list"] == [guest.id])
    until("Guest has heard", lambda: guest.group(river)["standing"] == "out")
    agree(river, base, medic)
    for node in (guest, medic):
        node.note()
    for node in everyone:
        node.stop()
    for node in (boat, radio, puppet):
        shutil.rmtree(node.data)
    base.start()
    base.send(river, "Waiting with an extension", extensions=depth)
    base.note(f"/v1/log/marks/{marked}", f"/v1/groups/{river}/renamed")


def shift() -> None:
    """What format 10 could not store: files, versions of messages, answers, unsent drafts and keepsakes."""
    base, boat, medic = everyone = [Node(name) for name in ["Base", "Boat", "Medic"]]
    river = equip(everyone)
    path = f"/v1/groups/{river}"

    def attach(node: Node, text: str) -> str:
        upload = {"name": "gauge.txt", "bytes": base64.b64encode(text.encode() * 100).decode()}
        return node.once(f"{path}/files", upload | {"message": {"text": text, "retry_key": text}})

    file = attach(boat, "A file that all hold")
    order = base.say(river, [boat, medic], "Go to the north ramp", acknowledge="everyone")
    draft = base.get(f"{path}/messages/{order}/correction")["correction"]
    order = base.say(river, [boat, medic], "No, the south", acknowledge="everyone", extensions=draft["extensions"])
    medic.once(f"{path}/messages/{order}/unable", {"text": "No fuel", "retry_key": "unable"})
    slip = boat.say(river, [base, medic], "A slip")
    boat.say(river, [base, medic], "Ignore", extensions=[{"revise": {"of": slip, "is_withdrawn": True}}])
    for node in everyone:
        until("the file is whole", lambda it=node: it.get(f"{path}/messages/{file}/file")["state"] == "whole")
        until("the answer has come", lambda it=node: "No fuel" in json.dumps(it.events()))
        node.read_all(river)
        until("it has papers", lambda it=node: len((it.data / "identity").read_text().splitlines()) > 1)
    for node in everyone:
        node.stop()
    medic.start()
    medic.call("POST", f"{path}/messages", {"text": "A draft in a backup"})
    medic.stop()
    shutil.copytree(medic.data, OUT / "backup")
    shutil.rmtree(medic.data)
    (OUT / "backup").rename(medic.data)
    for node in everyone:
        node.start()
    until("the draft is unsent", lambda: medic.get(f"{path}/unsent"))
    # Nothing tells a client that a trustee has its keepsake.
    time.sleep(40)
    agree(river, *everyone)
    for node in everyone:
        node.note(f"{path}/messages/{file}/file", f"{path}/unsent")
    for node in everyone:
        node.stop()
    base.start()
    base.note(f"{path}/messages/{attach(base, 'A file that waits')}/file")


def camp() -> None:
    """What format 11 could not store: a brief, a handover, the map, a dated loss, and mail in a box."""
    base, boat, radio = everyone = [Node(name) for name in ["Base", "Boat", "Radio"]]
    river = equip(everyone)
    path = f"/v1/groups/{river}"
    relief, box = Node("Relief"), Node("Box")
    for node in (relief, box):
        node.start()
        node.cli("name", node.name)
    box.cli("mail", "carry", "on")
    base.cli("brief", "River", "Staging is at the school")
    boat.say(river, [base, radio], "Before the relief came")
    boat.cli("map", "mark", "River", "29.75,-95.36", "Bridge out", "--symbol", "hazard")
    radio.stop()
    shutil.rmtree(radio.data)
    base.cli("lost", "Radio")
    until("Radio is out", lambda: radio.id not in boat.group(river)["epoch"]["roster"])
    base.cli("group", "add", "River", relief.get("/v1/me")["card"])
    relief.join(river)
    agree(river, base, boat, relief)
    base.cli("hand-over", "River", "Relief", "--hours", "8")
    shown = lambda: [it["what"]["shown"] for it in relief.events() if "shown" in it["what"]]  # noqa: E731
    handover = until("it is handed over", lambda: [it for it in shown() if '"handover"' in json.dumps(it)])[0]["id"]
    quotes = f"{path}/messages/{handover}/quotes"
    until("the quotes have come", lambda: "Before the relief" in json.dumps(relief.attempt("GET", quotes)))
    until("the brief has come", lambda: "Staging" in json.dumps(relief.get(f"{path}/brief")))
    boat.cli("map", "share", "River", "--hours", "8")
    boat.call("PUT", "/v1/location", {"position": {"lat_e7": 297600000, "lon_e7": -953700000}, "accuracy_m": 12})
    until("Boat is on the map", lambda: "297600000" in json.dumps(base.get(f"{path}/map")))

    def visit(node: Node) -> None:
        node.cli("mail", "use", box.get("/v1/me")["card"])
        node.cli("mail", "exchange")

    for node in (relief, boat):
        visit(node)
        node.note(f"{path}/brief", *[quotes] * (node is relief))
        node.stop()
    base.send(river, "Left in the box")
    until("the others are missed", lambda: sum(it["in_reach"] for it in base.group(river)["members"]) == 1)
    visit(base)
    for node in (base, box):
        node.note()
    box.stop()


OUT.mkdir(parents=True)
try:
    {"team": team, "organisation": organisation, "guests": guests, "shift": shift, "camp": camp}[sys.argv[3]]()
finally:
    for process in filter(None, (it.process for it in NODES)):
        process.kill()
        process.wait()
if "--freeze" in sys.argv:
    for pattern in ["api*", "*lock", "*-shm", "space.json"]:
        for file in OUT.rglob(pattern):
            file.unlink()
