"""S3. A lead sends a photo and cancels an order while one member is off. All is saved, and every other member has it.
His relief is then added, and removes him. The member who comes back must get both unmarked, and see the order as
cancelled. Control: a member who was there before removes him."""

import random
import time

from harness.case import CONTROL, need, until, verdict
from harness.node import Node, agree

a, b, lead, away, relief = [Node(name) for name in ("a", "b", "lead", "away", "relief")]
group = a.found("Ops", b, lead, away)
G = f"/v1/groups/{group}"
order = lead.send(group, "Cross the bridge", acknowledge="everyone")
need(lambda: "Cross the bridge" in away.texts())
away.stop()
photo = lead.send_file(group, "f.bin", random.randbytes(50_000), "The bridge is down")
need(lambda: lead.state(group, photo) == "saved")
last = lead.post(
    G + "/messages", lead.get(G + f"/messages/{order}/correction")["withdrawal"] | {"text": "Do not cross"}
)["id"]
need(lambda: lead.state(group, last) == "saved" and all("Do not cross" in n.texts() for n in (a, b)))
lead.stop()
a.add(group, relief)
time.sleep(10)
(a if CONTROL else relief).remove(group, lead)
need(lambda: len(b.view(group)["members"]) == 4 and agree(group, (a, b, relief)))
away.start()
need(lambda: "Do not cross" in away.texts("shown"))


def marked():
    cleared = {it["id"] for it in away.of("cleared")}
    return [it["content"]["text"] for it in away.of("shown") if it["after_removal"] and it["id"] not in cleared]


if not until(lambda: not marked(), 60, 1):
    answers = {n: n.ask("POST", G + f"/messages/{order}/acknowledge") for n in (away, b)}
    verdict(
        [
            f"after 60 s these are marked after_removal: {marked()}; the photo is {away.file_state(group, photo)}; "
            f"acknowledging the cancelled order gives { {n: it[1].get('error', it[0]) for n, it in answers.items()} }"
        ]
    )
verdict([])
