"""O4. An officer types a lost device's ID from the offline charter's register.csv, with one wrong digit. `lost` says
"Revoked" and names the right device's short ID. That device stays in, and reads. Control: the ID is right."""

import time

from harness.case import CONTROL, HOST, need, ok, show, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Base", "Ana", "Ben"]}
ok(charter("create", "Relief"))
ok(
    provision(
        "name,address,officer,groups\n"
        + "".join(f"{it},{HOST}:{port[it]},{'yes' if it == 'Base' else 'no'},River\n" for it in port),
        "kit",
    )
)
base, ana, ben = nodes = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
need(lambda: all(it.is_in("River") for it in nodes))
typed = ana.id if CONTROL else ana.id[:40] + ("8" if ana.id[40] != "8" else "3") + ana.id[41:]
print("Ana is", ana.id)
done = show(base.cli("lost", typed, "--since", "2h"))
if done.returncode:
    verdict([])  # It was refused, which is right.
time.sleep(12)
ben.do("send", "River", "the convoy leaves at six")
need(base.texts)
verdict([f"it said Revoked, of {ana.id[:8]}, and that device reads {ana.texts()}"] if until(ana.texts, 3) else [])
