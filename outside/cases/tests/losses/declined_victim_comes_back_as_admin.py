"""I66. Ana, Ben and Dan are admins. Ana herself expels Dan, then loses her device, and the officer's --since
is generous.
Ben declines to bring Dan back, and later adds him as anyone is added. He must be no admin. Control: --since
is exact."""

import time

from harness.case import CONTROL, need, show, unless, until, verdict
from harness.office import organisation

base, ana, ben, cy, dan = organisation([("Base", True, "")] + [(n, False, "Team") for n in ("Ana", "Ben", "Cy", "Dan")])
g = ana.view("Team")["id"]
ana.do("group", "admins", g, ana.id, ben.id, dan.id)
time.sleep(16)
ana.do("group", "remove", g, dan.id, "--for-cause")
time.sleep(6)
ana.stop()
base.do("lost", ana.id, "--since", "1s" if CONTROL else "10s")
need(lambda: not ben.lists(g, ana))
time.sleep(8)
if ben.view(g)["wronged"]:
    ben.post(f"/v1/groups/{g}/returns", {"people": []})
need(lambda: not ben.view(g)["wronged"])
ben.add(g, dan)
until(lambda: dan.id in dan.view(g)["authority"]["admins"], 12)
is_refused = show(dan.cli("group", "remove", g, ben.id)).returncode
time.sleep(2)
verdict(unless(is_refused, f"Dan is an admin though nobody chose that, and removes Ben: {cy.members(g)}"))
