"""B1. The officer Base revokes Ana's stolen device, and Ben and Cy hold that. Base's device dies, and its identity
backup, which lists Ben and Cy, is restored. Only the stolen device is in reach, so Base's node must wait. Control: Ben
is in reach."""

import time

from harness.case import CONTROL, ROOT, need, ok, run, say, unless, until, verdict
from harness.node import Node
from harness.office import organisation

rows = [("Base", True, "Team;Boat"), ("Ana", False, "Boat"), ("Ben", False, "Team"), ("Cy", False, "Team")]
base, ana, ben, cy = organisation(rows)
g = base.view("Boat")["id"]
time.sleep(12)
base.do("identity", "backup", "stick", "--passphrase-file", "words")
ana.stop()
base.do("lost", ana.id, "--since", "1s")
need(lambda: all(it.get("/v1/organisation/revocations") for it in (ben, cy)) and base.members(g) == ["Base"])
for it in (base, cy) if CONTROL else (base, ben, cy):
    it.stop()
ok(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words"))
base = Node(data=ROOT / "new", port=base.port)
ana.start()
if until(lambda: base.is_in(g), 40):
    say(base.ask("POST", f"/v1/groups/{g}/messages", {"text": "The new code"}))
verdict(unless(not ana.comes_to_read("The new code", 40), "the revoked device reads it, with no tap"))
