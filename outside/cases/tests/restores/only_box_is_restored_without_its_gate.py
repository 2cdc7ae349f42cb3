"""I953. A camp has one box, and its disk dies. Restored from a backup of its identity, it must answer to the names
that its phones know and hold their mail, and enrol again once its key is vouched for. With only the key's file,
another device must be able to take those names. Control: the box is only killed."""

import base64
import io
import shutil
import socket
import ssl
import zipfile

from harness.box import WORDS, camp
from harness.case import CONTROL, HOST, ROOT, need, ok, run, unless, until, verdict
from harness.node import Node

(ROOT / "words").write_text(WORDS)
key, box = camp(["North"])
ana, ben = (box.enrol(Node(), name) for name in ("Ana Ruiz", "Ben Oku"))
g = box.view("Boats")["id"]
need(lambda: ana.is_in(g) and ben.is_in(g))
m = ana.send(g, "the bridge is out")
need(lambda: ana.state(g, m) == "saved")
known = box.get("/v1/gate")
box.address = known["gate"]["address"]
box.do("identity", "backup", "stick", "--new-passphrase-file", "words")


def phones_get_in(at):
    """As a phone dials: by the names and the authority that it was given."""
    context = ssl.create_default_context(cadata=base64.b64decode(known["desk"]["certificate"]))
    gate = at.get("/v1/gate")["gate"]
    if not gate:
        return False
    ip, port = gate["address"].split(":")
    try:
        for name in known["gate"]["names"]:
            context.wrap_socket(socket.create_connection((ip, int(port)), 5), server_hostname=name).close()
    except OSError:
        return False
    return True


need(lambda: phones_get_in(box))
box.kill()
if not CONTROL:
    shutil.rmtree(box.data)
    box.do("identity", "restore", "stick", "--passphrase-file", "words")
box.start()
need(lambda: "the bridge is out" in box.texts())
if not until(lambda: phones_get_in(box)):
    verdict(["the restored box does not answer to its phones"])
faults = unless(box.get("/v1/mail")["bag"], "it holds no mail")
faults += unless(CONTROL or not box.get("/v1/gate")["desk"], "a key from a backup enrols unasked")
box.do("desk", "open", "--not-renewed")
faults += unless(box.get("/v1/gate")["desk"]["fingerprint"] == known["desk"]["fingerprint"], "it has another authority")

zipfile.ZipFile(io.BytesIO(key)).extractall(ROOT)
ok(run("charter", "organisation", "--passphrase-file", "words", "revoke", "North box"))
other = Node()
other.do("gate", "open", "organisation/desk-key", "--address", f"{HOST}:0")
other.do("desk", "open")
verdict(faults + unless(until(lambda: phones_get_in(other)), "the key's file does not give the team's names"))
