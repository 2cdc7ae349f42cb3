"""A desk from a kit of 0.2.0 has only its identity left, and is back in Everyone, which Ana founded. It must seat a
roster's phone there. Control: a plain restart."""

from harness.case import CONTROL, HOST, ROOT, need, ok, released, run, unless, until, verdict
from harness.node import Node, free_port
from harness.office import enrol, folder_of, open_desk

port = {name: free_port() for name in ("Ana", "Base")}
rows = "".join(f"{it},{HOST}:{port[it]},Everyone,\n" for it in port)
(ROOT / "r.csv").write_text(f"name,address,groups,phone only\n{rows}Pia,,Everyone,yes\n")
ok(run("provision", "r.csv", "--out", "kit", program=released("0.2.0")))
ana, base = [Node(data=folder_of("kit", it), port=port[it]) for it in port]
need(lambda: base.is_in("Everyone") and base.get("/v1/me/papers")["sealed"])
base.stop()
if not CONTROL:
    base.wipe()
base.start()
need(lambda: base.is_in("Everyone"))
base.post(f"/v1/groups/{base.view('Everyone')['id']}/accept")
open_desk(base)
ok(run("provision", "r.csv", "--out", "kit2", "--earlier", "kit"))
pia = enrol(base, "Pia", "--roster", "kit2/phones.csv")
verdict(unless(until(lambda: pia.is_in("Everyone"), 40), "the phone gets no group"))
