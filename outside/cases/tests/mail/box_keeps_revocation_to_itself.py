"""B7. In a kit of 32, the officer revokes Ana's device while only the camp's box is on, and goes. Ben, who shares a
group with Ana, then exchanges mail with that box. It must tell him. Control: he and the box share a group."""

from harness.case import CONTROL, HOST, need, ok, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

ports = [free_port() for _ in range(32)]
rows = [f"P{n},{HOST}:{port},,{'no' if n else 'yes'}\n" for n, port in enumerate(ports)]
ok(charter("create", "Relief"))
ok(provision("name,address,groups,officer\n" + "".join(rows), "kit"))
# Contacts are 1, 2, 4, 8 and 16 rows on.
officer, box, ben, ana = (Node(data=folder_of("kit", f"P{n}"), port=ports[n]) for n in (0, 1, 12, 22))
box.do("mail", "carry", "on")
g = ben.found("Boat", ana)
if CONTROL:
    ben.found("Camp", box)
for it in ben, ana:
    it.stop()
officer.do("lost", ana.id, "--since", "1s")
need(lambda: box.get("/v1/organisation/revocations"))
officer.stop()
box.restart()
for it in ben, ana:
    it.start()
ben.do("mail", "use", box.card())
need(lambda: show(ben.cli("mail", "exchange")).returncode == 0)
until(lambda: ben.get("/v1/organisation/revocations"), 30)
ben.send(g, "The new code")
verdict(unless(not ana.comes_to_read("The new code", 8), "the box has not told Ben, and the stolen device reads him"))
