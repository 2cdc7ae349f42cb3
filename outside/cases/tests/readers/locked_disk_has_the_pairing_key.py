"""K46. A node's identity is locked with a passphrase. Whoever copies its disk must not get the key by which its phones
know it. Control: it has never served phones."""

import json

from harness.case import CONTROL, HOST, ROOT, ok, unless, verdict
from harness.node import Node, free_port

ana = Node("Ana")
if not CONTROL:
    ana.call("PUT", "/v1/phone-listener", {"address": f"{HOST}:{free_port()}"})
ana.stop()
(ROOT / "words").write_text("correct horse battery staple")
ok(ana.cli("identity", "lock", "--new-passphrase-file", "words"))
saved = ana.data / "phones.json"
key = saved.exists() and json.loads(saved.read_text())["certificates"].get("leaf_key", "")
verdict(unless(not key or not key.startswith("MIG"), "the key is on the disk in the clear"))
