"""W8. The earlier release's charter revokes Ana. After the upgrade a kit is made for two newcomers. Its folders must
hold the revocation, so that Ana's thief is no verified colleague to them. Control: the new release revokes her."""

import sys
import time

from harness.case import CONTROL, PROGRAM, ROOT, ok, released, run, show, unless, until, verdict
from harness.node import Node
from harness.office import folder_of, provision


def old(*words):
    return ok(run(*words, program=PROGRAM if CONTROL else released("0.1.0" if "--from-0.1.0" in sys.argv else "0.2.0")))


signed = ("charter", "relief", "--passphrase-file", "words")
old(*signed, "create", "Relief")
(ROOT / "1.csv").write_text("name,groups\nBase,Team\nAna,Team\n")
old("provision", "1.csv", "--out", "kit", "--charter", *signed[1:])
old(*signed, "revoke", "Ana", "--since", "1h")
roster = "name,groups\nBase,Team\nAna,Team;Boats\nZed,Boats\nYan,Boats\n"
if "--still-lost" in show(provision(roster, "kit2")).stderr and not CONTROL:
    show(provision(roster, "kit2", words=["--still-lost"]))
zed, thief = Node(data=folder_of("kit2", "Zed")), Node(data=folder_of("kit", "Ana"))
show(zed.cli("org", "revocations"))
if (ROOT / "kit2/joins.csv").exists():
    show(zed.cli("group", "admit", "kit2/joins.csv"))
g = thief.found("Orders")
thief.post(f"/v1/groups/{g}/members", {"cards": [zed.card()]})
is_verified = until(lambda: any(it["id"] == thief.id and it["verified"] for it in zed.view(g).get("members", [])), 10)
time.sleep(5)
is_verified = any(it["id"] == thief.id and it["verified"] for it in zed.view(g).get("members", []))
verdict(
    unless(not zed.lists("Boats", thief), "`group admit` seats the revoked device")
    + unless(not is_verified, "Zed shows the revoked device as verified")
)
