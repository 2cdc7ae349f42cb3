"""I968. A kit with no organisation marks Ana, who has only a phone, as the admin of Boats. The desk enrols her, and
the group has no admins. Control: the desk's own row is marked too."""

from harness.case import CONTROL, HOST, ROOT, need, ok, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk

port = free_port()
mark = "yes" if CONTROL else ""
(ROOT / "people.csv").write_text(
    f"name,address,groups,phone only,admin\nBase,{HOST}:{port},Boats,,{mark}\nAna,,Boats,yes,yes\nBen,,Boats,yes,\n"
)
ok(show(run("provision", "people.csv", "--out", "kit")))
base = Node(data=folder_of("kit", "Base"), port=port)
open_desk(base)
ana, ben = (enrol(base, it, "--roster", "kit/phones.csv") for it in ("Ana", "Ben"))
need(lambda: all(it.is_in("Boats") and len(it.members("Boats")) == 3 for it in (ana, ben)))
verdict(unless(until(lambda: ana.id in ben.view("Boats")["authority"]["admins"], 60), "Ana is no admin"))
