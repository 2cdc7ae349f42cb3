"""Boxes that are set up as on day one. A node stands in for each phone."""

import base64
import gzip
import http.client
import json
import os
import socket
import ssl
import subprocess
import uuid

from .case import HOST, PROGRAM, ROOT, STARTED, need
from .node import Node, free_port

WORDS = "high water"
SHEET = """Name,Team,Camp,Lead
Ana Ruiz,Boats,North,x
Ben Oku,Boats,North,
Cy Lee,Boats,South,x
Di Park,Boats,South,
Eli Roy,Boats,South,x
Flo Diaz,Boats,North,x
"""
# No browser takes part, so a desk needs only something to serve.
(ROOT / "phone").mkdir()
for name in ("node.js.gz", "node_bg.wasm.gz"):
    (ROOT / "phone" / name).write_bytes(gzip.compress(b""))
os.environ["TIDEWATER_PHONE_PROGRAM"] = str(ROOT / "phone")


def text(data):
    return base64.b64encode(data).decode()


class Box(Node):
    """A `tidewater box`, which is new unless its folder has a node."""

    def __init__(self, air=None, *, data=None, flags=(), address=None, port=None, side=0):
        self.data, self.log = data or ROOT / f"box{len(STARTED)}", ROOT / f"{len(STARTED)}.log"
        self.port, self.program, self.flags, self.env = port or free_port(), PROGRAM, list(flags), {}
        self.side, self.deaf_to, self.id, self.name, self.address = side, set(), None, "a box", address or f"{HOST}:0"
        if air:
            self.flags += ["--advertise", air.place(self)]
        self.start()

    def spawn(self):
        places = ["--data", self.data, "--listen", f"{HOST}:{self.port}", "--api", self.api_at]
        line = [self.program, "box", *places, "--address", self.address, "--no-discovery", *self.flags]
        with open(self.log, "a") as log:
            nothing, env = subprocess.DEVNULL, os.environ | self.env
            self.process = subprocess.Popen(line, stdin=nothing, stdout=nothing, stderr=log, env=env, cwd=ROOT)
        STARTED.append(self.process)

    def make(self, camps, sheet=SHEET, passphrase=WORDS):
        """Step 3. It gives the files to save: the key's, and one for each other box."""
        boxes = [{"name": f"{it} box", "camp": it} for it in camps]
        body = {"spreadsheet": {"file": text(sheet.encode())}, "name": "Relief", "passphrase": passphrase}
        self.files = self.post("/v1/setup/organisation", body | {"boxes": boxes})
        return [base64.b64decode(it["bytes"]) for it in self.files]

    def finish(self):
        self.post("/v1/setup/finish", {"sha256": [it["sha256"] for it in self.files]})
        self.await_node()

    def join(self, file, passphrase=WORDS):
        self.post("/v1/setup/join", {"file": text(file), "passphrase": passphrase})
        self.await_node()

    def await_node(self):
        def me():
            try:
                status, answer = self.ask("GET", "/v1/me")
            except OSError:
                return None
            return status == 200 and answer

        me = need(me)
        self.id, self.name = me["id"], me["name"]

    def desk(self, **body):
        """A phone's call, over TLS to the app's name."""
        gate = self.get("/v1/gate")
        host = gate["desk"]["link"].split("/")[2]
        context = ssl.create_default_context(cadata=base64.b64decode(gate["desk"]["certificate"]))
        ip, port = gate["gate"]["address"].split(":")
        link = http.client.HTTPConnection(host, timeout=30)
        plain = socket.create_connection((ip, int(port)), 30)
        link.sock = context.wrap_socket(plain, server_hostname=host.split(":")[0])
        link.request("POST", "/enrol", json.dumps(body), {"Content-Type": "application/json"})
        return json.loads(link.getresponse().read())

    def enrol(self, phone, name, *words):
        """The phone asks by the poster, the officer approves its digits, and the phone collects its seats."""
        asking = {"code": "poster", "ticket": str(uuid.uuid4()), "name": name}
        digits = self.desk(**asking, card=phone.card())["short_code"]
        phone.approval = self.do("desk", "approve", digits, name, *words)
        me = phone.post("/v1/me/admission", self.desk(**asking, card=phone.card())["admission"])
        phone.welcome, phone.name = self.desk(**asking, card=me["card"], is_admitted=True), me["name"]
        assert "groups" in phone.welcome, phone.welcome
        return phone


def camp(camps=("North", "South"), air=None, sheet=SHEET):
    """Steps 2 and 3 of Day one. It gives the key's file and the boxes."""
    boxes = [Box(air) for _ in camps]
    key, *files = boxes[0].make(camps, sheet)
    boxes[0].finish()
    for box, file in zip(boxes[1:], files, strict=True):
        box.join(file)
    groups = [it["id"] for it in boxes[0].groups()]
    need(lambda: all(box.is_in(it) for box in boxes for it in groups))
    return key, *boxes


def admins(node, group):
    view = node.view(group)
    names = {it["id"]: it["name"] for it in view["members"]}
    return sorted(names.get(it, it[:8]) for it in view["authority"]["admins"])
